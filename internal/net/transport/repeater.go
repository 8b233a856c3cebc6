package transport

import (
	"bytes"
	"cmp"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/cobalt-relay/colonnade/internal/net/shaper"
)

// The first byte of a QUIC version 1 Initial packet has these bits (RFC 9000, section 17.2.2).
const initialPacketMask, initialPacketBits = 0xf0, 0xc0

// socketRepeater drives a shaper.Repeater with a client's QUIC packets. A node has a nil one, which does nothing.
type socketRepeater struct {
	socket net.PacketConn
	origin time.Time
	mutex  sync.Mutex
	queue  shaper.Repeater[netip.AddrPort, repeatedPacket]
	timer  *time.Timer
}

type repeatedPacket struct {
	payload []byte
	address net.Addr
}

func newSocketRepeater(socket net.PacketConn) *socketRepeater {
	r := &socketRepeater{socket: socket, origin: time.Now()}
	r.timer = time.AfterFunc(time.Hour, r.writeDuePacket)
	r.timer.Stop()
	return r
}

// recordWrite takes a write of QUIC, which may use segmentation offload.
func (r *socketRepeater) recordWrite(payload []byte, to net.Addr) {
	if r == nil || len(payload) < shaper.MinRepeatedBytes || !isQUICPacket(payload) {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for packet := range slices.Chunk(bytes.Clone(payload), minPacketBytes) {
		r.queue.AddPacket(time.Since(r.origin), toAddrPort(to), repeatedPacket{packet, to})
	}
	if payload[0]&initialPacketMask == initialPacketBits {
		address := toAddrPort(to)
		r.queue.MarkUnvalidated(address, cmp.Or(getPublicSubnet(address.Addr()).Addr(), address.Addr()))
	}
	r.scheduleLocked()
}

// recordRead takes a received packet that is no datagram.
func (r *socketRepeater) recordRead(payload []byte, from net.Addr) {
	switch {
	case r == nil || !isQUICPacket(payload):
	case payload[0]&longHeaderBit == 0:
		r.removePackets(from)
	default:
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.queue.RecordAnswer(toAddrPort(from))
	}
}

func (r *socketRepeater) removePackets(address net.Addr) {
	if r != nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.queue.RemovePackets(toAddrPort(address))
	}
}

// writeDuePacket ignores errors, because a copy that is not written is a lost packet.
func (r *socketRepeater) writeDuePacket() {
	r.mutex.Lock()
	packet, isDue := r.queue.Dequeue(time.Since(r.origin))
	r.scheduleLocked()
	r.mutex.Unlock()
	if isDue {
		_, _ = r.socket.WriteTo(packet.payload, packet.address)
	}
}

func (r *socketRepeater) scheduleLocked() {
	if deadline, ok := r.queue.GetDeadline(); ok {
		r.timer.Reset(deadline - time.Since(r.origin))
	}
}
