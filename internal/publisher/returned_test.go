package publisher_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/publisher"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// loseTokenRounds creates each of names in a round that is then lost, restarts h
// with its earlier token table, and waits until it has given those rounds up.
func (h *host) loseTokenRounds(names ...string) (lostRounds []round.Number) {
	h.createToken("earlier")
	time.Sleep(time.Second)
	oldTable, err := h.disk.ReadState("publisher-tokens")
	require.NoError(h.network.t, err)
	for _, name := range names {
		h.createToken(name)
		number := h.network.getCheckpoint().Round.Number
		h.network.unreadable.Store(number, true)
		lostRounds = append(lostRounds, number)
	}
	time.Sleep(time.Second)
	require.NoError(h.network.t, h.disk.WriteState("publisher-tokens", oldTable))
	h.startPublisher()
	time.Sleep(2 * publishing.LossTimeout)
	return lostRounds
}

func TestLostRecordIsAwaitedAfterASecondRestart(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		h.publishKeyed("first", 1)
		h.loseTokenRounds("rollup")
		h.startPublisher()
		time.Sleep(interval)
		require.True(t, h.getStatus().IsReady)
		h.publishKeyed("new", 2)
		require.ErrorIs(t, h.checkToken("rollup"), publishing.ErrNotReady)

		h.network.unreadable.Clear()
		time.Sleep(interval)
		require.NoError(t, h.checkToken("rollup"))
		h.publishKeyed("unknown", 1)
	})
}

func TestReturnedRecordIsReadDuringALargeSubmission(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		h.loseTokenRounds("rollup")
		content := generateContent(1, 10*roundBytes)
		large := h.startSubmission(content)
		time.Sleep(interval)
		h.network.unreadable.Clear()
		time.Sleep(interval)
		h.requirePublished(h.startCustomerSubmission("rollup", []byte{1}), []byte{1})
		require.NoError(t, h.checkToken("rollup"))
		require.Empty(t, large)
		expected := []round.Reference{h.requirePublished(large, content)}
		require.Equal(t, expected, h.network.listCounted())
	})
}

// A second round stays lost, so the scan lasts for LossTimeout. It starts in each phase of the submissions' rounds.
func TestScanForAReturnedRecordPublishesEachSubmissionOnce(t *testing.T) {
	for delay := time.Duration(0); delay < 3*interval; delay += 2 * time.Second {
		runOnHost(t, func(t *testing.T, h *host) {
			h.startPublisher()
			request := publisher.Request{Namespace: "earlier", IdempotencyKey: "first"}
			h.requirePublished(h.startRequest(t.Context(), request, []byte{1}), []byte{1})
			lostRounds := h.loseTokenRounds("lost", "rollup")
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
			require.NoError(t, h.checkToken("rollup"))
		})
	}
}

func TestScanForAReturnedRecordKeepsAReleasedSubmission(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		lostRounds := h.loseTokenRounds("lost", "rollup")
		h.startPublisher() // Its scans give the lost rounds up at once.
		time.Sleep(interval)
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

func TestReturnedTokenAwaitsALaterLostRecordAfterASecondRestart(t *testing.T) {
	for _, isBackAtStart := range []bool{false, true} {
		runOnHost(t, func(t *testing.T, h *host) {
			h.startPublisher()
			lostRounds := h.loseTokenRounds("first", "second")
			h.stop()
			if isBackAtStart {
				h.network.unreadable.Delete(lostRounds[0])
			}
			h.startPublisher()
			time.Sleep(interval)
			h.network.unreadable.Delete(lostRounds[0])
			time.Sleep(publishing.LossTimeout / 2)
			h.network.unreadable.Clear()
			time.Sleep(interval)
			require.NoError(t, h.checkToken("first"))
		})
	}
}

func TestRecordFromAfterALossConfirmsNoReturningToken(t *testing.T) {
	for name, test := range map[string]struct{ hasLaterRecord, hasFailover, hasStaleTable bool }{
		"one record": {}, "two records": {hasLaterRecord: true}, "successor": {true, true, false}, "stale standby": {true, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			runOnHost(t, func(t *testing.T, h *host) {
				h.startPublisher()
				h.createToken("unrelated")
				require.NoError(t, h.changeToken(tokens.Change{Name: "unrelated"}))
				h.createToken("other")
				h.createToken("former")
				creationRound, standby := h.network.getCheckpoint().Round.Number, h.newSuccessor()
				if test.hasStaleTable {
					require.NoError(t, standby.openPublisher())
					standby.learnCheckpoint(h.network.getCheckpoint())
					standby.stop()
				}
				h.network.unreadable.Store(creationRound, true)
				require.NoError(t, h.changeToken(tokens.Change{Name: "former"}))
				h.network.unreadable.Store(h.network.getCheckpoint().Round.Number, true)
				h = h.failOver()
				time.Sleep(2 * publishing.LossTimeout)
				if test.hasLaterRecord {
					h.createToken("later")
				}
				if test.hasFailover {
					h.stop()
					h = standby
					h.startPublisher()
				}
				h.network.unreadable.Delete(creationRound)
				time.Sleep(2 * publishing.LossTimeout)
				require.ErrorIs(t, h.checkToken("former"), tokens.ErrRevoked)
				require.Equal(t, test.hasLaterRecord, h.checkToken("later") == nil)
			})
		})
	}
}

func TestSubmissionThatIsCommittedDuringAScanHasASnapshot(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		lostRounds := h.loseTokenRounds("lost", "rollup")
		h.network.delayCommits(4 * interval)
		h.startSubmission([]byte{1})
		time.Sleep(2 * interval)
		h.network.unreadable.Delete(lostRounds[1])
		time.Sleep(interval / 2)
		require.False(t, h.getStatus().IsReady)
		var snapshot []byte
		h.inspectMachine(func(_ *core.Context, component *publishing.Publisher) {
			snapshot, _ = component.SignSnapshots(h.network.getCheckpoint().Contents)
		})
		require.NotEmpty(t, snapshot)
	})
}
