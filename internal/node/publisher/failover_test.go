package publisher_test

import (
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node/publisher"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
)

// newSuccessor returns a host with the same configuration and an empty disk.
func (h *host) newSuccessor() *host {
	successor := newHost(h.network.t, h.network)
	successor.config, successor.initial = h.config, h.initial
	return successor
}

// failOver stops h, and starts a successor.
func (h *host) failOver() *host {
	h.stop()
	successor := h.newSuccessor()
	successor.startPublisher()
	return successor
}

// copyQueue returns a stopped host with a backup of h's queue.
func (h *host) copyQueue() *host {
	restored := h.newSuccessor()
	require.NoError(h.network.t, os.CopyFS(restored.options.Directory, os.DirFS(h.options.Directory)))
	return restored
}

func (h *host) publishKeyed(key string, content ...byte) round.Reference {
	h.network.t.Helper()
	return h.requirePublished(h.startKeyedSubmission(key, content), content)
}

func TestSuccessorWithAnEmptyDiskAnswersRetriesFromTheChain(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		large := generateContent(1, 2*roundBytes)
		h.publishKeyed("a", large...)
		h.publishKeyed("b", 2)
		h.abandonRequest(publisher.Request{IdempotencyKey: "c"}, []byte{3})
		h.abandonRequest(publisher.Request{IdempotencyKey: "d"}, []byte{4})
		time.Sleep(publishing.RetryWindow - 3*interval)
		h.stop()
		expected := h.network.listCounted()
		require.Len(t, expected, 4)

		// These arrive before the successor has read anything.
		h = h.newSuccessor()
		require.NoError(t, h.openPublisher())
		retry, reuse := h.startKeyedSubmission("a", large), h.startKeyedSubmission("b", []byte{9})
		h.startTerm()
		require.Equal(t, expected[0], h.requirePublished(retry, large))
		require.ErrorIs(t, (<-reuse).err, publishing.ErrKeyReused)

		require.Equal(t, expected[2], h.publishKeyed("c", 3))
		require.Equal(t, expected[3], h.publishKeyed("d", 4))
		expected = append(expected, h.publishKeyed("new key", 2), h.publishKeyed("", 3))
		require.Equal(t, expected, h.network.listReferences(round.DefaultNamespace))
	})
}

func TestEachChosenKeyHasItsOwnReferenceAcrossAFailover(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		require.NoError(t, h.openPublisher())
		h.startKeyedSubmission("a", []byte{1})
		h.startKeyedSubmission("b", []byte{1})
		h.startPublisher()
		expected := []round.Reference{h.publishKeyed("a", 1), h.publishKeyed("b", 1)}
		h = h.failOver()
		require.Equal(t, expected, []round.Reference{h.publishKeyed("a", 1), h.publishKeyed("b", 1)})
		require.Equal(t, expected, h.network.listReferences(round.DefaultNamespace))
	})
}

func TestRetryWindowDoesNotDependOnThePublishersClocks(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		var offset atomic.Int64
		h.options.Now = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
		h.startPublisher()
		reference := h.publishKeyed("key", 1)
		offset.Store(int64(24 * time.Hour))
		time.Sleep(3 * interval)
		require.Equal(t, reference, h.failOver().publishKeyed("key", 1))
	})
}

func TestKeyOfASubmissionThatDoesNotCountIsNoRetry(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.network.setCertificateDelay(func(header *round.Header) time.Duration {
			return map[round.Number]time.Duration{1: never}[header.Number]
		})
		require.NoError(t, h.openPublisher())
		content := generateContent(1, roundBytes+1)
		h.startKeyedSubmission("key", content)
		for h.startTerm(); h.network.getCheckpoint().Round.Number == 0; {
			time.Sleep(time.Second)
		}
		require.True(t, h.network.getCheckpoint().CountsRound(2), "the round with the index entry and the key")
		reference := h.failOver().publishKeyed("key", content...)
		require.Equal(t, []round.Reference{reference}, h.network.listCounted())
	})
}

func TestCertificateAloneAcknowledgesNothing(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.network.setCertificateDelay(func(*round.Header) time.Duration { return never })
		require.NoError(t, h.openPublisher())
		submission := h.startSubmission([]byte{1})
		h.startTerm()
		time.Sleep(time.Second)
		require.Equal(t, []int{1}, h.network.listRowCounts())
		h.injectEvent(core.RoundCertified{Header: h.network.listHeaders()[0]})
		h.injectEvent(core.RoundSealed{Header: h.network.listHeaders()[0]})
		require.ErrorIs(t, (<-submission).err, publishing.ErrNotCertified)
		require.Equal(t, publishing.StallNotCommitted, h.getStatus().Stall)
	})
}

func TestRestoredQueueIsNotPublishedAgain(t *testing.T) {
	for _, age := range []time.Duration{interval, 2 * publishing.RetryWindow} {
		runOnHost(t, func(t *testing.T, h *host) {
			h.config.Interval = time.Minute
			h.startPublisher()
			h.publishKeyed("", 1)
			h.abandonRequest(publisher.Request{IdempotencyKey: "key"}, []byte{2})
			h.abandonRequest(publisher.Request{}, []byte{3})
			restored := h.copyQueue()
			time.Sleep(age + time.Minute)
			h.publishKeyed("", 4)
			h.stop()
			restored.startPublisher()
			restored.publishKeyed("", 5)
			require.Len(t, h.network.listReferences(round.DefaultNamespace), 5, "age %s", age)
		})
	}
}

func TestRecentQueueSurvivesARestartOnAnOldChain(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.config.Interval = time.Minute
		h.startPublisher()
		time.Sleep(2 * publishing.RetryWindow)
		h.publishKeyed("", 1)
		h.abandonRequest(publisher.Request{}, []byte{2})
		h.startPublisher()
		time.Sleep(2 * time.Minute)
		require.Len(t, h.network.listCounted(), 2)
	})
}

func TestStandbyReadsEachRoundBeforeItsTerm(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		standby := h.newSuccessor()
		require.NoError(t, standby.openPublisher())
		var reference round.Reference
		for index := range byte(3) {
			reference = h.publishKeyed(string('a'+index), index)
			standby.injectEvent(core.CheckpointLearned{Proof: &checkpoint.Proof{Checkpoint: h.network.getCheckpoint()}})
		}
		time.Sleep(time.Second)
		require.EqualValues(t, 6, h.network.readCount.Swap(0), "one index and one record for each round")
		require.Equal(t, reference.Round.Number, standby.getStatus().LastAcknowledgedRound)
		h.stop()
		standby.startTerm()
		require.Equal(t, reference, standby.publishKeyed("c", 2))
		require.Zero(t, h.network.readCount.Load())
	})
}

func TestNothingIsPackedWhileARoundIsUnreadable(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		runOnHost(t, func(t *testing.T, h *host) {
			h.startPublisher()
			reference := h.publishKeyed("key", 1)
			h.network.unreadable.Store(reference.Round.Number, true)
			h = h.failOver()
			require.ErrorIs(t, (<-h.startKeyedSubmission("key", []byte{1})).err, publishing.ErrNotCertified)
			time.Sleep(publishing.LossTimeout - 5*interval)
			require.Len(t, h.network.listReferences(round.DefaultNamespace), 1)
			require.Equal(t, publishing.StallReadingChain, h.getStatus().Stall)
			require.True(t, h.isStalled())
			if isLost {
				time.Sleep(3 * interval)
				require.ErrorIs(t, (<-h.startKeyedSubmission("key", []byte{1})).err, publishing.ErrNotReady)
				time.Sleep(publishing.RetryWindow)
			} else {
				h.network.unreadable.Clear()
			}
			require.Equal(t, !isLost, reference == h.publishKeyed("key", 1))
		})
	}
}

func TestLostRoundDoesNotDelayAPublisherWithItsDisk(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		reference := h.publishKeyed("key", 1)
		h.network.unreadable.Store(reference.Round.Number, true)
		h.startPublisher()
		require.Equal(t, reference.Round.Number+1, h.publishKeyed("", 2).Round.Number)
		require.Equal(t, reference, h.publishKeyed("key", 1))
	})
}

func TestRetryOfARoundThatWasCutOffTheChainIsPublishedAgain(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		kept := h.publishKeyed("kept", 1)
		h.publishKeyed("removed", 2)
		h.endTerm()
		h.network.committed = h.network.committed.Truncate(kept.Round)
		h.startTerm()
		time.Sleep(time.Second)
		retried := []round.Reference{h.publishKeyed("kept", 1), h.publishKeyed("removed", 2)}
		require.Equal(t, retried, h.network.listCounted())
	})
}

func TestLargestSubmissionFitsTheFirstRoundOfATermBesideItsKey(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.config.MaxRows, h.config.CoreCount = 48, 8
		h.codec.Scheme = &slowScheme{Scheme: h.codec.Scheme, rowTime: 135 * time.Millisecond}
		h.startPublisher()
		content := generateContent(1, 48*round.RowPayloadBytes-1000)
		request := publisher.Request{Namespace: strings.Repeat("n", 64), IdempotencyKey: "key"}
		h.requirePublished(h.startRequest(t.Context(), request, content), content)
		require.Equal(t, []int{48}, h.network.listRowCounts())
	})
}

func TestRetryIsPublishedAgainIfOnlyItsLastRoundWasCutOff(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		runOnHost(t, func(t *testing.T, h *host) {
			h.startPublisher()
			content := generateContent(1, roundBytes+1)
			cut := h.publishKeyed("key", content...)
			h.endTerm()
			if isRestarted {
				require.NoError(t, h.openPublisher())
			}
			h.network.committed = h.network.committed.Truncate(cut.Round)
			retry := h.startKeyedSubmission("key", content)
			h.startTerm()
			reference := h.requirePublished(retry, content)
			require.Equal(t, []round.Reference{reference}, h.network.listCounted())
		})
	}
}

func TestOldQueueIsNotPublishedAgainOnAQuietNetwork(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.config.Interval = time.Minute
		h.startPublisher()
		h.publishKeyed("", 1)
		h.abandonRequest(publisher.Request{}, []byte{2})
		restored := h.copyQueue()
		time.Sleep(2 * publishing.RetryWindow)
		h.stop()
		restored.startPublisher()
		restored.publishKeyed("", 3)
		require.Len(t, h.network.listCounted(), 3)
	})
}
