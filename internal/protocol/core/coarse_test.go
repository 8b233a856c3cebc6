package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPeriodicTimersShareWakeUpsAndKeepTheirRates(t *testing.T) {
	const duration = 10 * time.Minute
	context := NewContext(&Config{}, InitialState{})
	callCounts := map[time.Duration]int{}
	for _, period := range []time.Duration{coarseResolution, 900 * time.Millisecond, 3 * time.Second} {
		context.Every(period, func() { callCounts[period]++ })
	}
	wakeCount := 0
	for ; context.Now < duration; wakeCount++ {
		deadline, _ := context.GetDeadline()
		context.Step(Clock{Now: deadline}, TimerExpired{})
	}
	require.InDelta(t, int(duration/coarseResolution), wakeCount, 4)
	for period, count := range callCounts {
		require.InDelta(t, int(duration/period), count, 2)
	}
}
