package timerfd

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPeriodicCallsCoincideWheneverTheyStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var callTimes []time.Time
		for range 2 {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			RunPeriodically(ctx, time.Second, func() { callTimes = append(callTimes, time.Now()) })
			cancel()
			time.Sleep(300 * time.Millisecond)
		}
		require.Len(t, callTimes, 6)
		for _, callTime := range callTimes {
			require.Zero(t, callTime.Sub(callTimes[0])%time.Second)
		}
	})
}
