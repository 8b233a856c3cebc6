package fetch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

func TestOnlyBackgroundDownloadsYieldBelowTheRequiredRate(t *testing.T) {
	getDelay := func(priority Priority, uplink, downlink int64) time.Duration {
		config := &core.Config{
			Parameters:          round.Parameters{Interval: 12 * time.Second, MaxRows: 48},
			UplinkBitsPerSecond: uplink, DownlinkBitsPerSecond: downlink,
		}
		w := window{context: core.NewContext(config, core.InitialState{Directory: membership.NewDirectory(nil)})}
		w.context.Link.SetSpareShares(1, 1.0/3)
		w.charge(priority, 1.5e6, 0)
		return w.getDelay(priority)
	}
	require.InEpsilon(t, 9*time.Second, getDelay(PriorityBackground, 4.2e6, 4.2e6), 0.05)
	require.InEpsilon(t, 4*time.Second, getDelay(PriorityRepair, 4.2e6, 4.2e6), 0.05)
	require.InEpsilon(t, 2*time.Second, getDelay(PriorityRepair, 500e3, 8.4e6), 0.05)
	require.InEpsilon(t, 2*time.Second, getDelay(PriorityDue, 8.4e6, 8.4e6), 0.05)
}

func TestSlowlyPacedTrafficDoesNotBlockDueCustody(t *testing.T) {
	config := &core.Config{Parameters: round.Parameters{Interval: 12 * time.Second, MaxRows: 48}}
	w := window{context: core.NewContext(config, core.InitialState{Directory: membership.NewDirectory(nil)})}
	w.context.Link.SetProvisionalRates(core.LinkRates{Downlink: 5e6})
	w.chargeHandshake()
	w.charge(PriorityBackground, 100e3, 0)
	require.Greater(t, w.getDelay(PriorityBackground), 4*time.Second)
	require.Less(t, w.getDelay(PriorityDue), 300*time.Millisecond)
}

func TestHandshakesDoNotDelayDueCustody(t *testing.T) {
	config := &core.Config{Parameters: round.Parameters{Interval: 12 * time.Second, MaxRows: 48}}
	w := window{context: core.NewContext(config, core.InitialState{Directory: membership.NewDirectory(nil)})}
	w.context.Link.SetProvisionalRates(core.LinkRates{Downlink: 5e6})
	for range 64 {
		w.chargeHandshake()
	}
	require.Greater(t, w.getDelay(PriorityRecent), 500*time.Millisecond)
	require.LessOrEqual(t, w.getDelay(PriorityDue), time.Duration(0))
}

func TestRefusedRequestsArePacedBehindACongestedUplink(t *testing.T) {
	getDelay := func(isCongested bool) time.Duration {
		config := &core.Config{Parameters: round.Parameters{Interval: 12 * time.Second, MaxRows: 48}, UplinkBitsPerSecond: 200e3, DownlinkBitsPerSecond: 3e6}
		w := window{context: core.NewContext(config, core.InitialState{Directory: membership.NewDirectory(nil)})}
		w.context.Link.SetUplinkCongested(isCongested)
		for range 100 {
			w.charge(PriorityBackground, 2000, 0)
			w.refund(PriorityBackground, 2000, 10)
		}
		return w.getDelay(PriorityBackground)
	}
	require.Zero(t, getDelay(false))
	require.Greater(t, getDelay(true), time.Second)
}
