package publisher_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
)

func TestOutageDoesNotAgeTheKeysOfARunningPublisher(t *testing.T) {
	for _, isStandby := range []bool{false, true} {
		runOnHost(t, func(t *testing.T, h *host) {
			h.startPublisher()
			reference := h.publishKeyed("key", 1)
			h.endTerm()
			if isStandby {
				h.stop()
				h = h.newSuccessor()
				require.NoError(t, h.openPublisher())
				h.injectEvent(core.CheckpointLearned{Proof: &checkpoint.Proof{Checkpoint: h.network.getCheckpoint()}})
			}
			time.Sleep(2 * publishing.RetryWindow)
			h.startTerm()
			time.Sleep(publishing.RetryWindow - time.Minute)
			require.Equal(t, reference, h.publishKeyed("key", 1))
			time.Sleep(publishing.RetryWindow / 2)
			require.NotEqual(t, reference, h.publishKeyed("key", 1))
		})
	}
}

func TestKeysOfAStandbyAgeWithTheRoundsThatItReads(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		standby := h.newSuccessor()
		require.NoError(t, standby.openPublisher())
		first := h.publishKeyed("first", 1)
		followRounds := func(duration time.Duration) {
			for range duration / interval {
				time.Sleep(interval)
				standby.injectEvent(core.CheckpointLearned{Proof: &checkpoint.Proof{Checkpoint: h.network.getCheckpoint()}})
			}
		}
		followRounds(publishing.RetryWindow / 2)
		second := h.publishKeyed("second", 2)
		followRounds(publishing.RetryWindow - time.Minute)
		h.stop()
		standby.startTerm()
		require.Equal(t, second, standby.publishKeyed("second", 2))
		require.NotEqual(t, first, standby.publishKeyed("first", 1))
	})
}

func TestOutageDoesNotEndTheWaitForALostRound(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.loseUnacknowledgedRound(t, "lost")
		h.startPublisher()
		time.Sleep(2 * publishing.LossTimeout)
		h.endTerm()
		time.Sleep(2 * publishing.RetryWindow)
		h.startTerm()
		time.Sleep(2 * interval)
		require.ErrorIs(t, (<-h.startKeyedSubmission("lost", []byte("lost"))).err, publishing.ErrNotReady)
	})
}

// The node refuses such a reply until the data is durable, so the submitter's first acknowledgement may be the last of these.
func TestEachReplyWithReducedDurabilityStartsTheRetryWindowAgain(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.network.setCertificateDelay(func(header *round.Header) time.Duration {
			return map[round.Number]time.Duration{1: never}[header.Number]
		})
		require.NoError(t, h.openPublisher())
		submission := h.startKeyedSubmission("key", []byte{1})
		h.startTerm()
		time.Sleep(interval / 2)
		h.injectEvent(h.newCertification(core.RoundCertified{Header: h.network.listHeaders()[0], IsDurabilityReduced: true}))
		first := <-submission
		require.True(t, first.IsDurabilityReduced)
		for range 2 {
			time.Sleep(publishing.RetryWindow)
			require.Equal(t, first.Reference, h.publishKeyed("key", 1))
			h = h.failOver()
		}
		time.Sleep(publishing.RetryWindow)
		require.Equal(t, first.Reference, h.publishKeyed("key", 1))
	})
}
