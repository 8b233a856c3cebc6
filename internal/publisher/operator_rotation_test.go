package publisher_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

// checkSecretOfFormatVersion3 restarts h, and is checkToken after a standby of that version has announced secret.
func (h *host) checkSecretOfFormatVersion3(secret string) error {
	h.startWithStandby("")
	standby, hash := signRecord(h.network.t, 2, testKey).NodeID, h.getKeyedHash(secret)
	h.injectEvent(core.PeerConnected{Peer: standby})
	h.injectEvent(core.MessageReceived{Peer: standby, Message: &wire.OperatorToken{Hash: hash[:]}})
	time.Sleep(2 * interval)
	return h.checkToken(secret)
}

// startWithMemberRecord restarts h with a record of the standby that has no countersignature.
func (h *host) startWithMemberRecord() {
	h.startWithRecords(signRecord(h.network.t, 1, testKey), signRecord(h.network.t, 2, nil))
	time.Sleep(2 * interval)
}

func TestRolledBackStandbyKeepsItsTokenWhileItAwaitsTheRotatedKey(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startWithStandby(generatedSecret)
		require.NoError(t, h.checkSecretOfFormatVersion3(generatedSecret))
		h.revokeKey()
		h.startWithMemberRecord()
		require.ErrorIs(t, h.checkToken(generatedSecret), tokens.ErrSuspended)
		require.NoError(t, h.checkSecretOfFormatVersion3(generatedSecret))
	})
}

func TestPublisherThatBecomesAMemberDuringARotationLosesItsToken(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startWithStandby(generatedSecret)
		h.revokeKey()
		h.startWithMemberRecord()
		require.ErrorIs(t, h.checkToken(generatedSecret), tokens.ErrRevoked)
	})
}

func TestRevokedChosenTokenStaysRevokedOnAReplacementNodeWithoutTheEarlierKey(t *testing.T) {
	for name, test := range map[string]struct {
		isRevoked bool
		secrets   []string
		expected  error
	}{
		"revoked token":           {true, []string{"standby"}, tokens.ErrRevoked},
		"second chosen token":     {true, []string{"standby", "new"}, nil},
		"generated token":         {true, []string{generatedSecret}, nil},
		"token of the leader":     {true, []string{"replaced"}, nil},
		"token was never revoked": {false, []string{"standby"}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			runOnHost(t, func(t *testing.T, h *host) {
				h.startWithStandby("standby")
				h.revokeKey()
				h.startWithStandby("")
				if test.isRevoked {
					require.NoError(t, h.changeToken(tokens.Change{Name: round.DefaultNamespace}))
				}
				h.injectEvent(tokens.OperatorTokenReplaced{Credential: newOperatorCredential("replaced")})
				time.Sleep(2 * interval)
				replacement := signRecord(t, 3, testKey)
				h.injectEvent(core.DirectoryChanged{Directory: membership.NewDirectory([]*membership.Record{signRecord(t, 1, testKey), replacement})})
				h.injectEvent(core.PeerConnected{Peer: replacement.NodeID})
				for _, secret := range test.secrets {
					h.announceToken(replacement.NodeID, secret)
					time.Sleep(2 * interval)
				}
				require.ErrorIs(t, h.checkToken(test.secrets[len(test.secrets)-1]), test.expected)
			})
		})
	}
}
