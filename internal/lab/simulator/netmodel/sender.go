package netmodel

import (
	"slices"
	"time"
)

const (
	// packetOverheadBytes is a short header and the AEAD tag.
	packetOverheadBytes = 7 + 16
	streamFrameBytes    = 6
	ackFrameBytes       = 9
	// maxUnsentBytes is the backlog at which the transport closes a connection.
	maxUnsentBytes = 4 << 20
)

type sentPacket struct {
	data   byteRange
	sentAt time.Duration
	// bytes is 0 once the packet is acknowledged or declared lost.
	bytes int32
}

// sender is the sending half of an endpoint.
type sender struct {
	congestionController
	// lastSent is the last entry whose bytes have all been sent once.
	lastSent, lastQueued *streamEntry
	sentOffset           int64
	// inFlight holds consecutive packets up to largestSent. Its first is unresolved.
	inFlight        []sentPacket
	retransmissions []byteRange
	largestAcked    uint32
	timeoutCount    uint8
	lossAt          time.Duration
}

func newSender(stream *streamEntry) sender {
	return sender{congestionController: newCongestionController(), lastSent: stream, lastQueued: stream, lossAt: never}
}

func (e *endpoint) queueMessage(message Message) {
	entry := &streamEntry{Message: message, queuedAt: e.host.now, end: e.lastQueued.end + int64(max(1, message.Bytes))}
	e.lastQueued.next, e.lastQueued = entry, entry
	e.requestFlush()
}

// requestFlush has sendPackets called at the end of the current event.
func (e *endpoint) requestFlush() {
	if !e.isUnflushed {
		e.isUnflushed = true
		e.host.unflushed = append(e.host.unflushed, e)
	}
}

// sendPackets sends what the window and the pacer allow, and any ACK that is due.
func (e *endpoint) sendPackets() {
	if e.state == stateClosed {
		return
	}
	now, pacerAt := e.host.now, never
	for (len(e.retransmissions) > 0 || e.sentOffset < e.lastQueued.end) && e.inFlightBytes < e.windowBytes {
		if delay := e.getPacerDelay(now); delay > 0 {
			pacerAt = now + delay
			break
		}
		e.sendAckEliciting(e.takeData())
	}
	if e.ackAt <= now {
		e.writeQUICPacket(packet{ack: e.takeAck(), bytes: packetOverheadBytes + ackFrameBytes})
	}
	e.armTimer(pacerAt)
}

// takeData returns the stream bytes of the next packet, lost ones first.
func (e *endpoint) takeData() byteRange {
	if len(e.retransmissions) > 0 {
		data := e.retransmissions[0]
		e.retransmissions = e.retransmissions[1:]
		return data
	}
	data := byteRange{e.sentOffset, min(e.lastQueued.end, e.sentOffset+packetBytes-packetOverheadBytes-streamFrameBytes)}
	e.sentOffset = data.end
	for e.lastSent.next != nil && e.lastSent.next.end <= data.end {
		e.lastSent = e.lastSent.next
		if e.lastSent.ReportsSent {
			e.host.inbox.push(e.host.now, notification{kind: notifySent, endpoint: e})
		}
	}
	return data
}

// sendAckEliciting sends data, or a PING if it is empty.
func (e *endpoint) sendAckEliciting(data byteRange) {
	bytes := int32(data.end-data.start) + packetOverheadBytes + streamFrameBytes
	ack := e.takeAck()
	if ack.largest != 0 {
		bytes += ackFrameBytes
	}
	e.inFlight = append(e.inFlight, sentPacket{data: data, sentAt: e.host.now, bytes: bytes})
	e.writeQUICPacket(packet{number: e.recordSent(e.host.now, bytes), data: data, ack: ack, bytes: uint16(bytes)})
}

func (e *endpoint) getFirstInFlight() uint32 { return e.largestSent + 1 - uint32(len(e.inFlight)) }

func (e *endpoint) receiveAck(ack *ackFrame) {
	first, priorInFlightBytes := e.getFirstInFlight(), e.inFlightBytes
	if ack.largest < first {
		return
	}
	e.largestAcked, e.timeoutCount = max(e.largestAcked, ack.largest), 0
	if largest := &e.inFlight[ack.largest-first]; largest.bytes > 0 {
		e.recordRoundTrip(e.host.now-largest.sentAt, time.Duration(ack.delay))
	}
	for index := range ack.largest + 1 - first {
		if sent := &e.inFlight[index]; sent.bytes > 0 && ack.covers(first+index, sent.data) {
			e.inFlightBytes -= sent.bytes
			sent.bytes = 0
			e.recordAcked(first+index, priorInFlightBytes)
		}
	}
	e.detectLosses()
}

// detectLosses applies the packet and time thresholds of RFC 9002, section 6.1.
func (e *endpoint) detectLosses() {
	e.lossAt = never
	first, resolvedCount := e.getFirstInFlight(), 0
	for ; resolvedCount < len(e.inFlight); resolvedCount++ {
		sent, number := &e.inFlight[resolvedCount], first+uint32(resolvedCount)
		if sent.bytes == 0 {
			continue
		}
		if number > e.largestAcked {
			break
		}
		if lossAt := sent.sentAt + e.roundTrip.getLossDelay(); lossAt > e.host.now && e.largestAcked-number < reorderingThreshold {
			e.lossAt = lossAt
			break
		}
		if sent.data.end > 0 {
			e.recordLost(number)
		}
		e.queueRetransmission(sent)
	}
	e.inFlight = slices.Delete(e.inFlight, 0, resolvedCount)
	if len(e.inFlight) == 0 && cap(e.inFlight) > pacerBurstPackets/2 {
		e.inFlight = nil
	}
}

func (e *endpoint) queueRetransmission(sent *sentPacket) {
	e.inFlightBytes -= sent.bytes
	sent.bytes = 0
	if sent.data.end > 0 {
		e.host.Counters.RetransmissionCount++
		e.retransmissions = append(e.retransmissions, sent.data)
	}
}

// discardSentData ends the recovery of all that was sent, and its backoff, as when
// QUIC discards the keys of a flight that the peer has answered (RFC 9002, section 6.4).
func (e *endpoint) discardSentData() {
	e.inFlight, e.retransmissions, e.inFlightBytes, e.timeoutCount, e.lossAt = nil, nil, 0, 0, never
}

// getRecoveryDeadline returns when the loss timer or the probe timeout expires.
func (e *endpoint) getRecoveryDeadline() time.Duration {
	if e.lossAt != never || len(e.inFlight) == 0 {
		return e.lossAt
	}
	return e.pacerSentAt + e.roundTrip.getProbeTimeout()<<e.timeoutCount
}

// armTimer makes sure that handleTimer runs no later than the next deadline.
func (e *endpoint) armTimer(pacerAt time.Duration) {
	if at := min(pacerAt, e.ackAt, e.getRecoveryDeadline()); at < e.timerAt {
		e.timerAt = at
		e.host.addTimer(at, timer{endpoint: e})
	}
}

func (e *endpoint) handleTimer() {
	if e.timerAt > e.host.now {
		return
	}
	e.timerAt = never
	switch {
	case e.lossAt <= e.host.now:
		e.detectLosses()
	case e.getRecoveryDeadline() <= e.host.now:
		e.sendProbes()
	case e.ackAt > e.host.now && len(e.retransmissions) == 0 && e.sentOffset == e.lastQueued.end:
		e.armTimer(never)
		return
	}
	e.sendPackets()
}

// sendProbes resends the oldest packets regardless of the window, which a probe
// timeout does not reduce.
func (e *endpoint) sendProbes() {
	e.timeoutCount = min(e.timeoutCount+1, maxProbeTimeoutShift)
	for range probesPerTimeout {
		e.queueRetransmission(&e.inFlight[0])
		e.detectLosses()
		e.sendAckEliciting(e.takeProbeData())
	}
}

func (e *endpoint) takeProbeData() byteRange {
	data := e.takeData()
	if data.end > data.start {
		return data
	}
	return byteRange{}
}
