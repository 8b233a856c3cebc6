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
	sender.endpoint.SetCongestedRate(200_000)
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
	countPackets := func(congestedRate int64) uint64 {
		network, senders := connectPeers(t, 12)
		endpoint, packetCount := senders[0].endpoint, 0
		endpoint.SetCongestedRate(congestedRate)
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
	require.Less(t, 3*countPackets(200_000), 2*countPackets(0))
}

// newCongestedPeers returns 60 connections behind one uplink of bitsPerSecond with a drop-tail queue of 700 ms.
// offeredBytes counts their packets with headers, dropped or not.
func newCongestedPeers(t *testing.T, bitsPerSecond int64) (network *testNetwork, senders []*testPeer, offeredBytes *int) {
	network, senders = connectPeers(t, 60)
	senders[0].endpoint.SetCongestedRate(bitsPerSecond)
	offeredBytes = new(int)
	var freeAt time.Duration
	for _, sender := range senders {
		sender.getDelays = func(packet *Packet) []time.Duration {
			packetBytes := packet.CountBytes() + ipHeaderBytes
			if *offeredBytes += packetBytes; freeAt-network.now > 700*time.Millisecond {
				return nil
			}
			freeAt = max(freeAt, network.now) + 8*time.Duration(packetBytes)*time.Second/time.Duration(bitsPerSecond)
			return []time.Duration{freeAt - network.now + oneWayDelay}
		}
	}
	return network, senders, offeredBytes
}

func TestRetransmissionsDoNotSustainTheCongestionOfAnUplink(t *testing.T) {
	const bitsPerSecond, seconds = 190_000, 20
	network, senders, offeredBytes := newCongestedPeers(t, bitsPerSecond)
	sendMessages := func(duration, spacing time.Duration) {
		for index := range int(duration / spacing) {
			senders[index%len(senders)].sendMessages(LaneControl, 1, 120)
			network.runFor(spacing)
		}
	}
	sendMessages(2*time.Second, 2*time.Millisecond)
	*offeredBytes = 0
	sendMessages(seconds*time.Second, 20*time.Millisecond) // Their first transmissions need two fifths of the uplink.
	t.Logf("offered %d bit/s", *offeredBytes*8/seconds)
	require.Less(t, *offeredBytes, seconds*bitsPerSecond/8)
	network.runFor(5 * time.Second)
	for _, sender := range senders {
		sender.checkDelivery()
	}
}

func TestLostMessageIsRepeatedWhileOtherPeersExhaustTheBudget(t *testing.T) {
	network, senders := connectPeers(t, 2)
	senders[0].endpoint.SetCongestedRate(190_000)
	busy, lossy := senders[0], senders[1]
	for step := range 1000 {
		busy.sendMessages(LaneControl, 1, 1000)
		switch step {
		case 100:
			lossy.dropPackets(dropAll)
			lossy.sendMessages(LaneControl, 1, 10)
		case 101:
			lossy.getDelays = nil
		}
		network.runFor(10 * time.Millisecond)
	}
	lossy.checkDelivery()
}

func TestCongestedUplinkAcknowledgesSeveralPacketsTogether(t *testing.T) {
	const packetCount = 2000
	network, sender, receiver := newTestPair(t)
	receiver.endpoint.SetCongestedRate(190_000)
	for range packetCount {
		sender.sendMessages(LaneControl, 1, 1000)
		network.runFor(2 * time.Millisecond)
	}
	network.runFor(time.Second)
	sender.checkDelivery()
	require.Less(t, len(receiver.written), packetCount*2/3)
}
