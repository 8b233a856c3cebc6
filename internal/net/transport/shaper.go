package transport

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cobalt-relay/colonnade/internal/net/shaper"
)

const (
	// quicHeaderBits of a packet's first byte are 0 only if it is not QUIC.
	quicHeaderBits, longHeaderBit = 0xc0, 0x80
	// A long header has the length of the receiver's connection ID at this offset (RFC 8999, section 5.1).
	connectionIDLengthOffset = 5
	maxUrgentAddressCount    = 32
	// A node that listens has connection IDs of this length, which quic-go does not use by default.
	// That lets its handshakes yield to those of clients before TLS has identified it.
	memberConnectionIDBytes = 5
)

// isMemberHandshake reports whether packet is part of a handshake with a node that listens.
func isMemberHandshake(packet []byte) bool {
	return len(packet) > connectionIDLengthOffset && packet[0]&longHeaderBit != 0 &&
		packet[connectionIDLengthOffset] == memberConnectionIDBytes
}

// socketShaper drives a shaper.Shaper with QUIC's writes to the socket.
type socketShaper struct {
	origin time.Time
	// inbound maps the netip.AddrPort of each inbound connection to its *connectionState.
	inbound sync.Map
	// isActive spares the writes of an uncongested node the mutex, which guards the rest.
	isActive atomic.Bool
	mutex    sync.Mutex
	// queue holds a function that writes each packet.
	queue shaper.Shaper[netip.AddrPort, func()]
	timer *time.Timer
	// urgent holds the addresses of the latest urgent dials.
	urgent []netip.AddrPort
}

// SetShapingRate paces the packets of all direct QUIC connections together, unless bitsPerSecond is 0.
func (t *Transport) SetShapingRate(bitsPerSecond int64) {
	s := &t.endpoint.shaper
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queue.SetRate(bitsPerSecond)
	s.isActive.Store(s.queue.IsActive())
}

// SetCongestedRate calls that method of the datagram path.
func (t *Transport) SetCongestedRate(bitsPerSecond int64) {
	path := t.endpoint.datagrams
	path.mutex.Lock()
	defer path.mutex.Unlock()
	path.endpoint.SetCongestedRate(bitsPerSecond)
	path.untrustedEndpoint.SetCongestedRate(bitsPerSecond)
}

// addInbound classifies the packets to address by state, until ctx ends.
func (s *socketShaper) addInbound(ctx context.Context, address netip.AddrPort, state *connectionState) {
	state.allowanceBytes.Store(shaper.AmplificationRatio * minPacketBytes)
	s.inbound.Store(address, state)
	context.AfterFunc(ctx, func() { s.inbound.CompareAndDelete(address, state) })
}

// getInbound returns nil unless address has an inbound connection.
func (s *socketShaper) getInbound(address netip.AddrPort) *connectionState {
	value, _ := s.inbound.Load(address)
	state, _ := value.(*connectionState)
	return state
}

func (s *socketShaper) recordRead(payload []byte, from net.Addr) {
	if !s.isShaped(payload) {
		return
	}
	if state := s.getInbound(toAddrPort(from)); state != nil {
		state.allowanceBytes.Add(shaper.AmplificationRatio * int64(len(payload)))
	}
}

// trySpendAllowance reports whether packet may leave. One with a short header
// is only charged, since it may belong to an earlier connection to the same address.
func (c *connectionState) trySpendAllowance(packet []byte) bool {
	if c == nil || c.isAdmitted.Load() {
		return true
	}
	if packet[0]&longHeaderBit != 0 && c.allowanceBytes.Load() < int64(len(packet)) {
		return false
	}
	c.allowanceBytes.Add(-int64(len(packet)))
	return true
}

func (s *socketShaper) markUrgent(addresses []netip.AddrPort) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	earlier := slices.DeleteFunc(s.urgent, func(other netip.AddrPort) bool { return slices.Contains(addresses, other) })
	s.urgent = slices.Concat(addresses, earlier)
	s.urgent = s.urgent[:min(len(s.urgent), maxUrgentAddressCount)]
}

func (s *socketShaper) getClass(address netip.AddrPort, packet []byte) shaper.Class {
	switch state := s.getInbound(address); {
	case slices.Contains(s.urgent, address):
		return shaper.ClassUrgent
	case state == nil || state.isTrusted.Load():
		return shaper.ClassMember
	case !state.isAdmitted.Load() && (state.isDeclaredMember.Load() || isMemberHandshake(packet)):
		state.isDeclaredMember.Store(true)
		return shaper.ClassHandshake
	default:
		return shaper.ClassUrgent
	}
}

func isQUICPacket(payload []byte) bool { return len(payload) > 0 && payload[0]&quicHeaderBits != 0 }

func (s *socketShaper) isShaped(payload []byte) bool {
	return s.isActive.Load() && isQUICPacket(payload)
}

// enqueuePackets splits a write with segmentation offload, and calls write for each packet when it is due.
func (s *socketShaper) enqueuePackets(payload []byte, to net.Addr, write func(packet []byte)) {
	address := toAddrPort(to)
	state := s.getInbound(address)
	s.mutex.Lock()
	for packet := range slices.Chunk(bytes.Clone(payload), minPacketBytes) {
		writeIfAllowed := func() {
			if state.trySpendAllowance(packet) {
				write(packet)
			}
		}
		s.queue.Enqueue(time.Since(s.origin), address, s.getClass(address, packet), writeIfAllowed, len(packet))
	}
	s.mutex.Unlock()
	s.writeDuePackets()
}

func (s *socketShaper) writeDuePackets() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Since(s.origin)
	for write, ok := s.queue.Dequeue(now); ok; write, ok = s.queue.Dequeue(now) {
		write()
	}
	switch deadline, ok := s.queue.GetDeadline(); {
	case !ok:
	case s.timer == nil:
		s.timer = time.AfterFunc(deadline-now, s.writeDuePackets)
	default:
		s.timer.Reset(deadline - now)
	}
}

// isLocalDrop reports whether a write failed because the host's firewall or a full queue dropped
// the packet. That is a loss like any other, but quic-go would close the connection.
func isLocalDrop(err error) bool {
	return errors.Is(err, syscall.EPERM) || errors.Is(err, syscall.ENOBUFS)
}

// WriteTo implements net.PacketConn. A delayed write that fails is a lost packet.
func (s *sharedSocket) WriteTo(payload []byte, address net.Addr) (int, error) {
	s.repeater.recordWrite(payload, address)
	if !s.shaper.isShaped(payload) {
		if err := s.writePacket(payload, address); err != nil && !isLocalDrop(err) {
			return 0, err
		}
		return len(payload), nil
	}
	s.shaper.enqueuePackets(payload, address, func(packet []byte) { _ = s.writePacket(packet, address) })
	return len(payload), nil
}

func (s *sharedSocket) writePacket(packet []byte, address net.Addr) error {
	writtenBytes, err := s.PacketConn.WriteTo(packet, address)
	s.path.meter.CountSent(writtenBytes, len(packet), address)
	return err
}

func (s *sharedBatchSocket) writePacket(packet, control []byte, address *net.UDPAddr) (int, int, error) {
	writtenBytes, controlBytes, err := s.capableSocket.WriteMsgUDP(packet, control, address)
	s.plain.path.meter.CountSent(writtenBytes, len(packet), address)
	return writtenBytes, controlBytes, err
}

// WriteTo implements net.PacketConn, for systems on which quic-go writes no control messages.
func (s *sharedBatchSocket) WriteTo(payload []byte, address net.Addr) (int, error) {
	return s.plain.WriteTo(payload, address)
}

// WriteMsgUDP implements quic.OOBCapablePacketConn. It splits a segmented write (GSO), because some
// network drivers lose those without an error, and quic-go would segment their retransmissions too.
func (s *sharedBatchSocket) WriteMsgUDP(payload, control []byte, address *net.UDPAddr) (int, int, error) {
	if !isQUICPacket(payload) {
		return s.writePacket(payload, control, address)
	}
	s.plain.repeater.recordWrite(payload, address)
	if !s.plain.shaper.isShaped(payload) {
		for packet := range slices.Chunk(payload, minPacketBytes) {
			if _, _, err := s.writePacket(packet, control, address); err != nil && !isLocalDrop(err) {
				return 0, 0, err
			}
		}
		return len(payload), len(control), nil
	}
	kept := bytes.Clone(control)
	s.plain.shaper.enqueuePackets(payload, address, func(packet []byte) {
		_, _, _ = s.writePacket(packet, kept, address)
	})
	return len(payload), len(control), nil
}
