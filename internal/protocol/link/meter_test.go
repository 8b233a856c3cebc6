package link_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

// setRates changes a node's real link and restarts it without caps the first time.
func setRates(node *engine.Node, rates core.LinkRates) {
	node.Host.Link.UplinkBitsPerSecond, node.Host.Link.DownlinkBitsPerSecond = rates.Uplink, rates.Downlink
	if !node.IsLinkUncapped {
		node.IsLinkUncapped = true
		node.Kill()
		node.Start()
	}
}

func assertMeasuredRates(t *testing.T, node *engine.Node, expected core.LinkRates) {
	t.Helper()
	measured := node.Machine.Link.GetMeasuredRates()
	t.Logf("measured %+v, expected %+v", measured, expected)
	assert.InEpsilon(t, expected.Uplink, measured.Uplink, 0.3, "uplink")
	assert.InEpsilon(t, expected.Downlink, measured.Downlink, 0.3, "downlink")
}

func TestIdleNetworkIsMeasuredInTheFirstMinute(t *testing.T) {
	for _, memberCount := range []int{1, 24} {
		for _, rates := range []core.LinkRates{
			{Uplink: 5e5, Downlink: 5e5}, {Uplink: 1e6, Downlink: 16e6}, {Uplink: 5e6, Downlink: 25e6},
			{Uplink: 25e6, Downlink: 25e6}, {Uplink: 20e6, Downlink: 100e6},
		} {
			t.Run(fmt.Sprint(memberCount, " members ", rates), func(t *testing.T) {
				network := protocoltest.NewNetwork(t, memberCount, 1)
				setRates(network.Members[0], rates)
				network.Run(time.Minute)
				assertMeasuredRates(t, network.Members[0], rates)
			})
		}
	}
}

func TestChangedRatesAreFollowedWithinThreeRounds(t *testing.T) {
	network := protocoltest.NewNetwork(t, 32, 2)
	member := network.Members[0]
	setRates(member, core.LinkRates{Uplink: 25e6, Downlink: 25e6})
	network.Run(2 * time.Minute)
	for _, rates := range []core.LinkRates{{Uplink: 4e6, Downlink: 8e6}, {Uplink: 20e6, Downlink: 50e6}} {
		setRates(member, rates)
		network.RunRounds(3, 48)
		assert.InEpsilon(t, rates.Uplink, network.Directory.GetRecord(member.ID).UplinkBitsPerSecond, 0.3, "advertised uplink")
		assertMeasuredRates(t, member, rates)
	}
}

func TestRatesSurviveARestart(t *testing.T) {
	network := protocoltest.NewNetwork(t, 8, 1)
	member, rates := network.Members[0], core.LinkRates{Uplink: 3e6, Downlink: 10e6}
	setRates(member, rates)
	network.Run(time.Minute)
	protocoltest.KillAll(network.Nodes...)
	member.Start()
	network.Run(time.Millisecond)
	assertMeasuredRates(t, member, rates)
}

func TestProbeRequestOfAClientIsIgnored(t *testing.T) {
	network := protocoltest.NewNetwork(t, 1, 1)
	network.Run(time.Minute)
	client := network.ConnectClients(network.FullNodes[0], 1)[0]
	receivedBytes := client.Node.Host.Counters.Downlink.Bytes
	client.Send(&wire.ProbeRequest{ProbeId: 1, SegmentCount: 4, SegmentBytes: wire.MaxProbeSegmentBytes})
	network.Run(time.Second)
	require.Less(t, client.Node.Host.Counters.Downlink.Bytes-receivedBytes, int64(wire.MaxProbeSegmentBytes))
}

func TestPublisherThatIsNeverIdleMeasuresItsUplink(t *testing.T) {
	network := protocoltest.NewNetwork(t, 8, 1, func(options *engine.Options) { options.Parameters.Interval = 2 * time.Second })
	setRates(network.Publisher, core.LinkRates{Uplink: 1e9, Downlink: 1e9})
	network.Run(time.Second)
	network.RunRounds(10, 48)
	require.Greater(t, network.Publisher.Machine.Link.GetUplink(), int64(200e6))
}

func TestExactResultIsNotProbedAgainWhileRoundsConfirmIt(t *testing.T) {
	network := protocoltest.NewNetwork(t, 24, 2)
	member, segmentCount := network.Members[0], 0
	setRates(member, homeRates)
	network.Run(30 * time.Second)
	member.Observe = func(step engine.Step) {
		received, _ := step.Event.(core.MessageReceived)
		if segment, isSegment := received.Message.(*wire.Probe); isSegment && segment.IsRequested {
			segmentCount++
		}
	}
	network.RunRounds(2, 48)
	network.Run(2 * time.Minute)
	require.Zero(t, segmentCount)
	assertMeasuredRates(t, member, homeRates)
}
