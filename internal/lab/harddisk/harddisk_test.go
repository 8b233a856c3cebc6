package harddisk

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
)

func TestAccessesTakeTurnsAndCachedReadsAreFree(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, make([]byte, 200*blockBytes), 0o600))
	synctest.Test(t, func(t *testing.T) {
		disk := New(vfs.OS)
		opened, err := disk.OpenFile(path, os.O_RDWR)
		require.NoError(t, err)
		defer opened.Close()
		readBlocks := func(first, count, step int) time.Duration {
			startedAt := time.Now()
			var readers sync.WaitGroup
			for index := range count {
				readers.Go(func() {
					_, err := opened.ReadAt(make([]byte, 1), int64(first+index*step)*blockBytes)
					assert.NoError(t, err)
				})
			}
			readers.Wait()
			return time.Since(startedAt)
		}
		require.InEpsilon(t, time.Second/2, readBlocks(0, 50, 2), 0.02)
		require.Zero(t, readBlocks(0, 50, 2))
		require.Greater(t, readBlocks(150, 1, 1), SeekTime)
		require.Less(t, readBlocks(151, 1, 1), SeekTime/10, "a sequential read")

		startedAt := time.Now()
		_, err = opened.WriteAt(make([]byte, BytesPerSecond/100), 0)
		require.NoError(t, err)
		require.NoError(t, opened.Sync())
		require.Equal(t, SyncTime+10*time.Millisecond, time.Since(startedAt))
		require.Equal(t, []int{51, 1}, []int{disk.GetCounters().SeekCount, disk.GetCounters().SyncCount})
	})
}
