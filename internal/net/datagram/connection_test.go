package datagram

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newProbedPair returns a pair that has discovered the path's MTU.
func newProbedPair(t *testing.T) (network *testNetwork, sender, receiver *testPeer) {
	network, sender, receiver = newTestPair(t)
	sender.sendMessages(LaneBulk, 1, chunkBytes)
	network.runFor(time.Second)
	sender.written, receiver.written = nil, nil
	return network, sender, receiver
}

func TestChunkTakesTwelvePacketsAndOneAcknowledgment(t *testing.T) {
	network, sender, receiver := newProbedPair(t)
	sender.sendMessages(LaneBulk, 1, chunkBytes)
	network.runFor(time.Minute)
	sender.checkDelivery()
	require.Len(t, sender.written, 12)
	require.Len(t, receiver.written, 1)
	for _, encrypted := range sender.written[:11] {
		require.Len(t, encrypted, MaxPacketBytes, "segmentation offload needs equal sizes")
	}
}

func TestNewConnectionHasNoSlowStart(t *testing.T) {
	network, sender, receiver := newTestPair(t)
	sender.sendMessages(LaneBulk, 100, chunkBytes)
	network.runFor(oneWayDelay)
	require.Len(t, receiver.delivered, 100)
}

func TestReplyCarriesTheAcknowledgment(t *testing.T) {
	network, sender, receiver := newTestPair(t)
	sender.sendMessages(LaneControl, 1, 10)
	network.runFor(0)
	network.scheduleCall(oneWayDelay, func() { receiver.sendMessages(LaneControl, 1, 10) })
	network.runFor(time.Minute)
	sender.checkDelivery()
	require.Len(t, receiver.written, 1)
}

func TestLossRecoveryTime(t *testing.T) {
	const roundTrip = 2 * oneWayDelay
	for name, test := range map[string]struct {
		firstLost, lastLost uint32
		maxDelay            time.Duration
	}{
		"first packet":    {1, 1, roundTrip},
		"middle run":      {3, 9, roundTrip},
		"second last":     {11, 11, roundTrip + reorderingDelay},
		"last packet":     {12, 12, roundTrip + minTailDelay},
		"long tail":       {5, 12, 2*roundTrip + minTailDelay + reorderingDelay},
		"the whole burst": {1, 12, 4 * roundTrip},
	} {
		network, sender, receiver := newProbedPair(t)
		base, sentAt := sender.lastNumber, network.now
		sender.dropPackets(func(p *Packet) bool { return p.Number >= base+test.firstLost && p.Number <= base+test.lastLost })
		sender.sendMessages(LaneBulk, 1, chunkBytes)
		network.runFor(time.Minute)
		sender.checkDelivery()
		require.LessOrEqual(t, receiver.lastDeliveredAt-sentAt-oneWayDelay, test.maxDelay, name)
		require.EqualValues(t, test.lastLost-test.firstLost+1, sender.endpoint.Counters.LostPacketCount, name)
	}
}

func TestLostChunkDelaysNoOtherMessage(t *testing.T) {
	network, sender, receiver := newTestPair(t)
	sender.dropPackets(func(p *Packet) bool { return p.Number == 3 })
	sender.sendMessages(LaneBulk, 2, chunkBytes)
	network.runFor(0)
	sender.sendMessages(LaneControl, 1, 10)
	network.runFor(oneWayDelay)
	require.Len(t, receiver.delivered, 2)
	require.EqualValues(t, 1, receiver.delivered[0].Sequence)
	require.Equal(t, LaneControl, receiver.delivered[1].Lane)
}

func TestReplayedPacketsAreIgnored(t *testing.T) {
	network, sender, receiver := newTestPair(t)
	sender.sendMessages(LaneBulk, 10, chunkBytes)
	network.runFor(time.Second)
	require.Greater(t, len(sender.written), replayWindow)
	receiver.written = nil
	for _, encrypted := range sender.written {
		require.False(t, receiver.receiveEncrypted(encrypted))
	}
	network.runFor(time.Second)
	require.Empty(t, receiver.written)
	sender.checkDelivery()
}

func TestPacketSizeFollowsThePath(t *testing.T) {
	network, sender, _ := newTestPair(t)
	for _, test := range []struct{ pathBytes, expectedBytes int }{{1400, tunnelPacketBytes}, {1500, MaxPacketBytes}, {1252, MinPacketBytes}} {
		sender.dropPackets(func(p *Packet) bool { return p.CountBytes() > test.pathBytes })
		for range 8 {
			sender.written = nil
			sender.sendMessages(LaneBulk, 1, chunkBytes)
			network.runFor(5 * time.Second)
			sender.checkDelivery()
		}
		require.Len(t, sender.written[0], test.expectedBytes)
		network.runFor(reprobePeriod)
	}
}

func TestControlMessageCrossesAPathWhoseMTUFell(t *testing.T) {
	network, sender, _ := newProbedPair(t)
	sender.dropPackets(func(p *Packet) bool { return p.CountBytes() > MinPacketBytes })
	sender.sendMessages(LaneControl, 1, 1400)
	network.runFor(2 * time.Second)
	sender.checkDelivery()
}

func TestBlockedPathFallsBackToTheStreamAndReturns(t *testing.T) {
	for _, isAckBlocked := range []bool{false, true} {
		network, sender, receiver := newTestPair(t)
		blocked := map[bool]*testPeer{false: sender, true: receiver}[isAckBlocked]
		blocked.dropPackets(dropAll)
		sender.isStreamAlive = true
		for range 3 {
			sender.sendMessages(LaneControl, 2, 10)
			sender.sendMessages(LaneBulk, 2, chunkBytes)
			sender.SendPing()
			network.runFor(3 * time.Second)
			sender.checkDelivery()
		}
		require.EqualValues(t, 1, sender.endpoint.Counters.FallbackCount)

		// The datagram overtakes the last diverted message, and waits for it.
		blocked.getDelays = nil
		sender.SendPing()
		sender.sendMessages(LaneControl, 1, 10)
		network.runFor(2 * oneWayDelay)
		require.Equal(t, stateOpen, sender.state)
		sender.sendMessages(LaneControl, 1, 10)
		network.runFor(time.Second)
		sender.checkDelivery()
	}
}

func TestSilentPeerGetsOnlyPingsAndResumesWithinASecond(t *testing.T) {
	network, sender, receiver := newProbedPair(t)
	sender.dropPackets(dropAll)
	sender.lossyAt = network.now
	sender.sendMessages(LaneBulk, 1, chunkBytes)
	network.runFor(time.Second)
	require.Zero(t, sender.endpoint.flightBytes, "a stalled peer must not occupy the node's window")
	sender.written = nil
	sender.sendMessages(LaneBulk, 1, chunkBytes)
	network.runFor(30 * time.Second)
	require.LessOrEqual(t, len(slices.Concat(sender.written...)), 31*emptyPacketBytes)
	sender.getDelays = nil
	network.runFor(maxBackoffTimeout + 10*oneWayDelay)
	require.Len(t, receiver.delivered, 3)
	require.Zero(t, sender.endpoint.Counters.FallbackCount)
}

func TestBusyReceiverRefusesData(t *testing.T) {
	network, sender, receiver := newTestPair(t)
	receiver.unhandledBytes = UntrustedBufferBytes
	sender.sendMessages(LaneControl, 100, 1000)
	sender.sendMessages(LaneBulk, 100, chunkBytes)
	network.runFor(5 * time.Second)
	sender.written = nil
	network.runFor(10 * time.Second)
	require.Empty(t, receiver.delivered)
	require.Less(t, len(slices.Concat(sender.written...)), 1<<20, "retransmissions must back off")
	receiver.unhandledBytes = 0
	network.runFor(time.Minute)
	sender.checkDelivery()
}

func TestIncompleteMessagesAreBounded(t *testing.T) {
	_, _, receiver := newTestPair(t)
	for number := uint32(1); number < 10000; number++ {
		// Even packets split the oldest message, and odd ones each start another.
		fragment := Fragment{Message{Lane: LaneBulk, Sequence: number % 2 * number, Bytes: chunkBytes, Data: []byte{1}}, int(number), int(number) + 1}
		receiver.ReceivePacket(0, &Packet{Number: number, Fragments: []Fragment{fragment}}, 0)
	}
	require.InDelta(t, UntrustedBufferBytes-chunkBytes/2, receiver.reassembly.pendingBytes, chunkBytes/2+pendingOverheadBytes)
	require.Len(t, receiver.reassembly.lanes[LaneBulk].pending[0].ranges, maxRangeCount)
}

func TestFailuresCloseTheConnection(t *testing.T) {
	for _, test := range []struct {
		expected error
		provoke  func(*testPeer)
	}{
		{ErrViolation, func(p *testPeer) { p.ReceivePacket(0, &Packet{Number: 1, Ack: Ack{Largest: 1}}, 0) }},
		{ErrViolation, func(p *testPeer) { p.ReceiveDiverted(Message{Sequence: 1, Bytes: 1}) }},
		{ErrViolation, func(p *testPeer) { p.ReceiveDiverted(Message{Lane: LaneCount, Bytes: 1}) }},
		{errQueueFull, func(p *testPeer) { p.sendMessages(LaneBulk, 5, MaxMessageBytes) }},
		{errKeyExhausted, func(p *testPeer) { p.lastNumber = maxPacketNumber }},
	} {
		network, peer, _ := newTestPair(t)
		test.provoke(peer)
		peer.sendMessages(LaneControl, 1, 10)
		network.runFor(time.Minute)
		require.ErrorIs(t, peer.failure, test.expected)
		require.Empty(t, peer.written)
	}
}

func TestMessagesArriveOnceOverFaultyPaths(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		network, first, second := newTestPair(t)
		peers := []*testPeer{first, second}
		for range 6 {
			for _, peer := range peers {
				lossProbability, jitter := []float64{0, 0.01, 0.3, 1}[random.IntN(4)], []int64{1, 3e6, 100e6}[random.IntN(3)]
				pathBytes := MinPacketBytes + random.IntN(600)
				peer.isStreamAlive, peer.unhandledBytes = random.IntN(2) == 0, random.IntN(UntrustedBufferBytes*9/8)
				peer.getDelays = func(packet *Packet) (delays []time.Duration) {
					for range 1 + random.IntN(20)/19 {
						if random.Float64() >= lossProbability && packet.CountBytes() <= pathBytes {
							delays = append(delays, oneWayDelay+time.Duration(random.Int64N(jitter)))
						}
					}
					return delays
				}
				peer.SendPing()
			}
			for range 20 {
				peers[random.IntN(2)].sendMessages(Lane(random.IntN(2)), 1+random.IntN(3), 1+random.IntN(1<<random.IntN(16)))
				network.runFor(time.Duration(random.IntN(1<<random.IntN(11))) * time.Millisecond)
			}
		}
		first.getDelays, second.getDelays, first.unhandledBytes, second.unhandledBytes = nil, nil, 0, 0
		network.runFor(time.Minute)
		first.checkDelivery()
		second.checkDelivery()
	}
}

func TestSlowLinkStopsSpeculativeRetransmissions(t *testing.T) {
	network, senders := connectPeers(t, 50)
	link := &bottleneck{network: network, bitsPerSecond: 500e3}
	for _, sender := range senders {
		// The second packet follows the first by 20 ms, so the receiver reports it missing.
		sender.getDelays = link.getDelays
		sender.sendMessages(LaneBulk, 1, 2500)
		network.runFor(time.Second)
		sender.checkDelivery()
	}
	require.LessOrEqual(t, senders[0].endpoint.Counters.LostPacketCount, uint64(5))
}

func TestQueueDelayOfOtherPeersExtendsTheTimeout(t *testing.T) {
	network, senders := connectPeers(t, 100)
	for _, sender := range senders {
		sender.getDelays = func(*Packet) []time.Duration { return []time.Duration{oneWayDelay + 100*time.Millisecond} }
		sender.sendMessages(LaneControl, 1, 10)
		network.runFor(time.Second)
	}
	require.Less(t, senders[0].endpoint.Counters.TimeoutCount, uint64(20))
}
