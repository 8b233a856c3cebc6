package netmodel

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/net/datagram"
)

const (
	// streamProbeBytes is the transport's shortest write, and divertedOverheadBytes the envelope of a diverted message.
	streamProbeBytes      = 18
	divertedOverheadBytes = 12
	// flushWindow is how far apart two notifications may be for the event loop to flush once after both.
	flushWindow = 200 * time.Microsecond
)

// datagramPath is a process's part of the product's datagram path. Packets are not
// encoded, so that all hosts share one copy of each message.
type datagramPath struct {
	datagram.Endpoint
	// timerAt is when handleDatagramTimer next runs, or 0 if it is not scheduled.
	timerAt time.Duration
}

// datagramPacket is a copy of a packet, in one allocation if it has at most one fragment.
type datagramPacket struct {
	datagram.Packet
	storage [1]datagram.Fragment
}

// streamProbe is the payload of a message that only elicits a QUIC acknowledgment.
type streamProbe struct{}

// datagramDriver implements datagram.Driver for one end of a connection.
type datagramDriver struct {
	*datagram.Connection
	endpoint *endpoint
	// readyAt is when the CPU has processed the packet being received.
	readyAt time.Duration
}

// connectDatagrams opens the datagram path if both hosts have one and no relay is between them.
func (e *endpoint) connectDatagrams() {
	if e.host.GetLane != nil && e.peer.host.GetLane != nil && !e.isRelayed {
		e.datagrams = &datagramDriver{endpoint: e}
		e.datagrams.Connection = e.host.datagrams.Connect(e.datagrams, e.roundTrip.minimum, datagram.TrustedBufferBytes)
	}
}

// sendDatagram queues message and returns true, if it belongs on the datagram path.
func (e *endpoint) sendDatagram(message Message) bool {
	if e.datagrams == nil {
		return false
	}
	lane, isDatagram := e.host.GetLane(message.Payload)
	if isDatagram {
		entry := &streamEntry{Message: message, queuedAt: e.host.now}
		sent := datagram.Message{Lane: lane, Bytes: max(1, message.Bytes), Value: entry, PacingRate: message.PacingRate}
		sent.IsCritical, sent.IsAckDeferrable = wire.IsCritical(message.Payload), wire.IsAckDeferrable(message.Payload)
		e.datagrams.Send(sent, message.ReportsSent)
	}
	return isDatagram
}

func (e *endpoint) receiveDatagram(received *datagramPacket, readyAt time.Duration) {
	if e.datagrams == nil {
		return
	}
	e.datagrams.readyAt = readyAt
	if e.datagrams.ReceivePacket(e.host.now, &received.Packet, 0) {
		e.heardAt = e.host.now
	}
}

func (e *endpoint) receiveDiverted(message datagram.Message, readyAt time.Duration) {
	if e.datagrams != nil {
		e.datagrams.readyAt = readyAt
		e.datagrams.ReceiveDiverted(message)
	}
}

func (h *Host) flushDatagrams() {
	path := &h.datagrams
	path.Flush(h.now)
	h.Counters.RetransmissionCount += int64(path.Counters.LostPacketCount)
	path.Counters.LostPacketCount = 0
	// A deadline that has passed is that of a timer that waits for the socket to be read.
	if deadline, ok := path.GetDeadline(); ok && (path.timerAt == 0 || h.now < deadline && deadline < path.timerAt) {
		h.scheduleDatagramTimer(deadline)
	}
}

func (h *Host) scheduleDatagramTimer(at time.Duration) {
	h.datagrams.timerAt = at
	h.addTimer(at, timer{isDatagram: true})
}

func (h *Host) handleDatagramTimer() {
	switch path := &h.datagrams; {
	case path.timerAt == 0 || path.timerAt > h.now:
	case h.socket.getNextTime() <= h.now:
		h.scheduleDatagramTimer(h.getReadTime())
	default:
		path.timerAt = 0
		path.HandleDeadlines(h.now)
	}
}

// WritePacket implements datagram.Driver.
func (d *datagramDriver) WritePacket(written *datagram.Packet) {
	copied := &datagramPacket{Packet: *written}
	copied.Fragments = append(copied.storage[:0], written.Fragments...)
	d.endpoint.host.enterUplink(d.endpoint, packet{datagram: copied, bytes: uint16(written.CountBytes())})
}

// DeliverMessage implements datagram.Driver.
func (d *datagramDriver) DeliverMessage(message datagram.Message) {
	d.endpoint.host.inbox.push(d.readyAt, notification{kind: notifyMessage, endpoint: d.endpoint, entry: message.Value.(*streamEntry)})
}

// ReportSent implements datagram.Driver.
func (d *datagramDriver) ReportSent() {
	d.endpoint.host.inbox.push(d.endpoint.host.now, notification{kind: notifySent, endpoint: d.endpoint})
}

// ReportLink implements datagram.Driver.
func (d *datagramDriver) ReportLink(sample datagram.LinkSample) {
	host := d.endpoint.host
	host.After(0, func() { host.handler.HandleLinkSample(sample) })
}

// ProbeStream implements datagram.Driver.
func (d *datagramDriver) ProbeStream() (isAnswered bool) {
	isAnswered, d.endpoint.isStreamHeard = d.endpoint.isStreamHeard, false
	d.endpoint.queueMessage(Message{Payload: streamProbe{}, Bytes: streamProbeBytes})
	return isAnswered
}

// DivertMessage implements datagram.Driver.
func (d *datagramDriver) DivertMessage(message datagram.Message, reportsSent bool) {
	if d.endpoint.lastQueued.end-d.endpoint.sentOffset > maxUnsentBytes {
		d.endpoint.host.After(0, d.endpoint.closeAndNotifyPeer)
	}
	d.endpoint.queueMessage(Message{Payload: message, Bytes: message.Bytes + divertedOverheadBytes, ReportsSent: reportsSent})
}

// HandleFailure implements datagram.Driver.
func (d *datagramDriver) HandleFailure(error) { d.endpoint.closeAndNotifyPeer() }
