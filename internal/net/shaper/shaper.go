// Package shaper shares a slow, congested uplink among a node's QUIC connections.
//
// Each connection has its own congestion controller, and handshakes and probe timeouts obey
// none, so together they can offer many times the link's rate. A Shaper queues their
// packets in the node, where it can order them, instead of in the router, which drops
// them at random. It is a state machine without I/O, goroutines or a clock. The transport
// and the simulator drive it. journal/decisions/congested-uplinks.md has the measurements.
package shaper

import (
	"math"
	"slices"
	"time"
)

// Class is the kind of a connection.
type Class int

// The classes.
const (
	// ClassMember is a connection to a member, or one that this node dials.
	ClassMember Class = iota
	// ClassHandshake is an inbound handshake whose dialer declares itself a member.
	ClassHandshake
	// ClassUrgent is any other inbound connection, from its first packet on, or
	// a connection that this node dials to get all of its columns.
	ClassUrgent
)

// AmplificationRatio bounds the bytes to an address that QUIC has not validated, copies included,
// per byte from it (RFC 9000, section 8.1). The driver drops the packets beyond that.
const AmplificationRatio = 3

// weights are the shares of the link. A member can turn to another node, and a client's read cannot.
var weights = [...]float64{ClassHandshake: 1, ClassMember: 2, ClassUrgent: 16}

const (
	// ipHeaderBytes are the IPv4 and UDP headers of a packet.
	ipHeaderBytes = 28
	// Copies and flows that are not urgent get sparePercent of the rate that urgent packets leave, and the
	// datagrams of live rounds the rest. Urgent packets delay each by about maxSpareDelay at most.
	sparePercent  = 60
	maxSpareDelay = 300 * time.Millisecond
	// A call of Dequeue that is up to timerSlack late does not lower the rate.
	timerSlack = 2 * time.Millisecond
	// A member's packet that has waited for maxQueueDelay is dropped, and QUIC sends its data again.
	maxQueueDelay = time.Second
	// maxFlowCount and maxFlowPacketCount bound the queues.
	maxFlowCount, maxFlowPacketCount = 256, 32
	// A flow's usage decays by 1/e in usageWindow, and an idle flow is forgotten after flowTimeout.
	usageWindow = 2 * time.Second
	flowTimeout = 2 * usageWindow
	// The last tailBytes of a client's flow, in at most maxTailCount packets, are
	// sent copyCount more times, at least copySpacing apart. QUIC detects their loss only by a
	// timeout, which doubles each time and so outlasts a read behind a full queue.
	tailBytes, maxTailCount = 2800, 4
	copyCount               = 2
	copySpacing             = 60 * time.Millisecond
)

type entry[Packet any] struct {
	packet    Packet
	bytes     int
	queuedAt  time.Duration
	sentCount int
}

type flow[Key comparable, Packet any] struct {
	key   Key
	class Class
	// unsent goes before tail, which holds the packets that are to be sent again.
	unsent, tail []entry[Packet]
	// usage is the decayed number of sent bytes, as of sentAt.
	usage  float64
	sentAt time.Duration
}

// Shaper paces packets, and sends first those of the flow that has recently used the least of its
// share. So acknowledgments and requests overtake transfers, and a new handshake overtakes the
// retransmissions of others. The zero value is inactive. It is not safe for concurrent use.
type Shaper[Key comparable, Packet any] struct {
	bitsPerSecond int64
	flows         []*flow[Key, Packet]
	// The link is busy until linkFreeAt. The spare rate was last used at spareSentAt, and is until spareFreeAt.
	linkFreeAt, spareSentAt, spareFreeAt time.Duration
}

// SetRate sets the pace. 0 makes the shaper inactive, and drops its packets.
func (s *Shaper[Key, Packet]) SetRate(bitsPerSecond int64) {
	if s.bitsPerSecond = bitsPerSecond; !s.IsActive() {
		s.flows = nil
	}
}

// IsActive reports whether packets must pass through Enqueue.
func (s *Shaper[Key, Packet]) IsActive() bool { return s.bitsPerSecond > 0 }

// Enqueue queues a packet of the flow key, or drops it if a bound is reached or the shaper is inactive.
func (s *Shaper[Key, Packet]) Enqueue(now time.Duration, key Key, class Class, packet Packet, payloadBytes int) {
	if !s.IsActive() {
		return
	}
	s.removeExpired(now)
	if f := s.ensureFlow(key, class); f != nil && len(f.unsent) < maxFlowPacketCount {
		if f.class != class {
			f.class, f.unsent, f.tail = class, nil, nil // The handshake's packets have arrived.
		}
		f.unsent = append(f.unsent, entry[Packet]{packet: packet, bytes: payloadBytes + ipHeaderBytes, queuedAt: now})
	}
}

// ensureFlow returns nil if there is no capacity for a new flow. Each class has its own, so that
// none excludes another: twice maxFlowCount for ClassMember, and half for those that anyone can open.
func (s *Shaper[Key, Packet]) ensureFlow(key Key, class Class) *flow[Key, Packet] {
	if index := slices.IndexFunc(s.flows, func(f *flow[Key, Packet]) bool { return f.key == key }); index >= 0 {
		return s.flows[index]
	}
	count := 0
	for _, f := range s.flows {
		if f.class == class {
			count++
		}
	}
	if count >= 2*maxFlowCount || class != ClassMember && count >= maxFlowCount/2 {
		return nil
	}
	s.flows = append(s.flows, &flow[Key, Packet]{key: key, class: class})
	return s.flows[len(s.flows)-1]
}

func (s *Shaper[Key, Packet]) removeExpired(now time.Duration) {
	s.flows = slices.DeleteFunc(s.flows, func(f *flow[Key, Packet]) bool {
		f.unsent = slices.DeleteFunc(f.unsent, func(e entry[Packet]) bool {
			return now-e.queuedAt > maxQueueDelay && f.class != ClassUrgent || now-e.queuedAt > flowTimeout
		})
		if now-f.sentAt > maxQueueDelay {
			f.tail = nil
		}
		return len(f.unsent) == 0 && now-f.sentAt > flowTimeout
	})
}

// Dequeue returns the next packet that is due.
func (s *Shaper[Key, Packet]) Dequeue(now time.Duration) (packet Packet, ok bool) {
	if now < s.linkFreeAt {
		return packet, false
	}
	s.removeExpired(now)
	var best *flow[Key, Packet]
	bestCost := math.Inf(1)
	for _, f := range s.flows {
		if queue := f.getNextQueue(); len(*queue) > 0 && s.getReadyTime(f) <= now {
			if cost := (f.getUsage(now) + float64((*queue)[0].bytes)) / weights[f.class]; cost < bestCost {
				best, bestCost = f, cost
			}
		}
	}
	if best == nil {
		return packet, false
	}
	sent := best.takeNextEntry(now)
	linkTime := 8 * time.Duration(sent.bytes) * time.Second / time.Duration(s.bitsPerSecond)
	s.linkFreeAt = max(s.linkFreeAt, now-timerSlack) + linkTime
	switch {
	case best.class != ClassUrgent || sent.sentCount > 1:
		s.spareFreeAt, s.spareSentAt = max(s.spareFreeAt, now-timerSlack)+linkTime*100/sparePercent, now
	case s.spareFreeAt > now && s.spareFreeAt < s.spareSentAt+maxSpareDelay:
		s.spareFreeAt += linkTime
	}
	return sent.packet, true
}

// GetDeadline returns when Dequeue must next be called.
func (s *Shaper[Key, Packet]) GetDeadline() (deadline time.Duration, ok bool) {
	for _, f := range s.flows {
		if readyAt := s.getReadyTime(f); len(*f.getNextQueue()) > 0 && (!ok || readyAt < deadline) {
			deadline, ok = readyAt, true
		}
	}
	return max(deadline, s.linkFreeAt), ok
}

func (f *flow[Key, Packet]) getUsage(now time.Duration) float64 {
	return f.usage * math.Exp(float64(f.sentAt-now)/float64(usageWindow))
}

// getReadyTime returns when the next packet of f may leave an idle link.
func (s *Shaper[Key, Packet]) getReadyTime(f *flow[Key, Packet]) time.Duration {
	switch {
	case f.class != ClassUrgent:
		return s.spareFreeAt
	case len(f.unsent) == 0:
		return max(s.spareFreeAt, f.sentAt+copySpacing)
	default:
		return 0
	}
}

func (f *flow[Key, Packet]) getNextQueue() *[]entry[Packet] {
	if len(f.unsent) > 0 {
		return &f.unsent
	}
	return &f.tail
}

func (f *flow[Key, Packet]) takeNextEntry(now time.Duration) entry[Packet] {
	queue := f.getNextQueue()
	next := (*queue)[0]
	*queue = slices.Delete(*queue, 0, 1)
	f.usage, f.sentAt = f.getUsage(now)+float64(next.bytes), now
	if next.sentCount++; f.class == ClassUrgent && next.sentCount <= copyCount {
		f.tail = append(f.tail, next)
		f.trimTail()
	}
	return next
}

func (f *flow[Key, Packet]) trimTail() {
	totalBytes := 0
	for index, kept := range slices.Backward(f.tail) {
		if totalBytes += kept.bytes; totalBytes > tailBytes || len(f.tail)-index > maxTailCount {
			f.tail = slices.Delete(f.tail, 0, index+1)
			return
		}
	}
}
