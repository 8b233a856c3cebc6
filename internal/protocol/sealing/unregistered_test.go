package sealing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

func TestRemovedNodeAcceptsRounds(t *testing.T) {
	n := startNetwork(t, 8, 3)
	removed := n.Members[0]
	removed.Unregister()
	n.Run(protocoltest.Interval)
	for _, node := range n.Nodes {
		require.True(t, node.Machine.Directory.GetRecord(removed.ID) == nil)
	}
	for range 2 {
		for range 3 {
			n.waitForAcceptance(2*protocoltest.Interval, n.publisher.Release(1), n.Nodes...)
		}
		protocoltest.RestartWithDisk(removed, removed.Store)
	}
}

func TestBurstOfSealRequestsQueuesOneReplyForANonMember(t *testing.T) {
	n := startNetwork(t, 8, 1)
	hub, request := n.FullNodes[0], &wire.SealRequest{}
	for range wire.MaxSealCount {
		request.AddRound(n.Publisher.Machine.NewestHeader.ID)
	}
	client := n.ConnectClients(hub, 1)[0]
	replies := protocoltest.CollectSent[*wire.Seals](hub)
	for range 400 {
		hub.Inject(core.MessageReceived{Peer: client.Node.ID, Message: request})
	}
	n.Run(5 * time.Second)
	require.NotEmpty(t, *replies)
	require.Less(t, len(*replies), 100, "the uplink must limit the replies")
}
