package daemon

import (
	"context"
	"runtime"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/timerfd"
)

const (
	// defaultTimerSlack is the kernel's.
	defaultTimerSlack = 50 * time.Microsecond
	// singleTimerSlack applies on one processor. The monitor thread otherwise wakes every 70 µs after each
	// blocking system call and runtime timer. A blocked call now keeps the processor for up to twice this long.
	singleTimerSlack = time.Millisecond
	// Stalls beyond mildStallTime and severeStallTime raise it.
	mildStallTime, mildTimerSlack     = 300 * time.Millisecond, 100 * time.Millisecond
	severeStallTime, severeTimerSlack = 500 * time.Millisecond, 600 * time.Millisecond
	// A raised slack is reviewed after slackSampleCount samples, which span the idle time between two rounds.
	slackSampleCount = 16
	// It ends unless the threads have waited for a core for minRunDelay since the last review.
	minRunDelay = time.Second
)

// slackPolicy chooses the timer slack of the process's threads. While a thread that holds a processor
// waits for a core, the runtime's monitor thread wakes 100 times a second or more. The slack lets the kernel
// delay each wake-up. A timerfd has none, so the protocol's timers stay exact. See journal/decisions/cpu-overload.md.
type slackPolicy struct {
	readRunDelay func() time.Duration
	// peakSlack is the highest slack that the stalls called for since the last review.
	slack, peakSlack time.Duration
	runDelay         time.Duration
	// remainingCount is the number of samples until the next review.
	remainingCount int
	// isSuspended is set if the stalls were no waits for a core. The slack itself causes
	// them on a slow disk, because a system call then keeps the processor.
	isSuspended bool
}

// addSample returns the timer slack. With several processors the scheduler itself
// sleeps for microseconds, which must not be prolonged.
func (p *slackPolicy) addSample(stallTime time.Duration, processorCount int) time.Duration {
	if p.remainingCount--; p.remainingCount == 0 {
		p.reviewSlack()
	}
	switch {
	case p.isSuspended:
	case stallTime > severeStallTime:
		p.peakSlack = severeTimerSlack
	case stallTime > mildStallTime:
		p.peakSlack = max(p.peakSlack, mildTimerSlack)
	}
	if p.peakSlack > p.slack {
		p.slack, p.runDelay, p.remainingCount = p.peakSlack, p.readRunDelay(), slackSampleCount
	}
	if processorCount > 1 {
		return defaultTimerSlack
	}
	return max(p.slack, singleTimerSlack)
}

func (p *slackPolicy) reviewSlack() {
	previousDelay := p.runDelay
	p.runDelay = p.readRunDelay()
	p.isSuspended = p.slack > 0 && p.runDelay-previousDelay < minRunDelay
	p.slack, p.peakSlack = p.peakSlack, 0
	if p.isSuspended {
		p.slack = 0
	}
	if p.isSuspended || p.slack > 0 {
		p.remainingCount = slackSampleCount
	}
}

// adaptTimerSlack applies slackPolicy until ctx ends.
func (d *Daemon) adaptTimerSlack(ctx context.Context) {
	policy := slackPolicy{readRunDelay: readRunDelay}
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
