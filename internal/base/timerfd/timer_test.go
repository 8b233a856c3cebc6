package timerfd

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimer(t *testing.T) {
	const delay = 20 * time.Millisecond
	for name, newTimer := range map[string]func(func()) Timer{"default": New, "runtime": newRuntimeTimer} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expiries := make(chan time.Time, 8)
			timer := newTimer(func() { expiries <- time.Now() })
			defer timer.Close()
			for _, expected := range []time.Duration{0, -time.Second, delay, delay} {
				timer.Reset(time.Hour)
				startedAt := time.Now()
				timer.Reset(expected)
				select {
				case expiredAt := <-expiries:
					require.GreaterOrEqual(t, expiredAt.Sub(startedAt), expected)
				case <-time.After(time.Minute):
					require.FailNow(t, "timer did not expire", "delay %s", expected)
				}
			}
			for _, cancel := range []func(Timer){Timer.Stop, func(timer Timer) { timer.Reset(time.Hour) }, Timer.Close} {
				// An attempt shows nothing if the test was descheduled until the expiry.
				for isCanceledInTime := false; !isCanceledInTime; {
					var hasExpired atomic.Bool
					canceled, startedAt := newTimer(func() { hasExpired.Store(true) }), time.Now()
					canceled.Reset(delay)
					cancel(canceled)
					isCanceledInTime = time.Since(startedAt) < delay
					time.Sleep(2 * delay)
					canceled.Close()
					require.False(t, isCanceledInTime && hasExpired.Load())
				}
			}
			require.Empty(t, expiries)
		})
	}
}

func TestOnlyTheKernelsClockGetsAKernelTimer(t *testing.T) {
	isRuntimeTimer := func() bool {
		timer := New(func() {})
		defer timer.Close()
		_, isRuntime := timer.(runtimeTimer)
		return isRuntime
	}
	require.Equal(t, runtime.GOOS != "linux", isRuntimeTimer())
	synctest.Test(t, func(t *testing.T) { require.True(t, isRuntimeTimer()) })
}
