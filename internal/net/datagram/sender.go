package datagram

import (
	"fmt"
	"time"
)

const (
	// maxQueueBytes bounds a connection's messages that wait for their first transmission,
	// with pendingOverheadBytes for each, and the retained charges of the unacknowledged ones.
	// Exceeding it closes the connection.
	maxQueueBytes = 4 << 20
	// maxFlightBytes bounds the unacknowledged bytes of a lane. It sustains 1 Gbit/s at a round trip of 120 ms.
	maxFlightBytes = 16 << 20
	// MaxBurstPackets is the largest number of packets per acknowledgment request. A chunk takes 12 to 15.
	MaxBurstPackets = 16
	// A paced burst ends with the packet that exceeds pacedBurstBytes, which is its second.
	pacedBurstBytes = MaxPacketBytes
	// Below minBurstRate it ends with its first, because a queue of 100 ms holds fewer than five.
	minBurstRate = 600e3
	// maxFragmentHeaderBytes is the longest header of a fragment.
	maxFragmentHeaderBytes = 5 + 3 + 3 + 2
)

var errQueueFull = fmt.Errorf("peer does not acknowledge: queued messages exceed %d bytes", maxQueueBytes)

type outgoingMessage struct {
	Message
	reportsSent  bool
	unackedBytes int
	// reportedLostBytes sums the losses that the peer has reported.
	reportedLostBytes int
	repeatCount       int
}

// getRetainedCharge returns what counts toward maxQueueBytes from the message's first transmission
// until its acknowledgment. Any peer can cause control messages, so all of their bytes do.
func (m *outgoingMessage) getRetainedCharge() int {
	if m.Lane == LaneControl {
		return pendingOverheadBytes + m.Bytes
	}
	return pendingOverheadBytes
}

// span is bytes of an outgoing message. Each unacknowledged byte is in exactly
// one span, which is in a sendQueue or in a sentPacket.
type span struct {
	message *outgoingMessage
	byteRange
}

func (s span) getFragment() Fragment {
	fragment := Fragment{Message: s.message.Message, Start: s.start, End: s.end}
	if fragment.Data != nil {
		fragment.Data = fragment.Data[s.start:s.end]
	}
	return fragment
}

type sendQueue struct {
	nextSequence uint32
	// lost is sent before unsent.
	lost, unsent []span
}

func (q *sendQueue) isEmpty() bool { return len(q.lost) == 0 && len(q.unsent) == 0 }

func (q *sendQueue) getNextSpans() *[]span {
	if len(q.lost) > 0 {
		return &q.lost
	}
	return &q.unsent
}

// sender is the part of a Connection that fills packets.
type sender struct {
	queues     [LaneCount]sendQueue
	queueBytes int
	lastNumber uint32
	isPingDue  bool
	// No bulk data leaves before pacedUntil. isPacingWait is set while some waits for that.
	pacedUntil   time.Duration
	isPacingWait bool
	sizer        packetSizer
}

// Send queues a message. The connection takes over its Data, and puts it into
// go-buffer-pool once it is acknowledged.
func (c *Connection) Send(message Message, reportsSent bool) {
	queue := &c.queues[message.Lane]
	message.Sequence = queue.nextSequence
	queue.nextSequence++
	switch {
	case c.state == stateClosed:
	case c.state == stateDiverting:
		c.driver.DivertMessage(message, reportsSent)
		message.release()
	case c.queueBytes+message.Bytes > maxQueueBytes:
		c.fail(errQueueFull)
	default:
		c.queueBytes += message.Bytes + pendingOverheadBytes
		queue.unsent = append(queue.unsent, span{&outgoingMessage{Message: message, reportsSent: reportsSent, unackedBytes: message.Bytes}, byteRange{0, message.Bytes}})
		c.requestFlush()
	}
}

// writePackets writes what the windows allow, and an acknowledgment or ping that is due.
func (c *Connection) writePackets(now time.Duration) {
	if c.state != stateClosed && c.lastNumber >= maxPacketNumber {
		c.fail(errKeyExhausted)
	}
	if c.state == stateClosed {
		return
	}
	c.bundleControl()
	for limits := c.getFlightLimits(now); c.isPingDue || c.findSendableQueue(limits) != nil; limits = c.getFlightLimits(now) {
		c.writeBurst(now, limits)
		c.updateEndpoint()
	}
	if c.received.isAckDue {
		c.writeOrDelayAck(now)
	}
}

// getFlightLimits returns the bytes that each lane may have in flight during the next
// burst. The peer's window applies to each lane separately, and the node's only to LaneBulk, so
// no control message waits for a chunk. If the node's window is full, a lossy connection is queued for it.
func (c *Connection) getFlightLimits(now time.Duration) (limits [LaneCount]int) {
	limits[LaneControl] = min(maxFlightBytes, c.window.getBytes(now))
	if c.queues[LaneBulk].isEmpty() || c.isStalled() || c.isBlocked {
		return limits
	}
	switch rate := (*c.queues[LaneBulk].getNextSpans())[0].message.PacingRate; {
	case now < c.pacedUntil:
		c.isPacingWait = true
		c.updateEndpoint()
	case c.isLossy() && !c.endpoint.hasCapacity(now):
		c.isBlocked = true
		c.endpoint.blocked = append(c.endpoint.blocked, c)
	case c.loss.isHeavy(now), rate > 0 && rate < minBurstRate:
		limits[LaneBulk] = min(limits[LaneControl], c.flightBytes[LaneBulk]+1)
	case rate > 0:
		limits[LaneBulk] = min(limits[LaneControl], c.flightBytes[LaneBulk]+pacedBurstBytes)
	default:
		limits[LaneBulk] = limits[LaneControl]
	}
	return limits
}

func (c *Connection) findSendableQueue(limits [LaneCount]int) *sendQueue {
	for lane := range LaneCount {
		if !c.queues[lane].isEmpty() && c.flightBytes[lane] < limits[lane] {
			return &c.queues[lane]
		}
	}
	return nil
}

// writeBurst writes at least one packet. The last requests an acknowledgment.
func (c *Connection) writeBurst(now time.Duration, limits [LaneCount]int) {
	isPing := c.isPingDue
	c.isPingDue = false
	for packetCount, isLast := 1, false; !isLast; packetCount++ {
		packet, limitBytes := c.startPacket(now, c.received.takeAck()), c.sizer.getLimit(now)
		if c.timeoutCount > 0 {
			limitBytes = MinPacketBytes // The cause may be a lower MTU.
		}
		sent := sentPacket{number: packet.Number, sentAt: now, bytes: packet.CountBytes()}
		queue := c.findSendableQueue(limits)
		// A bulk fragment ends its packet, so that one loss delays one bulk message.
		for isFull := false; queue != nil && !isFull; queue = c.findSendableQueue(limits) {
			c.addFragment(packet, &sent, queue, limitBytes-sent.bytes)
			isFull = queue == &c.queues[LaneBulk] || sent.bytes+maxFragmentHeaderBytes >= limitBytes
		}
		isLast = queue == nil || packetCount == MaxBurstPackets
		sent.defersAck = isLast && !isPing && c.canDeferAck(&sent)
		sent.requestsAck = isLast && !sent.defersAck
		packet.RequestsAck, packet.DefersAck = sent.requestsAck, sent.defersAck
		c.planCongestedCopies(&sent)
		c.recordSent(sent)
		c.writePacket(now, packet)
	}
}

// addFragment moves the queue's next bytes, at most freeBytes with their header, into packet.
func (c *Connection) addFragment(packet *Packet, sent *sentPacket, queue *sendQueue, freeBytes int) {
	spans := queue.getNextSpans()
	next := &(*spans)[0]
	message := next.message
	fragment := Fragment{Message: message.Message, Start: next.start, End: min(next.end, next.start+freeBytes)}
	fragment.End = min(fragment.End, fragment.Start+freeBytes-fragment.countHeaderBytes())
	added := span{message, byteRange{fragment.Start, fragment.End}}
	if spans == &queue.lost && c.loss.isFlooded(sent.sentAt) {
		sent.plannedCopyCount = message.getCopyCount()
	}
	if message.IsCritical && spans == &queue.unsent {
		c.planCriticalCopies(sent)
	}
	packet.Fragments, sent.spans = append(packet.Fragments, added.getFragment()), append(sent.spans, added)
	sent.bytes += fragment.countHeaderBytes() + fragment.End - fragment.Start
	c.flightBytes[message.Lane] += fragment.End - fragment.Start
	if message.Lane == LaneBulk {
		c.pacedUntil = max(c.pacedUntil, sent.sentAt) + c.getSpacing(sent.sentAt, message, sent.bytes)
	}

	next.start = fragment.End
	if next.start < next.end {
		return
	}
	*spans = dropFront(*spans, 1)
	if spans == &queue.unsent {
		c.queueBytes -= message.Bytes + pendingOverheadBytes - message.getRetainedCharge()
		if message.reportsSent {
			message.reportsSent = false
			c.driver.ReportSent()
		}
	}
}

// startPacket returns the endpoint's packet, with the next number.
func (c *Connection) startPacket(now time.Duration, ack Ack) *Packet {
	c.lastNumber++
	c.endpoint.Counters.SentPacketCount++
	packet := &c.endpoint.packet
	clear(packet.Fragments)
	*packet = Packet{Number: c.lastNumber, Ack: ack, Fragments: packet.Fragments[:0]}
	packet.IsFlooded = now < c.endpoint.flood.floodedUntil
	return packet
}

func (c *Connection) writeAck(now time.Duration) {
	c.writePacket(now, c.startPacket(now, c.received.takeAck()))
}

// dropFront removes the first count elements. It frees an empty queue, because most
// of a node's connections are idle.
func dropFront[T any](queue []T, count int) []T {
	if count == len(queue) {
		return nil
	}
	clear(queue[:count])
	return queue[count:]
}
