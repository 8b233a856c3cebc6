package node

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// jobPool starts jobs in submission order on at most workerLimit goroutines. They
// outlast their jobs, so that each verification does not grow a new stack. The machine's
// components bound how many jobs they have outstanding, so submit never has to block or refuse.
type jobPool struct {
	workerLimit int
	run         func(core.RunJob)
	// runningCount is the number of calls of run in progress.
	runningCount atomic.Int32

	mutex   sync.Mutex
	pending []core.RunJob
	// workerCount workers have work, and each of the others waits on its channel in idleWorkers.
	workerCount int
	idleWorkers []chan struct{}
	isStopped   bool
	workers     sync.WaitGroup
	// busySince is the time at which workerCount last rose from 0.
	busySince time.Time
}

func (p *jobPool) submit(job core.RunJob) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pending = append(p.pending, job)
	if p.workerCount == 0 {
		p.busySince = time.Now()
	}
	if p.workerCount == p.workerLimit {
		return
	}
	p.workerCount++
	if last := len(p.idleWorkers) - 1; last >= 0 {
		p.idleWorkers[last] <- struct{}{}
		p.idleWorkers = p.idleWorkers[:last]
	} else {
		p.workers.Go(p.runJobs)
	}
}

func (p *jobPool) runJobs() {
	wakeUp := make(chan struct{}, 1)
	for isAwake := true; isAwake; _, isAwake = <-wakeUp {
		for job, ok := p.takeJob(wakeUp); ok; job, ok = p.takeJob(wakeUp) {
			p.runningCount.Add(1)
			p.run(job)
			p.runningCount.Add(-1)
		}
	}
}

// takeJob returns the oldest pending job, or makes the worker with channel wakeUp idle.
func (p *jobPool) takeJob(wakeUp chan struct{}) (job core.RunJob, ok bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.pending) > 0 {
		job, p.pending[0] = p.pending[0], core.RunJob{}
		p.pending = p.pending[1:]
		return job, true
	}
	p.workerCount--
	if p.isStopped {
		close(wakeUp)
	} else {
		p.idleWorkers = append(p.idleWorkers, wakeUp)
	}
	return job, false
}

func (p *jobPool) countPending() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.pending)
}

// getBusyDuration returns how long the pool has had work without a pause.
func (p *jobPool) getBusyDuration() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.workerCount == 0 {
		return 0
	}
	return time.Since(p.busySince)
}

// stop drops the pending jobs and waits for the running ones. No submit may follow.
func (p *jobPool) stop() {
	p.mutex.Lock()
	for _, wakeUp := range p.idleWorkers {
		close(wakeUp)
	}
	p.pending, p.idleWorkers, p.isStopped = nil, nil, true
	p.mutex.Unlock()
	p.workers.Wait()
}
