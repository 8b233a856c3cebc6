package transport

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/net/shaper"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// copyDetector notices that a socket sends the same packet twice.
type copyDetector struct {
	net.PacketConn
	packets       sync.Map
	copySeen      chan struct{}
	hasSeenMember atomic.Bool
}

func (c *copyDetector) WriteTo(packet []byte, address net.Addr) (int, error) {
	if _, isCopy := c.packets.LoadOrStore(string(packet), true); isCopy {
		sendSignal(c.copySeen)
	}
	if isMemberHandshake(packet) {
		c.hasSeenMember.Store(true)
	}
	return c.PacketConn.WriteTo(packet, address)
}

func TestShaperRepeatsTheLastPacketsToAClient(t *testing.T) {
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	detector := &copyDetector{PacketConn: socket, copySeen: make(chan struct{}, 1)}
	client := openTestTransport(t, 1, Options{IsDialOnly: true})
	server := openTestTransport(t, 2, Options{PacketConn: detector})
	server.SetShapingRate(500_000)
	connectPair(t, client, server)
	exchangePings(t, client, server)
	waitUntil(t, "a packet is sent twice", func() bool { return len(detector.copySeen) > 0 })
	require.False(t, detector.hasSeenMember.Load())
	connectPair(t, openTestTransport(t, 3, Options{}), server)
	require.True(t, detector.hasSeenMember.Load())
}

func TestShapedSocketClassifiesPeersAndDeliversLargeMessages(t *testing.T) {
	client, member := openTestTransport(t, 1, Options{}), openTestTransport(t, 2, Options{})
	server := openTestTransport(t, 3, Options{IsMember: func(id identity.NodeID) bool { return id == member.nodeID }})
	server.SetShapingRate(900_000)
	for peer, expected := range map[*Transport]shaper.Class{client: shaper.ClassUrgent, member: shaper.ClassMember} {
		connectPair(t, peer, server)
		require.Equal(t, expected, server.endpoint.shaper.getClass(peer.endpoint.localAddress, nil))
		server.Perform(core.Send{Peer: peer.nodeID, Message: &wire.Padding{Zeros: make([]byte, 30_000)}})
		require.Len(t, expectEvent[core.MessageReceived](t, peer).Message.(*wire.Padding).Zeros, 30_000)
	}
}

// firstPacketSocket sends only its first packet, and counts and discards the replies.
type firstPacketSocket struct {
	net.PacketConn
	sentBytes, receivedBytes atomic.Int64
}

func (s *firstPacketSocket) WriteTo(packet []byte, address net.Addr) (int, error) {
	if s.sentBytes.CompareAndSwap(0, int64(len(packet))) {
		return s.PacketConn.WriteTo(packet, address)
	}
	return len(packet), nil
}

func (s *firstPacketSocket) ReadFrom(packet []byte) (int, net.Addr, error) {
	for {
		byteCount, _, err := s.PacketConn.ReadFrom(packet)
		if err != nil {
			return 0, nil, err
		}
		s.receivedBytes.Add(int64(byteCount))
	}
}

func TestShaperKeepsTheLimitForAnUnvalidatedAddress(t *testing.T) {
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	counter := &firstPacketSocket{PacketConn: socket}
	client := openTestTransport(t, 1, Options{IsDialOnly: true, PacketConn: counter})
	server := openTestTransport(t, 2, Options{})
	server.SetShapingRate(900_000)
	client.Perform(newDial(server))
	waitUntil(t, "the server answers", func() bool { return counter.receivedBytes.Load() > 0 })
	time.Sleep(2 * time.Second)
	require.LessOrEqual(t, counter.receivedBytes.Load(), shaper.AmplificationRatio*counter.sentBytes.Load())
}
