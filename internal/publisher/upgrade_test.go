package publisher_test

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/knownbug"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

// A former leader that still runs 0c6ec55 has the key of a round only on its disk, and sends nothing.
func TestRetryIsNotPublishedAgainBeforeTheFormerLeaderIsUpgraded(t *testing.T) {
	for _, isUpgraded := range []bool{false, true} {
		runOnHost(t, func(t *testing.T, h *host) {
			h.startPublisher()
			reference := h.publishKeyed("", 1)
			h.stop()
			h.network.committed.FirstSealedRound = reference.Round.Number + 1
			h = h.newSuccessor()
			h.startWithStandby("standby")
			require.ErrorIs(t, (<-h.startKeyedSubmission("key", []byte{1})).err, publishing.ErrNotReady)
			h.publishKeyed("other bytes", 2)
			if isUpgraded {
				key := sha256.Sum256([]byte("key"))
				h.injectEvent(core.MessageReceived{Peer: signRecord(t, 2, nil).NodeID, Message: &wire.UnwrittenRecords{Keys: []*wire.InheritedKey{
					{Round: reference.Round.Number, HeaderHash: reference.Round.Hash[:], Offset: uint32(reference.Offset), Hash: key[:]},
				}}})
				require.Equal(t, reference, h.publishKeyed("key", 1))
			} else {
				time.Sleep(2 * publishing.RetryWindow)
			}
			require.NotEqual(t, reference, h.publishKeyed("new", 1))
		})
	}
}

// The new leader has the same inputs whether or not the former one has revoked the token.
func TestRevocationIsKnownBeforeTheFormerLeaderIsUpgraded(t *testing.T) {
	var err error
	runOnHost(t, func(_ *testing.T, former *host) {
		standby := former.newSuccessor()
		for h, isRevoked := range map[*host]bool{former: true, standby: false} {
			h.storeToken(tokens.Token{Name: "rollup", Hash: tokens.HashSecret("rollup"), IsRevoked: isRevoked})
			h.stop()
		}
		standby.startWithStandby("")
		err = standby.checkToken("rollup")
	})
	knownbug.ExpectFailure(t, "W6", func(t testing.TB) { require.ErrorIs(t, err, tokens.ErrRevoked) })
}
