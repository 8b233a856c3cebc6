package discovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/knownbug"
	"github.com/cobalt-relay/colonnade/internal/network"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/store"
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

func TestNodeRefusesToStartOnlyWithRoundsOfDiscardedUpdates(t *testing.T) {
	for name, test := range map[string]struct {
		// Each letter is the nonce of one update.
		stored, supplied string
		roundVersions    []uint64
		expectedError    string
	}{
		"no file":                      {"ab", "", []uint64{2}, ""},
		"older file":                   {"ab", "a", []uint64{2}, ""},
		"newer file":                   {"ab", "abc", []uint64{2}, ""},
		"no round":                     {"ab", "ax", nil, ""},
		"rounds before the conflict":   {"ab", "ax", []uint64{0, 1}, ""},
		"conflict in the first update": {"a", "xy", []uint64{0, 1}, "update 1 in updates.bin conflicts"},
		"conflict in a later update":   {"ab", "ax", []uint64{1, 2}, "update 2 in updates.bin conflicts"},
		"round above the file":         {"abc", "ax", []uint64{3}, "update 2 in updates.bin conflicts"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 2, 1)
			n := c.nodes[0]
			loadState := func(nonces string) (err error) {
				config := n.config
				for _, nonce := range nonces {
					config.Network, err = config.Network.SignUpdate(c.RegistryKey, network.Change{LaunchNonce: string(nonce)})
					require.NoError(t, err)
				}
				_, err = discovery.LoadInitialState(&config, n.store)
				return err
			}
			require.NoError(t, loadState(test.stored))
			for _, version := range test.roundVersions {
				header, err := round.HeaderFields{
					NetworkID: c.File.NetworkID, Parent: round.ID{Number: version}, Term: round.Term{Configuration: version, Counter: 1},
				}.Sign(c.PublisherKey)
				require.NoError(t, err)
				require.NoError(t, n.store.Commit(store.Batch{Header: header, PinnedGroupCount: 8}))
			}
			if test.expectedError != "" {
				for range 2 {
					require.ErrorContains(t, loadState(test.supplied), test.expectedError)
				}
				require.NoError(t, loadState(test.stored))
				require.NoError(t, n.store.WriteState("configuration-updates", nil))
			}
			for range 2 {
				require.NoError(t, loadState(test.supplied))
			}
		})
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
