package backfill

import (
	"cmp"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// listJob lists the stored rounds of a range.
type listJob struct {
	first, last round.Number
	parameters  round.Parameters
	// advertised holds the columns of round first, which include those of later rounds.
	advertised round.ColumnSet
	rounds     []store.Round
	// states omits the chain's complete variants, so that a scan reads few headers.
	states map[round.ID]store.VariantState
	err    error
}

func (*listJob) GetQueue() core.Queue { return core.QueueRead }

func (j *listJob) Run(resources core.Resources) {
	j.rounds, j.err = resources.Store.ListRounds(j.first, j.last)
	j.states = map[round.ID]store.VariantState{}
	for _, stored := range j.rounds {
		for _, variant := range stored.Variants {
			if variant.IsSuperseded || variant.RowCount > 0 && !variant.Columns.Contains(j.advertised) {
				id := round.ID{Number: stored.Number, Hash: variant.Hash}
				j.states[id] = store.GetVariantState(resources.Store, j.parameters, stored.Number, variant)
			}
		}
	}
}

func (b *Backfiller) scanAllRounds() {
	b.inventory.newestRound, b.inventory.isUncounted = b.context.NewestRound, true
	b.scanRounds(1, b.context.NewestRound)
	if gap := b.syncer.GetGap(); gap.First < gap.End {
		b.context.ScanRange(store.Range{First: gap.First, Last: gap.End - 1}, func(stored store.Round) { b.scanRounds(stored.Number, stored.Number) })
	}
}

func (b *Backfiller) scanNewRounds() {
	if v, newest := &b.inventory, b.context.NewestRound; newest > v.newestRound {
		b.scanRounds(v.newestRound+1, newest)
		v.newestRound, v.isUncounted = newest, v.isUncounted || newest > v.newestRound+1
	}
}

// scheduleStateScan has the waiting rounds scanned again, because an update or a header
// with another number can change their store.VariantState.
func (b *Backfiller) scheduleStateScan() {
	v := &b.inventory
	if v.stateScanTimer.IsPending() || v.countRounds(stateWaiting) == 0 {
		return
	}
	v.stateScanTimer = b.context.After(b.context.Config.Interval/2, func() {
		for number := range v.iterateRounds(stateWaiting, v.newestRound) {
			if deficit := v.getEntry(number); deficit.isAborted || !b.isAbandoned(number, deficit) {
				b.scanRounds(number, number)
			}
		}
	})
}

// scanRounds has the retained part of [first, last] compared with the store again.
func (b *Backfiller) scanRounds(first, last round.Number) {
	last = min(last, b.context.NewestRound)
	for first = max(1, first, b.syncer.GetFloorRound()); first <= last; {
		if gap := b.syncer.GetGap(); gap.Contains(first) && last-first >= pageRounds {
			first = gap.End
			continue
		}
		p := b.inventory.ensurePage(first)
		p.staleFirst, p.staleLast = min(cmp.Or(p.staleFirst, first), first), max(p.staleLast, min(last, p.first+pageRounds-1))
		first = p.first + pageRounds
	}
	b.scheduleScan()
}

func (b *Backfiller) scheduleScan() {
	if !b.inventory.scanTimer.IsPending() {
		b.inventory.scanTimer = b.context.After(coalescingDelay, b.startScan)
	}
}

// startScan scans the newest stale page, and then the next. After one that is empty or was only partly stale it takes
// the oldest, so that neither skipped numbers nor continual commits delay the rounds below them.
func (b *Backfiller) startScan() {
	v := &b.inventory
	if v.scan != nil {
		return
	}
	v.pages = slices.DeleteFunc(v.pages, func(p *page) bool {
		return p.isComplete() && p != v.pages[0]
	})
	index := slices.IndexFunc(v.pages, func(p *page) bool { return p.staleLast > 0 })
	if index < 0 {
		v.isUncounted, v.sampled, v.sampledRoundCount = false, counts{}, 0
		return
	}
	stale := v.pages[index]
	for _, older := range v.pages[index:] {
		if v.isOldestNext && older.staleLast > 0 {
			stale = older
		}
	}
	job := &listJob{first: stale.staleFirst, last: stale.staleLast, parameters: b.context.Config.Parameters,
		advertised: b.table.GetAdvertisedColumns(stale.staleFirst)}
	stale.staleFirst, stale.staleLast, v.scan = 0, 0, job
	b.context.StartJob(job, func() {
		isEmpty, isWhole := len(job.rounds) == 0, job.last-job.first+1 == pageRounds
		v.scan, v.isOldestNext = nil, !v.isOldestNext && (isEmpty || !isWhole)
		if job.err != nil {
			b.context.After(b.context.Config.Interval/2, func() { b.scanRounds(job.first, job.last) })
		}
		for number := job.first; number <= job.last; number++ {
			if store.IsRoundUnreadable(job.err, number) && b.isRetained(number) {
				b.inventory.setEntry(number, entry{state: stateUnreadable, missingCount: uint16(b.table.GetAdvertisedColumns(number).Len())})
				continue
			}
			stored := store.Round{Number: number}
			if len(job.rounds) > 0 && job.rounds[0].Number == number {
				stored, job.rounds = job.rounds[0], job.rounds[1:]
			}
			b.updateEntry(stored, job)
			b.updateAttachments(v.ensurePage(number), stored)
		}
		if roundCount := int(job.last - job.first + 1); v.isUncounted && 2*roundCount > pageRounds {
			v.sampled, v.sampledRoundCount = v.sampled.add(b.countMissing(stale, job.first, job.last)), v.sampledRoundCount+roundCount
		}
		b.scheduleTasks()
		// One header can add thousands of empty pages. Without a pause, they would starve the network on a busy machine.
		if isEmpty && isWhole {
			b.scheduleScan()
		} else {
			b.startScan()
		}
	})
}

// compareRound returns what a stored round lacks, as complete, header missing or queued.
func (b *Backfiller) compareRound(stored store.Round, listed *listJob) (deficit entry) {
	if !b.isRetained(stored.Number) || len(stored.Variants) == 0 && b.table.HasLiveVariant(stored.Number) {
		return deficit
	}
	advertised := b.table.GetAdvertisedColumns(stored.Number)
	if len(stored.Variants) == 0 && !b.syncer.GetGap().Contains(stored.Number) {
		return entry{state: stateHeaderMissing, missingCount: uint16(advertised.Len())}
	}
	needsVerdict := false
	for _, variant := range stored.Variants {
		id := round.ID{Number: stored.Number, Hash: variant.Hash}
		if listed.states[id] != store.VariantRevoked && !b.table.IsLive(id) {
			deficit.addVariant(variant, listed.states[id], advertised)
			needsVerdict = needsVerdict || b.table.NeedsVerdict(stored, variant)
		}
	}
	if deficit.missingCount > 0 || needsVerdict {
		deficit.state, deficit.isAborted = stateQueued, deficit.missingCount == deficit.abortedCount && !needsVerdict
	}
	hasChainVariant := slices.ContainsFunc(stored.Variants, func(variant store.Variant) bool { return !variant.IsSuperseded })
	if stored.HasLostHeader && !hasChainVariant && stored.Number <= b.context.GetChainHeight() {
		// The variant whose header was lost may have been accepted.
		return entry{state: stateHeaderMissing, missingCount: deficit.missingCount - deficit.abortedCount + uint16(advertised.Len()), isPromised: true}
	}
	return deficit
}

func (b *Backfiller) updateEntry(stored store.Round, listed *listJob) {
	number := stored.Number
	previous, next := b.inventory.getEntry(number), b.compareRound(stored, listed)
	switch {
	case next.state == stateHeaderMissing && previous.state == stateHeaderRequested,
		next.state == stateQueued && previous.state == stateStarted,
		next.state == stateQueued && previous.state == stateWaiting && next.missingCount <= previous.missingCount &&
			(next.isAborted || !previous.isAborted):
		next.state, next.queried = previous.state, previous.queried
	}
	b.inventory.setEntry(number, next)
	if next.state == stateQueued && (b.isRecent(number) || b.table.IsRequested(number)) {
		b.expediteRound(number)
	}
}

// dropExpiredRounds forgets everything below the floor or above the newest round,
// and the missing headers in the gap.
func (b *Backfiller) dropExpiredRounds() {
	floor, newest := b.syncer.GetFloorRound(), b.context.NewestRound
	for _, t := range slices.Clone(b.tasks) {
		if !b.isRetained(t.round.Header.Number) {
			b.closeTask(t, stateComplete)
		}
	}
	v := &b.inventory
	v.pages = slices.DeleteFunc(v.pages, func(p *page) bool { return p.first+pageRounds <= floor || p.first > newest })
	for _, p := range v.pages {
		if gap, last := b.syncer.GetGap(), p.first+pageRounds-1; p.counts[stateHeaderMissing] > 0 && gap.Contains(p.first) && gap.Contains(last) {
			b.scanRounds(p.first, last)
		}
	}
	for _, bound := range []round.Number{floor, newest} {
		if _, isFound := v.findPage(bound); !isFound {
			continue
		}
		for index := range round.Number(pageRounds) {
			if number := bound - bound%pageRounds + index; !b.isRetained(number) {
				v.setEntry(number, entry{})
				b.updateAttachments(v.ensurePage(number), store.Round{Number: number})
			}
		}
	}
	b.scheduleTasks()
}
