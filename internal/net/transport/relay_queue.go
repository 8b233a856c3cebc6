package transport

import (
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// A relay's queue holds relayQueueDuration at its rate, and at least minRelayQueueBytes.
	relayQueueDuration = 100 * time.Millisecond
	minRelayQueueBytes = 64 << 10
	maxFlowCount       = 256
	// burstDuration is the unused time that a fairQueue can make up for, which covers a late timer.
	burstDuration = 5 * time.Millisecond
	// packetOverheadBytes are the IPv6 and UDP headers.
	packetOverheadBytes = 48
)

// flowID identifies the packets in one direction of all dialers in one subnet.
type flowID struct {
	subnet     netip.Prefix
	isToDialer bool
}

type queuedPacket struct {
	encoded     []byte
	destination netip.AddrPort
}

type flow struct {
	id          flowID
	packets     []queuedPacket
	queuedBytes int
}

// fairQueue writes packets at a bounded rate, from each flow in turn. When it is
// full, it drops from the flow with the most bytes.
type fairQueue struct {
	write            func([]byte, netip.AddrPort)
	getBitsPerSecond func() int64

	mutex sync.Mutex
	// flows are those with a packet, the next to be served first.
	flows       []*flow
	queuedBytes int
	// isWriting is set while a goroutine drains flows. Only that one uses nextWriteAt.
	isWriting   bool
	nextWriteAt time.Time
}

// addPacket retains encoded. It never blocks.
func (q *fairQueue) addPacket(id flowID, encoded []byte, destination netip.AddrPort) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := slices.IndexFunc(q.flows, func(f *flow) bool { return f.id == id })
	if index < 0 {
		if len(q.flows) == maxFlowCount {
			return
		}
		index, q.flows = len(q.flows), append(q.flows, &flow{id: id})
	}
	q.flows[index].packets = append(q.flows[index].packets, queuedPacket{encoded, destination})
	q.flows[index].queuedBytes += len(encoded)
	q.queuedBytes += len(encoded)
	for limit := max(minRelayQueueBytes, int(float64(q.getBitsPerSecond()/8)*relayQueueDuration.Seconds())); q.queuedBytes > limit; {
		q.removePacketLocked(slices.MaxFunc(q.flows, func(a, b *flow) int { return a.queuedBytes - b.queuedBytes }))
	}
	if !q.isWriting {
		q.isWriting = true
		go q.writePackets()
	}
}

func (q *fairQueue) removePacketLocked(f *flow) queuedPacket {
	oldest := popFront(&f.packets)
	f.queuedBytes -= len(oldest.encoded)
	q.queuedBytes -= len(oldest.encoded)
	if len(f.packets) == 0 {
		q.flows = slices.DeleteFunc(q.flows, func(other *flow) bool { return other == f })
	}
	return oldest
}

func (q *fairQueue) takePacket() (queuedPacket, bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.flows) == 0 {
		q.isWriting = false
		return queuedPacket{}, false
	}
	next := popFront(&q.flows)
	q.flows = append(q.flows, next)
	return q.removePacketLocked(next), true
}

func (q *fairQueue) writePackets() {
	for packet, ok := q.takePacket(); ok; packet, ok = q.takePacket() {
		time.Sleep(time.Until(q.nextWriteAt))
		q.write(packet.encoded, packet.destination)
		if earliest := time.Now().Add(-burstDuration); q.nextWriteAt.Before(earliest) {
			q.nextWriteAt = earliest
		}
		bitCount := time.Duration(8 * (len(packet.encoded) + packetOverheadBytes))
		q.nextWriteAt = q.nextWriteAt.Add(bitCount * time.Second / time.Duration(max(1, q.getBitsPerSecond())))
	}
}
