package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

func TestMessagesArriveInOrder(t *testing.T) {
	client, node := openTestTransport(t, 1, Options{IsDialOnly: true}), openTestTransport(t, 2, Options{})
	connectPair(t, client, node)
	const messageCount = 5000
	for nonce := range uint64(messageCount) {
		client.Perform(core.Send{Peer: node.nodeID, Message: &wire.Ping{Nonce: nonce}})
	}
	var expectedBytes uint64
	for nonce := range uint64(messageCount) {
		message := expectEvent[core.MessageReceived](t, node).Message
		require.Equal(t, nonce, message.(*wire.Ping).Nonce)
		expectedBytes += uint64(wire.GetFrameBytes(message))
	}
	require.Equal(t, Traffic{ReceivedBytes: expectedBytes, ReceivedCount: messageCount}, node.GetStatus().Traffic["Ping"])
	require.Empty(t, client.GetAddresses())
}

func TestReconnectAfterDisconnect(t *testing.T) {
	first, second := openTestTransport(t, 1, Options{}), openTestTransport(t, 2, Options{})
	for range 10 {
		connectPair(t, first, second)
		exchangePings(t, first, second)
		first.Perform(core.Disconnect{Peer: second.nodeID})
		expectEvent[core.PeerDisconnected](t, first)
		expectEvent[core.PeerDisconnected](t, second)
		first, second = second, first
	}
}

func TestSimultaneousDialsGiveOneSession(t *testing.T) {
	for index := range 40 {
		first, second := openTestTransport(t, 2*index, Options{}), openTestTransport(t, 2*index+1, Options{})
		second.Perform(newDial(first))
		connectPair(t, first, second)
		exchangePings(t, first, second)
		waitUntil(t, "duplicate connection closes", func() bool {
			return first.GetStatus().ConnectionCount == 1 && second.GetStatus().ConnectionCount == 1
		})
		exchangePings(t, first, second)
	}
}

func TestDialFailures(t *testing.T) {
	dialer, target := openTestTransport(t, 1, Options{}), openTestTransport(t, 2, Options{})
	other := openTestTransport(t, 3, Options{NetworkID: round.Hash{1}})
	wrongIdentity, wrongKey, noAddress := newDial(target), newDial(target), newDial(target)
	wrongIdentity.Addresses, wrongKey.PublicKey, noAddress.Addresses = other.GetAddresses(), nil, []string{"invalid"}
	for name, dial := range map[string]core.Dial{
		"other network": newDial(other), "wrong identity": wrongIdentity, "wrong key": wrongKey, "no address": noAddress, "self": newDial(dialer),
	} {
		dialer.Perform(dial)
		require.Equal(t, core.DialFailed{Peer: dial.Peer}, waitForEvent(t, dialer), name)
	}
	require.Nil(t, other.NextEvent())
	connectPair(t, dialer, target)
}

func TestIPv6(t *testing.T) {
	socket, err := ListenUDP("[::1]:0")
	if err != nil {
		t.Skipf("no IPv6 loopback: %v", err)
	}
	node := openTestTransport(t, 1, Options{PacketConn: socket})
	client := openTestTransport(t, 2, Options{ListenAddress: "/ip6/::1/udp/0/quic-v1", IsDialOnly: true})
	connectPair(t, client, node)
	exchangePings(t, client, node)
}
