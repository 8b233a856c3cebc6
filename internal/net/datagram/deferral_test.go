package datagram

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func sendDeferrable(sender *testPeer) {
	data := generateData(LaneControl, sender.queues[LaneControl].nextSequence, 20)
	sender.Send(Message{Lane: LaneControl, Bytes: len(data), Data: data, IsAckDeferrable: true}, true)
}

func TestOneAckCoversADeferrableMessageAndTheNextChunk(t *testing.T) {
	network, sender, receiver := newTestPair(t)
	sendDeferrable(sender)
	network.runFor(maxAckDeferral / 2)
	require.Len(t, receiver.delivered, 1)
	sender.sendMessages(LaneBulk, 1, chunkBytes)
	network.runFor(2 * oneWayDelay)
	sender.checkDelivery()
	require.Len(t, receiver.written, 1)
	require.Zero(t, sender.endpoint.Counters.TimeoutCount)
}

func TestDeferredAckCausesNoTimeoutAndNoRoundTripSample(t *testing.T) {
	network, sender, receiver := newTestPair(t)
	for range 3 {
		sendDeferrable(sender)
		network.runFor(maxAckDeferral / 3)
	}
	require.Empty(t, receiver.written)
	network.runFor(3 * oneWayDelay)
	sender.checkDelivery()
	require.Len(t, sender.written, 3)
	require.Equal(t, 2*oneWayDelay, sender.roundTrip.smoothed)
}

func TestLostDeferrableMessageIsSentAgain(t *testing.T) {
	for name, test := range map[string]struct {
		sendNext func(*testPeer)
		timeout  time.Duration
	}{
		"no later message":   {func(*testPeer) {}, maxAckDeferral + 10*oneWayDelay},
		"deferrable message": {sendDeferrable, 10 * oneWayDelay},
		"ordinary message":   {func(sender *testPeer) { sender.sendMessages(LaneControl, 1, 20) }, 10 * oneWayDelay},
	} {
		t.Run(name, func(t *testing.T) {
			network, sender, _ := newTestPair(t)
			sender.dropPackets(func(packet *Packet) bool { return packet.Number == 1 })
			sendDeferrable(sender)
			network.runFor(oneWayDelay)
			test.sendNext(sender)
			network.runFor(test.timeout)
			sender.checkDelivery()
		})
	}
}

func TestDeferrableMessageDoesNotPostponeTheTimeoutOfAnother(t *testing.T) {
	network, sender, _ := newTestPair(t)
	sender.dropPackets(func(packet *Packet) bool { return packet.Number == 2 || packet.Number == 3 })
	sendDeferrable(sender)
	network.runFor(oneWayDelay)
	sender.sendMessages(LaneControl, 1, 20)
	network.runFor(time.Millisecond)
	sendDeferrable(sender)
	network.runFor(12 * oneWayDelay)
	sender.checkDelivery()
}

func TestPingWithADeferrableMessageIsAnsweredAtOnce(t *testing.T) {
	network, sender, _ := newTestPair(t)
	sendDeferrable(sender)
	sender.SendPing()
	network.runFor(2 * oneWayDelay)
	sender.checkDelivery()
}

func TestDeferrableMessagesSurviveLossAndReordering(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		network, sender, receiver := newTestPair(t)
		peers := []*testPeer{sender, receiver}
		for _, peer := range peers {
			peer.getDelays = func(*Packet) []time.Duration {
				if random.IntN(10) == 0 {
					return nil
				}
				return []time.Duration{oneWayDelay + time.Duration(random.Int64N(int64(oneWayDelay)))}
			}
		}
		for range 40 {
			if peer := peers[random.IntN(len(peers))]; random.IntN(3) > 0 {
				sendDeferrable(peer)
			} else {
				peer.sendMessages(Lane(random.IntN(int(LaneCount))), 1, 1+random.IntN(3*MaxPacketBytes))
			}
			network.runFor(time.Millisecond << random.IntN(13))
		}
		network.runFor(time.Minute)
		sender.checkDelivery()
		receiver.checkDelivery()
	}
}
