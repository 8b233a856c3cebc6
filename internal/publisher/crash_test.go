package publisher_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/commitment"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/vfs/faultfs"
)

// TestPowerLossAtEveryOperation cuts the power before the k-th write, sync,
// rename or removal, for every k. The network records every release, and fails
// on a second header or a gap. The restarted publisher gets no help from it.
func TestPowerLossAtEveryOperation(t *testing.T) {
	contents := [][]byte{[]byte("first submission"), generateContent(1, roundBytes+50_000), []byte("last submission")}
	for faultIndex, isFaultReached := int64(1), true; isFaultReached && !t.Failed(); faultIndex++ {
		for _, random := range []*rand.Rand{nil, rand.New(rand.NewPCG(1, uint64(faultIndex)))} {
			runOnHost(t, func(t *testing.T, h *host) {
				isFaultReached = runWithPowerLoss(t, h, contents, faultIndex, random)
			})
		}
		if !isFaultReached {
			t.Logf("%d operations", faultIndex-1)
			require.Greater(t, faultIndex, int64(40))
		}
	}
}

func runWithPowerLoss(t *testing.T, h *host, contents [][]byte, faultIndex int64, random *rand.Rand) (isFaultReached bool) {
	var operationCount atomic.Int64
	h.fileSystem.SetHook(func(operation faultfs.Operation) error {
		if !operation.IsRead() && operation.Kind != faultfs.KindOpen && operationCount.Add(1) == faultIndex {
			assert.NoError(t, h.fileSystem.LosePower(random))
		}
		return nil
	})
	var submissions []<-chan result
	queuedCount := 0
	if h.openPublisher() == nil {
		for _, content := range contents {
			submissions = append(submissions, h.startSubmission(content))
		}
		queuedCount = h.GetStatus().SubmissionCount
		h.SetCaughtUp(nil)
		time.Sleep(2*interval + interval/2)
	}
	h.stop()
	h.fileSystem.SetHook(nil)
	h.fileSystem.Restart()

	require.NoError(t, h.openPublisher(), "fault %d", faultIndex)
	h.SetCaughtUp(nil)
	time.Sleep(3*interval + interval/2)
	require.Zero(t, h.GetStatus().SubmissionCount, "fault %d", faultIndex)
	for index, content := range contents[:queuedCount] {
		require.Equal(t, 1, bytes.Count(h.network.joinPayloads(1), content), "fault %d, submission %d", faultIndex, index)
		if outcome := <-submissions[index]; outcome.err == nil {
			h.network.requireFetchable(outcome.reference, content)
		}
	}
	for _, header := range h.network.listHeaders() {
		rounds, err := h.disk.ListRounds(header.Number, header.Number)
		require.NoError(t, err)
		require.Len(t, rounds[0].Variants, 1, "fault %d", faultIndex)
		require.Equal(t, header.Hash, rounds[0].Variants[0].Hash)
		require.Equal(t, round.AllColumns(), rounds[0].Variants[0].Columns, "fault %d", faultIndex)
	}
	return operationCount.Load() >= faultIndex
}

func TestRestartResendsTheRoundAndKeepsTheReference(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		require.NoError(t, h.openPublisher())
		content := generateContent(1, 2*roundBytes+1)
		h.startSubmission([]byte{1})
		h.startSubmission(content)
		h.SetCaughtUp(nil)
		time.Sleep(interval + interval/2)
		h.startPublisher()
		reference := h.requirePublished(h.startSubmission(content), content)
		require.Equal(t, [2]int{1, 1}, [2]int{int(reference.Round.Number), reference.Offset})
		h.stop()
		require.Len(t, h.network.listHeaders(), 3)
		require.Len(t, h.network.releaseTimes, 4)
	})
}

func TestRoundIsDurableAtItsRelease(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		var released *round.Header
		h.options.OnRelease = func(_ context.Context, header *round.Header, _ []commitment.VerifiedChunk) {
			released = header
			assert.NoError(t, h.fileSystem.LosePower(nil))
		}
		require.NoError(t, h.openPublisher())
		submission := h.startSubmission([]byte{1})
		h.SetCaughtUp(nil)
		require.NoError(t, (<-submission).err)
		h.stop()
		h.fileSystem.Restart()
		require.NoError(t, h.openPublisher())
		_, err := h.disk.ReadColumn(released.ID, round.ColumnCount-1)
		require.NoError(t, err)
	})
}

func TestFailedSyncDelaysTheRound(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		time.Sleep(time.Second)
		submission := h.startSubmission([]byte{1})
		h.fileSystem.SetHook(func(operation faultfs.Operation) error {
			if operation.Kind == faultfs.KindSync && filepath.Ext(operation.Path) == ".log" {
				return syscall.EIO
			}
			return nil
		})
		time.Sleep(3 * interval)
		require.Len(t, h.network.listHeaders(), 1)
		require.Empty(t, submission)
		require.ErrorIs(t, h.GetStatus().StorageError, syscall.EIO)
		h.fileSystem.SetHook(nil)
		h.requirePublished(submission, []byte{1})
		require.NoError(t, h.GetStatus().StorageError)
	})
}

func TestEmptyAndOldDisksContinueTheNetworksChain(t *testing.T) {
	runOnHost(t, func(t *testing.T, old *host) {
		require.NoError(t, old.openPublisher())
		content := generateContent(1, 3*roundBytes)
		old.startSubmission(content)
		old.SetCaughtUp(nil)
		time.Sleep(interval + interval/2)
		old.stop()

		empty := newHost(t, old.network)
		require.NoError(t, empty.openPublisher())
		time.Sleep(3 * interval)
		require.Len(t, old.network.releaseTimes, 2)
		empty.SetCaughtUp(old.network.getNewest())
		time.Sleep(interval + interval/2)
		empty.stop()
		require.Len(t, old.network.listHeaders(), 4)

		// The submission that round 3 interrupted starts again.
		old.startPublisher()
		require.EqualValues(t, 5, old.requirePublished(old.startSubmission(content), content).Round.Number)
	})
}

func TestHeaderObservedDuringADraftIsNotSignedAgain(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		time.Sleep(interval / 2)
		submission := h.startSubmission([]byte{1})
		foreign, err := round.SignHeader(testKey, testParameters.NetworkID, h.network.getNewest().ID, time.Now(), nil)
		require.NoError(t, err)
		h.network.recordRelease(foreign, nil)
		h.ObserveHeader(foreign)
		require.EqualValues(t, 3, h.requirePublished(submission, []byte{1}).Round.Number)
	})
}

func TestLostCheckpointOrSegmentsNeverCauseASecondHeader(t *testing.T) {
	for _, pattern := range []string{"state/*", "segments/*"} {
		runOnHost(t, func(t *testing.T, h *host) {
			h.startPublisher()
			time.Sleep(time.Second)
			h.requirePublished(h.startSubmission([]byte{1}), []byte{1})
			h.stop()
			paths, err := filepath.Glob(filepath.Join(h.directory, "store", pattern))
			require.NoError(t, err)
			require.NotEmpty(t, paths)
			for _, path := range paths {
				require.NoError(t, os.WriteFile(path, []byte("damaged"), 0o600))
			}
			require.NoError(t, h.openPublisher())
			h.SetCaughtUp(nil)
			time.Sleep(time.Second)
			require.EqualValues(t, 3, h.requirePublished(h.startSubmission([]byte{2}), []byte{2}).Round.Number)
		})
	}
}
