package datagram

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func connectPeers(t *testing.T, peerCount int) (network *testNetwork, senders []*testPeer) {
	network = &testNetwork{t: t, now: time.Second}
	local := network.addEndpoint()
	for range peerCount {
		sender, _ := network.connectPeer(local)
		senders = append(senders, sender)
	}
	return network, senders
}

// One peer exercises the peer's window. The smallest windows of 60 peers would
// overflow the queue together, so only the node's window can pass.
func TestUnpacedSendersFillABottleneckWithLittleLoss(t *testing.T) {
	for _, peerCount := range []int{1, 60} {
		network, senders := connectPeers(t, peerCount)
		link := &bottleneck{network: network, bitsPerSecond: 10e6}
		for _, sender := range senders {
			sender.getDelays = link.getDelays
		}
		network.saturateSenders(5*time.Second, senders...)
		link.passedCount, link.dropCount = 0, 0
		network.saturateSenders(10*time.Second, senders...)
		t.Logf("%d peers: %d packets passed, %d dropped", peerCount, link.passedCount, link.dropCount)
		require.Greater(t, float64(link.passedCount), 0.9*10*10e6/8/MaxPacketBytes, "%d peers", peerCount)
		require.Less(t, link.dropCount, link.passedCount/20, "%d peers", peerCount)
	}
}

func TestRandomLossDoesNotReduceTheRate(t *testing.T) {
	network, sender, receiver := newTestPair(t)
	random := rand.New(rand.NewPCG(1, 1))
	sender.dropPackets(func(*Packet) bool { return random.Float64() < 0.01 })
	network.saturateSenders(2*time.Second, sender)
	network.runFor(time.Second)
	require.Len(t, receiver.delivered, 800)
}

func TestLossyPeersDoNotDelayAnother(t *testing.T) {
	for _, lossyCount := range []int{4, 9} {
		network, senders := connectPeers(t, 10)
		for _, sender := range senders[:lossyCount] {
			sender.dropPackets(func(p *Packet) bool { return p.Number%3 != 0 })
		}
		network.saturateSenders(200*time.Millisecond, senders...)
		// Between rounds the lossy peers are the only active ones.
		network.saturateSenders(5*time.Second, senders[:lossyCount]...)
		require.NotZero(t, senders[0].window.reducedBytes)
		healthy := senders[9]
		healthy.remote.delivered = nil
		healthy.sendMessages(LaneBulk, 100, chunkBytes)
		network.runFor(oneWayDelay)
		require.Len(t, healthy.remote.delivered, 100, "%d lossy peers", lossyCount)
	}
}

// Other senders fill each receiver's queue, so the losses do not depend on this node's rate.
func TestLossAtEveryReceiverLeavesEachItsOwnWindow(t *testing.T) {
	countChunksPerPeer := func(peerCount int) float64 {
		network, senders := connectPeers(t, peerCount)
		random := rand.New(rand.NewPCG(1, 1))
		for _, sender := range senders {
			sender.dropPackets(func(*Packet) bool { return random.Float64() < 0.3 })
		}
		network.saturateSenders(10*time.Second, senders...)
		chunkCount := 0
		for _, sender := range senders {
			chunkCount += len(sender.remote.delivered)
		}
		return float64(chunkCount) / float64(peerCount)
	}
	require.Greater(t, countChunksPerPeer(20), 0.8*countChunksPerPeer(minLossyPeerCount-1))
}

func TestReorderingIsNotCongestion(t *testing.T) {
	const chunkCount, chunkSpacing = 48, 5 * time.Millisecond
	for _, jitter := range []time.Duration{time.Millisecond, 3 * time.Millisecond, 8 * time.Millisecond} {
		network, sender, receiver := newProbedPair(t)
		random := rand.New(rand.NewPCG(1, 1))
		sender.getDelays = func(*Packet) []time.Duration {
			return []time.Duration{oneWayDelay + time.Duration(random.Int64N(int64(jitter)))}
		}
		sendChunks := func() (lostCount uint64) {
			startedAt, priorCount := network.now, sender.endpoint.Counters.LostPacketCount
			for range chunkCount {
				sender.sendMessages(LaneBulk, 1, chunkBytes)
				network.runFor(chunkSpacing)
			}
			network.runFor(10 * time.Second)
			sender.checkDelivery()
			require.Less(t, receiver.lastDeliveredAt-startedAt, chunkCount*chunkSpacing+2*oneWayDelay, "jitter %v", jitter)
			require.Zero(t, sender.window.reducedBytes, "jitter %v", jitter)
			return sender.endpoint.Counters.LostPacketCount - priorCount
		}
		require.NotZero(t, sendChunks(), "jitter %v", jitter)
		require.Zero(t, sendChunks(), "jitter %v", jitter)
	}
}

func TestControlMessagesPassFullWindows(t *testing.T) {
	network, sender, receiver := newTestPair(t)
	sender.window = window{reduction: reduction{minWindowBytes, network.now}}
	sender.lossyAt = network.now
	sender.endpoint.window = uplinkWindow{bytes: minWindowBytes, activeAt: network.now}
	sender.sendMessages(LaneBulk, 10, chunkBytes)
	network.runFor(0)
	sender.sendMessages(LaneControl, 1, 10)
	network.runFor(oneWayDelay)
	require.Len(t, receiver.delivered, 1)
	require.Equal(t, LaneControl, receiver.delivered[0].Lane)
}

func TestPacedChunksFitAQueueThatIsSmallerThanOne(t *testing.T) {
	network, sender, receiver := newProbedPair(t)
	link, sentAt := &bottleneck{network: network, bitsPerSecond: 1e6}, network.now
	sender.getDelays = link.getDelays
	for sequence := range uint32(10) {
		data := generateData(LaneBulk, sequence+1, chunkBytes)
		sender.Send(Message{Lane: LaneBulk, Bytes: chunkBytes, Data: data, PacingRate: link.bitsPerSecond}, true)
	}
	network.runFor(time.Minute)
	sender.checkDelivery()
	require.Zero(t, link.dropCount)
	require.Less(t, receiver.lastDeliveredAt-sentAt, 1500*time.Millisecond)
}

func TestFloodRestoresAWindowThatEarlierLossesMinimized(t *testing.T) {
	for isFlooded, expectedBytes := range map[bool]int{false: minWindowBytes, true: floodWindowBytes} {
		reduced := window{reduction: reduction{reducedBytes: minWindowBytes}}
		reduced.recordLoss(0, 0, 4*MaxPacketBytes, minWindowBytes, isFlooded)
		require.Equal(t, expectedBytes, reduced.getBytes(0))
	}
}

// A hub's receivers lose 9% of the packets in their own short queues.
func TestModerateLossAtMostReceiversLeavesTheUplinkWindowOpen(t *testing.T) {
	network, senders := connectPeers(t, 20)
	random := rand.New(rand.NewPCG(1, 1))
	for _, sender := range senders {
		sender.dropPackets(func(*Packet) bool { return random.Float64() < 0.09 })
	}
	for range 50 {
		for _, sender := range senders {
			sender.sendMessages(LaneBulk, 1, chunkBytes)
		}
		network.runFor(oneWayDelay)
		require.Zero(t, senders[0].endpoint.window.bytes)
	}
}
