package datagram

import (
	"testing"
	"time"
)

type silentDriver struct{}

func (silentDriver) WritePacket(*Packet)         {}
func (silentDriver) DeliverMessage(Message)      {}
func (silentDriver) ReportSent()                 {}
func (silentDriver) ReportLink(LinkSample)       {}
func (silentDriver) ProbeStream() bool           { return false }
func (silentDriver) DivertMessage(Message, bool) {}
func (silentDriver) HandleFailure(error)         {}

func TestStalledConnectionKeepsItsRetransmissionDeadline(t *testing.T) {
	endpoint, now := &Endpoint{}, time.Second
	connection := endpoint.Connect(silentDriver{}, 20*time.Millisecond, UntrustedBufferBytes)
	runNextDeadline := func() {
		now, _ = endpoint.GetDeadline()
		endpoint.HandleDeadlines(now)
		endpoint.Flush(now)
	}
	connection.Send(Message{Lane: LaneBulk, Bytes: 1000}, false)
	for endpoint.Flush(now); !connection.isStalled(); {
		runNextDeadline()
	}

	// The outage ends. The peer pings, and its next packet acknowledges only the reply to that.
	connection.ReceivePacket(now, &Packet{Number: 1, RequestsAck: true}, 0)
	endpoint.Flush(now)
	connection.ReceivePacket(now, &Packet{Number: 2, Ack: Ack{Largest: connection.lastNumber, Missing: ^uint64(1)}}, 0)
	for endpoint.Flush(now); connection.lossAt != never; {
		runNextDeadline()
	}

	if _, hasDeadline := endpoint.GetDeadline(); !hasDeadline {
		t.Fatalf("the unacknowledged message has no deadline: timeoutCount is %d, and %d spans are queued",
			connection.timeoutCount, len(connection.queues[LaneBulk].lost))
	}
}
