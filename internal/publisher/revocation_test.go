package publisher_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/publisher"
)

func newCustomerRequest(namespace, secret string) publisher.Request {
	return publisher.Request{Namespace: namespace, TokenID: tokens.Token{Hash: tokens.HashSecret(secret)}.GetID()}
}

func TestSubmissionAdmittedByAStaleTableIsNotPublished(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		runOnHost(t, func(t *testing.T, stale *host) {
			stale.startPublisher()
			stale.createToken("rollup")
			stale.endTerm()
			active := stale.newSuccessor()
			active.startPublisher()
			time.Sleep(time.Second)
			require.NoError(t, active.changeToken(tokens.Change{Name: "rollup"}))
			require.NoError(t, active.changeToken(tokens.Change{Name: "rollup", Hash: tokens.HashSecret("new")}))
			active.stop()

			refused := stale.startRequest(t.Context(), newCustomerRequest("rollup", "rollup"), []byte{1})
			stale.startRequest(t.Context(), newCustomerRequest("rollup", "rollup"), []byte{2})
			if isRestarted {
				require.NoError(t, stale.openPublisher())
			}
			retry := stale.startRequest(t.Context(), newCustomerRequest("rollup", "new"), []byte{2})
			stale.startTerm()
			stale.requirePublished(retry, []byte{2})
			require.Len(t, stale.network.listReferences("rollup"), 1)
			if !isRestarted {
				require.ErrorIs(t, (<-refused).err, tokens.ErrRevoked)
			}
		})
	}
}

func TestLostRoundDoesNotUndoARevocation(t *testing.T) {
	for name, test := range map[string]struct {
		isRevocationLost, hasLaterRecord, hasFollowed bool
		expected                                      error
	}{
		"the newest record is lost":           {isRevocationLost: true, expected: tokens.ErrRevoked},
		"a later record counts a revocation":  {isRevocationLost: true, hasLaterRecord: true, expected: tokens.ErrRevoked},
		"a later record counts no revocation": {hasLaterRecord: true},
		"the disk has the revocation":         {isRevocationLost: true, hasFollowed: true},
	} {
		runOnHost(t, func(t *testing.T, h *host) {
			h.startPublisher()
			h.createToken("other")
			h.createToken("former")
			require.NoError(t, h.changeToken(tokens.Change{Name: "former"}))
			if !test.isRevocationLost {
				h.publishKeyed("", 1)
			}
			lostRound, standby := h.network.getCheckpoint().Round.Number, h.newSuccessor()
			if test.hasLaterRecord {
				h.createToken("later")
			}
			h.stop()
			if test.hasFollowed {
				require.NoError(t, standby.openPublisher())
				standby.injectEvent(core.CheckpointLearned{Proof: &checkpoint.Proof{Checkpoint: h.network.getCheckpoint()}})
				time.Sleep(time.Second)
			}
			h.network.unreadable.Store(lostRound, true)
			standby.startPublisher()
			for range 2 {
				time.Sleep(publishing.LossTimeout + 3*interval)
				require.ErrorIs(t, standby.checkToken("former"), tokens.ErrRevoked, name)
				require.ErrorIs(t, standby.checkToken("other"), test.expected, name)
				require.Equal(t, test.hasLaterRecord, standby.checkToken("later") == nil, name)
				standby.publishKeyed("key", 2)
				standby = standby.failOver()
			}
		})
	}
}
