package daemon

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimerSlackFollowsTheStallsOfANodeOnOneProcessor(t *testing.T) {
	var runDelay time.Duration
	policy := slackPolicy{readRunDelay: func() time.Duration { runDelay += minRunDelay; return runDelay }}
	require.Equal(t, singleTimerSlack, policy.addSample(0, 1))
	require.Equal(t, defaultTimerSlack, policy.addSample(time.Second, 4))
	for _, phase := range []struct{ stallTime, expected time.Duration }{
		{time.Second, severeTimerSlack}, {severeStallTime, mildTimerSlack}, {0, singleTimerSlack},
	} {
		for range 2 * slackSampleCount {
			policy.addSample(phase.stallTime, 1)
		}
		require.Equal(t, phase.expected, policy.addSample(phase.stallTime, 1))
	}
}

func TestStallsOfASlowDiskEndTheTimerSlack(t *testing.T) {
	policy := slackPolicy{readRunDelay: func() time.Duration { return 0 }}
	for _, expected := range []time.Duration{severeTimerSlack, singleTimerSlack} {
		for range slackSampleCount {
			require.Equal(t, expected, policy.addSample(time.Second, 1))
		}
	}
}
