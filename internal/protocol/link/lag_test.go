package link_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/net/datagram"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

func TestProbesThatWaitedInTheSocketLowerNoEstimate(t *testing.T) {
	network := protocoltest.NewNetwork(t, 16, 1)
	member, rates := network.Members[0], core.LinkRates{Uplink: 5e6, Downlink: 5e6}
	socketLag := 40 * time.Millisecond
	protocoltest.SetSocketLag(member, &socketLag)
	setRates(member, rates)
	network.Run(30 * time.Second)
	require.GreaterOrEqual(t, member.Machine.Link.GetDownlink(), int64(core.InitialLinkRate))
	socketLag = 0
	network.Run(3 * time.Minute)
	assertMeasuredRates(t, member, rates)
}

func TestLossesAfterAStallDoNotLowerTheDownlinkOfAHub(t *testing.T) {
	network := protocoltest.NewNetwork(t, 16, 1)
	hub, socketLag := network.FullNodes[0], time.Duration(0)
	protocoltest.SetSocketLag(hub, &socketLag)
	network.Run(30 * time.Second)
	downlink, load := hub.Machine.Link.GetDownlink(), hub.Machine.Load
	reportCongestion := func() {
		hub.Inject(core.LinkSampled{LinkSample: datagram.LinkSample{IsCongested: true, Rate: downlink / 4}})
		network.Run(10 * time.Millisecond)
	}

	socketLag = 2 * core.OverloadLag
	network.Run(time.Second)
	socketLag = 0
	require.True(t, network.RunUntil(10*time.Second, func() bool { return !load.IsOverloaded() }))
	reportCongestion()
	require.Greater(t, hub.Machine.Link.GetDownlink(), downlink/2)

	network.Run(30 * time.Second)
	reportCongestion()
	require.Less(t, hub.Machine.Link.GetDownlink(), downlink/2)
}
