package simulator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

func TestUnconfiguredNodesRunOnScheduledLinks(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	s, err := newSimulation(resolvePlan(t, smallScenario+`configure_rates = false
[link.home]
uplink_mbit = 25
downlink_mbit = 25
rate_change = [{round = 2, downlink_mbit = 10}]
cross_traffic = [{kind = "tcp", direction = "up"}]`), Options{})
	require.NoError(t, err)
	result, err := s.run(t.Context())
	require.NoError(t, err)
	require.Empty(t, result.Report.Violations)
	for _, node := range s.nodes {
		require.Zero(t, node.Machine.Config.UplinkBitsPerSecond+node.Machine.Config.DownlinkBitsPerSecond)
	}
	for index, expectedFloor := range []float64{0.55, 1.37} {
		summary := result.Report.Rounds[index]
		require.InDelta(t, expectedFloor, float64(summary.Floors.Seconds.P50), 0.005)
		require.Positive(t, summary.Floors.ExcessSeconds.P50)
		require.Equal(t, 48, summary.Links.SampleCount)
		require.Greater(t, summary.Links.Ping.TotalP95, 90)
	}
}
