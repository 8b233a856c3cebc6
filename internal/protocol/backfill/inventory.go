package backfill

import (
	"maps"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const (
	// pageRounds is the number of rounds in a page: one bit each in a uint64.
	pageRounds        = 64
	maxPagesPerSurvey = 16
	// surveyDelay coalesces the changes to a page.
	surveyDelay      = 20 * time.Millisecond
	surveyRetryDelay = time.Second
)

// page summarizes 64 consecutive rounds. Each uint64 is a set of its rounds. A
// page with nothing to record is not kept.
type page struct {
	// headerGaps have no header, and incomplete lack a column or a verdict.
	headerGaps, incomplete uint64
	// requested need a verdict although they precede the joined round.
	requested uint64
	// prompt are loaded ahead of all background work.
	prompt      uint64
	unavailable uint64
	// deferred failed while too many other rounds were failing.
	deferred uint64
	// reload have a task, and a further variant that may need one.
	reload uint64

	missingColumnCount int
	missingBytes       int64
	// isStale is set while the summary awaits a survey, and isUncounted while it
	// has had none since the advertisement changed or a gap appeared.
	isStale, isUncounted bool

	isFetchingHeaders bool
	headerRetryAt     time.Duration
	headerBackoff     time.Duration
}

type inventory struct {
	pages map[uint64]*page
	// newestRound is the highest round that has been marked for a survey.
	newestRound     round.Number
	isSurveying     bool
	surveyTimer     *core.Timer
	fullSurveyTimer *core.Timer
}

func getBit(number round.Number) uint64 { return 1 << (number % pageRounds) }

func (b *Backfiller) getPage(number round.Number) *page {
	index := number / pageRounds
	if b.inventory.pages[index] == nil {
		b.inventory.pages[index] = &page{}
	}
	return b.inventory.pages[index]
}

// listPageIndexes returns the indexes of the kept pages, newest first.
func (b *Backfiller) listPageIndexes() []uint64 {
	indexes := slices.Sorted(maps.Keys(b.inventory.pages))
	slices.Reverse(indexes)
	return indexes
}

func (b *Backfiller) surveyAllRounds() {
	b.inventory.newestRound = b.context.NewestRound
	b.surveyRounds(1, b.context.NewestRound)
	for _, page := range b.inventory.pages {
		page.isUncounted = page.isStale
	}
}

func (b *Backfiller) surveyNewRounds() {
	if newest := b.context.NewestRound; newest > b.inventory.newestRound {
		b.surveyRounds(b.inventory.newestRound+1, newest)
		if newest > b.inventory.newestRound+1 {
			b.getPage(newest).isUncounted = true
		}
		b.inventory.newestRound = newest
	}
}

// surveyRounds has the pages that hold the retained part of [first, last] read again.
func (b *Backfiller) surveyRounds(first, last round.Number) {
	first, last = max(first, b.syncer.GetFloorRound()), min(last, b.context.NewestRound)
	if first > last {
		return
	}
	for index := first / pageRounds; index <= last/pageRounds; index++ {
		b.getPage(index * pageRounds).isStale = true
	}
	b.scheduleSurvey(surveyDelay)
}

func (b *Backfiller) scheduleSurvey(delay time.Duration) {
	if !b.inventory.surveyTimer.IsPending() {
		b.inventory.surveyTimer = b.context.After(delay, b.startSurvey)
	}
}

// surveyJob lists the rounds of some pages.
type surveyJob struct {
	indexes []uint64
	rounds  [][]store.Round
	errs    []error
}

func (*surveyJob) GetQueue() core.Queue { return core.QueueBackground }

func (j *surveyJob) Run(resources core.Resources) {
	for _, index := range j.indexes {
		rounds, err := resources.Store.ListRounds(max(1, index*pageRounds), (index+1)*pageRounds-1)
		j.rounds, j.errs = append(j.rounds, rounds), append(j.errs, err)
	}
}

func (b *Backfiller) startSurvey() {
	if b.inventory.isSurveying || b.joined.number == 0 {
		return
	}
	job := &surveyJob{}
	for _, index := range b.listPageIndexes() {
		if page := b.inventory.pages[index]; page.isStale && len(job.indexes) < maxPagesPerSurvey {
			page.isStale = false
			job.indexes = append(job.indexes, index)
		}
	}
	if len(job.indexes) == 0 {
		return
	}
	b.inventory.isSurveying = true
	b.context.StartJob(job, func() {
		b.inventory.isSurveying = false
		for position, index := range job.indexes {
			if job.errs[position] == nil {
				b.summarizePage(index, job.rounds[position])
				continue
			}
			b.context.After(surveyRetryDelay, func() { b.surveyRounds(index*pageRounds, (index+1)*pageRounds-1) })
		}
		if len(job.indexes) == maxPagesPerSurvey {
			b.startSurvey()
		} else {
			b.scheduleSurvey(surveyDelay)
		}
		b.scheduleTasks()
	})
}

func (b *Backfiller) summarizePage(index uint64, rounds []store.Round) {
	page := b.getPage(index * pageRounds)
	page.headerGaps, page.incomplete, page.missingColumnCount, page.missingBytes, page.isUncounted = 0, 0, 0, 0, false
	typicalRowCount := 0
	if newest := b.syncer.GetStatus().NewestHeader; newest != nil {
		typicalRowCount = newest.RowCount()
	}
	for number := index * pageRounds; number < (index+1)*pageRounds; number++ {
		stored := store.Round{Number: number}
		if len(rounds) > 0 && rounds[0].Number == number {
			stored, rounds = rounds[0], rounds[1:]
		}
		if len(stored.Variants) > 1 {
			b.context.Equivocated[number] = true
		}
		switch {
		case !b.isRetained(number):
		case len(stored.Variants) > 0:
			b.summarizeRound(page, stored)
		case b.findActiveRound(number) == nil:
			page.headerGaps |= getBit(number)
			b.countMissing(page, b.getAdvertisedColumns(number), typicalRowCount)
		}
	}
	if page.isStale {
		// A request may have arrived after the store was read.
		return
	}
	work := page.headerGaps | page.incomplete
	page.prompt, page.deferred = page.prompt&work, page.deferred&work
	if work|page.requested|page.unavailable == 0 && !page.isFetchingHeaders {
		delete(b.inventory.pages, index)
	}
}

func (b *Backfiller) summarizeRound(page *page, stored store.Round) {
	bit, active := getBit(stored.Number), b.findActiveRound(stored.Number)
	for _, variant := range stored.Variants {
		if variant.IsAccepted {
			page.requested, page.unavailable = page.requested&^bit, page.unavailable&^bit
			b.stopDeadline(stored.Number)
		}
		if active != nil && active.header.Hash == variant.Hash {
			continue
		}
		missing := b.getAdvertisedColumns(stored.Number).Subtract(getStoredColumns(variant))
		b.countMissing(page, missing, variant.RowCount)
		if !missing.IsEmpty() || !variant.IsAccepted && b.isVerdictDue(stored.Number) {
			page.incomplete |= bit
		}
	}
}

func getStoredColumns(variant store.Variant) round.ColumnSet {
	if variant.RowCount == 0 {
		return round.AllColumns()
	}
	return variant.Columns
}

func (b *Backfiller) countMissing(page *page, missing round.ColumnSet, rowCount int) {
	page.missingColumnCount += missing.Len()
	page.missingBytes += int64(missing.Len() * b.context.Config.GetChunkBytes(rowCount))
}

// isVerdictDue reports whether a round that is not accepted should be sampled.
func (b *Backfiller) isVerdictDue(number round.Number) bool {
	page := b.inventory.pages[number/pageRounds]
	isRequested := page != nil && page.requested&getBit(number) != 0
	return (number >= b.joined.number || isRequested) && !b.context.Equivocated[number] && len(b.context.Custody) > 0
}

// dropExpiredRounds forgets everything below the floor.
func (b *Backfiller) dropExpiredRounds() {
	floor := b.syncer.GetFloorRound()
	for _, number := range slices.Sorted(maps.Keys(b.tasks)) {
		if number < floor {
			b.dropTasks(number)
		}
	}
	maps.DeleteFunc(b.context.Equivocated, func(number round.Number, _ bool) bool { return number < floor })
	maps.DeleteFunc(b.inventory.pages, func(index uint64, _ *page) bool { return index < floor/pageRounds })
	if page := b.inventory.pages[floor/pageRounds]; page != nil && (page.headerGaps|page.incomplete)&(getBit(floor)-1) != 0 {
		b.surveyRounds(floor, floor)
	}
	b.updateProgress()
	b.scheduleTasks()
}
