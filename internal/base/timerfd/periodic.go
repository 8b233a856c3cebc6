package timerfd

import (
	"context"
	"time"
)

// origin gives the periodic work of a process one phase.
var origin = time.Now()

// RunPeriodically calls run at each multiple of period until ctx ends, so that callers with
// whole seconds share their wake-ups. It uses a runtime timer on purpose: without any, the runtime's
// monitor thread stays asleep, and a long computation is not preempted.
func RunPeriodically(ctx context.Context, period time.Duration, run func()) {
	getDelay := func() time.Duration {
		// The clock of testing/synctest is before origin.
		return period - (time.Since(origin)%period+period)%period
	}
	timer := time.NewTimer(getDelay())
	defer timer.Stop()
	for ctx.Err() == nil {
		select {
		case <-timer.C:
			run()
			timer.Reset(getDelay())
		case <-ctx.Done():
		}
	}
}
