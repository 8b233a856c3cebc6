package transport

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/commitmenttest"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/schemes"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/link"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// buildChunk returns a chunk of 8 rows.
func buildChunk(t testing.TB) commitment.VerifiedChunk {
	t.Helper()
	codec, err := schemes.New("sha256")
	require.NoError(t, err)
	payload := commitmenttest.GeneratePayload(1, 8*round.RowPayloadBytes-100)
	return commitmenttest.BuildRound(t, codec, deriveTestKey(0), round.Hash{}, round.ID{}, payload).Columns[3]
}

func listenOnLink(t testing.TB, port int, profile link.Profile) *link.Conn {
	t.Helper()
	conn, err := link.Listen(&net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port}, profile, 1)
	require.NoError(t, err)
	return conn
}

// closeSilently ends a transport as a power loss does: its peers hear nothing.
func closeSilently(t *testing.T, transport *Transport) {
	t.Helper()
	transport.options.PacketConn.(*link.Conn).UpdateProfile(func(profile *link.Profile) { profile.IsSilent = true })
	require.NoError(t, transport.Close())
}

func TestChunksCrossLossyLink(t *testing.T) {
	profile := link.Profile{UplinkBitsPerSecond: 25e6, DownlinkBitsPerSecond: 25e6, LossProbability: 0.01, Jitter: time.Millisecond}
	sender := openTestTransport(t, 1, Options{PacketConn: listenOnLink(t, 0, profile)})
	receiver := openTestTransport(t, 2, Options{PacketConn: listenOnLink(t, 0, profile)})
	sender.Perform(newDial(receiver))
	require.GreaterOrEqual(t, expectEvent[core.PeerConnected](t, sender).RoundTrip, 20*time.Millisecond)
	expectEvent[core.PeerConnected](t, receiver)
	chunk := buildChunk(t)
	const chunkCount = 50
	for requestID := range uint64(chunkCount) {
		sender.Perform(core.SendChunk{Peer: receiver.nodeID, Chunk: chunk, RequestID: requestID})
	}
	for requestID := range uint64(chunkCount) {
		received := expectEvent[core.MessageReceived](t, receiver).Message.(*wire.Chunk)
		require.Equal(t, requestID, received.RequestId)
		require.Equal(t, chunk.Chunk(), received.ToChunk())
		expectEvent[core.ChunkSent](t, sender)
	}
	require.Nil(t, sender.NextEvent())
}

func TestRestartedPeerReplacesLingeringSession(t *testing.T) {
	// Both orders of the keys, since the lower node ID decides.
	for _, keys := range [][2]int{{1, 2}, {2, 1}} {
		survivor := openTestTransport(t, keys[0], Options{PacketConn: listenOnLink(t, 0, link.Profile{})})
		original := openTestTransport(t, keys[1], Options{PacketConn: listenOnLink(t, 0, link.Profile{})})
		connectPair(t, original, survivor)
		closeSilently(t, original)
		restarted := openTestTransport(t, keys[1], Options{PacketConn: listenOnLink(t, 0, link.Profile{})})
		restarted.Perform(newDial(survivor))
		expectEvent[core.PeerConnected](t, restarted)
		restarted.Perform(core.Send{Peer: survivor.nodeID, Message: &wire.Pong{}})
		waitUntil(t, "new session carries a message", func() bool { return survivor.GetStatus().Traffic["Pong"].ReceivedCount == 1 })

		// The driver has not seen the new session, so this addresses the old one.
		survivor.Perform(core.Send{Peer: restarted.nodeID, Message: &wire.Ping{Nonce: 99}})
		expectEvent[core.PeerDisconnected](t, survivor)
		expectEvent[core.PeerConnected](t, survivor)
		expectEvent[core.MessageReceived](t, survivor)
		exchangePings(t, survivor, restarted)
	}
}

func TestRestartedPeerResetsOldConnection(t *testing.T) {
	survivor := openTestTransport(t, 1, Options{PacketConn: listenOnLink(t, 0, link.Profile{})})
	original := openTestTransport(t, 2, Options{PacketConn: listenOnLink(t, 0, link.Profile{})})
	connectPair(t, survivor, original)
	connection := survivor.getReportedSession(original.nodeID).connection.quic
	closeSilently(t, original)
	restarted := openTestTransport(t, 2, Options{PacketConn: listenOnLink(t, int(original.endpoint.localAddress.Port()), link.Profile{})})
	survivor.Perform(core.Send{Peer: original.nodeID, Message: &wire.Ping{}})
	expectEvent[core.PeerDisconnected](t, survivor)
	<-connection.Context().Done() // quic-go ends the streams first.
	require.ErrorAs(t, context.Cause(connection.Context()), new(*quic.StatelessResetError))
	connectPair(t, survivor, restarted)
}

func TestMalformedInputEndsSession(t *testing.T) {
	invalidChunk, err := wire.AppendFrame(nil, &wire.Chunk{Column: round.ColumnCount})
	require.NoError(t, err)
	node := openTestTransport(t, 0, Options{})
	for index, input := range [][]byte{
		{0}, {1, 0, 1, 0}, {2, 7, 255}, invalidChunk, protowire.AppendVarint(nil, wire.MaxFrameBytes+1), bytes.Repeat([]byte{255}, 11),
	} {
		peer := openTestTransport(t, 1+index, Options{})
		connectPair(t, peer, node)
		exchangePings(t, peer, node)
		_, err := peer.getReportedSession(node.nodeID).stream.Write(input)
		require.NoError(t, err)
		expectEvent[core.PeerDisconnected](t, node)
		expectEvent[core.PeerDisconnected](t, peer)
	}
}

func TestStalledReaderIsBoundedAndDropped(t *testing.T) {
	node, stalled, healthy := openTestTransport(t, 1, Options{}), openTestTransport(t, 2, Options{}), openTestTransport(t, 3, Options{})
	connectPair(t, stalled, node)
	connectPair(t, healthy, node)
	chunk := buildChunk(t)
	const offeredBytes = 4 * maxSendQueueBytes
	for range offeredBytes / len(chunk.Chunk().Data) {
		node.Perform(core.SendChunk{Peer: stalled.nodeID, Chunk: chunk})
		time.Sleep(100 * time.Microsecond)
	}
	for event := waitForEvent(t, node); event != (core.PeerDisconnected{Peer: stalled.nodeID}); event = waitForEvent(t, node) {
		require.Equal(t, core.ChunkSent{Peer: stalled.nodeID}, event)
	}
	require.Less(t, stalled.GetStatus().Traffic["Chunk"].ReceivedBytes, uint64(maxEventQueueBytes+2*len(chunk.Chunk().Data)))
	require.Less(t, node.GetStatus().Traffic["Chunk"].SentBytes, uint64(2*initialWindowBytes))
	exchangePings(t, node, healthy)
}

func TestFloodingPeerDoesNotStarveOthers(t *testing.T) {
	node, flooder, member := openTestTransport(t, 1, Options{}), openTestTransport(t, 2, Options{}), openTestTransport(t, 3, Options{})
	connectPair(t, flooder, node)
	connectPair(t, member, node)
	for range 10000 {
		flooder.Perform(core.Send{Peer: node.nodeID, Message: &wire.Ping{}})
	}
	const queueLength = maxEventQueueBytes / eventOverheadBytes
	waitUntil(t, "flood arrives", func() bool { return node.GetStatus().Traffic["Ping"].ReceivedCount >= queueLength-1 })
	member.Perform(core.Send{Peer: node.nodeID, Message: &wire.Pong{}})
	waitUntil(t, "member's message arrives", func() bool { return node.GetStatus().Traffic["Pong"].ReceivedCount == 1 })
	require.LessOrEqual(t, node.GetStatus().Traffic["Ping"].ReceivedCount, uint64(queueLength))
	require.Equal(t, flooder.nodeID, expectEvent[core.MessageReceived](t, node).Peer)
	require.Equal(t, member.nodeID, expectEvent[core.MessageReceived](t, node).Peer)
}

// contractChecker drives one transport at random and checks what package core promises.
type contractChecker struct {
	t                    *testing.T
	transport            *Transport
	isConnected          map[identity.NodeID]bool
	isDialing            map[identity.NodeID]bool
	sentCount, nextNonce map[identity.NodeID]uint64
	connectionCount      int
}

func (c *contractChecker) checkEvents() {
	for event := c.transport.NextEvent(); event != nil; event = c.transport.NextEvent() {
		switch event := event.(type) {
		case core.PeerConnected:
			assert.False(c.t, c.isConnected[event.Peer], "PeerConnected twice")
			c.isConnected[event.Peer], c.sentCount[event.Peer], c.nextNonce[event.Peer] = true, 0, 0
			c.connectionCount++
			delete(c.isDialing, event.Peer)
		case core.PeerDisconnected:
			assert.True(c.t, c.isConnected[event.Peer], "PeerDisconnected without a session")
			c.isConnected[event.Peer] = false
		case core.DialFailed:
			assert.True(c.t, c.isDialing[event.Peer], "DialFailed without a dial")
			delete(c.isDialing, event.Peer)
		case core.MessageReceived:
			assert.True(c.t, c.isConnected[event.Peer], "message without a session")
			if isProbe(event) {
				continue // The transport sends it when a connection is slow.
			}
			assert.Equal(c.t, c.nextNonce[event.Peer], event.Message.(*wire.Ping).Nonce)
			c.nextNonce[event.Peer]++
		}
	}
}

func (c *contractChecker) performRandomAction(random *rand.Rand, peer *Transport) {
	switch id := peer.nodeID; {
	case peer == c.transport || c.isDialing[id]:
	case !c.isConnected[id]:
		c.isDialing[id] = true
		c.transport.Perform(newDial(peer))
	case random.IntN(20) == 0:
		c.transport.Perform(core.Disconnect{Peer: id})
	default:
		c.transport.Perform(core.Send{Peer: id, Message: &wire.Ping{Nonce: c.sentCount[id]}})
		c.sentCount[id]++
	}
}

func TestEventContractUnderChurn(t *testing.T) {
	t.Parallel()
	checkEventContract(t, Options{})
}

func checkEventContract(t *testing.T, options Options) {
	transports := make([]*Transport, 6)
	for index := range transports {
		transports[index] = openTestTransport(t, index, options)
	}
	var drivers sync.WaitGroup
	for index, transport := range transports {
		drivers.Go(func() {
			checker := contractChecker{
				t: t, transport: transport, isConnected: map[identity.NodeID]bool{}, isDialing: map[identity.NodeID]bool{},
				sentCount: map[identity.NodeID]uint64{}, nextNonce: map[identity.NodeID]uint64{},
			}
			random := rand.New(rand.NewPCG(1, uint64(index)))
			for range 2000 {
				checker.performRandomAction(random, transports[random.IntN(len(transports))])
				if random.IntN(3) == 0 {
					time.Sleep(3 * time.Millisecond)
					checker.checkEvents()
				}
			}
			assert.Eventually(t, func() bool {
				checker.checkEvents()
				return len(checker.isDialing) == 0
			}, eventTimeout, 5*time.Millisecond, "every dial gets an answer")
			assert.Greater(t, checker.connectionCount, len(transports))
		})
	}
	drivers.Wait()
}
