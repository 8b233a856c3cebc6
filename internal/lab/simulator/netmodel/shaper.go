package netmodel

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/net/shaper"
)

// streamShaper is a process's part of the product's shaper.
type streamShaper struct {
	shaper.Shaper[*Host, shapedPacket]
	// timerAt is when sendShapedPackets next runs, or 0 if it is not scheduled.
	timerAt     time.Duration
	urgentPeers map[*Host]bool
}

type shapedPacket struct {
	packet
	sender *endpoint
}

// SetShapingRate paces the process's QUIC packets, unless bitsPerSecond is 0.
func (h *Host) SetShapingRate(bitsPerSecond int64) { h.shaper.SetRate(bitsPerSecond) }

// SetCongestedRate calls that method of the datagram path.
func (h *Host) SetCongestedRate(bitsPerSecond int64) { h.datagrams.SetCongestedRate(bitsPerSecond) }

// MarkUrgent gives the packets to peer shaper.ClassUrgent.
func (h *Host) MarkUrgent(peer *Host) {
	if h.shaper.urgentPeers == nil {
		h.shaper.urgentPeers = map[*Host]bool{}
	}
	h.shaper.urgentPeers[peer] = true
}

// writeQUICPacket passes a packet to the uplink, through the shaper if that is active.
func (e *endpoint) writeQUICPacket(sent packet) {
	h, class := e.host, shaper.ClassMember
	e.recordClientPacket(sent)
	if !h.shaper.IsActive() || e.isRelayed {
		h.enterUplink(e, sent)
		return
	}
	switch {
	case h.shaper.urgentPeers[e.peer.host]:
		class = shaper.ClassUrgent
	case !e.isInbound:
	case e.peer.host.PeerClass == ClassClient:
		class = shaper.ClassUrgent
	case e.state == stateHandshake:
		class = shaper.ClassHandshake
	}
	h.shaper.Enqueue(h.now, e.peer.host, class, shapedPacket{sent, e}, int(sent.bytes))
	h.sendShapedPackets()
}

func (h *Host) sendShapedPackets() {
	s := &h.shaper
	for next, ok := s.Dequeue(h.now); ok; next, ok = s.Dequeue(h.now) {
		if e := next.sender; e.isInbound && !e.isValidated {
			if e.allowanceBytes < int32(next.bytes) {
				continue
			}
			e.allowanceBytes -= int32(next.bytes)
		}
		h.enterUplink(next.sender, next.packet)
	}
	if deadline, ok := s.GetDeadline(); ok && (s.timerAt == 0 || deadline < s.timerAt) {
		s.timerAt = deadline
		h.After(deadline-h.now, func() {
			if s.timerAt == deadline {
				s.timerAt = 0
				h.sendShapedPackets()
			}
		})
	}
}
