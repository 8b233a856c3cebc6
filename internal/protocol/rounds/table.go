// Package rounds stores the columns of each round and decides its verdict, whether
// the round is new or old. Other components open a Round, obtain what it reports
// as missing, and add those columns to it.
package rounds

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/headers"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/protocol/receipts"
	"github.com/cobalt-relay/colonnade/internal/protocol/retention"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// maxEarlyRequests bounds the verdict requests that are kept before the node has caught up.
const maxEarlyRequests = 4096

// Table is the component that holds the open rounds.
type Table struct {
	context *core.Context
	syncer  *headers.Syncer
	columns *custody.ColumnCache
	open    map[round.ID]*Round
	// sampled keeps the verified samples of rounds that were closed without a verdict.
	sampled map[round.ID]round.ColumnSet
	joined  joinedRound
	// requested holds rounds that need a verdict even if they precede the joined round.
	requested map[round.Number]bool
	// deadlines has a timer for each round that is still to be sampled. The round is
	// unavailable once that has expired.
	deadlines map[round.Number]*core.Timer
	// isStoringSeal holds the closed rounds whose seals are being committed.
	isStoringSeal map[round.ID]bool
	// uncertified holds those with a deadline that only a certificate completes, which no term with seals has.
	uncertified map[round.ID]bool
	// liveWriter commits the active rounds, so that they never wait for old ones.
	liveWriter, backgroundWriter writer
	// awaitsRecovery holds the closed rounds that had their columns while Context.CustodyState deferred acceptance.
	awaitsRecovery map[round.ID]bool
	// awaitsReceipts holds the closed rounds that lack only the end of their search in receipts.
	awaitsReceipts map[round.ID]bool
	receipts       *receipts.Service
}

// NewTable returns a table without open rounds.
func NewTable(context *core.Context, syncer *headers.Syncer, receipts *receipts.Service) *Table {
	return &Table{
		context: context, syncer: syncer, receipts: receipts, columns: custody.NewColumnCache(context.Config.NodeID),
		open: map[round.ID]*Round{}, sampled: map[round.ID]round.ColumnSet{},
		requested: map[round.Number]bool{}, deadlines: map[round.Number]*core.Timer{}, uncertified: map[round.ID]bool{},
		isStoringSeal: map[round.ID]bool{}, awaitsRecovery: map[round.ID]bool{}, awaitsReceipts: map[round.ID]bool{},
		liveWriter: writer{jobQueue: core.QueueCommit}, backgroundWriter: writer{jobQueue: core.QueueBackground},
	}
}

// HandleEvent implements core.Component.
func (t *Table) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.Started:
		t.loadJoinState()
	case headers.CaughtUp:
		t.decideJoinedRound()
	case core.CustodyChanged:
		if !t.context.CustodyState.IsConfirmed() {
			t.applyRecoveredCustody()
		}
	case core.CustodyRecovered:
		clear(t.awaitsRecovery)
		t.applyRecoveredCustody()
		for _, id := range slices.SortedFunc(maps.Keys(t.open), compareIDs) {
			t.open[id].scheduleWrite()
		}
	case core.HeaderVerified:
		t.includeLaterTerm(event.Header)
	case receipts.Verified:
		t.handleReceipts(event.Round)
	case core.ChainRewound:
		maps.DeleteFunc(t.deadlines, func(number round.Number, deadline *core.Timer) bool {
			return number >= event.Header.Number && !deadline.IsPending()
		})
	case core.BatchCommitted:
		if written := t.open[event.Batch.Header.ID]; written != nil {
			written.isCertified = written.isCertified || len(event.Batch.Certificate) > 0
			written.isSealStored = written.isSealStored || len(event.Batch.Seal) > 0
			written.MarkStored(event.Batch.GetColumns())
		}
	case retention.RoundsPruned:
		floor := t.syncer.GetFloorRound()
		t.receipts.RemoveRoundsBelow(floor)
		maps.DeleteFunc(t.awaitsReceipts, func(id round.ID, _ bool) bool { return id.Number < floor })
		maps.DeleteFunc(t.sampled, func(id round.ID, _ round.ColumnSet) bool { return id.Number < floor })
		maps.DeleteFunc(t.awaitsRecovery, func(id round.ID, _ bool) bool { return id.Number < floor })
		maps.DeleteFunc(t.uncertified, func(id round.ID, _ bool) bool { return id.Number < floor })
		maps.DeleteFunc(t.requested, func(number round.Number, _ bool) bool { return number < floor })
		maps.DeleteFunc(t.deadlines, func(number round.Number, _ *core.Timer) bool { return number < floor })
	}
}

func compareIDs(a, b round.ID) int {
	return cmp.Or(cmp.Compare(a.Number, b.Number), bytes.Compare(a.Hash[:], b.Hash[:]))
}

// GetAdvertisedColumns returns the columns that this node advertises for a round.
func (t *Table) GetAdvertisedColumns(number round.Number) round.ColumnSet {
	return t.columns.GetColumns(t.context.Custody.GetCount(number))
}

// RequestVerdict makes a round from before the node joined need a verdict.
func (t *Table) RequestVerdict(number round.Number) {
	if joined := t.GetJoinedRound(); joined == 0 && len(t.requested) < maxEarlyRequests || number < joined && number >= t.syncer.GetFloorRound() {
		t.requested[number] = true
	}
}

// ListProblems implements health.Reporter.
func (t *Table) ListProblems() []health.Problem {
	if len(t.awaitsRecovery) == 0 || t.context.CustodyState.IsUnknown() || t.context.Now < t.context.Config.GetVerdictTimeout() {
		return nil
	}
	return []health.Problem{health.MembersDown.NewProblem("This node accepts %d sampled rounds only once most members, "+
		"or a quorum of voters that seals new rounds, have confirmed since its start which columns it has advertised.", len(t.awaitsRecovery))}
}

// HasDeadline reports whether a round's deadline is running or has passed.
func (t *Table) HasDeadline(number round.Number) bool { return t.deadlines[number] != nil }

func (t *Table) removeDeadline(number round.Number) {
	t.deadlines[number].Stop()
	delete(t.deadlines, number)
}

// IsRequested reports whether someone awaits the verdict of an old or active round.
func (t *Table) IsRequested(number round.Number) bool { return t.requested[number] }

// NeedsVerdict reports whether a stored variant should be loaded for its verdict. One
// that waits for a certificate is loaded only to start its deadline.
func (t *Table) NeedsVerdict(stored store.Round, variant store.Variant) bool {
	if id := (round.ID{Number: stored.Number, Hash: variant.Hash}); t.awaitsRecovery[id] || t.awaitsReceipts[id] {
		return false
	}
	if !variant.SampledAt.IsZero() {
		return getState(stored, variant) == statePending && variant.IsSealed && t.canDecide(stored.Number)
	}
	awaitsCertificate := t.uncertified[round.ID{Number: stored.Number, Hash: variant.Hash}] && !variant.IsCertified
	return getState(stored, variant) == statePending && t.isVerdictDue(stored.Number) && !awaitsCertificate
}

func (t *Table) isVerdictDue(number round.Number) bool {
	joined := t.GetJoinedRound()
	return (joined > 0 && number >= joined || t.requested[number]) && t.canDecide(number)
}

func (t *Table) canDecide(number round.Number) bool {
	return !t.syncer.IsEquivocated(number) && len(t.context.Custody) > 0
}

// IsEquivocated reports whether a round number has several headers of one term, so that no verdict is begun for it.
func (t *Table) IsEquivocated(number round.Number) bool { return t.syncer.IsEquivocated(number) }

// IsUnavailable reports, for a round that is not accepted, whether its deadline
// has passed or the publisher equivocated. Otherwise it is pending.
func (t *Table) IsUnavailable(number round.Number) bool {
	return t.syncer.IsEquivocated(number) || t.deadlines[number] != nil && !t.deadlines[number].IsPending()
}
