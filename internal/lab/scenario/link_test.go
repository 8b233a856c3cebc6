package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/lab/link/access"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const homeLinkText = "[link.home]\nuplink_mbit = 8\ndownlink_mbit = 40\n"

func TestInvalidLinkKeysAreRefused(t *testing.T) {
	for text, expected := range map[string]string{
		"nat = {port_preserving = 0.8, symmetric = 0.3}":                               ":4: link.home.nat has shares that sum to 1.1",
		"burst_loss = {every = '1s', duration = '2s', loss = 1}":                       ":4: link.home.burst_loss.every is 1s, expected 2s",
		"burst_loss = {every = '2ms', duration = '1ms', loss = 1}":                     ":1: link.home brings the links to more than 10000000 changes",
		"nat = {symmetric = 1}\n[publisher]\nlink = 'home'\n[full_custody]\ncount = 0": ":4: link.home.nat leaves no node with a public address",
		"rate_variation = {every = '1s'}":                                              ":4: link.home.rate_variation.min_factor is 0",
		"rate_change = [{round = 2}]":                                                  ":4: link.home.rate_change[0].uplink_mbit or downlink_mbit is required",
		"cross_traffic = [{kind = 'burst', direction = 'up'}]":                         ":4: link.home.cross_traffic[0].mbit is 0",
		"[[link.home.cross_traffic]]\nkind = 'tcp'\ndirection = 'sideways'":            `:6: link.home.cross_traffic[0].direction is "sideways"`,
	} {
		file, err := Parse("test.toml", []byte(homeLinkText+text))
		if err == nil {
			_, err = file.Resolve(Overrides{})
		}
		require.ErrorContains(t, err, "test.toml"+expected)
	}
}

func TestLinkScheduleIsMergedAndScaled(t *testing.T) {
	plan := resolveText(t, homeLinkText+`rate_change = [{round = 2, offset = "-1s", downlink_mbit = 16}]
cross_traffic = [{kind = "tcp", direction = "up"}, {kind = "burst", direction = "down", mbit = 8}]`, Overrides{MemberCount: 8, Scale: 8})
	changes := plan.Nodes[len(plan.Nodes)-1].Link.Schedule.Changes
	require.Len(t, changes, 5)
	require.Equal(t, access.Change{At: 11 * time.Second, Conditions: access.Conditions{
		Uplink: access.Load{BitsPerSecond: 1e6, HasTCPFlow: true}, Downlink: access.Load{BitsPerSecond: 2e6, BurstBitsPerSecond: 1e6},
	}}, changes[2])
	require.Equal(t, plan.End, changes[4].At)
	require.False(t, changes[4].HasCrossTraffic())
	require.Empty(t, plan.Nodes[PublisherIndex].Link.Schedule.Changes)
}

func TestRandomLinkPropertiesHaveTheirMeans(t *testing.T) {
	plan := resolveText(t, homeLinkText+`nat = {port_preserving = 0.6, symmetric = 0.1}
burst_loss = {every = "20s", duration = "5s", loss = 1}
rate_variation = {every = "10s", min_factor = 0.5}`, Overrides{MemberCount: 500})
	natShares := map[access.NAT]float64{}
	var meanLoss, meanDownlink float64
	for _, node := range plan.Nodes[len(plan.Nodes)-500:] {
		var atFirstRelease access.Change
		for _, change := range node.Link.Schedule.Changes {
			if change.At <= 0 {
				atFirstRelease = change
			}
		}
		natShares[node.Link.NAT] += 1.0 / 500
		meanLoss += atFirstRelease.BurstLossProbability / 500
		meanDownlink += float64(atFirstRelease.Downlink.BitsPerSecond) / 500
	}
	require.InDeltaMapValues(t, map[access.NAT]float64{access.NATNone: 0.3, access.NATPortPreserving: 0.6, access.NATSymmetric: 0.1}, natShares, 0.06)
	require.InDelta(t, 0.25, meanLoss, 0.06)
	require.InEpsilon(t, 30e6, meanDownlink, 0.03)
}

func TestRatesReachNodesOnlyIfConfigured(t *testing.T) {
	plan := resolveText(t, "members = 8\nconfigure_rates = false", Overrides{})
	require.Zero(t, plan.GetRateCaps(plan.Nodes[PublisherIndex].Link))
	require.EqualValues(t, core.InitialLinkRate, plan.Network.Nodes[PublisherIndex].UplinkBitsPerSecond)
	plan = resolveText(t, "members = 8\nconfigure_rates = false", Overrides{AreRatesConfigured: new(true)})
	require.Equal(t, core.LinkRates{Uplink: 1e9, Downlink: 1e9}, plan.GetRateCaps(plan.Nodes[PublisherIndex].Link))
}

func TestSlowLinkEventScalesOnlyItsTarget(t *testing.T) {
	plan := resolveText(t, "[[event]]\naction = 'slow_link'\nclass = 'publisher'\nround = 2\nfactor = 0.25\nduration = '3s'", Overrides{MemberCount: 8})
	changes := plan.Nodes[PublisherIndex].Link.Schedule.Changes
	require.Len(t, changes, 2)
	require.Equal(t, []time.Duration{12 * time.Second, 15 * time.Second}, []time.Duration{changes[0].At, changes[1].At})
	require.Equal(t, []int64{250e6, 1e9}, []int64{changes[0].Uplink.BitsPerSecond, changes[1].Downlink.BitsPerSecond})
	require.Empty(t, plan.Nodes[len(plan.Nodes)-1].Link.Schedule.Changes)
}
