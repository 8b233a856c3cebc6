package tokens_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

// loseRevocation lets all but one voter lose the changes of revoke to a base. That voter returns after the operator's token is replaced.
func loseRevocation(t *testing.T, revoke func(*host)) *host {
	h := startNetwork(t)
	h.createTokens("rollup")
	h.network.Run(protocoltest.Interval)
	change, informed := h.newBase(), h.network.Members[0]
	earlierLog, err := informed.Store.ReadState("token-log")
	require.NoError(t, err)
	revoke(h)
	h.network.Run(protocoltest.Interval)
	protocoltest.KillAll(h.network.Nodes...)
	require.NoError(t, h.network.SignUpdate(change))
	for _, node := range h.listVoters() {
		if node != informed {
			require.NoError(t, node.Store.WriteState("token-log", earlierLog))
			protocoltest.RestartWithDisk(node, node.Store)
		}
	}
	h.restartWithDisk(storetest.NewMemory(), operatorSecret)
	h.requireTokens(map[string]error{"rollup": nil})
	h.Inject(tokens.OwnTokenLoaded{Credential: h.newCredential(h.replaceOperatorToken(operatorSecret))})

	informed.Start()
	h.network.Run(3 * protocoltest.Interval)
	return h
}

func TestRevocationOfAReplacedOperatorsTokenIsMerged(t *testing.T) {
	loseRevocation(t, func(h *host) { h.revokeToken("rollup") }).requireTokens(map[string]error{"rollup": tokens.ErrRevoked})
}

func TestRevocationOfALostOperatorsTokenIsMerged(t *testing.T) {
	h := loseRevocation(t, func(h *host) {
		derived := protocoltest.CollectNotices[tokens.OperatorTokenDerived](h.Node)
		require.NoError(t, h.applyChange(tokens.Change{Name: "default", Salt: tokens.Salt{2}, Requester: h.newCredential(operatorSecret)}))
		require.NoError(t, h.applyChange(tokens.Change{Name: "rollup", Requester: (*derived)[0].Credential}))
	})
	h.requireTokens(map[string]error{"rollup": tokens.ErrRevoked})
}

// A backup has the publisher key and the replaced token, and the log has the salt.
func TestBackupOfAPublisherDoesNotYieldTheNextOperatorsToken(t *testing.T) {
	h := startNetwork(t)
	thief := h.startStandby(operatorSecret)
	derived := protocoltest.CollectNotices[tokens.OperatorTokenDerived](thief.Node)
	h.replaceOperatorToken(operatorSecret)
	h.network.Run(3 * protocoltest.Interval)
	knownbug.ExpectFailure(t, "S705", func(t testing.TB) { require.Zero(t, len(*derived)) })
}
