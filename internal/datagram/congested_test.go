package datagram

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCongestedUplinkRepairsControlMessagesWithoutATimeout(t *testing.T) {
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
	sender.endpoint.SetUplinkCongested(true)
	dropCount = 3
	for range 3 {
		sender.sendMessages(LaneControl, 1, 10)
		network.runFor(time.Millisecond)
	}
	network.runFor(queueDelay * 3 / 2)
	require.Len(t, receiver.delivered, 13)
	network.runFor(5 * time.Second)
	sender.checkDelivery()
}
