package datagram

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func sendCritical(sender *testPeer) {
	data := generateData(LaneControl, sender.queues[LaneControl].nextSequence, 100)
	sender.Send(Message{Lane: LaneControl, Bytes: len(data), Data: data, IsCritical: true}, true)
}

func TestLostCriticalMessageArrivesWithinALongRoundTrip(t *testing.T) {
	const queueDelay = 700 * time.Millisecond
	network, sender, receiver := newTestPair(t)
	dropCount := 0
	sender.getDelays = func(*Packet) []time.Duration {
		if dropCount--; dropCount >= 0 {
			return nil
		}
		return []time.Duration{queueDelay}
	}
	for range 10 {
		sender.sendMessages(LaneControl, 1, 10)
		network.runFor(2 * time.Second)
	}
	dropCount = 2
	sendCritical(sender)
	network.runFor(queueDelay * 5 / 4)
	require.Len(t, receiver.delivered, 11)
	network.runFor(5 * time.Second)
	sender.checkDelivery()
}

func TestCriticalMessageHasNoCopiesOnAShortRoundTrip(t *testing.T) {
	network, sender, _ := newTestPair(t)
	sendCritical(sender)
	network.runFor(time.Second)
	require.Len(t, sender.written, 1)
	sender.checkDelivery()
}
