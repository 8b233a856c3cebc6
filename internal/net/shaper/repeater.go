package shaper

import (
	"cmp"
	"net/netip"
	"slices"
	"time"
)

// journal/decisions/flooded-downlinks.md has the measurements behind these constants.
const (
	// A packet below MinRepeatedBytes is most likely an acknowledgment, which gets no answer.
	MinRepeatedBytes = 50
	// The last maxRepeatedCount packets take turns, one in each repeatPeriod, from
	// firstRepeatDelay until repeatTimeout after the last of them was written.
	maxRepeatedCount = 3
	firstRepeatDelay = 300 * time.Millisecond
	repeatPeriod     = 100 * time.Millisecond
	repeatTimeout    = 8 * time.Second
	// minRepeatSpacing limits all repeated packets together to 480 kbit/s, because many nodes may be dead.
	minRepeatSpacing = 20 * time.Millisecond
	// Each repeat to a host that has not answered a handshake adds silentPeriodStep to its period, also
	// for later dials. A member can name any address in its record.
	silentPeriodStep = 20 * time.Millisecond
	// The counts of those repeats are reset beyond maxSilentHostCount hosts.
	maxSilentHostCount = 1 << 14
)

// Repeater sends a client's last QUIC packets to a node again until that answers. A full downlink
// drops most packets, and QUIC's doubling timeout makes only six attempts within a read's time.
// The node ignores duplicates. The zero value is ready.
type Repeater[Key comparable, Packet any] struct {
	flights []*unansweredFlight[Key, Packet]
	freeAt  time.Duration
	// silentHosts holds the hosts that have not answered the last handshake.
	silentHosts map[netip.Addr]*silentHost
}

type silentHost struct {
	repeatCount int
	freeAt      time.Duration
}

type unansweredFlight[Key comparable, Packet any] struct {
	key              Key
	packets          []Packet
	repeatCount      int
	dueAt, expiresAt time.Duration
	// host is set by MarkUnvalidated.
	host netip.Addr
}

// AddPacket records a packet of at least MinRepeatedBytes that was written to key.
func (r *Repeater[Key, Packet]) AddPacket(now time.Duration, key Key, packet Packet) {
	index := slices.IndexFunc(r.flights, func(f *unansweredFlight[Key, Packet]) bool { return f.key == key })
	if index < 0 {
		if index = len(r.flights); index == maxFlowCount {
			return
		}
		r.flights = append(r.flights, &unansweredFlight[Key, Packet]{key: key, dueAt: now + firstRepeatDelay})
	}
	f := r.flights[index]
	f.packets = append(f.packets[max(0, len(f.packets)+1-maxRepeatedCount):], packet)
	f.dueAt, f.expiresAt = max(f.dueAt, now+repeatPeriod), now+repeatTimeout
}

// MarkUnvalidated follows AddPacket for the first packet of a handshake. The repeats to
// all such keys of host share a growing period, until RecordAnswer.
func (r *Repeater[Key, Packet]) MarkUnvalidated(key Key, host netip.Addr) {
	if r.silentHosts == nil || len(r.silentHosts) > maxSilentHostCount {
		r.silentHosts = map[netip.Addr]*silentHost{}
	}
	for _, f := range r.flights {
		if f.key == key && !f.host.IsValid() {
			f.host, r.silentHosts[host] = host, cmp.Or(r.silentHosts[host], &silentHost{})
		}
	}
}

// RecordAnswer records that key has sent a packet of a handshake.
func (r *Repeater[Key, Packet]) RecordAnswer(key Key) {
	for _, f := range r.flights {
		if f.key == key {
			delete(r.silentHosts, f.host)
		}
	}
}

// RemovePackets forgets the packets to key. The driver calls it if a handshake fails, and for each
// packet that key sends after its handshake. Before, that may be a retransmission and no answer.
func (r *Repeater[Key, Packet]) RemovePackets(key Key) {
	r.flights = slices.DeleteFunc(r.flights, func(f *unansweredFlight[Key, Packet]) bool { return f.key == key })
}

// findNextFlight returns the flight that is due first, or nil.
func (r *Repeater[Key, Packet]) findNextFlight() (next *unansweredFlight[Key, Packet]) {
	for _, f := range r.flights {
		if next == nil || f.dueAt < next.dueAt {
			next = f
		}
	}
	return next
}

// GetDeadline returns when Dequeue must next be called.
func (r *Repeater[Key, Packet]) GetDeadline() (deadline time.Duration, ok bool) {
	if f := r.findNextFlight(); f != nil {
		return max(f.dueAt, r.freeAt), true
	}
	return 0, false
}

// Dequeue returns a packet that is to be written again now.
func (r *Repeater[Key, Packet]) Dequeue(now time.Duration) (packet Packet, ok bool) {
	r.flights = slices.DeleteFunc(r.flights, func(f *unansweredFlight[Key, Packet]) bool { return f.expiresAt < now })
	f := r.findNextFlight()
	if f == nil || now < max(f.dueAt, r.freeAt) {
		return packet, false
	}
	if host := r.silentHosts[f.host]; host != nil {
		if now < host.freeAt {
			f.dueAt = min(host.freeAt, now+repeatPeriod)
			return packet, false
		}
		host.repeatCount++
		host.freeAt = now + repeatPeriod + time.Duration(host.repeatCount)*silentPeriodStep
	}
	f.repeatCount, f.dueAt, r.freeAt = f.repeatCount+1, now+repeatPeriod, now+minRepeatSpacing
	return f.packets[f.repeatCount%len(f.packets)], true
}
