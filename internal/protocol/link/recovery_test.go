package link_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

func TestWipedMemberKnowsItsRatesBeforeItSignsARecord(t *testing.T) {
	network := protocoltest.NewNetwork(t, 8, 1, func(options *engine.Options) { options.HasDirectoryExchange = true })
	require.NoError(t, network.FullNodes[0].ListAsBootstrap())
	member, rates := network.Members[0], core.LinkRates{Uplink: 5e5, Downlink: 5e5}
	setRates(member, rates)
	network.Run(2 * time.Minute)
	protocoltest.RestartWithDisk(member, storetest.NewMemory())
	require.True(t, network.RunUntil(time.Minute, func() bool { return member.Machine != nil && !member.Machine.CustodyState.IsProvisional() }))
	assertMeasuredRates(t, member, rates)

	// The restored rates are only the start of the measurement.
	rates = core.LinkRates{Uplink: 25e6, Downlink: 25e6}
	setRates(member, rates)
	network.Run(2 * time.Minute)
	assertMeasuredRates(t, member, rates)
}

// isUplinkLoweredByPartition reports whether an unmeasured node's estimate falls below half during or after a partition.
func isUplinkLoweredByPartition(t *testing.T, seed uint64, keptPeerCount int) bool {
	network := protocoltest.NewNetwork(t, 24, 1, func(options *engine.Options) { *options = engine.NewOptions(seed) })
	node := network.FullNodes[0]
	setRates(node, core.LinkRates{Uplink: 125e6, Downlink: 125e6})
	network.Run(2 * time.Second)
	require.False(t, node.Machine.Link.IsUplinkKnown())
	node.Inject(fetch.Call{Function: func(e *fetch.Engine) {
		context := e.GetContext()
		context.Every(500*time.Millisecond, func() { // A candidate polls its voters as often.
			for _, peer := range context.Peers.List() {
				context.Send(peer.ID, &wire.Ping{Nonce: 1})
			}
		})
	}})
	side := append([]*engine.Node{node}, network.Members[:keptPeerCount]...)
	assumed := node.Machine.Link.GetUplink()
	isLowered := func() bool { return node.Machine.Link.GetUplink() < assumed/2 }
	protocoltest.SetPartition(1, side...)
	wasLowered := network.RunUntil(8*time.Second, isLowered)
	assumed = node.Machine.Link.GetUplink()
	protocoltest.SetPartition(0, side...)
	return wasLowered || network.RunUntil(20*time.Second, isLowered)
}

func TestPartitionDoesNotMakeAnUnmeasuredUplinkCongested(t *testing.T) {
	for seed := range uint64(4) {
		require.False(t, isUplinkLoweredByPartition(t, seed, 0))
	}
}

func TestPartialPartitionDoesNotMakeAnUnmeasuredUplinkCongested(t *testing.T) {
	for seed := range uint64(8) {
		require.False(t, isUplinkLoweredByPartition(t, seed, 1))
	}
}

// With three kept peers, the node still hears some while all that it probes are silent.
func TestProbeOfPeersThatAreCutOffDoesNotLowerAnUnmeasuredUplink(t *testing.T) {
	for seed := range uint64(4) {
		require.False(t, isUplinkLoweredByPartition(t, seed, 3))
	}
}
