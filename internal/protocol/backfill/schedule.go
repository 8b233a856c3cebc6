package backfill

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/protocol/sampling"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const (
	// The tasks of each priority that have not failed lack at most budgetTime of
	// the downlink, and at most maxBudgetBytes. Each counts as minTaskBytes or more.
	budgetTime     = 4 * time.Second
	maxBudgetBytes = 96 << 20
	minTaskBytes   = 48 << 10
	maxTaskCount   = 1024
	// recentRoundCount rounds below the newest count as recent.
	recentRoundCount = 4
)

// schedule is the state that decides which rounds are loaded.
type schedule struct {
	timer *core.Timer
	// expedited rounds are loaded ahead of all others, the last one first.
	expedited []round.Number
	// changed holds the rounds committed since the running load began, or is nil.
	changed map[round.Number]bool
	// storeError is the error of the last commit of any component, or nil.
	storeError error
	suspension *core.Timer
	backoff    time.Duration

	// pacedHeaderFetchCount of the headerFetchCount running fetches are queries.
	headerFetchCount, pacedHeaderFetchCount int
	headerTimer                             *core.Timer
	headerBackoff                           time.Duration
	// headerCursor is the round below the last range of headers that failed.
	headerCursor round.Number
	// headerFailureStreak counts the ranges that have failed since the last success.
	headerFailureStreak int
}

// load is a round to create tasks for.
type load struct {
	number   round.Number
	priority fetch.Priority
	// supplier is the member whose announcement caused the load, or nil.
	supplier *supplier

	stored  store.Round
	headers []*round.Header
	err     error
}

// readRound reads the round's column sets and headers.
func (l *load) readRound(source store.Store) {
	var rounds []store.Round
	rounds, l.err = source.ListRounds(l.number, l.number)
	if len(rounds) > 0 {
		l.stored = rounds[0]
	}
	l.headers = make([]*round.Header, len(l.stored.Variants))
	for index := 0; index < len(l.headers) && l.err == nil; index++ {
		l.headers[index], l.err = source.ReadHeader(round.ID{Number: l.number, Hash: l.stored.Variants[index].Hash})
	}
}

func (b *Backfiller) isRecent(number round.Number) bool {
	return number+recentRoundCount >= b.context.GetChainHeight()
}

// hasPrecedence reports whether a round must not wait for old ones: its custodians have one interval to store it.
func (b *Backfiller) hasPrecedence(number round.Number) bool {
	return b.isRecent(number) && number <= b.context.GetChainHeight() && b.schedule.storeError == nil
}

// expediteRound starts a round without waiting for its turn.
func (b *Backfiller) expediteRound(number round.Number) {
	s := &b.schedule
	if b.isRetained(number) && len(s.expedited) < maxTaskCount && !slices.Contains(s.expedited, number) {
		s.expedited = append(s.expedited, number)
		b.scheduleTasks()
	}
}

func (b *Backfiller) scheduleTasks() {
	isIdle := len(b.suppliers)+len(b.surveys)+len(b.schedule.expedited)+b.attachments.batchCount == 0 &&
		b.inventory.countRounds(stateComplete) == len(b.inventory.pages)*pageRounds && b.findRequestablePage() == nil
	if b.progress.setRunning(b.context, !isIdle); !isIdle && !b.schedule.timer.IsPending() {
		b.schedule.timer = b.context.After(coalescingDelay, b.loadTasks)
	}
}

// getBudgets returns the bytes that further tasks of each priority may lack.
func (b *Backfiller) getBudgets() map[fetch.Priority]int {
	budget := min(maxBudgetBytes, b.getDownlinkBytes(budgetTime))
	if b.schedule.storeError != nil {
		budget = 1 // One round is enough to find out whether the store works again.
	}
	budgets := map[fetch.Priority]int{fetch.PriorityRepair: budget, fetch.PriorityBackground: budget}
	for _, t := range b.tasks {
		if !t.hasFailed {
			budgets[t.priority] -= b.getTaskBytes(t.round.GetMissingColumns().Union(t.round.GetWritingColumns()).Len(), t.round.Header.RowCount())
		}
	}
	return budgets
}

func (b *Backfiller) getTaskBytes(columnCount, rowCount int) int {
	return max(minTaskBytes, columnCount*b.context.Config.GetChunkBytes(rowCount))
}

// loadTasks starts the recent rounds, and the expedited, announced and queued ones that fit the budgets.
func (b *Backfiller) loadTasks() {
	s := &b.schedule
	if s.changed != nil || s.suspension.IsPending() {
		return
	}
	b.selectSurveys()
	b.updateSuppliers()
	for _, current := range b.surveys {
		b.advanceSurvey(current)
	}
	b.fetchHeaders()
	b.fetchAttachments()
	var loads []*load
	budgets := b.getBudgets()
	hasBudget := func(priority fetch.Priority) bool {
		return budgets[priority] > 0 && len(b.tasks)+len(loads) < maxTaskCount
	}
	addLoad := func(added *load) {
		deficit := b.inventory.getEntry(added.number)
		loads = append(loads, added)
		budgets[added.priority] -= b.getTaskBytes(max(int(deficit.missingCount), sampling.SampleCount), int(deficit.rowCount))
		if deficit.state == stateQueued {
			b.inventory.setState(added.number, stateStarted)
		}
	}
	s.expedited = slices.DeleteFunc(s.expedited, func(number round.Number) bool {
		if b.hasPrecedence(number) {
			addLoad(&load{number: number, priority: fetch.PriorityRepair})
		}
		return b.hasPrecedence(number)
	})
	for ; len(s.expedited) > 0 && hasBudget(fetch.PriorityRepair); s.expedited = s.expedited[:len(s.expedited)-1] {
		addLoad(&load{number: s.expedited[len(s.expedited)-1], priority: fetch.PriorityRepair})
	}
	b.takeOffers(func() bool { return hasBudget(fetch.PriorityRepair) }, addLoad)
	for number := range b.inventory.iterateRounds(stateQueued, b.context.NewestRound) {
		if b.hasPrecedence(number) || hasBudget(fetch.PriorityBackground) {
			addLoad(&load{number: number, priority: fetch.PriorityBackground})
		} else if !b.isRecent(number) {
			break
		}
	}
	if len(loads) > 0 {
		s.changed = map[round.Number]bool{}
		b.context.RunFunction(core.QueueRead, func(resources core.Resources) {
			for _, planned := range loads {
				planned.readRound(resources.Store)
			}
		}, func() { b.finishLoad(loads) })
	}
}

func (b *Backfiller) finishLoad(loads []*load) {
	changed := b.schedule.changed
	b.schedule.changed = nil
	for _, loaded := range loads {
		number := loaded.number
		switch {
		case loaded.err != nil:
			b.context.After(minBackoff, func() {
				b.releaseEntry(number, stateComplete)
				b.repairRound(number, loaded.err)
			})
			continue
		case changed[number]:
			b.expediteRound(number)
		case b.isRetained(number):
			b.startTasks(loaded)
		}
		if len(b.listTasks(number)) == 0 {
			b.releaseEntry(number, stateComplete)
		}
		if b.inventory.getEntry(number).state == stateHeaderMissing {
			b.fetchHeaderRange(number, number, b.syncer.FetchRange)
		}
	}
	b.scheduleTasks()
}

// releaseEntry ends stateStarted, and has a scan correct the state that replaces it.
func (b *Backfiller) releaseEntry(number round.Number, state entryState) {
	if state != stateComplete || b.inventory.getEntry(number).state == stateStarted {
		b.inventory.setState(number, state)
	}
	b.scanRounds(number, number)
}
