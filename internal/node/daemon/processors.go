package daemon

import (
	"context"
	"runtime"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/timerfd"
)

const (
	loadSamplePeriod = time.Second
	// maxSingleLoad is the share of one core in a sample period up to which a member runs
	// on one processor. A round's work falls into 0.6 s, so beyond it jobs delay the network.
	maxSingleLoad = 0.4
	// parallelSampleCount spans two rounds, so a slow machine keeps all its processors.
	parallelSampleCount = 30
)

// processorPolicy decides whether a member runs on one processor. With several, each
// hand-off between goroutines wakes a thread. See journal/decisions/member-cpu.md.
type processorPolicy struct {
	cpuTime time.Duration
	// remainingCount is the number of further samples for which the member stays parallel.
	remainingCount int
}

// addSample takes the process's total CPU time, and reports whether it needs several processors.
func (p *processorPolicy) addSample(cpuTime time.Duration) (isParallel bool) {
	p.remainingCount = max(0, p.remainingCount-1)
	if float64(cpuTime-p.cpuTime) > maxSingleLoad*float64(loadSamplePeriod) {
		p.remainingCount = parallelSampleCount
	}
	p.cpuTime = cpuTime
	return p.remainingCount > 0
}

// adaptProcessorCount keeps GOMAXPROCS at 1 while a member's load allows, and otherwise at its
// present value. It returns when ctx ends, or at once if the system does not report CPU time.
func (d *Daemon) adaptProcessorCount(ctx context.Context) {
	cpuTime, isReported := readCPUTime()
	if !isReported {
		return
	}
	policy, parallelCount := processorPolicy{cpuTime: cpuTime}, runtime.GOMAXPROCS(1)
	timerfd.RunPeriodically(ctx, loadSamplePeriod, func() {
		cpuTime, _ = readCPUTime()
		if policy.addSample(cpuTime) || !d.IsMemberSized() {
			runtime.GOMAXPROCS(parallelCount)
		} else {
			runtime.GOMAXPROCS(1)
		}
	})
}
