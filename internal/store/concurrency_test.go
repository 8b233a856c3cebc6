package store_test

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs/faultfs"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/store"
)

func TestOperationCounts(t *testing.T) {
	s := newFilledStore(t, buildAcceptedBatches(t))
	counts := map[string]int{}
	s.fileSystem.SetHook(func(operation faultfs.Operation) error {
		counts[string(operation.Kind)+filepath.Ext(operation.Path)]++
		return nil
	})
	s.reopen()
	require.Equal(t, [2]int{2, 3}, [2]int{counts["read.index"], counts["read.log"]}, "Open reads one index, one descriptor and the newest header")

	clear(counts)
	require.NoError(t, s.Commit(buildRound(t, 7, 1, 0).buildBatch(5, 6), buildRound(t, 8, 1, 0).buildAcceptedBatch(5)))
	require.Equal(t, [2]int{1, 0}, [2]int{counts["sync.log"], counts["sync.index"] + counts["sync.tmp"] + counts["syncdir"]})

	clear(counts)
	require.NoError(t, s.PruneBefore(5))
	require.Zero(t, counts["read.index"]+counts["read.log"])
}

func TestReadOfAnyListedRoundTakesOneAccess(t *testing.T) {
	var batches []store.Batch
	for number := round.Number(1); number < 160; number += 4 {
		batches = append(batches, buildRound(t, number, 1, 0).buildAcceptedBatch(3, 4))
	}
	s := newFilledStore(t, batches)
	s.reopen()
	listRounds(t, s)
	var readPaths []string
	s.fileSystem.SetHook(func(operation faultfs.Operation) error {
		if operation.IsRead() {
			readPaths = append(readPaths, operation.Path)
		}
		return nil
	})
	for _, batch := range batches {
		_, _, isFound := store.FindVariant(s, batch.Header.ID)
		require.True(t, isFound)
		column, err := s.ReadColumn(batch.Header.ID, 4)
		require.NoError(t, err)
		require.Equal(t, batch.Columns[1][0], column)
	}
	require.Equal(t, s.logs, readPaths)

	require.NoError(t, os.Remove(s.logs[0]))
	require.Len(t, listRounds(t, s), len(batches)-1, "a listing finds the loss of a packed segment")
}

func TestLiveCommitAndReadsOvertakeALargeCommit(t *testing.T) {
	const syncTime = time.Second
	var backfill []store.Batch
	for number := range round.Number(3) {
		backfill = append(backfill, buildRound(t, number+1, 10, 0).buildBatch(round.AllColumns().List()...))
	}
	live := buildRound(t, 4, 1, 0)
	synctest.Test(t, func(t *testing.T) {
		s := newFilledStore(t, []store.Batch{live.buildBatch(0)})
		s.fileSystem.SetHook(func(operation faultfs.Operation) error {
			if operation.Kind == faultfs.KindSync {
				time.Sleep(syncTime)
			}
			return nil
		})
		startedAt := time.Now()
		var group sync.WaitGroup
		group.Go(func() { assert.NoError(t, s.Commit(backfill...)) })
		synctest.Wait()

		requireStored(t, s, live.buildBatch(0))
		require.Len(t, listRounds(t, s), 1, "a round is not listed before its fsync returns")
		require.Zero(t, time.Since(startedAt))
		require.NoError(t, s.Commit(live.buildAcceptedBatch(0, 1)))
		require.Equal(t, 2*syncTime, time.Since(startedAt), "one group of backfill, then the live commit")
		group.Wait()
		requireStored(t, s, backfill...)
	})
}

// TestConcurrentUseWithPowerLoss runs writers, readers and pruning over more
// segments than the store keeps loaded, and cuts the power in the middle.
func TestConcurrentUseWithPowerLoss(t *testing.T) {
	const roundCount, workerCount, commitCount, lastPruned = 200, 4, 3000, 40
	rounds := buildRounds(t, roundCount)
	s := newFilledStore(t, nil)
	var confirmedCount atomic.Int64
	var group sync.WaitGroup
	confirmed := make([][]store.Batch, workerCount)
	for worker := range workerCount {
		group.Go(func() {
			random := rand.New(rand.NewPCG(uint64(worker), 0))
			for {
				batch := rounds[1+random.IntN(roundCount)].buildBatch(random.IntN(16), random.IntN(16))
				if err := s.Commit(batch); err != nil {
					assert.ErrorIs(t, err, faultfs.ErrPowerLost)
					return
				}
				confirmed[worker] = append(confirmed[worker], batch)
				if count := confirmedCount.Add(1); count == commitCount {
					assert.NoError(t, s.fileSystem.LosePower(random))
				} else if count%50 == 0 && count <= 50*lastPruned {
					assert.NoError(t, s.PruneBefore(round.Number(count/50)))
				}
			}
		})
		group.Go(func() {
			random := rand.New(rand.NewPCG(uint64(worker), 1))
			for confirmedCount.Load() < commitCount && !t.Failed() {
				built, index := rounds[1+random.IntN(roundCount)], random.IntN(16)
				if column, err := s.ReadColumn(built.Header.ID, index); err == nil {
					assert.Equal(t, built.Columns[index], column)
				} else {
					assert.True(t, errors.Is(err, store.ErrNotFound) || errors.Is(err, faultfs.ErrPowerLost), err)
				}
			}
		})
	}
	group.Wait()
	s.fileSystem.Restart()
	s.reopen()
	for _, batches := range confirmed {
		for _, batch := range batches {
			if batch.Header.Number >= lastPruned {
				requireStored(t, s, batch)
			}
		}
	}
}
