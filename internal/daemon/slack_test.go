package daemon

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimerSlackIsHighOnlyForAStarvedNodeOnOneProcessor(t *testing.T) {
	var policy slackPolicy
	require.Equal(t, defaultTimerSlack, policy.addSample(0, 1))
	require.Equal(t, defaultTimerSlack, policy.addSample(time.Second, 4))
	require.Equal(t, starvedTimerSlack, policy.addSample(time.Second, 1))
	// The stalls that the slack can cause do not prolong it.
	for range slackSampleCount - 1 {
		require.Equal(t, starvedTimerSlack, policy.addSample(2*starvedTimerSlack, 1))
	}
	require.Equal(t, defaultTimerSlack, policy.addSample(2*starvedTimerSlack, 1))
}
