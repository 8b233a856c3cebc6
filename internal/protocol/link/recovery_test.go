package link_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

func TestWipedMemberKnowsItsRatesBeforeItSignsARecord(t *testing.T) {
	network := protocoltest.NewNetwork(t, 8, 1, func(options *engine.Options) { options.HasDirectoryExchange = true })
	require.NoError(t, network.FullNodes[0].ListAsBootstrap())
	member, rates := network.Members[0], core.LinkRates{Uplink: 5e5, Downlink: 5e5}
	setRates(member, rates)
	network.Run(2 * time.Minute)
	protocoltest.RestartWithDisk(member, storetest.NewMemory())
	require.True(t, network.RunUntil(time.Minute, func() bool { return member.Machine != nil && !member.Machine.IsCustodyProvisional }))
	assertMeasuredRates(t, member, rates)

	// The restored rates are only the start of the measurement.
	rates = core.LinkRates{Uplink: 25e6, Downlink: 25e6}
	setRates(member, rates)
	network.Run(2 * time.Minute)
	assertMeasuredRates(t, member, rates)
}

func TestPartitionDoesNotMakeAnUnmeasuredUplinkCongested(t *testing.T) {
	for seed := range uint64(4) {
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
		protocoltest.SetPartition(1, node)
		network.Run(8 * time.Second)
		assumed := node.Machine.Link.GetUplink()
		protocoltest.SetPartition(0, node)
		require.False(t, network.RunUntil(20*time.Second, func() bool { return node.Machine.Link.GetUplink() < assumed/4 }))
	}
}
