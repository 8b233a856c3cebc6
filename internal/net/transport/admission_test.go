package transport

import (
	"crypto/ed25519"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

func TestConnectionFloodLeavesCapacityForMembers(t *testing.T) {
	const clientLimit, clientCount = 10, 100
	memberID := identity.DeriveNodeID(deriveTestKey(1).Public().(ed25519.PublicKey))
	node := openTestTransport(t, 0, Options{
		Limits: Limits{MemberConnections: 1, ClientConnections: clientLimit}, IsMember: func(id identity.NodeID) bool { return id == memberID },
	})
	clients := make([]*Transport, clientCount)
	for index := range clients {
		clients[index] = openTestTransport(t, 100+index, Options{IsDialOnly: true})
	}
	for _, client := range clients {
		client.Perform(newDial(node))
	}
	var admitted []*Transport
	for _, client := range clients {
		if _, isConnected := waitForEvent(t, client).(core.PeerConnected); isConnected {
			admitted = append(admitted, client)
			expectEvent[core.PeerConnected](t, node)
		}
	}
	require.Len(t, admitted, clientLimit)
	connectPair(t, openTestTransport(t, 1, Options{}), node)
	connectPair(t, node, openTestTransport(t, 2, Options{}))

	for _, client := range admitted {
		require.NoError(t, client.Close())
		expectEvent[core.PeerDisconnected](t, node)
	}
	waitUntil(t, "capacity and peer state are freed", func() bool {
		handshakeCount, _ := node.admission.handshakes.getCounts()
		return node.GetStatus().InboundClientCount == 0 && handshakeCount == 0 && len(node.host.Peerstore().Peers()) == 3
	})
	connectPair(t, openTestTransport(t, 3, Options{IsDialOnly: true}), node)
}

func TestHighClientLoadLowersTheClientLimit(t *testing.T) {
	node := openTestTransport(t, 0, Options{Limits: Limits{ClientConnections: 4}})
	node.SetClientLoad(true)
	connectPair(t, openTestTransport(t, 1, Options{IsDialOnly: true}), node)
	refused := openTestTransport(t, 2, Options{IsDialOnly: true})
	refused.Perform(newDial(node))
	expectEvent[core.DialFailed](t, refused)
	node.SetClientLoad(false)
	connectPair(t, openTestTransport(t, 3, Options{IsDialOnly: true}), node)
}

func TestRefusedConnectionIsReportedWithItsBytes(t *testing.T) {
	node := openTestTransport(t, 0, Options{Limits: Limits{ClientConnections: 1}})
	connectPair(t, openTestTransport(t, 1, Options{IsDialOnly: true}), node)
	openTestTransport(t, 2, Options{IsDialOnly: true}).Perform(newDial(node))
	var refusal core.ConnectionRefused
	waitUntil(t, "the refusal is reported", func() (isReported bool) {
		refusal, isReported = node.NextEvent().(core.ConnectionRefused)
		return isReported
	})
	require.Greater(t, refusal.ReceivedBytes, 1200, "the size of a QUIC Initial packet")
}

func TestConnectionWithoutSessionIsClosed(t *testing.T) {
	t.Parallel()
	node, silent := openTestTransport(t, 1, Options{}), openTestTransport(t, 2, Options{})
	// Without its notifiee the transport opens no session stream.
	silent.host.Network().StopNotify(silent.notifiee)
	target, err := silent.buildDialTarget(t.Context(), newDial(node), &pendingDial{addresses: parseAddressSet(node.GetAddresses())})
	require.NoError(t, err)
	require.NoError(t, silent.host.Connect(t.Context(), target))
	waitUntil(t, "connection is closed", func() bool { return silent.host.Network().Connectedness(target.ID) == network.NotConnected })
	require.Nil(t, node.NextEvent())
}

func TestSubnetShare(t *testing.T) {
	clients := quota{limit: 8}
	acquire := func(address string) error {
		_, err := clients.acquire(netip.MustParseAddr(address))
		return err
	}
	require.NoError(t, acquire("2001:db8::1"))
	require.NoError(t, acquire("2001:db8:0:1::2"))
	require.ErrorContains(t, acquire("2001:db8:0:2::3"), "2 from the peer's subnet")
	require.NoError(t, acquire("203.0.113.1"))
	for range 5 {
		require.NoError(t, acquire("10.0.0.1"))
	}
	require.ErrorContains(t, acquire("203.0.113.2"), "8 of 8")
}

func TestClosedConnectionCountsUntilItsEventsAreConsumed(t *testing.T) {
	node := openTestTransport(t, 0, Options{Limits: Limits{MemberConnections: 1, ClientConnections: 1}})
	first := openTestTransport(t, 1, Options{IsDialOnly: true})
	connectPair(t, first, node)
	first.Perform(core.Send{Peer: node.nodeID, Message: &wire.Ping{}})
	waitUntil(t, "the message is queued", func() bool { return node.GetStatus().Traffic["Ping"].ReceivedCount == 1 })
	require.NoError(t, first.Close())
	waitUntil(t, "the connection is closed", func() bool { return node.GetStatus().ConnectionCount == 0 })

	second := openTestTransport(t, 2, Options{IsDialOnly: true})
	second.Perform(newDial(node))
	expectEvent[core.DialFailed](t, second)

	expectEvent[core.MessageReceived](t, node)
	expectEvent[core.PeerDisconnected](t, node)
	connectPair(t, openTestTransport(t, 3, Options{IsDialOnly: true}), node)
}

func TestInboundPeerIsRememberedAfterItDisconnects(t *testing.T) {
	client, node := openTestTransport(t, 1, Options{IsDialOnly: true}), openTestTransport(t, 2, Options{})
	require.False(t, node.HadInboundPeerWithin(time.Hour))
	connectPair(t, client, node)
	require.True(t, node.HadInboundPeerWithin(0))
	require.False(t, client.HadInboundPeerWithin(time.Hour))

	require.NoError(t, client.Close())
	expectEvent[core.PeerDisconnected](t, node)
	waitUntil(t, "the connection is released", func() bool { return !node.HadInboundPeerWithin(0) })
	require.True(t, node.HadInboundPeerWithin(time.Hour))
}

func TestUnregisteredNodesLeaveCapacityForClients(t *testing.T) {
	var areRegistered atomic.Bool
	node := openTestTransport(t, 0, Options{
		Limits: Limits{ClientConnections: 4}, IsMember: func(identity.NodeID) bool { return areRegistered.Load() },
	})
	go runEventLoop(node, func(core.Event) {})
	dialAsNode := func(keyIndex int) *Transport {
		dialer := openTestTransport(t, keyIndex, Options{})
		dialer.Perform(newDial(node))
		waitForEvent(t, dialer)
		return dialer
	}
	oldest := dialAsNode(1)
	waitUntil(t, "the first session is open", func() bool { return len(node.listSessions()) == 1 })
	for index := range 3 {
		dialAsNode(2 + index)
	}
	waitUntil(t, "no node counts as a client", func() bool {
		clientCount, _ := node.admission.clients.getCounts()
		return clientCount == 0
	})
	require.Len(t, node.listSessions(), 2)

	for _, s := range node.listSessions() {
		node.mutex.Lock()
		s.openedAt = s.openedAt.Add(-time.Minute)
		node.mutex.Unlock()
	}
	dialAsNode(5)
	expectEvent[core.PeerDisconnected](t, oldest)
	for index := range 3 {
		client := openTestTransport(t, 10+index, Options{IsDialOnly: true})
		client.Perform(newDial(node))
		expectEvent[core.PeerConnected](t, client)
	}

	areRegistered.Store(true)
	waitUntil(t, "the registered peers count as members", func() bool {
		status := node.GetStatus()
		return status.InboundMemberCount == 5 && status.InboundClientCount == 0
	})
}
