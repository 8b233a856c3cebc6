package retention

import (
	"encoding/json"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// maxWritePeriod bounds the uptime that a restart loses.
const maxWritePeriod = time.Minute

// pruner is the state of the job that moves the store's oldest round and writes the state.
type pruner struct {
	isBusy bool
	// restoredRound is the round to which the store must lower its oldest round, or 0.
	restoredRound round.Number
	nextWriteAt   time.Duration
}

// getPruningBound returns the lowest round that this node must keep.
func (m *Maintainer) getPruningBound() round.Number {
	m.state.Guard = m.state.Guard.dropOlderThan(m.state.Window, m.context.Wall.Round(0), m.state.Uptime)
	return min(m.GetFloor(), m.state.Guard.getFirstRound())
}

func (m *Maintainer) pruneIfDue() {
	if m.GetFloor() > m.status.OldestRound || m.isLaunchPending() {
		m.maintainStore()
	}
}

// maintainStore makes the store follow the floor, and writes the state if that is due.
func (m *Maintainer) maintainStore() {
	m.applyLaunch()
	if m.updateAges(); !m.isLoaded || m.isBusy {
		return
	}
	m.restoreUnexpiredRounds()
	job := &maintenanceJob{restoredRound: m.restoredRound, bound: m.getPruningBound()}
	m.syncer.RaiseFloorRound(job.bound)
	if m.context.Now >= m.nextWriteAt {
		job.state, m.nextWriteAt = new(m.state), m.context.Now+min(maxWritePeriod, getStepDuration(m.state.Window))
		job.abandoned = m.getAbandonedChain()
	}
	if job.state == nil && job.restoredRound == 0 && job.bound <= m.status.OldestRound && m.status.PruneError == nil {
		return
	}
	m.isBusy = true
	m.context.StartJob(job, func() {
		hasAdvanced := job.oldest > m.status.OldestRound
		m.isBusy, m.status = false, Status{OldestRound: job.oldest, PruneError: job.err}
		if job.restoredRound > 0 {
			m.syncer.LowerFloorRound(job.oldest)
		}
		if job.err == nil && job.restoredRound == m.restoredRound {
			m.restoredRound = 0
		}
		if hasAdvanced {
			m.context.Notify(RoundsPruned{})
		}
	})
}

// maintenanceJob lowers the store's oldest round to restoredRound, unless that is 0, and then
// raises it to bound. Last it writes state and prunes abandoned, unless they are nil.
type maintenanceJob struct {
	restoredRound, bound round.Number
	state                *state
	abandoned            *abandonedChain

	oldest round.Number
	err    error
}

func (*maintenanceJob) GetQueue() core.Queue { return core.QueueBackground }

func (j *maintenanceJob) Run(resources core.Resources) {
	target := resources.Store
	if j.restoredRound > 0 {
		j.err = target.LowerOldest(max(j.restoredRound, j.bound))
	}
	// The state records the rollback as done. It does not depend on the pruning, which can fail on a full disk.
	if j.err == nil {
		if j.err = target.PruneBefore(j.bound); j.state != nil {
			encoded, _ := json.Marshal(j.state)              // Only a wall clock beyond the year 9999 fails.
			_ = target.WriteReservedState(stateKey, encoded) // A failure costs only uptime, and only after a restart.
		}
	}
	if j.err == nil && j.abandoned != nil {
		j.err = j.abandoned.prune(target)
	}
	j.oldest, _ = target.GetBounds()
}
