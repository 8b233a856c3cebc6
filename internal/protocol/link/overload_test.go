package link_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/lab/link/access"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/net/datagram"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

var homeRates = core.LinkRates{Uplink: 25e6, Downlink: 25e6}

func setConditions(node *engine.Node, uplink, downlink access.Load) {
	node.Host.Link.Schedule.Changes = []access.Change{{Conditions: access.Conditions{Uplink: uplink, Downlink: downlink}}}
	node.Host.StartLinkSchedule(node.Host.Now())
}

func TestHouseholdUploadDoesNotLowerTheDownlink(t *testing.T) {
	network := protocoltest.NewNetwork(t, 16, 1)
	member, rates := network.Members[0], core.LinkRates{Uplink: 2.5e6, Downlink: 16e6}
	member.Host.Link.QueueDelay = 700 * time.Millisecond
	upload := access.Load{BitsPerSecond: rates.Uplink, HasTCPFlow: true}
	setConditions(member, upload, access.Load{BitsPerSecond: rates.Downlink})
	setRates(member, rates)
	network.Run(time.Minute)
	assertMeasuredRates(t, member, rates)
}

func TestFallBesideATCPDownloadIsFollowedWithinThreeRounds(t *testing.T) {
	network := protocoltest.NewNetwork(t, 24, 2)
	member := network.Members[0]
	setRates(member, homeRates)
	network.Run(10 * time.Minute)
	setConditions(member, access.Load{BitsPerSecond: 4e6}, access.Load{BitsPerSecond: 4e6, HasTCPFlow: true})
	network.RunRounds(3, 48)
	assertMeasuredRates(t, member, core.LinkRates{Uplink: 4e6, Downlink: 4e6})
}

// runFallBesideTCPUpload returns six members, three rounds after their uplinks fell to 4 Mbit/s.
func runFallBesideTCPUpload(t *testing.T, seed uint64) []*engine.Node {
	network := protocoltest.NewNetwork(t, 32, 2, func(options *engine.Options) { *options = engine.NewOptions(seed) })
	members := network.Members[:6]
	for index, member := range members {
		member.Host.Link.QueueDelay = []time.Duration{100, 300, 700}[index%3] * time.Millisecond
		setRates(member, homeRates)
	}
	network.Run(5 * time.Minute)
	for _, member := range members {
		setConditions(member, access.Load{BitsPerSecond: 4e6, HasTCPFlow: true}, access.Load{BitsPerSecond: 25e6})
	}
	network.RunRounds(3, 48)
	return members
}

func TestFallBesideATCPUploadIsFollowedWithinThreeRounds(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	memberCount, wrongUplinks := 0, []int64{}
	for seed := range uint64(8) {
		for _, member := range runFallBesideTCPUpload(t, 1+seed) {
			measured := member.Machine.Link.GetMeasuredRates()
			assert.InEpsilon(t, 25e6, measured.Downlink, 0.3)
			if memberCount++; math.Abs(float64(measured.Uplink)/4e6-1) > 0.3 {
				wrongUplinks = append(wrongUplinks, measured.Uplink)
			}
		}
	}
	require.LessOrEqual(t, len(wrongUplinks), memberCount/6)
	knownbug.ExpectFailure(t, "P1", func(t testing.TB) { require.Empty(t, wrongUplinks) })
}

func TestStableLinkIsAdvertisedOnce(t *testing.T) {
	network := protocoltest.NewNetwork(t, 16, 1)
	member := network.Members[0]
	setRates(member, core.LinkRates{Uplink: 3.1e6, Downlink: 3.1e6})
	advertised := map[core.LinkRates]bool{homeRates: true}
	for range 1200 {
		network.Run(time.Second / 4)
		link := member.Machine.Link
		rates := core.LinkRates{Uplink: link.GetAdvertisedUplink(), Downlink: link.GetAdvertisedDownlink()}
		advertised[rates] = true
		require.Equal(t, rates != homeRates, link.IsAdvertisementKnown())
	}
	require.Len(t, advertised, 2)
}

func TestTrafficOnTheLANDoesNotRaiseTheEstimate(t *testing.T) {
	network := protocoltest.NewNetwork(t, 8, 1)
	member := network.Members[0]
	setRates(member, homeRates)
	network.Run(time.Minute)
	member.Inject(core.LinkSampled{LinkSample: datagram.LinkSample{Rate: 1e9}})
	network.Run(time.Millisecond)
	assertMeasuredRates(t, member, homeRates)
	member.Inject(core.LinkSampled{LinkSample: datagram.LinkSample{Rate: 1e9, RemoteRate: 1e8}})
	network.Run(time.Millisecond)
	assert.InEpsilon(t, 1e8, member.Machine.Link.GetDownlink(), 0.2)
}

func TestLinkWithAShallowQueueIsMeasured(t *testing.T) {
	network := protocoltest.NewNetwork(t, 24, 1)
	member := network.Members[0]
	member.Host.Link.QueueDelay = 10 * time.Millisecond
	setRates(member, homeRates)
	network.Run(time.Minute)
	assertMeasuredRates(t, member, homeRates)
}

func TestSaturationLowersAnUnmeasuredUplinkDurably(t *testing.T) {
	network := protocoltest.NewNetwork(t, 8, 1)
	member := network.Members[0]
	protocoltest.KillAll(network.Nodes...)
	member.IsLinkUncapped = true
	member.Start()
	for range 4 {
		network.Run(time.Second)
		member.Inject(core.LinkSampled{LinkSample: datagram.LinkSample{IsUplink: true, IsSaturated: true}})
	}
	network.Run(20 * time.Second)
	require.InEpsilon(t, 400e3, member.Machine.Link.GetAdvertisedUplink(), 0.3)
	member.Kill()
	member.Start()
	network.Run(time.Second)
	require.InEpsilon(t, 400e3, member.Machine.Link.GetUplink(), 0.3, "after a restart")
}

func TestLastingLossLowersAMeasuredUplinkAndShapesIt(t *testing.T) {
	network := protocoltest.NewNetwork(t, 8, 1)
	member := network.Members[0]
	setRates(member, core.LinkRates{Uplink: 3e6, Downlink: 25e6})
	network.Run(time.Minute)
	member.Host.SetPartition(1) // No probe can correct the estimate.
	notices := protocoltest.CollectNotices[core.ShapingChanged](member)
	for range 10 {
		member.Inject(core.LinkSampled{LinkSample: datagram.LinkSample{IsUplink: true, IsLossy: true}})
		network.Run(1500 * time.Millisecond)
	}
	require.InEpsilon(t, 750e3, member.Machine.Link.GetUplink(), 0.3)
	require.InEpsilon(t, 3e6, (*notices)[0].BitsPerSecond, 0.3)
	require.InEpsilon(t, 750e3, (*notices)[len(*notices)-1].BitsPerSecond, 0.3)
	member.Host.SetPartition(0)
	network.Run(2 * time.Minute)
	require.Zero(t, (*notices)[len(*notices)-1].BitsPerSecond)
	require.InEpsilon(t, 3e6, member.Machine.Link.GetUplink(), 0.3)
}

func TestSaturationLowersAFastUplinkWithinSeconds(t *testing.T) {
	network := protocoltest.NewNetwork(t, 8, 1)
	member := network.Members[0]
	setRates(member, core.LinkRates{Uplink: 100e6, Downlink: 100e6})
	network.Run(time.Minute)
	member.Host.SetPartition(1) // No probe can correct the estimate.
	network.Run(protocoltest.Interval / 2)
	notices := protocoltest.CollectNotices[core.ShapingChanged](member)
	for range 3 {
		member.Inject(core.LinkSampled{LinkSample: datagram.LinkSample{IsUplink: true, IsLossy: true, IsSaturated: true}})
		network.Run(time.Second)
	}
	require.Less(t, member.Machine.Link.GetUplink(), int64(5e6))
	require.NotEmpty(t, *notices)
}
