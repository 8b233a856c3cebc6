package node

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

func TestPoolBoundsWorkersKeepsOrderAndDropsPendingOnStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		started, release := make(chan uint64, 10), make(chan struct{})
		pool := &jobPool{workerLimit: 2, run: func(job core.RunJob) {
			started <- job.ID
			<-release
		}}
		for id := range uint64(6) {
			pool.submit(core.RunJob{ID: id})
		}
		synctest.Wait()
		require.Len(t, started, 2)
		require.ElementsMatch(t, []uint64{0, 1}, []uint64{<-started, <-started})
		require.Equal(t, 4, pool.countPending())

		release <- struct{}{}
		require.Equal(t, uint64(2), <-started)

		go pool.stop()
		synctest.Wait()
		close(release)
		synctest.Wait()
		require.Empty(t, started)
	})
}
