package datagram

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newIncast connects 16 endpoints to one, whose downlink is getDelays.
func newIncast(network *testNetwork, getDelays func(*Packet) []time.Duration) (senders []*testPeer) {
	endpoint := network.addEndpoint()
	for range 16 {
		_, sender := network.connectPeer(endpoint)
		sender.getDelays, sender.isStreamAlive = getDelays, true
		senders = append(senders, sender)
	}
	return senders
}

// newFloodedQueue returns a full queue of 500 ms. It admits a third of the packets, and never two at once.
func newFloodedQueue(network *testNetwork, seed uint64) func(*Packet) []time.Duration {
	random, offeredAt := rand.New(rand.NewPCG(seed, 0)), time.Duration(0)
	return func(*Packet) []time.Duration {
		isAdmitted := network.now > offeredAt && random.IntN(3) == 0
		if offeredAt = network.now; !isAdmitted {
			return nil
		}
		return []time.Duration{500*time.Millisecond + oneWayDelay}
	}
}

// countFloodReports counts the packets with IsFlooded that senders get from now on.
func countFloodReports(senders []*testPeer) *int {
	reportCount := new(0)
	for _, sender := range senders {
		sender.remote.dropPackets(func(packet *Packet) bool {
			if packet.IsFlooded {
				*reportCount++
			}
			return false
		})
	}
	return reportCount
}

func sendStaggeredChunks(senders []*testPeer) {
	for _, sender := range senders {
		sender.sendMessages(LaneBulk, 3, chunkBytes)
		sender.network.runFor(31 * time.Millisecond)
	}
}

func TestCustodyCrossesAFloodWithinAnInterval(t *testing.T) {
	for seed := range uint64(5) {
		network := &testNetwork{t: t, now: time.Second}
		senders := newIncast(network, newFloodedQueue(network, seed))
		sendStaggeredChunks(senders)
		network.runFor(11500 * time.Millisecond)
		for _, sender := range senders {
			require.Equal(t, 3, len(sender.remote.delivered), "seed %d", seed)
			require.Zero(t, sender.endpoint.Counters.FallbackCount, "seed %d", seed)
		}
		network.runFor(time.Minute)
		for _, sender := range senders {
			sender.checkDelivery()
		}
	}
}

func TestFloodIsReported(t *testing.T) {
	network := &testNetwork{t: t, now: time.Second}
	senders := newIncast(network, newFloodedQueue(network, 0))
	reportCount := countFloodReports(senders)
	sendStaggeredChunks(senders)
	network.runFor(10 * time.Second)
	require.Positive(t, *reportCount)
}

func TestOwnOverflowIsNoFlood(t *testing.T) {
	network := &testNetwork{t: t, now: time.Second}
	downlink := &bottleneck{network: network, bitsPerSecond: 1e6}
	senders := newIncast(network, downlink.getDelays)
	reportCount := countFloodReports(senders)
	sendStaggeredChunks(senders)
	network.runFor(10 * time.Second)
	require.Greater(t, downlink.dropCount, downlink.passedCount)
	require.Zero(t, *reportCount)
	for _, sender := range senders {
		sender.checkDelivery()
	}
}

func TestCongestionSampleIncludesOtherPackets(t *testing.T) {
	network := &testNetwork{t: t, now: time.Second}
	downlink := &bottleneck{network: network, bitsPerSecond: 1e6}
	sendStaggeredChunks(newIncast(network, downlink.getDelays))
	for range 300 {
		network.endpoints[0].CountOtherPacket(1250 - ipHeaderBytes)
		network.runFor(10 * time.Millisecond)
	}
	samples := slices.DeleteFunc(network.samples, func(sample LinkSample) bool { return !sample.IsCongested })
	require.NotEmpty(t, samples)
	require.InEpsilon(t, 2e6, samples[len(samples)-1].Rate, 0.1)
}

func TestFloodReportsOfMostPeersAreIgnored(t *testing.T) {
	for _, lossyCount := range []int{2, 12} {
		network := &testNetwork{t: t, now: time.Second}
		endpoint := network.addEndpoint()
		var senders []*testPeer
		for index := range 16 {
			sender, _ := network.connectPeer(endpoint)
			if senders = append(senders, sender); index < lossyCount {
				sender.dropPackets(func(packet *Packet) bool { return packet.Number%3 != 0 })
			}
			sender.sendMessages(LaneBulk, 1, chunkBytes)
		}
		network.runFor(time.Second)
		reporter := senders[0].remote
		reporter.endpoint.flood.floodedUntil = never
		reporter.SendPing()
		network.runFor(oneWayDelay)
		require.Equal(t, lossyCount == 2, senders[0].loss.isFlooded(network.now), "%d lossy peers", lossyCount)
	}
}

func TestOnlyTheTailOfAMessageWithRepeatedLossesGetsMoreCopies(t *testing.T) {
	const tailBytes = maxTailPackets * MaxPacketBytes
	getCopyCount := func(unackedBytes, lostBytes int) uint8 {
		return (&outgoingMessage{unackedBytes: unackedBytes, reportedLostBytes: lostBytes}).getCopyCount()
	}
	require.Greater(t, getCopyCount(tailBytes, 3*tailBytes), uint8(floodCopyCount))
	require.EqualValues(t, floodCopyCount, getCopyCount(tailBytes, tailBytes))
	require.EqualValues(t, floodCopyCount, getCopyCount(2*tailBytes, 10*tailBytes))
}
