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
				time.Sleep(publishing.RetryWindow)
				standby.publishKeyed("key", 2)
				standby = standby.failOver()
			}
		})
	}
}

func TestDeposedPublisherAnswersNoTokenChangeFromItsStaleTable(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		h.createToken("valid")
		h.createToken("revoked")
		require.NoError(t, h.changeToken(tokens.Change{Name: "revoked"}))
		changes := map[tokens.Change]error{
			{Name: "revoked"}: nil, {Name: "unknown"}: tokens.ErrNotFound, {Name: "valid", Hash: tokens.HashSecret("other")}: tokens.ErrExists,
		}
		for change, expected := range changes {
			require.ErrorIs(t, h.changeToken(change), expected)
		}
		h.inspectMachine(func(*core.Context, *publishing.Publisher) { h.network.delayCommits(never) })
		for change := range changes {
			require.ErrorIs(t, h.changeToken(change), tokens.ErrNotCommitted)
		}
	})
}

func TestRevocationCoversATokenWhoseCreationHasTimedOut(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.network.delayCommits(4 * interval)
		h.startPublisher()
		require.ErrorIs(t, h.changeToken(tokens.Change{Name: "rollup", Hash: tokens.HashSecret("rollup")}), tokens.ErrNotCommitted)
		require.NoError(t, h.changeToken(tokens.Change{Name: "rollup"}))
		require.ErrorIs(t, h.checkToken("rollup"), tokens.ErrRevoked)
	})
}

// learnCheckpoint passes h the network's checkpoint, as a member would.
func (h *host) learnCheckpoint(committed *checkpoint.Checkpoint) {
	h.injectEvent(core.CheckpointLearned{Proof: &checkpoint.Proof{Checkpoint: committed}})
	time.Sleep(time.Second)
}

func TestExpiredRoundsRevokeOnlyTheTokensThatNoLaterRoundConfirms(t *testing.T) {
	const retentionRounds = 20
	for name, test := range map[string]struct {
		hasOutage, hasFailover bool
		expected               error
	}{
		"a standby returns after an outage":    {hasOutage: true, hasFailover: true, expected: tokens.ErrRevoked},
		"a standby returns":                    {hasFailover: true},
		"the publisher restarts in the outage": {hasOutage: true},
	} {
		runOnHost(t, func(t *testing.T, h *host) {
			h.config.RetentionRounds = retentionRounds
			h.startPublisher()
			h.createToken("other")
			h.createToken("former")
			standby := h.newSuccessor()
			require.NoError(t, standby.openPublisher())
			standby.learnCheckpoint(h.network.getCheckpoint())
			standby.stop()
			require.NoError(t, h.changeToken(tokens.Change{Name: "former"}))
			time.Sleep(4*interval + 2*time.Second)
			stale := h.network.getCheckpoint()
			if test.hasOutage {
				h.inspectMachine(func(*core.Context, *publishing.Publisher) { h.network.delayCommits(never) })
			}
			time.Sleep(2 * retentionRounds * interval)
			h.stop()
			h.network.delayCommits(0)
			if test.hasFailover {
				h = standby
			}
			require.NoError(t, h.openPublisher())
			h.learnCheckpoint(stale)
			h.startTerm()
			time.Sleep(interval)
			require.ErrorIs(t, h.checkToken("former"), tokens.ErrRevoked, name)
			require.ErrorIs(t, h.checkToken("other"), test.expected, name)
		})
	}
}

func TestUnknownTokenIsRefusedOnlyWhileNoSuccessorCanExist(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		h.publishKeyed("", 1)
		require.ErrorIs(t, h.checkToken("unknown"), tokens.ErrUnknown)
		// A lease of 15 s, from a heartbeat 5 s before the release, has now ended.
		time.Sleep(10 * time.Second)
		query := &publishing.TokenQuery{Credential: tokens.Credential{Secret: "unknown"}}
		require.ErrorIs(t, h.queryToken(query), publishing.ErrNotReady)
		time.Sleep(interval)
		require.ErrorIs(t, h.queryToken(query), tokens.ErrUnknown, "a round after the request is committed")
	})
}

func TestReturningRoundDoesNotReviveATokenWhoseRevocationIsStillLost(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		h.createToken("former")
		creationRound := h.network.getCheckpoint().Round.Number
		require.NoError(t, h.changeToken(tokens.Change{Name: "former"}))
		h.network.unreadable.Store(creationRound, true)
		h.network.unreadable.Store(h.network.getCheckpoint().Round.Number, true)
		h = h.failOver()
		time.Sleep(publishing.LossTimeout + 3*interval)
		h.createToken("later")
		h.network.unreadable.Delete(creationRound)
		time.Sleep(publishing.LossTimeout + 3*interval)
		require.ErrorIs(t, h.checkToken("former"), tokens.ErrRevoked)
		require.NoError(t, h.checkToken("later"))
	})
}
