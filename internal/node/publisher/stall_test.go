package publisher_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs/faultfs"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node/publisher"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
)

func (h *host) getStatus() (status publishing.Status) {
	h.inspectMachine(func(_ *core.Context, component *publishing.Publisher) { status = component.GetStatus() })
	return status
}

func (h *host) isStalled() (isStalled bool) {
	h.inspectMachine(func(machine *core.Context, _ *publishing.Publisher) { isStalled = machine.IsPublisherStalled })
	return isStalled
}

func TestUnwritableDiskStallsThePublisherUntilAnUploadSucceeds(t *testing.T) {
	refusals := map[error]error{syscall.EROFS: publishing.ErrDiskFailure, syscall.ENOSPC: publisher.ErrQueueFull}
	for cause, expected := range refusals {
		runOnHost(t, func(t *testing.T, h *host) {
			h.startPublisher()
			reference := h.publishKeyed("key", 1)
			h.fileSystem.SetHook(func(operation faultfs.Operation) error {
				if operation.IsRead() {
					return nil
				}
				return cause
			})
			err := (<-h.startSubmission([]byte{2})).err
			require.ErrorIs(t, err, expected)
			require.NotContains(t, err.Error()+h.getStatus().StallDetail, h.directory)
			require.Equal(t, reference, h.publishKeyed("key", 1))
			time.Sleep(2 * interval)
			require.Equal(t, publishing.StallDiskFailure, h.getStatus().Stall)
			require.True(t, h.isStalled())

			h.fileSystem.SetHook(nil)
			h.publishKeyed("", 2)
			require.False(t, h.isStalled())
		})
	}
}

func TestOversizedSubmissionDoesNotStallThePublisher(t *testing.T) {
	for freeBytes, isStalled := range map[int64]bool{5_000_000: false, 1_000_000: true} {
		runOnHost(t, func(t *testing.T, h *host) {
			h.options.FS = smallVolume{h.fileSystem, freeBytes}
			h.startPublisher()
			require.ErrorIs(t, (<-h.startSubmission(make([]byte, 3_000_000))).err, publisher.ErrQueueFull)
			require.Equal(t, isStalled, h.isStalled())
		})
	}
}

func TestUndecidedRoundStallsOnlyAPublisherWithQueuedData(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.network.setCertificateDelay(func(*round.Header) time.Duration { return never })
		h.startPublisher()
		time.Sleep(4 * interval)
		require.Equal(t, publishing.StallNotSealed, h.getStatus().Stall)
		require.False(t, h.isStalled())
		h.injectEvent(core.RoundSealed{Header: h.network.listHeaders()[0]})
		h.startSubmission([]byte{1, 2})
		time.Sleep(interval)
		status := h.getStatus()
		require.Equal(t, []any{publishing.StallNotCertified, 1, int64(2), interval},
			[]any{status.Stall, status.QueuedCount, status.QueuedBytes, status.OldestQueuedFor})
		require.True(t, h.isStalled())
	})
}

func TestSlowDiskStallsThePublisherUntilItsNextCommitOrTerm(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		for _, endStall := range []func(){func() { time.Sleep(interval) }, h.endTerm} {
			h.publishKeyed("", 1)
			h.injectEvent(core.CheckpointCommitted{Checkpoint: h.network.getCheckpoint(), IsDiskSlow: true})
			time.Sleep(2 * time.Second)
			require.True(t, h.isStalled())
			endStall()
			require.False(t, h.isStalled())
		}
	})
}

func TestCheckpointsWithoutARoundDoNotHideAStall(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		h.publishKeyed("", 1)
		h.network.setCertificateDelay(func(*round.Header) time.Duration { return never })
		finished := h.startSubmission([]byte{2})
		for range 6 {
			time.Sleep(interval)
			h.network.mutex.Lock()
			h.network.committed.Revision++
			h.network.mutex.Unlock()
			h.injectEvent(core.CheckpointCommitted{Checkpoint: h.network.getCheckpoint()})
		}
		require.Len(t, finished, 1)
		require.ErrorIs(t, (<-finished).err, publishing.ErrNotCertified)
		require.True(t, h.isStalled())
	})
}

func TestCommitsOfEmptyRoundsDoNotHideThatAllDataIsAborted(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.network.setCertificateDelay(func(*round.Header) time.Duration { return never })
		h.startPublisher()
		time.Sleep(interval / 2)
		commitEmptyRounds := func(intervalCount int) {
			for range intervalCount {
				time.Sleep(interval)
				headers := h.network.listHeaders()
				if newest := headers[len(headers)-1]; newest.RowCount() == 0 {
					h.network.mutex.Lock()
					h.network.committed = h.network.committed.AddRound(newest.ID)
					h.network.mutex.Unlock()
					h.injectEvent(core.CheckpointCommitted{Checkpoint: h.network.getCheckpoint()})
				}
			}
		}
		h.startKeyedSubmission("key", []byte{1})
		commitEmptyRounds(3)
		require.False(t, h.isStalled(), "one round is given up")
		retry := h.startKeyedSubmission("key", []byte{1})
		commitEmptyRounds(5)
		require.Len(t, retry, 1)
		require.ErrorIs(t, (<-retry).err, publishing.ErrNotCertified)
		require.Equal(t, publishing.StallNotCertified, h.getStatus().Stall)
		require.True(t, h.isStalled())

		h.network.setCertificateDelay(func(*round.Header) time.Duration { return time.Millisecond })
		h.publishKeyed("key", 1)
		time.Sleep(interval)
		require.Empty(t, h.getStatus().Stall)
		require.False(t, h.isStalled())
	})
}
