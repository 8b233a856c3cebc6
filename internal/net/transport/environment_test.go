package transport

import (
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

func TestCertificatesAreValidByAnyClock(t *testing.T) {
	dialer, target := openTestTransport(t, 1, Options{IsDialOnly: true}), openTestTransport(t, 2, Options{})
	connectPair(t, dialer, target)
	for _, verifier := range []*Transport{dialer, target} {
		certificate := verifier.listSessions()[0].connection.quic.ConnectionState().TLS.PeerCertificates[0]
		roots := x509.NewCertPool()
		roots.AddCert(certificate)
		for _, now := range []time.Time{time.Unix(0, 0), time.Now().Add(-2 * time.Hour), time.Now().AddDate(200, 0, 0)} {
			// This is libp2p's check, which always reads the system clock.
			_, err := certificate.Verify(x509.VerifyOptions{Roots: roots, CurrentTime: now})
			require.NoError(t, err)
		}
	}
}

// narrowSocket silently drops the packets above maxPayloadBytes that it should send.
type narrowSocket struct {
	*net.UDPConn
	maxPayloadBytes, largestSentBytes atomic.Int64
}

func listenWithMTU(t *testing.T, mtu int64) *narrowSocket {
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	socket := &narrowSocket{UDPConn: conn}
	socket.maxPayloadBytes.Store(mtu - packetOverheadBytes)
	return socket
}

func (s *narrowSocket) ReadBatch(messages []ipv4.Message, flags int) (int, error) {
	return ipv4.NewPacketConn(s.UDPConn).ReadBatch(messages, flags)
}

func (s *narrowSocket) WriteMsgUDP(payload, control []byte, address *net.UDPAddr) (int, int, error) {
	const udpSegmentOption = 103
	packetBytes := int64(len(payload))
	messages, err := unix.ParseSocketControlMessage(control)
	for _, message := range messages {
		if message.Header.Level == unix.IPPROTO_UDP && message.Header.Type == udpSegmentOption {
			packetBytes = min(packetBytes, int64(binary.NativeEndian.Uint16(message.Data)))
		}
	}
	if err != nil || packetBytes > s.maxPayloadBytes.Load() {
		return len(payload), len(control), err
	}
	s.largestSentBytes.Store(max(s.largestSentBytes.Load(), packetBytes))
	return s.UDPConn.WriteMsgUDP(payload, control, address)
}

func TestPacketSizeFollowsThePathMTU(t *testing.T) {
	for mtu, datagramBytes := range map[int64]int64{1280: minPacketBytes, 1500: 1400} {
		for hasDatagrams, expectedBytes := range map[bool]int64{false: minPacketBytes, true: datagramBytes} {
			t.Run(fmt.Sprintf("MTU %d, datagrams %t", mtu, hasDatagrams), func(t *testing.T) {
				socket := listenWithMTU(t, mtu)
				sender := openTestTransport(t, 1, Options{PacketConn: socket, EnableDatagrams: hasDatagrams})
				receiver := openTestTransport(t, 2, Options{PacketConn: listenWithMTU(t, mtu), EnableDatagrams: hasDatagrams})
				connectPair(t, sender, receiver)
				chunk, deadline := buildChunk(t), time.Now().Add(eventTimeout)
				for sentCount := 0; sentCount < 50 || socket.largestSentBytes.Load() < expectedBytes; sentCount++ {
					require.True(t, time.Now().Before(deadline), "the largest packet has %d bytes", socket.largestSentBytes.Load())
					sender.Perform(core.SendChunk{Peer: receiver.nodeID, Chunk: chunk})
					expectEvent[core.MessageReceived](t, receiver)
					expectEvent[core.ChunkSent](t, sender)
				}
				require.True(t, hasDatagrams || socket.largestSentBytes.Load() == minPacketBytes, "QUIC packets must not grow")
			})
		}
	}
}

func TestVerificationClosesOnlyTheSessionWhoseMTUFell(t *testing.T) {
	t.Parallel()
	socket := listenWithMTU(t, 1500)
	node, narrowed, healthy := openTestTransport(t, 1, Options{}), openTestTransport(t, 2, Options{PacketConn: socket}), openTestTransport(t, 3, Options{})
	connectPair(t, node, narrowed)
	connectPair(t, node, healthy)
	exchangePings(t, node, narrowed)
	socket.maxPayloadBytes.Store(minPacketBytes - 1)
	manager := &addressManager{transport: node, mapper: newPortMapper(node), changeDetector: changeDetector{isVerificationDue: true}}
	require.True(t, manager.verifySessionsIfDue())
	require.Equal(t, narrowed.nodeID, expectEvent[core.PeerDisconnected](t, node).Peer)
	exchangePings(t, node, healthy)
}
