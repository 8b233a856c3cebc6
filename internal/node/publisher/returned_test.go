package publisher_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node/publisher"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
)

func (h *host) submitToOwnNamespace(name string) <-chan result {
	return h.startRequest(context.Background(), publisher.Request{Namespace: name, IdempotencyKey: name}, []byte(name))
}

// loseRounds publishes one submission for each of names, in rounds that are committed while h
// is down and are then lost. It restarts h, and waits until that has given those rounds up.
func (h *host) loseRounds(names ...string) (lostRounds []round.Number) {
	computeDelay := h.network.computeDelay
	h.network.setCertificateDelay(func(*round.Header) time.Duration { return never })
	for _, name := range names {
		h.submitToOwnNamespace(name)
		time.Sleep(2 * interval)
	}
	h.stop()
	h.network.setCertificateDelay(computeDelay)
	for _, header := range h.network.listHeaders() {
		h.network.certifyRound(core.RoundCertified{Header: header})
	}
	for _, name := range names {
		number := h.network.listReferences(name)[0].Round.Number
		h.network.unreadable.Store(number, true)
		lostRounds = append(lostRounds, number)
	}
	h.startPublisher()
	time.Sleep(2 * publishing.LossTimeout)
	return lostRounds
}

// requireRollupReturned checks that h answers a retry of the submission that loseRounds made for "rollup".
func (h *host) requireRollupReturned() {
	const name = "rollup"
	h.network.t.Helper()
	reference := h.requirePublished(h.submitToOwnNamespace(name), []byte(name))
	require.Equal(h.network.t, []round.Reference{reference}, h.network.listReferences(name))
}

func TestReturnedRoundIsReadUnderSteadyLoad(t *testing.T) {
	runOnHost(t, func(_ *testing.T, h *host) {
		h.startPublisher()
		h.loseRounds("rollup")
		for index := range byte(100) {
			h.startSubmission([]byte{index})
			h.network.unreadable.Clear()
			time.Sleep(time.Second / 2)
		}
		h.requireRollupReturned()
	})
}

func TestLostRoundIsAwaitedAfterASecondRestart(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		h.publishKeyed("first", 1)
		h.loseRounds("rollup")
		h.startPublisher()
		time.Sleep(2 * publishing.LossTimeout)
		require.True(t, h.getStatus().IsReady)
		h.publishKeyed("new", 2)
		require.ErrorIs(t, (<-h.submitToOwnNamespace("rollup")).err, publishing.ErrNotReady)

		h.network.unreadable.Clear()
		time.Sleep(interval)
		h.requireRollupReturned()
		h.publishKeyed("unknown", 1)
	})
}

func TestReturnedRoundIsReadDuringALargeSubmission(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		h.loseRounds("rollup")
		content := generateContent(1, 10*roundBytes)
		large := h.startSubmission(content)
		time.Sleep(interval)
		h.network.unreadable.Clear()
		time.Sleep(interval)
		h.requirePublished(h.startCustomerSubmission("other", []byte{1}), []byte{1})
		h.requireRollupReturned()
		require.Empty(t, large)
		expected := []round.Reference{h.requirePublished(large, content)}
		require.Equal(t, expected, h.network.listCounted())
	})
}

// A second round stays lost, so the scan lasts for LossTimeout. It starts in each phase of the submissions' rounds.
func TestScanForAReturnedRoundPublishesEachSubmissionOnce(t *testing.T) {
	for delay := time.Duration(0); delay < 3*interval; delay += 2 * time.Second {
		runOnHost(t, func(t *testing.T, h *host) {
			h.startPublisher()
			request := publisher.Request{Namespace: "earlier", IdempotencyKey: "first"}
			h.requirePublished(h.startRequest(t.Context(), request, []byte{1}), []byte{1})
			lostRounds := h.loseRounds("lost", "rollup")
			h.network.setCertificateDelay(func(*round.Header) time.Duration { return interval / 2 })
			content := generateContent(1, roundBytes*5/8)
			submissions := []<-chan result{h.startKeyedSubmission("second", content), h.startKeyedSubmission("third", content)}
			time.Sleep(delay)
			h.network.unreadable.Delete(lostRounds[1])
			for h.getStatus().IsReady {
				time.Sleep(time.Second / 10)
			}
			released := h.network.listReferences(round.DefaultNamespace)
			h.startRequest(t.Context(), request, []byte{1})
			time.Sleep(2 * publishing.LossTimeout)
			for index, expected := range released {
				require.Equal(t, expected, h.requirePublished(submissions[index], content))
			}
			h.network.unreadable.Clear()
			time.Sleep(interval)
			expected := []round.Reference{h.publishKeyed("second", content...), h.publishKeyed("third", content...)}
			require.Equal(t, expected, h.network.listCounted(), "delay %s", delay)
			require.Len(t, h.network.listReferences("earlier"), 1, "delay %s", delay)
			h.requireRollupReturned()
		})
	}
}

func TestScanForAReturnedRoundKeepsAReleasedSubmission(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		lostRounds := h.loseRounds("lost", "rollup")
		h.network.setCertificateDelay(func(*round.Header) time.Duration { return interval / 2 })
		content := generateContent(1, roundBytes*5/8)
		first, second := h.startKeyedSubmission("first", content), h.startKeyedSubmission("second", content)
		h.requirePublished(first, content)
		time.Sleep(interval/2 + time.Second)
		require.Len(t, h.network.listReferences(round.DefaultNamespace), 2)
		h.network.unreadable.Delete(lostRounds[1])
		h.requirePublished(second, content)
	})
}
