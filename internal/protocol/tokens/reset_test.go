package tokens_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	networkfile "github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

func (h *host) newReset(secret string) networkfile.Change {
	return networkfile.Change{OperatorKey: h.newCredential(secret).GetOperatorKey()}
}

func TestResetThatPrecedesTheFirstEntryNamesTheOperatorsToken(t *testing.T) {
	t.Run("discard", func(t *testing.T) {
		h := startNetwork(t)
		h.createTokens("rollup")
		change := h.newBase()
		change.DiscardsTokens, change.OperatorKey = true, h.newReset("reset").OperatorKey
		h.applyUpdate(change)
		h.requireTokens(map[string]error{"reset": nil, operatorSecret: tokens.ErrRevoked, "rollup": tokens.ErrUnknown})
	})
	t.Run("import", func(t *testing.T) {
		h := upgradeWithRevokedFile(t)
		h.applyUpdate(h.newReset("reset"))
		h.requireTokens(map[string]error{"reset": nil, "restored": tokens.ErrRevoked})
	})
}

// A new network cannot be told from a wiped one, whose lost log may have revoked the token of the reset.
func TestLaunchWithoutALogRevokesTheTokenOfAnEarlierReset(t *testing.T) {
	network := protocoltest.NewNetwork(t, 4, 1)
	network.Run(time.Millisecond)
	h := &host{Node: network.Publisher, t: t, network: network}
	h.applyUpdate(h.newReset("reset"))
	h.applyUpdate(networkfile.Change{LaunchNonce: "nonce"})
	h.openQueue(operatorSecret)
	require.False(t, network.RunUntil(failoverTimeout/2, h.isReady))
	h.Inject(tokens.OwnTokenLoaded{Credential: h.newCredential("generated")})
	h.requireTokens(map[string]error{"generated": nil, "reset": tokens.ErrRevoked, operatorSecret: tokens.ErrRevoked})
}

// The publisher's file has missed the reset or the replacement, as that of a standby does.
func TestNewLogRevivesNoTokenFileThatTheLostLogMayHaveRevoked(t *testing.T) {
	for name, isDiscarded := range map[string]bool{"discard": true, "empty base after a reset": false} {
		t.Run(name, func(t *testing.T) {
			h := startNetwork(t)
			if isDiscarded {
				h.replaceOperatorToken(operatorSecret)
			} else {
				h.applyUpdate(h.newReset("reset"))
				h.requireTokens(map[string]error{operatorSecret: tokens.ErrRevoked})
			}
			h.Kill()
			h.applyUpdate(networkfile.Change{HasBase: true, DiscardsTokens: isDiscarded})
			h.restartWithDisk(storetest.NewMemory(), operatorSecret)
			require.False(t, h.network.RunUntil(failoverTimeout/2, h.isReady))
			require.ErrorIs(t, h.checkToken(operatorSecret), publishing.ErrNotReady)
			require.Equal(t, []string{"token_file_refused"}, h.listProblemCodes())
			h.Inject(tokens.OwnTokenLoaded{Credential: h.newCredential("generated")})
			h.requireTokens(map[string]error{"generated": nil, operatorSecret: tokens.ErrRevoked})
			require.Empty(t, h.listProblemCodes())
		})
	}
}

// An older base stands for any recovery that shortens the committed log.
func TestRevocationBetweenTwoResetsIsTakenFromTheVoters(t *testing.T) {
	h := startNetwork(t)
	h.createTokens("rollup")
	base := h.newBase()
	h.applyUpdate(h.newReset("first"))
	h.requireTokens(map[string]error{"first": nil})
	require.NoError(t, h.applyChange(tokens.Change{Name: "rollup", Requester: h.newCredential("first")}))
	h.Kill()
	base.OperatorKey = h.newReset("second").OperatorKey
	h.applyUpdate(base)
	h.restartWithDisk(storetest.NewMemory(), operatorSecret)
	h.requireTokens(map[string]error{"rollup": tokens.ErrRevoked, "first": tokens.ErrRevoked, "second": nil})
}

func TestChangeIsNotConfirmedWhileEveryOrdinaryVoterIsCutOff(t *testing.T) {
	network := protocoltest.NewNetwork(t, 1, 4)
	h := startPublisher(t, network)
	h.createTokens("rollup")
	network.Members[0].Kill()
	network.Run(3 * protocoltest.Interval)
	require.ErrorContains(t, h.applyChange(h.newRevocation("rollup")), "only full-custody nodes")
	require.ErrorIs(t, h.checkToken("rollup"), tokens.ErrRevoked)
	network.Members[0].Start()
	network.Run(time.Second)
	h.revokeToken("rollup")
}
