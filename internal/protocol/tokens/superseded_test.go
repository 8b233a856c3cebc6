package tokens_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

// The only node with the revocation has left the registry when it returns, so the publisher does not ask it.
func TestRevocationThatABaseHasGivenUpIsMergedFromARemovedNode(t *testing.T) {
	h := startNetwork(t)
	h.createTokens("rollup")
	h.network.Run(protocoltest.Interval)
	change, informed := h.newBase(), h.network.Members[0]
	logs := map[*engine.Node][]byte{}
	for _, node := range h.network.Nodes {
		logs[node], _ = node.Store.ReadState("token-log")
	}
	h.revokeToken("rollup")
	h.network.Run(protocoltest.Interval)
	protocoltest.KillAll(h.network.Nodes...)
	require.NoError(t, h.network.SignUpdate(change))
	for _, node := range h.listVoters() {
		if node != informed {
			require.NoError(t, node.Store.WriteState("token-log", logs[node]))
			protocoltest.RestartWithDisk(node, node.Store)
		}
	}
	h.restartWithDisk(storetest.NewMemory(), operatorSecret)
	h.requireTokens(map[string]error{"rollup": nil})

	// The last base has a log that the informed node lacks.
	h.createTokens("later")
	h.applyUpdate(h.newBase())
	h.waitUntilReady()

	unseated := h.network.StartMember(8)
	log, err := informed.Store.ReadState("token-log")
	require.NoError(t, err)
	unseated.Kill()
	require.NoError(t, unseated.Store.WriteState("token-log", log))
	unseated.Start()
	unseated.Unregister()
	h.network.Run(3 * protocoltest.Interval)
	h.requireTokens(map[string]error{"rollup": tokens.ErrRevoked})
}
