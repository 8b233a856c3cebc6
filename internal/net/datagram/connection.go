package datagram

import (
	"errors"
	"fmt"
	"time"
)

const (
	// TrustedBufferBytes is a bufferBytes that holds the incomplete chunks of 1 Gbit/s at a
	// round trip of 120 ms and 2% loss.
	TrustedBufferBytes = 4 << 20
	// UntrustedBufferBytes is the same for 100 Mbit/s.
	UntrustedBufferBytes = 512 << 10

	defaultRoundTrip = 100 * time.Millisecond
	// maxPacketNumber is the confidentiality limit of AES-GCM for packets below 2 KiB (RFC 9001, appendix B.1.1).
	maxPacketNumber = 1 << 28
)

var errKeyExhausted = fmt.Errorf("datagram key has protected %d packets", maxPacketNumber)

// ErrViolation is wrapped by the errors that only a faulty peer causes.
var ErrViolation = errors.New("datagram protocol violation")

// Driver performs the I/O of one connection. Its methods must not call the
// connection or its endpoint, or retain a Packet or a Message's Data.
type Driver interface {
	WritePacket(*Packet)
	DeliverMessage(Message)
	// ReportSent is called for each message that was sent with reportsSent and is not
	// diverted, when its last byte is first written.
	ReportSent()
	// ReportLink is called with evidence about the node's link, from the packets of all connections.
	ReportLink(LinkSample)
	// ProbeStream sends a probe on the reliable stream, and reports whether the peer has
	// used that stream, if only to acknowledge, since the previous call.
	ProbeStream() bool
	// DivertMessage sends a message on the stream, for the peer's ReceiveDiverted.
	DivertMessage(message Message, reportsSent bool)
	// HandleFailure reports that the connection has closed itself.
	HandleFailure(error)
}

type connectionState uint8

const (
	stateOpen connectionState = iota
	// stateDiverting sends messages on the stream until a packet is acknowledged.
	stateDiverting
	stateClosed
)

// Connection exchanges messages with one peer.
type Connection struct {
	endpoint *Endpoint
	driver   Driver
	state    connectionState

	sender
	recovery
	received   receivedPackets
	reassembly reassembly

	// The endpoint's view of this connection.
	isUnflushed, isBlocked   bool
	deadline                 time.Duration
	heapIndex                int
	sendMarks, receiveMarks  peerMarks
	controlMarks, floodMarks peerMarks
	// The control packets that were lost before outageEndedAt say nothing about the uplink.
	outageEndedAt time.Duration
	spreadMarks   peerMarks
	chargedBytes  int
}

// Connect returns a new connection. roundTrip is an estimate, or 0 if there is none.
// bufferBytes bounds the incomplete messages beyond the oldest of each lane, and
// the delivered messages that the node has not handled.
func (e *Endpoint) Connect(driver Driver, roundTrip time.Duration, bufferBytes int) *Connection {
	return &Connection{
		endpoint: e, driver: driver, deadline: never,
		sender:     sender{sizer: packetSizer{bytes: MinPacketBytes}},
		recovery:   recovery{roundTrip: newRoundTripEstimator(roundTrip), lossAt: never},
		received:   receivedPackets{tailDeadline: never, ackDeadline: never},
		reassembly: reassembly{limitBytes: bufferBytes},
	}
}

// ReceivePacket handles an authentic packet that arrived at receivedAt. unhandledBytes
// is the size of the peer's messages that wait for the node. It reports whether the
// packet was accepted: it is not if it is a replay or exceeds the connection's
// bufferBytes, and the peer then sends its data again.
func (c *Connection) ReceivePacket(receivedAt time.Duration, packet *Packet, unhandledBytes int) bool {
	if c.state == stateClosed || !c.received.isNew(packet.Number) {
		return false
	}
	defer c.requestFlush()
	if packet.Ack.Largest > c.lastNumber {
		c.fail(fmt.Errorf("%w: packet %d is acknowledged, but the last one sent is %d", ErrViolation, packet.Ack.Largest, c.lastNumber))
		return false
	}
	if packet.Number > c.received.ack.Largest {
		c.loss.recordFloodReport(receivedAt, packet.IsFlooded && receivedAt >= c.endpoint.spread.widespreadUntil)
	}
	if packet.Ack.Largest != 0 {
		c.receiveAck(receivedAt, packet.Ack)
	}
	isAccepted := len(packet.Fragments) == 0 || unhandledBytes < c.reassembly.limitBytes
	for index := 0; isAccepted && index < len(packet.Fragments); index++ {
		isAccepted = c.reassembly.addFragment(&packet.Fragments[index], c.driver)
	}
	if isAccepted {
		if c.received.isAckFull(packet.Number) {
			c.writeAck(receivedAt)
		}
		c.sampleDownlink(receivedAt, packet)
		c.received.recordPacket(receivedAt, packet)
		c.endpoint.Counters.ReceivedPacketCount++
	}
	c.updateEndpoint()
	return isAccepted
}

// ReceiveDiverted handles a message from the peer's Driver.DivertMessage.
func (c *Connection) ReceiveDiverted(message Message) {
	switch {
	case c.state == stateClosed:
	case message.Lane >= LaneCount || message.Sequence > c.reassembly.lanes[message.Lane].nextSequence:
		// Each earlier message was either acknowledged or diverted before this one.
		c.fail(fmt.Errorf("%w: diverted message %d of lane %d is out of order", ErrViolation, message.Sequence, message.Lane))
	default:
		c.reassembly.addFragment(&Fragment{Message: message, End: message.Bytes}, c.driver)
	}
}

// SendPing makes the peer send a packet, as a keep-alive.
func (c *Connection) SendPing() {
	c.isPingDue = true
	c.requestFlush()
}

// Close discards the connection's messages. The driver is not called again.
func (c *Connection) Close() {
	c.state, c.queues, c.inFlight, c.reassembly = stateClosed, [LaneCount]sendQueue{}, nil, reassembly{}
	c.updateEndpoint()
}

func (c *Connection) fail(err error) {
	c.Close()
	c.driver.HandleFailure(err)
}

func (c *Connection) requestFlush() {
	if !c.isUnflushed {
		c.isUnflushed = true
		c.endpoint.unflushed = append(c.endpoint.unflushed, c)
	}
}
