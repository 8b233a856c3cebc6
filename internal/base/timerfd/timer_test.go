package timerfd

import (
	"runtime"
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
			for _, cancel := range []func(){timer.Stop, func() { timer.Reset(time.Hour) }, timer.Close} {
				startedAt := time.Now()
				timer.Reset(delay)
				cancel()
				if time.Since(startedAt) >= delay {
					t.Skip("the test was descheduled before it could cancel the timer")
				}
				time.Sleep(2 * delay)
				require.Empty(t, expiries)
			}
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
