package simulator

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/lab/report"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/netmodel"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

func TestSharedHostsDelayAcceptanceAndReportTheirLoad(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	simulate := func(layout HostLayout) *report.Report {
		result, err := Run(t.Context(), resolvePlan(t, smallScenario), Options{Hosts: layout})
		require.NoError(t, err)
		require.Empty(t, result.Report.Violations)
		return result.Report
	}
	alone := simulate(HostLayout{})
	shared := simulate(HostLayout{Count: 4, DedicatedCount: 3, ComputerOptions: netmodel.ComputerOptions{CoreCount: 4}, Delay: time.Millisecond})
	require.Zero(t, alone.HostCPUPeak)
	require.Greater(t, shared.HostCPUPeak, 0.85)
	require.Greater(t, shared.AcceptSeconds.P50, alone.AcceptSeconds.P50)
}

func TestNodesAreDealtToHostsAfterTheDedicatedOnes(t *testing.T) {
	layout := HostLayout{Count: 4, DedicatedCount: 2, Delay: time.Millisecond}
	for node, expected := range []int{0, 1, 2, 3, 2, 3} {
		require.Equal(t, expected, layout.getHostIndex(node), "node %d", node)
	}
	require.Zero(t, layout.getDelay(2, 4))
	require.Equal(t, layout.Delay, layout.getDelay(2, 3))
}

func TestInvalidHostLayoutIsRefused(t *testing.T) {
	valid := netmodel.ComputerOptions{CoreCount: 1}
	for _, test := range []struct {
		layout   HostLayout
		expected string
	}{
		{HostLayout{Delay: time.Millisecond}, "host count is 0"},
		{HostLayout{Count: 1000, ComputerOptions: valid}, "host count is 1000"},
		{HostLayout{Count: 2, DedicatedCount: 2, ComputerOptions: valid}, "dedicated host count is 2"},
		{HostLayout{Count: 2}, "core count is 0"},
		{HostLayout{Count: 2, ComputerOptions: netmodel.ComputerOptions{CoreCount: 1, Slowdown: math.NaN()}}, "slowdown is NaN"},
		{HostLayout{Count: 2, ComputerOptions: valid, Delay: -time.Second}, "delay is -1s"},
	} {
		_, err := Run(t.Context(), resolvePlan(t, smallScenario), Options{Hosts: test.layout})
		require.ErrorIs(t, err, ErrInvalidHosts)
		require.ErrorContains(t, err, test.expected)
	}
}
