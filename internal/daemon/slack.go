package daemon

import (
	"context"
	"runtime"
	"time"

	"github.com/cobalt-relay/colonnade/internal/timerfd"
)

const (
	// While a thread that holds a processor waits for a core, the runtime's monitor thread wakes
	// 100 times a second or more. starvedTimerSlack lets the kernel delay each wake-up. A timerfd
	// has no slack, so the protocol's timers stay exact. See journal/cpu-overload.md.
	starvedTimerSlack = 100 * time.Millisecond
	// defaultTimerSlack is the kernel's.
	defaultTimerSlack = 50 * time.Microsecond
	// minSlackLag exceeds the lag that the slack itself can cause, when a system call holds the processor.
	minSlackLag = 3 * starvedTimerSlack
	// slackSampleCount spans the idle time between two rounds.
	slackSampleCount = 15
)

// slackPolicy chooses the timer slack of the process's threads.
type slackPolicy struct {
	// remainingCount is the number of further samples for which the slack stays high.
	remainingCount int
}

// addSample returns the timer slack. With several processors the scheduler itself
// sleeps for microseconds, which must not be prolonged.
func (p *slackPolicy) addSample(stallTime time.Duration, processorCount int) time.Duration {
	p.remainingCount = max(0, p.remainingCount-1)
	if stallTime > minSlackLag {
		p.remainingCount = slackSampleCount
	}
	if p.remainingCount == 0 || processorCount > 1 {
		return defaultTimerSlack
	}
	return starvedTimerSlack
}

// adaptTimerSlack applies slackPolicy until ctx ends.
func (d *Daemon) adaptTimerSlack(ctx context.Context) {
	var policy slackPolicy
	currentSlack := defaultTimerSlack
	timerfd.RunPeriodically(ctx, loadSamplePeriod, func() {
		slack := policy.addSample(d.GetStallTime(), runtime.GOMAXPROCS(0))
		// setTimerSlack stops all goroutines until each thread has returned from the disk.
		if slack == currentSlack || d.HasRunningJob() {
			return
		}
		currentSlack = slack
		if err := setTimerSlack(slack); err != nil {
			d.Logger.Debug("timer slack is unchanged", "slack", slack, "error", err)
		}
	})
}
