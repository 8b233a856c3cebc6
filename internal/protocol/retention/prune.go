package retention

import (
	"cmp"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// scanRounds is the number of rounds that one listing covers, unless they have no header.
const scanRounds = 256

// pruner deletes a round only when it and every older stored round are beyond the
// window by the local clock and the members', and a round a whole window higher exists.
// So neither a wrong clock nor any header causes early pruning.
//
// Age runs from local storage if the round was then the newest, and otherwise
// from the earlier of release and local storage.
//
// The wall clock measures that age, because uptime omits downtime and suspensions. Only a window
// of uptime since the storage overrides a storage or release time in the future.
type pruner struct {
	*Keeper
	ages ages
	// newestID is the last header that was stored as the newest.
	newestID round.ID
	state    agesState
	isBusy   bool
	// retainedRound is the lowest retained round below the floor that awaits lowerBound, or 0.
	retainedRound round.Number
	// uptimeOffset converts this run's monotonic time to the uptime of all runs.
	uptimeOffset time.Duration
}

// agesState relates pruner.ages to the store.
type agesState int

const (
	agesUnread agesState = iota
	agesUnwritten
	agesDurable
)

func (p *pruner) getWindow() time.Duration { return p.context.Config.Network.GetRetention() }

func (p *pruner) getUptime() time.Duration { return p.uptimeOffset + p.context.Now }

func (p *pruner) observeHeader(header *round.Header) {
	if header.Number < p.syncer.GetFloorRound() {
		p.retainIfInWindow(header)
	}
	if p.ages.Covered.containsRound(header.Number) {
		p.ages.Covered.Last, p.state = max(header.Number, 1)-1, min(p.state, agesUnwritten)
	}
	// The newest round of an earlier run is verified again at each start.
	isRepeated := header.ID == p.newestID || p.newestID == round.ID{Number: header.Number}
	// A stale peer's header, or a rotation's base, is the newest here without being new. Its
	// storage time would also apply to all later rounds.
	base := p.context.Config.Network.Base.Header
	mayBeOld := !p.syncer.IsCaughtUp() || base != nil && base.ID == header.ID
	isNewest := header.Number == p.context.GetChainHeight() && !isRepeated && !mayBeOld
	if isNewest {
		p.newestID = header.ID
	}
	isPostdated := header.ReleasedAt.After(p.getPostdatedLimit())
	switch {
	case header.Number < p.status.OldestRound:
	case isPostdated && !p.ages.isPostdated(header.Number):
		p.recordPostdated(header.Number)
	case isNewest || !isPostdated && p.ages.isPostdated(header.Number):
		p.recordStorage(header.Number)
	}
}

// retainIfInWindow handles a chain that has rewound below the floor, and reuses pruned numbers.
func (p *pruner) retainIfInWindow(header *round.Header) {
	if window := p.syncer.GetWindow(); header.Number < window.FirstRound || header.ReleasedAt.Before(window.Cutoff) {
		return
	}
	if p.retainedRound == 0 {
		p.context.After(0, p.lowerBound) // One write serves all headers of a reply.
	}
	p.retainedRound = min(cmp.Or(p.retainedRound, header.Number), header.Number)
}

func (p *pruner) lowerBound() {
	number := p.retainedRound
	p.retainedRound = 0
	p.context.StartTask(core.QueueBackground, func(resources core.Resources) error { return resources.Store.LowerOldest(number) }, func(err error) {
		if err != nil {
			p.context.Notify(core.CommitFailed{Err: err})
		}
		p.status.OldestRound = min(p.status.OldestRound, number)
		p.syncer.LowerFloorRound(number)
	})
}

func (p *pruner) getPostdatedLimit() time.Time {
	return p.context.Wall.Add(max(p.context.Config.Interval, p.getWindow()/stepsPerWindow))
}

func (p *pruner) recordPostdated(number round.Number) {
	p.ages, p.state = p.ages.addPostdated(number), min(p.state, agesUnwritten)
	p.recordStorage(number)
}

// recordStoredPostdated handles a postdated round that a pruneJob has found. Its step covers all later
// stored rounds, which would otherwise each wait for a window from the listing that finds them.
func (p *pruner) recordStoredPostdated(number round.Number) {
	if p.ages.Covered.containsRound(number) {
		p.ages, p.state = p.ages.addPostdated(number), min(p.state, agesUnwritten)
		return
	}
	p.recordPostdated(number)
	p.ages.Covered = roundRange{number, p.context.NewestRound}
}

// recordStorage rounds the times up, so that one step also covers the next rounds.
func (p *pruner) recordStorage(number round.Number) {
	now, uptime, resolution := p.context.Wall.Round(0), p.getUptime(), p.getWindow()/stepsPerWindow
	if !p.ages.getStep(number).includesTimes(ageStep{StoredAt: now, Uptime: uptime}) {
		p.ages = p.ages.addStep(ageStep{First: number, StoredAt: now.Add(resolution), Uptime: uptime + resolution})
		p.state = min(p.state, agesUnwritten)
	}
}

// continueWork makes the ages durable and then prunes, one job at a time. It
// prunes after a failed write too, because that frees space.
func (p *pruner) continueWork() {
	if p.isBusy {
		return
	}
	if p.getUptime()-p.ages.Uptime > p.getWindow()/stepsPerWindow {
		p.state = min(p.state, agesUnwritten)
	}
	switch p.state {
	case agesUnread:
		var stored ages
		p.isBusy = true
		p.context.StartTask(core.QueueBackground, func(resources core.Resources) (err error) {
			stored, err = readAges(resources.Store)
			return err
		}, func(err error) {
			p.isBusy, p.status.PruneError = false, err
			if err == nil {
				p.ages, p.state = stored.merge(p.ages), agesUnwritten
				p.uptimeOffset += stored.Uptime
				p.continueWork()
			}
		})
	case agesUnwritten:
		p.isBusy, p.state, p.ages.Uptime = true, agesDurable, p.getUptime()
		p.context.WriteState(core.QueueBackground, agesKey, p.ages.encodeJSON, func(err error) {
			p.isBusy = false
			if err != nil {
				p.state = agesUnwritten
			}
			p.pruneRounds()
		})
	case agesDurable:
		p.pruneRounds()
	}
}

// pruneRounds waits until the node has reached a member, whose handshake shows
// that the window in the network file is the network's.
func (p *pruner) pruneRounds() {
	window := p.syncer.GetWindow()
	lastCandidate := window.FirstRound - 1
	if lastCandidate < p.status.OldestRound || p.context.IsCustodyProvisional || !p.syncer.HasComparedClocks() {
		return
	}
	job := &pruneJob{
		ages: p.ages, lastCandidate: lastCandidate, expiredBelow: p.syncer.GetFloorRound(),
		cutoff: window.Cutoff, postdatedLimit: p.getPostdatedLimit(), now: window.Cutoff.Add(p.getWindow()),
		uptimeCutoff: p.getUptime() - p.getWindow(),
	}
	// If the newest round is in the future too, the local clock may have been set back.
	if header := p.context.NewestHeader; header != nil && header.ReleasedAt.After(job.postdatedLimit) {
		job.postdatedLimit = header.ReleasedAt
	}
	p.isBusy = true
	p.context.StartJob(job, func() {
		p.isBusy = false
		hasAdvanced := job.oldest > p.status.OldestRound
		p.status.OldestRound, p.status.PruneError = job.oldest, job.err
		p.syncer.RaiseFloorRound(job.oldest)
		for _, number := range job.postdated {
			p.recordStoredPostdated(number)
		}
		if hasAdvanced {
			p.ages = p.ages.dropBefore(job.oldest)
			p.context.Notify(RoundsPruned{})
			p.pruneRounds()
		}
	})
}

// pruneJob prunes the oldest stored rounds up to the first that is not expired.
// Rounds without a readable header are pruned when a later round is, or below expiredBelow.
type pruneJob struct {
	ages                        ages
	lastCandidate, expiredBelow round.Number
	cutoff, postdatedLimit      time.Time
	// A release time up to now counts even for a postdated round, because clients go by it.
	now          time.Time
	uptimeCutoff time.Duration

	oldest round.Number
	// postdated lists the rounds with a release time in the future that ages lacks.
	postdated []round.Number
	err       error
}

func (*pruneJob) GetQueue() core.Queue { return core.QueueBackground }

func (j *pruneJob) Run(resources core.Resources) {
	j.oldest, _ = resources.Store.GetBounds()
	if j.oldest > j.lastCandidate {
		return
	}
	if bound := j.findBound(j.listOldestRounds(resources.Store)); bound > j.oldest {
		j.err = resources.Store.PruneBefore(bound)
	}
	j.oldest, _ = resources.Store.GetBounds()
}

// listOldestRounds lists the candidates up to last. It doubles the range until that has a stored round.
func (j *pruneJob) listOldestRounds(source store.Store) (rounds []store.Round, last round.Number) {
	for last = j.oldest - 1; len(rounds) == 0 && last < j.lastCandidate; {
		first := last + 1
		last += min(j.lastCandidate-last, max(scanRounds, first-j.oldest))
		rounds, _ = source.ListRounds(first, last) // An unreadable segment must not stop pruning.
	}
	return rounds, last
}

func (j *pruneJob) isExpired(number round.Number, releasedAt time.Time) bool {
	step := j.ages.getStep(number)
	if step.Uptime < j.uptimeCutoff {
		return releasedAt.Before(j.cutoff) || releasedAt.After(j.now) && j.ages.isPostdated(number)
	}
	return step.StoredAt.Before(j.cutoff) && releasedAt.Before(j.cutoff)
}

func (j *pruneJob) findBound(rounds []store.Round, last round.Number) round.Number {
	bound, firstRetained := j.oldest, last+1
	for _, stored := range rounds {
		releasedAt := slices.MaxFunc(stored.Variants, func(a, b store.Variant) int { return a.ReleasedAt.Compare(b.ReleasedAt) }).ReleasedAt
		if releasedAt.After(j.postdatedLimit) && !j.ages.isPostdated(stored.Number) {
			j.postdated = append(j.postdated, stored.Number)
		}
		if !j.isExpired(stored.Number, releasedAt) {
			firstRetained = min(firstRetained, stored.Number)
		} else if stored.Number < firstRetained {
			bound = stored.Number + 1
		}
	}
	return max(bound, min(firstRetained, j.expiredBelow))
}
