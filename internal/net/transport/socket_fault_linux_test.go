package transport

import (
	"net"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/ipv4"
)

// faultySocket has the optional methods of the product's socket.
type faultySocket struct {
	*net.UDPConn
	// readErrorCount and writeErrorCount are the numbers of further reads and writes that fail.
	readErrorCount, writeErrorCount atomic.Int32
	// losesSegmentedWrites makes it accept and discard every write of several packets.
	losesSegmentedWrites bool
	segmentedWriteCount  atomic.Int32
}

func listenFaulty(t *testing.T) *faultySocket {
	return &faultySocket{UDPConn: listenFiltered(t).PacketConn.(*net.UDPConn)}
}

func (s *faultySocket) ReadBatch(messages []ipv4.Message, flags int) (int, error) {
	if s.readErrorCount.Add(-1) >= 0 {
		return 0, syscall.ENOMEM
	}
	return ipv4.NewPacketConn(s.UDPConn).ReadBatch(messages, flags)
}

func (s *faultySocket) ReadFrom(payload []byte) (int, net.Addr, error) {
	if s.readErrorCount.Add(-1) >= 0 {
		return 0, nil, syscall.ENOMEM
	}
	return s.UDPConn.ReadFrom(payload)
}

func (s *faultySocket) WriteTo(payload []byte, address net.Addr) (int, error) {
	if s.writeErrorCount.Add(-1) >= 0 {
		return 0, syscall.ENOBUFS
	}
	return s.UDPConn.WriteTo(payload, address)
}

func (s *faultySocket) WriteMsgUDP(payload, control []byte, address *net.UDPAddr) (int, int, error) {
	if s.writeErrorCount.Add(-1) >= 0 {
		return 0, 0, syscall.EPERM
	}
	const mtu = 1500
	if len(payload) > mtu {
		if s.segmentedWriteCount.Add(1); s.losesSegmentedWrites {
			return len(payload), len(control), nil
		}
	}
	return s.UDPConn.WriteMsgUDP(payload, control, address)
}

func TestSessionsSurviveFailedSocketReads(t *testing.T) {
	batched, plain := listenFaulty(t), listenFaulty(t)
	dialer, target := openDatagramPair(t, batched, struct{ net.PacketConn }{plain})
	batched.readErrorCount.Store(3)
	plain.readErrorCount.Store(3)
	for range 3 {
		exchangePings(t, dialer, target)
	}
	require.Negative(t, max(batched.readErrorCount.Load(), plain.readErrorCount.Load()))
}

func TestSessionsSurvivePacketsThatTheHostDrops(t *testing.T) {
	batched, plain := listenFaulty(t), listenFaulty(t)
	dialer := openTestTransport(t, 1, Options{PacketConn: batched})
	target := openTestTransport(t, 2, Options{PacketConn: struct{ net.PacketConn }{plain}})
	connectPair(t, dialer, target)
	batched.writeErrorCount.Store(2)
	plain.writeErrorCount.Store(2)
	for range 3 {
		exchangePings(t, dialer, target)
	}
	require.Negative(t, max(batched.writeErrorCount.Load(), plain.writeErrorCount.Load()))
}

func TestLostSegmentedWritesAreReplacedBySinglePackets(t *testing.T) {
	for _, hasDatagrams := range []bool{true, false} {
		socket := listenFaulty(t)
		socket.losesSegmentedWrites = true
		sender := openTestTransport(t, 1, Options{PacketConn: socket, EnableDatagrams: hasDatagrams})
		receiver := openTestTransport(t, 2, Options{EnableDatagrams: hasDatagrams})
		connectPair(t, sender, receiver)
		for range 5 {
			transferLiveChunks(t, sender, receiver, 1)
		}
		socket.segmentedWriteCount.Store(0)
		transferLiveChunks(t, sender, receiver, 60)
		require.Zero(t, socket.segmentedWriteCount.Load(), "hasDatagrams is %t", hasDatagrams)
	}
}

func TestDeliveredSegmentedWritesContinue(t *testing.T) {
	socket := listenFaulty(t)
	sender, receiver := openDatagramPair(t, socket, nil)
	for range 20 {
		socket.segmentedWriteCount.Store(0)
		transferLiveChunks(t, sender, receiver, 1)
		require.Positive(t, socket.segmentedWriteCount.Load())
	}
}
