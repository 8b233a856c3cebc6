package netmodel

import (
	"encoding/binary"
	"net/netip"

	"github.com/cobalt-relay/colonnade/internal/net/shaper"
)

// clientRepeater is a client process's part of the product's repeater.
type clientRepeater struct {
	shaper.Repeater[*endpoint, shapedPacket]
	isScheduled bool
}

func (e *endpoint) recordClientPacket(sent packet) {
	if h := e.host; h.PeerClass == ClassClient && !e.isRelayed && sent.bytes >= shaper.MinRepeatedBytes {
		h.repeater.AddPacket(h.now, e, shapedPacket{sent, e})
		if e.state == stateHandshake && !e.isStreamHeard {
			var address [4]byte
			binary.BigEndian.PutUint32(address[:], uint32(e.peer.host.Index))
			h.repeater.MarkUnvalidated(e, netip.AddrFrom4(address))
		}
		h.scheduleRepeat()
	}
}

// scheduleRepeat keeps a pending timer, because a new packet is never due before an earlier one.
func (h *Host) scheduleRepeat() {
	r := &h.repeater
	deadline, ok := r.GetDeadline()
	if !ok || r.isScheduled {
		return
	}
	r.isScheduled = true
	h.After(deadline-h.now, func() {
		r.isScheduled = false
		if next, isDue := r.Dequeue(h.now); isDue {
			h.enterUplink(next.sender, next.packet)
		}
		h.scheduleRepeat()
	})
}
