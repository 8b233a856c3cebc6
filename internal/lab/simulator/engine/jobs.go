package engine

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// timeSlice is how long a job keeps a core before packets and other jobs get
// it. A node has more threads than cores, so this is Linux's time slice.
const timeSlice = 3 * time.Millisecond

type jobPool struct {
	waiting      []core.RunJob
	runningCount int
}

func (p *process) queueJob(job core.RunJob) {
	queue := job.Job.GetQueue()
	p.pools[queue].waiting = append(p.pools[queue].waiting, job)
	p.startJobs(queue)
}

// startJobs runs waiting jobs on free workers. A job takes effect when it
// starts, and is reported finished once its metered time has passed.
func (p *process) startJobs(queue core.Queue) {
	pool := &p.pools[queue]
	for len(pool.waiting) > 0 && pool.runningCount < queue.CountWorkers(p.node.Host.CoreCount) {
		job := pool.waiting[0]
		pool.waiting[0] = core.RunJob{}
		pool.waiting = pool.waiting[1:]
		pool.runningCount++
		p.meter = meter{}
		if signatures, isMetered := job.Job.(core.SignatureJob); isMetered {
			p.meter.cpuTime = time.Duration(signatures.CountSignatures()) * p.node.Costs.VerifySignature
		}
		if cryptographic, isMetered := job.Job.(core.CryptographicJob); isMetered {
			p.meter.cpuTime = p.node.Costs.getOperationTime(cryptographic.CountOperations())
		}
		job.Job.Run(core.Resources{
			Store: meteredStore{Store: p.node.Store, node: p.node, meter: &p.meter, disk: &p.disk},
			Codec: commitment.Codec{Scheme: p.node.engine.newScheme(&p.node.Costs, &p.meter)},
		})
		p.spendTime(p.meter, func() {
			pool.runningCount--
			p.startJobs(queue)
			p.step(core.JobFinished{ID: job.ID})
		})
	}
}

// spendTime calls onFinished after cost: CPU in time slices, then the disk.
func (p *process) spendTime(cost meter, onFinished func()) {
	host := p.node.Host
	slice := min(cost.cpuTime, timeSlice)
	cost.cpuTime -= slice
	endsAt := host.UseCPU(slice)
	switch {
	case cost.cpuTime > 0 || slice > 0 && len(cost.queuedAccesses) > 0:
		host.After(endsAt-host.Now(), func() { p.spendTime(cost, onFinished) })
	case cost.accessCount > 0 && p.node.DiskDelay > 0: // The delay may end before the job does.
		cost.accessCount--
		host.After(endsAt+p.node.DiskDelay-host.Now(), func() { p.spendTime(cost, onFinished) })
	case len(cost.queuedAccesses) > 0:
		endsAt, cost.queuedAccesses = p.disk.queueAccess(host.Now(), cost.queuedAccesses[0]), cost.queuedAccesses[1:]
		host.After(endsAt-host.Now(), func() { p.spendTime(cost, onFinished) })
	default:
		host.After(endsAt+cost.diskTime-host.Now(), onFinished)
	}
}
