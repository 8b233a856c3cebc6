package datagram

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// listSampledRates returns the rates of all endpoints' samples of one kind.
func (n *testNetwork) listSampledRates(isUplink, isOverflow bool) (rates []int64) {
	for _, sample := range n.samples {
		if sample.IsUplink == isUplink && sample.IsOverflow == isOverflow {
			rates = append(rates, sample.RemoteRate)
		}
	}
	return rates
}

// connectSenders returns the ends that send to or from the endpoint which they have in common.
func connectSenders(t *testing.T, isUplink bool) (*testNetwork, []*testPeer) {
	network, senders := connectPeers(t, 60)
	for index := 0; !isUplink && index < len(senders); index++ {
		senders[index] = senders[index].remote
	}
	return network, senders
}

func TestBottleneckBoundsTheLinkFromBothSides(t *testing.T) {
	for _, isUplink := range []bool{true, false} {
		network, senders := connectSenders(t, isUplink)
		link := &bottleneck{network: network, bitsPerSecond: 10e6}
		for range 4 {
			for _, sender := range senders {
				sender.getDelays = link.getDelays
				sender.remote.SendPing()
			}
			network.saturateSenders(time.Second, senders...)
		}
		require.NotEmpty(t, network.listSampledRates(isUplink, true), "uplink %v", isUplink)
		require.InEpsilon(t, 10e6, slices.Max(network.listSampledRates(isUplink, true)), 0.15, "uplink %v", isUplink)
		lowerBounds := append(network.listSampledRates(isUplink, false), 0)
		require.Less(t, slices.Max(lowerBounds), int64(10.5e6), "uplink %v", isUplink)
	}
}

func TestRandomLossIsNoOverflow(t *testing.T) {
	for _, isUplink := range []bool{true, false} {
		network, senders := connectSenders(t, isUplink)
		random := rand.New(rand.NewPCG(1, 1))
		for range 20 {
			for _, sender := range senders {
				sender.dropPackets(func(*Packet) bool { return random.Float64() < 0.2 })
				sender.sendMessages(LaneBulk, 1, chunkBytes)
				sender.remote.SendPing()
			}
			network.runFor(200 * time.Millisecond)
		}
		require.NotEmpty(t, network.listSampledRates(isUplink, false))
		require.Empty(t, network.listSampledRates(isUplink, true), "uplink %v", isUplink)
	}
}
