package netmodel

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/net/datagram"
)

// packetsPerAck is the number of ack-eliciting packets that trigger an ACK.
const packetsPerAck = 2

// byteRange is the stream bytes in [start, end).
type byteRange struct{ start, end int64 }

// streamEntry is a message in a linked list that both ends share, so packets
// need to carry only offsets. The receiver follows next only after bytes beyond
// end have arrived, which orders its read after the sender's write.
type streamEntry struct {
	Message
	queuedAt time.Duration
	end      int64
	next     *streamEntry
}

// ackFrame acknowledges packet largest-i for each bit i of bitmap, and every
// packet whose data lies below streamOffset.
type ackFrame struct {
	largest uint32
	// delay is in nanoseconds and at most maxAckDelay.
	delay        int32
	bitmap       uint64
	streamOffset int64
}

func (a *ackFrame) covers(number uint32, data byteRange) bool {
	distance := a.largest - number
	return a.bitmap>>distance&1 != 0 || distance >= 64 && data.end <= a.streamOffset
}

// receiver is the receiving half of an endpoint.
type receiver struct {
	lastDelivered *streamEntry
	received      ackFrame
	// outOfOrder holds the ranges beyond received.streamOffset, by start.
	outOfOrder   []byteRange
	unackedCount int32
	// ackAt is when an ACK is due.
	ackAt time.Duration
}

func (e *endpoint) isDuplicate(number uint32) bool {
	return number != 0 && number <= e.received.largest && e.received.bitmap>>(e.received.largest-number)&1 != 0
}

func (e *endpoint) recordPacketNumber(number uint32) {
	distance := number - e.received.largest
	if number < e.received.largest {
		e.received.bitmap |= 1 << (e.received.largest - number)
	} else {
		e.received.largest, e.received.bitmap = number, e.received.bitmap<<distance|1
	}
	e.ackAt = min(e.ackAt, e.host.now+maxAckDelay)
	e.unackedCount++
	if e.unackedCount >= packetsPerAck || distance > 1 || e.state == stateHandshake {
		e.ackAt = e.host.now
	}
}

// takeAck returns the ACK frame for the next packet, or the zero value if
// everything is acknowledged.
func (e *endpoint) takeAck() ackFrame {
	if e.unackedCount == 0 {
		return ackFrame{}
	}
	e.unackedCount, e.ackAt = 0, never
	ack := e.received
	ack.delay = int32(min(e.host.now-e.heardAt, maxAckDelay))
	return ack
}

// receiveData delivers, at readyAt, the messages that data completes.
func (e *endpoint) receiveData(data byteRange, readyAt time.Duration) {
	offset := &e.received.streamOffset
	if data.start > *offset {
		index, _ := slices.BinarySearchFunc(e.outOfOrder, data, func(a, b byteRange) int { return int(a.start - b.start) })
		e.outOfOrder = slices.Insert(e.outOfOrder, index, data)
		return
	}
	*offset = max(*offset, data.end)
	for len(e.outOfOrder) > 0 && e.outOfOrder[0].start <= *offset {
		*offset = max(*offset, e.outOfOrder[0].end)
		e.outOfOrder = e.outOfOrder[1:]
	}
	for e.lastDelivered.end < *offset && e.lastDelivered.next.end <= *offset {
		e.lastDelivered = e.lastDelivered.next
		switch payload := e.lastDelivered.Payload.(type) {
		case handshakeFlight:
			e.receiveFlight(payload, readyAt)
		case datagram.Message:
			e.receiveDiverted(payload, readyAt)
		case streamProbe:
		default:
			e.host.inbox.push(readyAt, notification{kind: notifyMessage, endpoint: e, entry: e.lastDelivered})
		}
	}
}
