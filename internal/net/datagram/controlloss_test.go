package datagram

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUplinkIsSaturatedOnlyIfMostPeersLoseMostPackets(t *testing.T) {
	for name, test := range map[string]struct {
		lossyPeerCount int
		lossShare      float64
		isSaturated    bool
	}{
		"own uplink": {60, 0.7, true},
		"radio loss": {60, 0.2, false},
		"few peers":  {15, 0.7, false},
	} {
		network, senders := connectPeers(t, 60)
		random := rand.New(rand.NewPCG(1, 1))
		for _, sender := range senders[:test.lossyPeerCount] {
			sender.dropPackets(func(*Packet) bool { return random.Float64() < test.lossShare })
		}
		for second := range 20 {
			for _, sender := range senders {
				sender.isStreamAlive = second > 2
				sender.sendMessages(LaneControl, 1, 20)
			}
			network.runFor(time.Second)
		}
		isSaturated := slices.ContainsFunc(network.samples, func(sample LinkSample) bool { return sample.IsSaturated })
		require.Equal(t, test.isSaturated, isSaturated, name)
		if test.isSaturated {
			require.Zero(t, senders[0].endpoint.Counters.FallbackCount, "fallbacks to streams on the same uplink")
		}
	}
}
