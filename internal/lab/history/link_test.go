package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/lab/link/access"
)

func TestOnlyFloodedTimeExtendsADeadline(t *testing.T) {
	newChange := func(at Time, burstRate int64) LinkChange {
		load := access.Load{BitsPerSecond: 12e6, BurstBitsPerSecond: burstRate, HasTCPFlow: true}
		return LinkChange{At: at, Conditions: access.Conditions{Downlink: load}}
	}
	timeline := LinkTimeline{
		newChange(0, 11e6), newChange(20, 16e6), newChange(25, 0), newChange(30, 12e6), newChange(33, 0),
		newChange(100, 16e6),
	}
	require.EqualValues(t, 12, timeline.ExtendDeadline(0, 12, 1000))
	require.EqualValues(t, 35, timeline.ExtendDeadline(15, 27, 1000))
	require.EqualValues(t, 39, timeline.ExtendDeadline(24, 35, 1000))
	require.Greater(t, timeline.ExtendDeadline(95, 107, 1000), Time(1000))
	require.False(t, timeline.IsMostlyFlooded(Request{At: 15, End: 25}))
	require.True(t, timeline.IsMostlyFlooded(Request{At: 16, End: 25}))
}
