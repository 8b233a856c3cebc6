package publisher_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/knownbug"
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

func TestStandbyOfFormatVersion3KeepsItsTokenWhileItAwaitsTheRotatedKey(t *testing.T) {
	for _, isUpgraded := range []bool{false, true} {
		runOnHost(t, func(t *testing.T, h *host) {
			require.NoError(t, h.checkSecretOfFormatVersion3("standby"))
			h.revokeKey()
			h.keepEarlierKey()
			h.startWithMemberRecord()
			require.ErrorIs(t, h.checkToken("standby"), tokens.ErrSuspended)
			if isUpgraded {
				h.startWithStandby("standby")
				require.NoError(t, h.checkToken("standby"))
			} else {
				require.NoError(t, h.checkSecretOfFormatVersion3("standby"))
			}
			h.startWithMemberRecord()
			require.ErrorIs(t, h.checkToken("standby"), tokens.ErrRevoked, "the standby has had the current key")
		})
	}
}

func TestTokenOfAStandbyThatAwaitsTheRotatedKeyCanBeRevoked(t *testing.T) {
	for _, isRemoved := range []bool{false, true} {
		runOnHost(t, func(t *testing.T, h *host) {
			require.NoError(t, h.checkSecretOfFormatVersion3("standby"))
			h.revokeKey()
			h.keepEarlierKey()
			if own := signRecord(t, 1, testKey); isRemoved {
				var err error
				h.network.registry, err = membership.SignRegistry(testKey, testParameters.NetworkID, 1, []membership.Member{{NodeID: own.NodeID}})
				require.NoError(t, err)
				h.startWithRecords(own)
				time.Sleep(2 * interval)
			} else {
				h.startWithMemberRecord()
				require.NoError(t, h.changeToken(tokens.Change{Name: round.DefaultNamespace}))
			}
			h.startWithStandby("standby")
			require.ErrorIs(t, h.checkToken("standby"), tokens.ErrRevoked)
		})
	}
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

// Until the standby returns, the leader has the same inputs as for one that has become a member under this version.
func TestRolledBackStandbyKeepsItsTokenIfNoLeaderHasRecordedItsRollback(t *testing.T) {
	var err error
	runOnHost(t, func(_ *testing.T, h *host) {
		h.startWithStandby("standby")
		h.revokeKey()
		h.keepEarlierKey()
		h.startWithMemberRecord()
		err = h.checkSecretOfFormatVersion3("standby")
	})
	knownbug.ExpectFailure(t, "W106", func(t testing.TB) { require.NoError(t, err) })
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

func TestRotationDoesNotReviveTheReplacedTokenOfARolledBackStandby(t *testing.T) {
	// An HMAC that is first announced under the new key does not show whether the secret has changed.
	for isAnnouncedBeforeRotation, expected := range map[bool]error{true: tokens.ErrRevoked, false: tokens.ErrSuspended} {
		runOnHost(t, func(t *testing.T, h *host) {
			h.startWithStandby(generatedSecret)
			require.NoError(t, h.checkSecretOfFormatVersion3(generatedSecret))
			if isAnnouncedBeforeRotation {
				require.NoError(t, h.checkSecretOfFormatVersion3("replacement"))
			}
			h.revokeKey()
			h.keepEarlierKey()
			h.startWithMemberRecord()
			require.NoError(t, h.checkSecretOfFormatVersion3("replacement"))
			require.ErrorIs(t, h.checkToken(generatedSecret), expected)
			h.startWithStandby("replacement")
			require.Equal(t, []error{nil, tokens.ErrRevoked}, []error{h.checkToken("replacement"), h.checkToken(generatedSecret)})
		})
	}
}

func TestRolledBackStandbyKeepsItsTokenIfItIsUpgradedAfterARotation(t *testing.T) {
	errs := map[string]error{}
	for _, secret := range []string{generatedSecret, "chosen"} {
		runOnHost(t, func(t *testing.T, h *host) {
			h.startWithStandby(secret)
			require.NoError(t, h.checkSecretOfFormatVersion3(secret))
			h.revokeKey()
			h.keepEarlierKey()
			require.NoError(t, h.checkSecretOfFormatVersion3(secret))
			h.startWithStandby(secret)
			errs[secret] = h.checkToken(secret)
		})
	}
	require.NoError(t, errs[generatedSecret])
	knownbug.ExpectFailure(t, "W106", func(t testing.TB) { require.NoError(t, errs["chosen"]) })
}
