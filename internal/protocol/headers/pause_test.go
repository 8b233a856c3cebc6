package headers_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

func TestHeaderThatWaitedThroughAPauseDoesNotHideLaterRounds(t *testing.T) {
	for _, earlierRoundCount := range []int{0, 2} {
		network := protocoltest.NewNetwork(t, 8, 1)
		member := network.Members[7]
		member.ClockOffset = -time.Hour
		network.Run(20 * time.Second)
		network.RunRounds(earlierRoundCount, 2)
		// The first header of the pause stays in the socket, and every connection times out.
		member.Host.SetPaused(true)
		network.RunRounds(4, 2)
		member.Host.SetPaused(false)
		newest := network.GetNewestID().Number
		require.True(t, network.RunUntil(protocoltest.Interval/2, func() bool {
			status := member.Machine.Headers.GetStatus()
			if status.NewestHeader != nil && status.NewestHeader.Number > uint64(earlierRoundCount) {
				require.GreaterOrEqual(t, status.HorizonRound, newest)
			}
			return member.Machine.NewestRound == newest
		}))
	}
}

func TestEquallyLateHeadersDoNotCountAsPunctual(t *testing.T) {
	const delay = 5 * time.Second
	network := protocoltest.NewNetwork(t, 8, 1)
	member := network.Members[7]
	network.Run(5 * time.Second)
	network.RunRounds(3, 2)
	member.ClockOffset = -time.Hour
	for range 4 {
		horizon := member.Machine.Headers.GetStatus().HorizonRound
		member.Host.SetPaused(true)
		_, err := network.Release(2)
		require.NoError(t, err)
		require.GreaterOrEqual(t, horizon, network.GetNewestID().Number)
		network.Run(delay)
		member.Host.SetPaused(false)
		network.Run(protocoltest.Interval - delay)
	}
}

func TestHorizonFallsWhenThePublisherResumes(t *testing.T) {
	network := protocoltest.NewNetwork(t, 8, 1)
	network.Run(5 * time.Second)
	network.RunRounds(1, 2)
	network.Run(10 * protocoltest.Interval)
	// Round 2 is late, so round 3 may follow at any time. Round 3 is punctual.
	for range 2 {
		_, err := network.Release(2)
		require.NoError(t, err)
		network.Run(time.Second)
		for _, member := range network.Members {
			require.EqualValues(t, 3, member.Machine.Headers.GetStatus().HorizonRound)
		}
		network.Run(protocoltest.Interval - time.Second)
	}
}
