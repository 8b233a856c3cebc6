package tokens_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

// The other nodes have lost the revocation to a base, and the operator's token is replaced before the informed voter returns.
func TestRevocationOfAReplacedOperatorsTokenIsMerged(t *testing.T) {
	h := startNetwork(t)
	h.createTokens("rollup")
	h.network.Run(protocoltest.Interval)
	change, informed := h.newBase(), h.network.Members[0]
	earlierLog, err := informed.Store.ReadState("token-log")
	require.NoError(t, err)
	h.revokeToken("rollup")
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
