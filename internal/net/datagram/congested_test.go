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

func TestCongestedUplinkSharesOneSmallWindowAmongLossyPeers(t *testing.T) {
	countPackets := func(isCongested bool) uint64 {
		network, senders := connectPeers(t, 12)
		endpoint, packetCount := senders[0].endpoint, 0
		endpoint.SetUplinkCongested(isCongested)
		for _, sender := range senders {
			sender.dropPackets(func(*Packet) bool {
				packetCount++
				return packetCount%5 < 2
			})
			sender.sendMessages(LaneBulk, 1, 17_000)
		}
		network.runFor(time.Millisecond)
		firstFlightCount := endpoint.Counters.SentPacketCount
		network.runFor(150 * time.Millisecond)
		repairCount := endpoint.Counters.SentPacketCount - firstFlightCount
		network.runFor(time.Minute)
		for _, sender := range senders {
			sender.checkDelivery()
		}
		return repairCount
	}
	require.Less(t, 3*countPackets(true), 2*countPackets(false))
}
