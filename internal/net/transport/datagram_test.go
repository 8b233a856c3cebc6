package transport

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/link"
	"github.com/cobalt-relay/colonnade/internal/net/datagram"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// filteringSocket can drop the datagram path's packets, as a firewall that admits only QUIC does.
type filteringSocket struct {
	net.PacketConn
	isDropping atomic.Bool
	lastSent   atomic.Pointer[[]byte]
	lastSource atomic.Pointer[net.UDPAddr]
}

func listenFiltered(t *testing.T) *filteringSocket {
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	return &filteringSocket{PacketConn: socket}
}

func (s *filteringSocket) WriteTo(payload []byte, address net.Addr) (int, error) {
	if isDatagram(payload) {
		s.lastSent.Store(new(bytes.Clone(payload)))
		if s.isDropping.Load() {
			return len(payload), nil
		}
	}
	return s.PacketConn.WriteTo(payload, address)
}

func (s *filteringSocket) ReadFrom(payload []byte) (int, net.Addr, error) {
	payloadBytes, source, err := s.PacketConn.ReadFrom(payload)
	if err == nil && isDatagram(payload[:payloadBytes]) {
		s.lastSource.Store(source.(*net.UDPAddr))
	}
	return payloadBytes, source, err
}

// openDatagramPair connects two members. A nil socket means the product's own.
func openDatagramPair(t *testing.T, dialerSocket, targetSocket net.PacketConn) (dialer, target *Transport) {
	t.Helper()
	dialer = openTestTransport(t, 1, Options{PacketConn: dialerSocket, EnableDatagrams: true, IsMember: acceptAllMembers})
	target = openTestTransport(t, 2, Options{PacketConn: targetSocket, EnableDatagrams: true, IsMember: acceptAllMembers})
	connectPair(t, dialer, target)
	return dialer, target
}

func transferLiveChunks(t *testing.T, sender, receiver *Transport, chunkCount int) {
	t.Helper()
	chunk := buildChunk(t)
	for range chunkCount {
		sender.Perform(core.SendChunk{Peer: receiver.nodeID, Chunk: chunk})
	}
	for range chunkCount {
		require.Equal(t, chunk.Chunk(), expectEvent[core.MessageReceived](t, receiver).Message.(*wire.Chunk).ToChunk())
		expectEvent[core.ChunkSent](t, sender)
	}
}

func TestDatagramsAreUsedOnlyIfBothSidesOfferThem(t *testing.T) {
	for _, offers := range [][2]bool{{true, true}, {true, false}, {false, true}} {
		sender, receiver := openTestTransport(t, 1, Options{EnableDatagrams: offers[0]}), openTestTransport(t, 2, Options{EnableDatagrams: offers[1]})
		connectPair(t, sender, receiver)
		transferLiveChunks(t, sender, receiver, 10)
		exchangePings(t, sender, receiver)
		require.Equal(t, offers[0] && offers[1], receiver.GetStatus().Datagrams.ReceivedPacketCount > 100)
	}
}

func TestDatagramsCrossLossyLink(t *testing.T) {
	var profile link.Profile
	profile.UplinkBitsPerSecond, profile.DownlinkBitsPerSecond, profile.LossProbability = 25e6, 25e6, 0.01
	sender, receiver := openDatagramPair(t, listenOnLink(t, 0, profile), listenOnLink(t, 0, profile))
	transferLiveChunks(t, sender, receiver, 50)
	require.Positive(t, sender.GetStatus().Datagrams.LostPacketCount)
}

func TestBlockedDatagramsFallBackToTheStream(t *testing.T) {
	t.Parallel()
	socket := listenFiltered(t)
	socket.isDropping.Store(true)
	sender, receiver := openDatagramPair(t, socket, nil)
	transferLiveChunks(t, sender, receiver, 3)
	exchangePings(t, sender, receiver)
	transferLiveChunks(t, sender, receiver, 3)
	require.EqualValues(t, 1, sender.GetStatus().Datagrams.FallbackCount)
	require.Zero(t, receiver.GetStatus().Datagrams.ReceivedPacketCount)
}

func TestUnansweredDatagramsRevealARestart(t *testing.T) {
	survivor, original := openDatagramPair(t, listenOnLink(t, 0, link.Profile{}), listenOnLink(t, 0, link.Profile{}))
	connection := survivor.getReportedSession(original.nodeID).connection.quic
	closeSilently(t, original)
	openTestTransport(t, 2, Options{PacketConn: listenOnLink(t, int(original.endpoint.localAddress.Port()), link.Profile{}), EnableDatagrams: true})
	survivor.Perform(core.Send{Peer: original.nodeID, Message: &wire.Ping{}})
	expectEvent[core.PeerDisconnected](t, survivor)
	<-connection.Context().Done() // The stream fails before the cause is set.
	require.ErrorAs(t, context.Cause(connection.Context()), new(*quic.StatelessResetError))
}

func TestDatagramsFromAnotherAddressGetNoAnswerThere(t *testing.T) {
	socket, other := listenFiltered(t), listenFiltered(t)
	socket.isDropping.Store(true)
	sender, receiver := openDatagramPair(t, socket, nil)
	sender.Perform(core.Send{Peer: receiver.nodeID, Message: &wire.Pong{}})
	sealed := *socket.lastSent.Load()
	for _, payload := range [][]byte{sealed[:len(sealed)-1], make([]byte, 100), sealed, sealed} {
		_, err := other.PacketConn.WriteTo(payload, net.UDPAddrFromAddrPort(receiver.endpoint.localAddress))
		require.NoError(t, err)
	}
	require.IsType(t, &wire.Pong{}, expectEvent[core.MessageReceived](t, receiver).Message)
	socket.isDropping.Store(false)
	exchangePings(t, sender, receiver) // The replay was not delivered.
	require.NoError(t, other.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
	_, _, err := other.ReadFrom(make([]byte, 2000))
	require.Error(t, err)
}

func TestDatagramsLeaveFromTheDialedAddress(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux assigns all of 127.0.0.0/8 to loopback")
	}
	socket := listenFiltered(t)
	dialer := openTestTransport(t, 1, Options{PacketConn: socket, EnableDatagrams: true})
	target := openTestTransport(t, 2, Options{ListenAddress: ":0", EnableDatagrams: true})
	dial := newDial(target)
	dial.Addresses = []string{fmt.Sprintf("/ip4/127.0.0.2/udp/%d/quic-v1", target.endpoint.localAddress.Port())}
	dialer.Perform(dial)
	expectEvent[core.PeerConnected](t, dialer)
	expectEvent[core.PeerConnected](t, target)
	transferLiveChunks(t, dialer, target, 1)
	transferLiveChunks(t, target, dialer, 1)
	require.Equal(t, "127.0.0.2", socket.lastSource.Load().IP.String())
}

func TestMalformedDatagramMessageEndsSession(t *testing.T) {
	peer, node := openDatagramPair(t, nil, nil)
	peer.getReportedSession(node.nodeID).datagrams.sendMessage(datagram.LaneBulk, &wire.Chunk{Column: 1000}, false, 0)
	expectEvent[core.PeerDisconnected](t, node)
	expectEvent[core.PeerDisconnected](t, peer)
}

func TestDatagramFloodIsBoundedAndStarvesNobody(t *testing.T) {
	options := Options{EnableDatagrams: true}
	node, flooder, member := openTestTransport(t, 1, options), openTestTransport(t, 2, options), openTestTransport(t, 3, options)
	connectPair(t, flooder, node)
	connectPair(t, member, node)
	for range 2000 {
		flooder.Perform(core.Send{Peer: node.nodeID, Message: &wire.Ping{}})
	}
	const queueLength = datagram.UntrustedBufferBytes / eventOverheadBytes
	waitUntil(t, "flood is refused", func() bool {
		return node.GetStatus().Traffic["Ping"].ReceivedCount >= queueLength-1 && flooder.GetStatus().Datagrams.TimeoutCount > 1
	})
	member.Perform(core.Send{Peer: node.nodeID, Message: &wire.Pong{}})
	waitUntil(t, "member's message arrives", func() bool { return node.GetStatus().Traffic["Pong"].ReceivedCount == 1 })
	require.Less(t, node.GetStatus().Traffic["Ping"].ReceivedCount, uint64(2*queueLength))
	isMemberServed := false
	for range 2 {
		isMemberServed = isMemberServed || node.NextEvent().(core.MessageReceived).Peer == member.nodeID
	}
	require.True(t, isMemberServed)
}

func TestSessionEndsOnlyIfKeepAlivesAreUnanswered(t *testing.T) {
	for _, hasDatagrams := range []bool{false, true} {
		node := openTestTransport(t, 1, Options{PacketConn: listenOnLink(t, 0, link.Profile{}), EnableDatagrams: hasDatagrams})
		peer := openTestTransport(t, 2, Options{PacketConn: listenOnLink(t, 0, link.Profile{}), EnableDatagrams: hasDatagrams})
		connectPair(t, node, peer)
		s := node.getReportedSession(peer.nodeID)
		for range 4 {
			// A late packet restarts the count, so a fixed number of checks could add up to a silence that ends the session.
			var packetCount uint64
			for silentCheckCount := 0; silentCheckCount < keepAliveCheckCount; {
				node.checkSessions()
				require.NotEmpty(t, node.listSessions())
				s.liveness.mutex.Lock()
				packetCount, silentCheckCount = s.liveness.packetCount, s.liveness.silentCheckCount
				s.liveness.mutex.Unlock()
			}
			waitUntil(t, "keep-alive is answered", func() bool { return s.countReceivedPackets() > packetCount })
		}
		exchangePings(t, node, peer)
		closeSilently(t, peer)
		waitUntil(t, "session ends", func() bool { node.checkSessions(); return len(node.listSessions()) == 0 })
		expectEvent[core.PeerDisconnected](t, node)
	}
}

func TestEventContractUnderChurnWithDatagrams(t *testing.T) {
	t.Parallel()
	checkEventContract(t, Options{EnableDatagrams: true})
}
