package discovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/knownbug"
	"github.com/cobalt-relay/colonnade/internal/network"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

// messageCounter stands for the components after discovery.
type messageCounter struct{ messageCount int }

func (m *messageCounter) HandleEvent(event core.Event) {
	if _, isMessage := event.(core.MessageReceived); isMessage {
		m.messageCount++
	}
}

func (n *testNode) acceptsMessage(sender identity.NodeID, message wire.Message) bool {
	require.NotNil(n.cluster.t, n.context.Peers.Get(sender))
	counter := &messageCounter{}
	n.context.AddComponents(counter)
	n.step(core.MessageReceived{Peer: sender, Message: message})
	return counter.messageCount > 0
}

// startConflictingNode returns a node whose only update differs from that of all others.
func (c *cluster) startConflictingNode(t *testing.T) *testNode {
	returning := c.nodes[len(c.nodes)-1]
	returning.stop()
	returning.config.Network = signLimitUpdate(t, c.File, c.RegistryKey)
	c.publishUpdate(network.Change{MaxRows: 2})
	c.waitForConfiguration(1)
	startNodes(returning)
	c.runFor(20 * time.Second)
	return returning
}

func TestConflictingNodesExchangeNoHeadersUntilTheRepair(t *testing.T) {
	c := startCluster(t, 6, 1)
	returning := c.startConflictingNode(t)
	for _, isRepaired := range []bool{false, true} {
		peer := returning.peers[0]
		require.Equal(t, isRepaired, peer.acceptsMessage(returning.config.NodeID, &wire.HeadersReply{}))
		require.Equal(t, isRepaired, returning.acceptsMessage(peer.config.NodeID, &wire.HeadersRequest{}))
		returning.stop()
		returning.config.Network = peer.context.Config.Network
		startNodes(returning)
		c.runFor(20 * time.Second)
	}
}

func TestOnlyTheConflictingMinorityWithholdsItsChainFromClients(t *testing.T) {
	c := startCluster(t, 6, 1)
	returning, client := c.startConflictingNode(t), identity.NodeID{1}
	for _, n := range c.nodes {
		n.step(core.PeerConnected{Peer: client})
		require.Equal(t, n != returning, n.acceptsMessage(client, &wire.HeadersRequest{}))
		require.Equal(t, n != returning, n.acceptsMessage(client, &wire.CheckpointRequest{}))
		require.True(t, n.acceptsMessage(client, &wire.ColumnsRequest{}))
	}
}

// The summaries of 81e0f60 have no hash.
func TestConflictingNodeWithoutAHashSuppliesNoHeaders(t *testing.T) {
	c := startCluster(t, 6, 1)
	c.filterMessage = func(_ *testNode, message wire.Message) wire.Message {
		if summary, isSummary := message.(*wire.DirectorySummary); isSummary {
			summary.ConfigurationHash = 0
		}
		return message
	}
	returning := c.startConflictingNode(t)
	isAccepted := returning.peers[0].acceptsMessage(returning.config.NodeID, &wire.HeadersReply{})
	knownbug.ExpectFailure(t, "L27", func(t testing.TB) { require.False(t, isAccepted) })
}
