//go:build unix

package timeslice

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// With runtime.Gosched in place of the pipe, a read takes thousands of yields.
func TestYieldRunsGoroutineThatAwaitsIO(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	const readCount = 50
	yieldCount := 0
	for range readCount {
		var isRead atomic.Bool
		go func() {
			_, _ = reader.Read(make([]byte, 1))
			isRead.Store(true)
		}()
		runtime.Gosched() // The reader blocks.
		_, err = writer.Write([]byte{0})
		require.NoError(t, err)
		for count := 0; !isRead.Load(); count++ {
			sliceEnd.Store(0)
			YieldIfExpired()
			if count < 10 { // The kernel may deschedule the reader inside its system call.
				yieldCount++
			}
		}
	}
	require.Less(t, yieldCount, 3*readCount)
}

func TestConcurrentYieldsReturn(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var group sync.WaitGroup
	var returnCount atomic.Int64
	for range 100 {
		group.Go(func() {
			yieldToNetwork()
			returnCount.Add(1)
		})
	}
	group.Wait()
	require.EqualValues(t, 100, returnCount.Load())
}

func TestSliceGrowsWithYieldDuration(t *testing.T) {
	require.Equal(t, minSliceDuration, computeSliceDuration(time.Millisecond))
	require.Equal(t, 5*time.Millisecond, computeSliceDuration(15*time.Millisecond))
	require.Equal(t, maxSliceDuration, computeSliceDuration(time.Hour))
}
