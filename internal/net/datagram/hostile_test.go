package datagram

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// injectAcks gives p the result of buildAck every millisecond for duration. No packet of p arrives.
func (p *testPeer) injectAcks(duration time.Duration, buildAck func() Ack) {
	p.dropPackets(dropAll)
	for range duration / time.Millisecond {
		p.network.runFor(time.Millisecond)
		p.ReceivePacket(p.network.now, &Packet{Number: p.received.ack.Largest + 1, Ack: buildAck()}, 0)
	}
}

func TestFalseLossReportsCauseBoundedRetransmissions(t *testing.T) {
	for name, buildAck := range map[string]func(lastNumber uint32) Ack{
		"all missing": func(lastNumber uint32) Ack { return Ack{Largest: lastNumber, Missing: math.MaxUint64} },
		"tail missing": func(lastNumber uint32) Ack {
			return Ack{Largest: lastNumber - 1, Missing: math.MaxUint64, IsTailMissing: true}
		},
	} {
		for lane := range LaneCount {
			_, sender, _ := newTestPair(t)
			sender.sendMessages(lane, 1, chunkBytes)
			sender.injectAcks(10*time.Second, func() Ack { return buildAck(sender.lastNumber) })
			// A ping is no larger than the report that causes it.
			dataPackets := slices.DeleteFunc(sender.written, func(encrypted []byte) bool { return len(encrypted) == emptyPacketBytes })
			require.Less(t, len(slices.Concat(dataPackets...)), 25*chunkBytes, "%s, lane %d", name, lane)
		}
	}
}

func TestFalseFloodReportsCauseBoundedRetransmissions(t *testing.T) {
	network, sender, _ := newTestPair(t)
	sender.dropPackets(dropAll)
	sender.sendMessages(LaneBulk, 1, chunkBytes)
	for number := range uint32(1000) {
		network.runFor(10 * time.Millisecond)
		ack := Ack{Largest: sender.lastNumber, Missing: math.MaxUint64}
		sender.ReceivePacket(network.now, &Packet{Number: number + 1, Ack: ack, IsFlooded: true}, 0)
	}
	require.Less(t, len(slices.Concat(sender.written...)), 35*chunkBytes)
}

func TestRepeatedTailReportsDoNotGrowTheFlight(t *testing.T) {
	network, sender, _ := newProbedPair(t)
	ack := Ack{Largest: sender.lastNumber, IsTailMissing: true}
	sender.dropPackets(dropAll)
	sender.SendPing()
	network.runFor(0)
	sender.injectAcks(10*time.Second, func() Ack { return ack })
	require.Less(t, len(sender.inFlight), 20)
}

func TestUnacknowledgedRepliesAreBounded(t *testing.T) {
	for _, messageBytes := range []int{1, 1400} {
		network, sender, _ := newTestPair(t)
		sender.dropPackets(dropAll)
		for queuedBytes := 0; queuedBytes < 2*maxQueueBytes; queuedBytes += 100 * (messageBytes + pendingOverheadBytes) {
			sender.sendMessages(LaneControl, 100, messageBytes)
			network.runFor(10 * time.Millisecond)
		}
		require.ErrorIs(t, sender.failure, errQueueFull, "messages of %d bytes", messageBytes)
	}
}
