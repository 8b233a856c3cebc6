package backfill

import (
	"cmp"
	"iter"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// pageRounds is the number of rounds in a page, which one ColumnsQuery covers.
const pageRounds = wire.MaxQueriedRounds

type entryState uint8

const (
	// stateComplete needs nothing, is not retained, or is left to confirmation.
	stateComplete entryState = iota
	stateHeaderMissing
	stateHeaderRequested
	// stateQueued lacks a column or a verdict, and has had no task since.
	stateQueued
	// stateStarted is being loaded, or has a task that has not failed.
	stateStarted
	// stateWaiting lacks columns that no source had. It may still have a task.
	stateWaiting
	// stateUnreadable cannot be listed, nor written, until core.StoreChanged.
	stateUnreadable
	stateCount
)

// entry is what one round lacks.
type entry struct {
	// queried holds the columns that members are asked about in stateWaiting.
	queried round.ColumnSet
	// missingCount counts the advertised columns that are not stored, in all variants.
	missingCount, rowCount uint16
	// abortedCount of them are in variants that are store.VariantAborted.
	abortedCount uint16
	state        entryState
	// canRebuild is set if 64 columns of a variant are stored.
	canRebuild bool
	// isRequired is set if an incomplete variant is store.VariantRequired, isPromised if
	// such a variant is settled, and needsDownload if it has fewer than 64 columns.
	isRequired, isPromised, needsDownload bool
	// isAborted is set if the round lacks only the columns of abortedCount.
	isAborted bool
}

// addVariant adds the advertised columns that variant lacks.
func (e *entry) addVariant(variant store.Variant, state store.VariantState, advertised round.ColumnSet) {
	if variant.RowCount == 0 {
		return
	}
	missing, canRebuild := advertised.Subtract(variant.Columns), variant.Columns.Len() >= round.DataColumnCount
	e.queried, e.missingCount = e.queried.Union(missing), e.missingCount+uint16(missing.Len())
	e.canRebuild, e.rowCount = e.canRebuild || canRebuild, max(e.rowCount, uint16(variant.RowCount))
	if state == store.VariantAborted {
		e.abortedCount += uint16(missing.Len())
	} else if state == store.VariantRequired && !missing.IsEmpty() {
		e.isRequired, e.isPromised, e.needsDownload = true, e.isPromised || variant.IsSettled(), e.needsDownload || !canRebuild
	}
}

// awaitsAnnouncement is false for a given-up round, which only the search retries. Announcements name
// no variant, so every member with the chain's variant would announce it until it expires.
func (e entry) awaitsAnnouncement() bool { return e.state == stateWaiting && !e.isAborted }

func (e entry) lacksHeader() bool {
	return e.state == stateHeaderMissing || e.state == stateHeaderRequested
}

// page holds the entries of pageRounds rounds from first on.
type page struct {
	first       round.Number
	entries     [pageRounds]entry
	counts      [stateCount]int
	attachments [kindCount]attachmentState
	// The rounds from staleFirst to staleLast await a scan. Both are 0 if none does.
	staleFirst, staleLast round.Number
}

type inventory struct {
	// pages is ordered newest first. A page with nothing to record is not kept.
	pages []*page
	// newestRound is the highest round that has been marked for a scan.
	newestRound round.Number
	// isUncounted is set until the scans that may find much missing have ended.
	isUncounted bool
	// scan is the running job, or nil.
	scan                     *listJob
	isOldestNext             bool
	scanTimer, fullScanTimer *core.Timer
	stateScanTimer           *core.Timer
	// sampledRoundCount rounds have been scanned in large ranges while isUncounted is set, and sampled is what they lack.
	sampled           counts
	sampledRoundCount int
	// committedTerm is the term of the last committed batch.
	committedTerm round.Term
}

func (v *inventory) findPage(number round.Number) (index int, isFound bool) {
	return slices.BinarySearchFunc(v.pages, number-number%pageRounds, func(p *page, first round.Number) int { return cmp.Compare(first, p.first) })
}

func (v *inventory) ensurePage(number round.Number) *page {
	index, isFound := v.findPage(number)
	if !isFound {
		v.pages = slices.Insert(v.pages, index, &page{first: number - number%pageRounds, counts: [stateCount]int{stateComplete: pageRounds}})
	}
	return v.pages[index]
}

func (v *inventory) getEntry(number round.Number) entry {
	if index, isFound := v.findPage(number); isFound {
		return v.pages[index].entries[number%pageRounds]
	}
	return entry{}
}

func (v *inventory) setEntry(number round.Number, value entry) {
	p := v.ensurePage(number)
	p.counts[p.entries[number%pageRounds].state]--
	p.counts[value.state]++
	p.entries[number%pageRounds] = value
}

func (v *inventory) setState(number round.Number, state entryState) {
	value := v.getEntry(number)
	value.state = state
	v.setEntry(number, value)
}

// isComplete reports whether p has nothing to record.
func (p *page) isComplete() bool {
	return p.staleLast == 0 && p.counts[stateComplete] == pageRounds && p.attachments == [kindCount]attachmentState{}
}

// getUnscannedRange returns the rounds of p that await a scan or its result. Both are 0 if none does.
func (v *inventory) getUnscannedRange(p *page) (first, last round.Number) {
	first, last = p.staleFirst, p.staleLast
	if v.scan != nil && v.scan.first-v.scan.first%pageRounds == p.first {
		first, last = min(cmp.Or(first, v.scan.first), v.scan.first), max(last, v.scan.last)
	}
	return first, last
}

func (v *inventory) countRounds(state entryState) (count int) {
	for _, p := range v.pages {
		count += p.counts[state]
	}
	return count
}

// iterateRounds yields the rounds up to last that are in state, newest first.
func (v *inventory) iterateRounds(state entryState, last round.Number) iter.Seq[round.Number] {
	return func(yield func(round.Number) bool) {
		for _, p := range slices.Clone(v.pages) {
			for index := pageRounds - 1; index >= 0 && p.counts[state] > 0 && p.first <= last; index-- {
				if number := p.first + round.Number(index); p.entries[index].state == state && number <= last && !yield(number) {
					return
				}
			}
		}
	}
}

// findRound returns the newest round in state up to last, or else the newest above it, or 0.
func (v *inventory) findRound(state entryState, last round.Number) round.Number {
	for _, limit := range []round.Number{last, v.newestRound} {
		for number := range v.iterateRounds(state, limit) {
			return number
		}
	}
	return 0
}

// findOldestRound returns the lowest round in state, or 0.
func (v *inventory) findOldestRound(state entryState) round.Number {
	for _, p := range slices.Backward(v.pages) {
		if p.counts[state] > 0 {
			return p.first + round.Number(slices.IndexFunc(p.entries[:], func(deficit entry) bool { return deficit.state == state }))
		}
	}
	return 0
}
