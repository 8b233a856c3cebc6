package publisher_test

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

// startWithSnapshot starts h after all of 255 voters have reported snapshot for round id, signed by testKey.
func (h *host) startWithSnapshot(id round.ID, snapshot *wire.PublisherSnapshot) {
	snapshot.Round, snapshot.HeaderHash = id.Number, id.Hash[:]
	body, err := proto.Marshal(snapshot)
	require.NoError(h.network.t, err)
	signed := slices.Concat(body, ed25519.Sign(testKey, slices.Concat([]byte("colonnade/snapshot/v1"), testParameters.NetworkID[:], body)))
	require.NoError(h.network.t, h.openPublisher())
	for index := range byte(255) {
		h.injectEvent(election.SnapshotReported{Voter: identity.NodeID{index}, Snapshot: signed})
	}
	h.startTerm()
}

func encodeToken(name string) []*wire.TokenEntry {
	return tokens.Table{{Name: name, Hash: tokens.HashSecret(name)}}.EncodeEntries()
}

func TestSnapshotOfARevokedKeyRestoresNoTokens(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		reference := h.publishKeyed("key", 1)
		h.revokeKey()
		h.config.EarlierConfigurations[0].PublisherKey = testParameters.PublisherKey
		h = h.newSuccessor()
		h.startWithSnapshot(reference.Round, &wire.PublisherSnapshot{Tokens: encodeToken("thief")})
		require.Equal(t, reference, h.publishKeyed("key", 1))
		require.ErrorIs(t, h.checkToken("thief"), tokens.ErrUnknown)
	})
}

func TestSnapshotOfARoundWithALostHeaderRestoresItsTokens(t *testing.T) {
	for _, isRevokedLater := range []bool{false, true} {
		runOnHost(t, func(t *testing.T, h *host) {
			h.startPublisher()
			h.createToken("rollup")
			createdRound := h.network.getCheckpoint().Round
			if isRevokedLater {
				h.setSecret("")
			}
			lostRound := h.network.getCheckpoint().Round
			time.Sleep(3 * interval)
			h.stop()
			h.network.lostHeader = lostRound.Number
			h = h.newSuccessor()
			h.startWithSnapshot(createdRound, &wire.PublisherSnapshot{Tokens: encodeToken("rollup")})
			time.Sleep(publishing.LossTimeout + 2*interval)
			require.Equal(t, isRevokedLater, h.checkToken("rollup") != nil)
		})
	}
}

func TestSnapshotRestoresTokensAfterAllCountedRoundsHaveExpired(t *testing.T) {
	for _, isStale := range []bool{false, true} {
		runOnHost(t, func(t *testing.T, h *host) {
			const retentionRounds = 20
			h.config.RetentionRounds = retentionRounds
			h.startPublisher()
			h.createToken("rollup")
			time.Sleep(2 * interval)
			described := h.network.getCheckpoint().Round
			if isStale {
				require.NoError(t, h.changeToken(tokens.Change{Name: "rollup"}))
			}
			h.network.delayCommits(never)
			time.Sleep(2 * retentionRounds * interval)
			h.stop()
			h = h.newSuccessor()
			h.config.RetentionRounds = retentionRounds
			h.startWithSnapshot(described, &wire.PublisherSnapshot{Tokens: encodeToken("rollup")})
			time.Sleep(time.Second)
			require.Equal(t, isStale, h.checkToken("rollup") != nil)
		})
	}
}

func TestSnapshotOfAnEmptyRoundRestoresTokensBehindALostHeader(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		h.createToken("rollup")
		h.network.lostHeader = h.network.getCheckpoint().Round.Number + 1
		time.Sleep(4 * interval)
		h.stop()
		h = h.newSuccessor()
		h.startWithSnapshot(h.network.getCheckpoint().Round, &wire.PublisherSnapshot{Tokens: encodeToken("rollup")})
		time.Sleep(publishing.LossTimeout + 2*interval)
		require.NoError(t, h.checkToken("rollup"))
	})
}
