package publisher_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

// delayCommits commits the rounds that are released within duration at its end, in order.
func (n *network) delayCommits(duration time.Duration) {
	endsAt := time.Now().Add(duration)
	n.setCertificateDelay(func(header *round.Header) time.Duration {
		return max(0, time.Until(endsAt)) + time.Duration(header.Number)*time.Millisecond
	})
}

func TestBacklogOfCommitsDoesNotEndTheLossTimeout(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		reference := h.publishKeyed("key", 1)
		h.stop()
		h.network.unreadable.Store(reference.Round.Number, true)
		h.network.delayCommits(2 * publishing.LossTimeout)
		h = h.failOver()
		time.Sleep(2*publishing.LossTimeout + 2*time.Second)
		h.network.unreadable.Clear()
		require.Equal(t, reference, h.publishKeyed("key", 1))
	})
}

func TestEachRoundHasItsOwnLossTimeout(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		reference := h.publishKeyed("key", 1)
		for index := range byte(40) { // These occupy all concurrent reads.
			h.network.unreadable.Store(h.publishKeyed("", 2+index).Round.Number, true)
		}
		h = h.failOver()
		time.Sleep(publishing.LossTimeout*2/3 + time.Second/2)
		h.network.unreadable.Clear()
		h.network.unreadable.Store(reference.Round.Number, true)
		time.Sleep(publishing.LossTimeout * 2 / 3)
		h.network.unreadable.Clear()
		require.Equal(t, reference, h.publishKeyed("key", 1))
	})
}

func TestManyLostRoundsShareOneLossTimeout(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		for index := range byte(70) {
			h.network.unreadable.Store(h.publishKeyed("", index).Round.Number, true)
		}
		h = h.failOver()
		time.Sleep(publishing.LossTimeout + interval)
		require.True(t, h.getStatus().IsReady)
		time.Sleep(publishing.RetryWindow)
		h.publishKeyed("key", 1)
		require.Len(t, h.network.listCounted(), 71)
	})
}

func TestRestartedPublisherAwaitsARoundFromBeforeItsDiskWasWiped(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		require.NoError(t, h.openPublisher())
		h.startKeyedSubmission("other", []byte{3})
		h.startKeyedSubmission("key", []byte{1})
		h.startTerm()
		reference := h.publishKeyed("key", 1)
		h = h.failOver()
		require.Equal(t, reference.Round, h.publishKeyed("other", 3).Round)
		h.publishKeyed("", 2)
		time.Sleep(time.Second)
		h.network.unreadable.Store(reference.Round.Number, true)
		h.startPublisher()
		time.Sleep(time.Second)
		h.network.unreadable.Clear()
		require.Equal(t, reference, h.publishKeyed("key", 1))
	})
}

func TestTimeWithCertificatesButNoSealsDoesNotShortenTheRetryWindow(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		const outage = publishing.RetryWindow / 2
		h.network.delayCommits(outage)
		h.startPublisher()
		h.startKeyedSubmission("key", []byte{1})
		for range outage / interval {
			time.Sleep(interval)
			headers := h.network.listHeaders()
			h.injectEvent(core.RoundCertified{Header: headers[len(headers)-1]})
		}
		reference := h.publishKeyed("key", 1)
		time.Sleep(publishing.RetryWindow - 5*interval)
		require.Equal(t, reference, h.failOver().publishKeyed("key", 1))
	})
}

// learnCheckpoint passes h a checkpoint, as a member would.
func (h *host) learnCheckpoint(committed *checkpoint.Checkpoint) {
	h.injectEvent(core.CheckpointLearned{Proof: &checkpoint.Proof{Checkpoint: committed}})
	time.Sleep(time.Second)
}

func TestAnotherPublishersCommitsDoNotEndTheLossTimeout(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		reference, standby := h.publishKeyed("key", 1), h.newSuccessor()
		require.NoError(t, standby.openPublisher())
		h.network.unreadable.Store(reference.Round.Number, true)
		for range 2 * publishing.LossTimeout / time.Second {
			standby.learnCheckpoint(h.network.getCheckpoint())
		}
		h.network.unreadable.Clear()
		h.stop()
		standby.startTerm()
		require.Equal(t, reference, standby.publishKeyed("key", 1))
	})
}

func TestLostRoundHoldsBackSubmissionsUntilItReturns(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		readable := h.publishKeyed("readable", 2)
		lost := h.publishKeyed("key", 1)
		h.network.unreadable.Store(lost.Round.Number, true)
		h = h.failOver()
		h.startKeyedSubmission("key", []byte{1})
		time.Sleep(publishing.RetryWindow / 2)
		require.ErrorIs(t, (<-h.startKeyedSubmission("key", []byte{1})).err, publishing.ErrNotReady)
		require.Equal(t, readable, h.publishKeyed("readable", 2))
		require.Contains(t, h.getStatus().StallDetail, "until a node that has the round is started")
		require.True(t, h.isStalled())

		h.network.unreadable.Clear()
		time.Sleep(interval)
		require.Equal(t, lost, h.publishKeyed("key", 1))
		expected := []round.Reference{readable, lost, h.publishKeyed("", 3)}
		require.Equal(t, expected, h.network.listCounted())
	})
}

func TestPublisherWithItsDiskAwaitsNoLastRoundOfALargeSubmission(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		large := generateContent(1, 2*roundBytes)
		reference := h.publishKeyed("large", large...)
		lastRound := h.network.getCheckpoint().Round.Number
		require.Greater(t, lastRound, reference.Round.Number)
		h.network.unreadable.Store(lastRound, true)
		time.Sleep(time.Second)
		h.startPublisher()
		time.Sleep(interval)
		require.True(t, h.getStatus().IsReady)
		require.Equal(t, reference, h.publishKeyed("large", large...))
		h.publishKeyed("key", 2)
	})
}

// loseUnacknowledgedRound stops the publisher between the release and the commit of a round, which becomes
// unreadable. The round has one submission for each of keys, whose bytes are that key.
func (h *host) loseUnacknowledgedRound(t *testing.T, keys ...string) []round.Reference {
	h.network.delayCommits(4 * interval)
	h.startPublisher()
	for _, key := range keys {
		h.startKeyedSubmission(key, []byte(key))
	}
	time.Sleep(2 * interval)
	require.Empty(t, h.network.listCounted())
	h.stop()
	for _, header := range h.network.listHeaders() {
		h.network.certifyRound(core.RoundCertified{Header: header})
	}
	counted := h.network.listCounted()
	require.Len(t, counted, len(keys))
	require.Equal(t, counted[0].Round, counted[len(keys)-1].Round)
	h.network.unreadable.Store(counted[0].Round.Number, true)
	return counted
}

func TestLostRoundOfAnUnacknowledgedSubmissionHoldsBackNoOtherData(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		lost := h.loseUnacknowledgedRound(t, "lost")
		for _, key := range []string{"first start", "second start"} {
			h.startPublisher()
			time.Sleep(publishing.LossTimeout / 2)
			require.False(t, h.getStatus().IsReady)
			time.Sleep(publishing.LossTimeout * 3 / 2)
			require.NoError(t, (<-h.startKeyedSubmission(key, []byte(key))).err)
			require.Empty(t, h.getStatus().Stall)
			require.ErrorIs(t, (<-h.startKeyedSubmission("lost", []byte("lost"))).err, publishing.ErrNotReady)
			require.ErrorIs(t, (<-h.startKeyedSubmission("lost", []byte("other"))).err, publishing.ErrNotReady)
		}
		h.network.unreadable.Clear()
		time.Sleep(publishing.LossTimeout)
		require.Equal(t, lost[0], h.publishKeyed("lost", []byte("lost")...))
		require.Len(t, h.network.listCounted(), 3)
	})
}

func TestRetryOfALostRoundIsPublishedAfterTheRetryWindow(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		lost := h.loseUnacknowledgedRound(t, "lost")
		h.startPublisher()
		time.Sleep(2*publishing.LossTimeout + publishing.RetryWindow)
		require.NotEqual(t, lost[0], h.publishKeyed("lost", []byte("lost")...))
	})
}

// An outage does not count toward the retry window, but it expires the records of submissions that have left the queue.
func TestExpiredRecordsOfALostRoundAreNotReadInPart(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		keys := []string{"first", "second"}
		h.loseUnacknowledgedRound(t, keys...)
		require.NoError(t, h.Remove([]uint64{0}))
		time.Sleep(2 * publishing.RetryWindow)
		h.startPublisher()
		time.Sleep(2 * publishing.LossTimeout)
		for _, key := range keys {
			require.ErrorIs(t, (<-h.startKeyedSubmission(key, []byte(key))).err, publishing.ErrNotReady)
		}
	})
}

func TestBaseBeforeALostRoundEndsTheWaitForIt(t *testing.T) {
	for _, delay := range []time.Duration{2 * interval, 2 * publishing.LossTimeout} {
		runOnHost(t, func(t *testing.T, h *host) {
			h.startPublisher()
			kept := h.publishKeyed("kept", 1)
			h.network.unreadable.Store(h.publishKeyed("lost", 2).Round.Number, true)
			h = h.failOver()
			time.Sleep(delay)
			require.Regexp(t, `until a node that has the round is started, or for .*\ds`, h.getStatus().StallDetail)

			h.endTerm()
			h.network.committed = h.network.committed.Truncate(kept.Round)
			h.network.term.Configuration++
			h.startTerm()
			time.Sleep(interval)
			status := h.getStatus()
			require.True(t, status.IsReady)
			require.Empty(t, status.Stall)
			require.Equal(t, kept, h.publishKeyed("kept", 1))
		})
	}
}

func TestLostRoundHoldsBackNoDataWithoutAKey(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		h.network.unreadable.Store(h.publishKeyed("key", 1).Round.Number, true)
		h = h.failOver()
		time.Sleep(publishing.RetryWindow / 2)
		h.requirePublished(h.startKeyedSubmission("", []byte{2}), []byte{2})
		require.ErrorIs(t, (<-h.startKeyedSubmission("key", []byte{1})).err, publishing.ErrNotReady)
	})
}

func TestLostRoundHoldsBackNoNewDataOfAnotherNamespace(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		h.network.unreadable.Store(h.publishKeyed("key", 1).Round.Number, true)
		h = h.failOver()
		time.Sleep(publishing.RetryWindow / 2)
		err := (<-h.startCustomerSubmission("other", []byte{2})).err
		knownbug.ExpectFailure(t, "H718", func(t testing.TB) { require.NoError(t, err) })
	})
}
