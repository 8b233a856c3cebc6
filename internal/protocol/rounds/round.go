package rounds

import (
	"cmp"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/sampling"
	"github.com/cobalt-relay/colonnade/internal/store"
)

type state int

const (
	statePending state = iota
	// stateAccepted has a durable verdict.
	stateAccepted
	// stateCustodyOnly is superseded or equivocated, and gets no verdict.
	stateCustodyOnly
)

func getState(stored store.Round, variant store.Variant) state {
	switch {
	case variant.IsAccepted:
		return stateAccepted
	case variant.IsSuperseded || stored.IsEquivocated():
		return stateCustodyOnly
	default:
		return statePending
	}
}

// Round is one variant of a round that is being completed.
type Round struct {
	Header *round.Header
	// Custody and Samples are the columns that the verdict needs. The custody count
	// at the header's first write fixes both, unless the node then recovers a higher one.
	Custody, Samples round.ColumnSet

	table    *Table
	state    state
	openedAt time.Duration
	activity activity
	// referenceCount counts the calls of Open and Load without Close, and a pending write.
	referenceCount int
	// stored is on disk, writing is on its way there, and verified passed AddColumn.
	stored, writing, verified round.ColumnSet
	isCertified               bool
	// isSampled and isSealStored are set once the sampling and the seal are durable.
	isSampled, isSealStored bool
	// isNew is set by Open.
	isNew bool
	// relayTimer is pending while the verdict waits for the certificate.
	relayTimer *core.Timer
	write      pendingWrite
}

func (t *Table) acquireRound(header *round.Header, pinnedGroupCount int) *Round {
	if t.open[header.ID] == nil {
		// A count that was pinned before the node recovered its advertisement may be too low.
		advertisedCount := t.context.Custody.GetCount(header.Number)
		custody := t.columns.GetColumns(max(cmp.Or(pinnedGroupCount, advertisedCount), min(advertisedCount, t.context.RecoveredGroupCount)))
		t.open[header.ID] = &Round{
			Header: header, Custody: custody, Samples: sampling.DrawColumns(t.context.Config.PrivateKey, header.Hash, custody),
			table: t, openedAt: t.context.Now, verified: t.sampled[header.ID],
		}
		delete(t.sampled, header.ID)
	}
	t.open[header.ID].referenceCount++
	return t.open[header.ID]
}

// applyRecoveredCustody raises the custody of pending rounds to the advertised set,
// which peers knew before those rounds while this node's disk had lost it.
func (t *Table) applyRecoveredCustody() {
	for _, r := range t.open {
		if advertised := t.GetAdvertisedColumns(r.Header.Number); r.state == statePending && advertised.Len() > r.Custody.Len() {
			r.Custody, r.Samples = advertised, sampling.DrawColumns(t.context.Config.PrivateKey, r.Header.Hash, advertised)
			r.isSampled = false
		}
	}
}

// Open returns a new round, stores its header and starts its deadline. The caller must call Close.
func (t *Table) Open(header *round.Header) *Round {
	opened := t.acquireRound(header, 0)
	t.requested[header.Number], opened.write.needsHeader, opened.isNew = true, true, true
	opened.StartDeadline()
	opened.awaitRelaying()
	opened.scheduleWrite()
	return opened
}

// awaitRelaying delays a full-custody node's verdict on a new round that gets no seal. It has
// every column before ordinary members have any, and no samples that show their progress.
// The certificate does. Without a quorum, half of the verdict timeout must suffice.
func (r *Round) awaitRelaying() {
	term := r.Header.Term
	if !r.Samples.IsEmpty() || term.IsZero() || term.IsSealing() || r.Header.RowCount() == 0 || r.relayTimer != nil {
		return
	}
	r.referenceCount++
	r.relayTimer = r.table.context.After(r.table.context.Config.GetVerdictTimeout()/2, func() {
		r.scheduleWrite()
		r.Close()
	})
}

// Load returns a stored round. No commit of it may have finished since stored was
// read. The caller must call Close.
func (t *Table) Load(header *round.Header, stored store.Round, variant store.Variant) *Round {
	loaded := t.acquireRound(header, variant.PinnedGroupCount)
	loaded.stored, loaded.state, loaded.isCertified = variant.Columns, getState(stored, variant), variant.IsCertified
	loaded.isSampled = !variant.SampledAt.IsZero() && variant.PinnedGroupCount == loaded.Custody.Len()
	loaded.isSealStored = variant.IsSealed
	if !variant.SampledAt.IsZero() && loaded.state == statePending {
		t.requested[header.Number] = true // The request that caused the sampling may precede a restart.
	}
	loaded.scheduleWrite()
	return loaded
}

// Close releases the round. Columns that were added are still written.
func (r *Round) Close() {
	r.referenceCount--
	core.Assert(r.referenceCount >= 0, "rounds: Close without Open or Load")
	if r.referenceCount == 0 {
		delete(r.table.open, r.Header.ID)
		if r.table.context.CustodyState.DefersAcceptance() && r.hasColumns() {
			r.table.awaitsRecovery[r.Header.ID] = true
		}
		if r.seekReceipts() {
			r.table.awaitsReceipts[r.Header.ID] = true
		}
		if sampled := r.verified.Intersect(r.Samples); r.state == statePending && !sampled.IsEmpty() {
			r.table.sampled[r.Header.ID] = sampled
		}
	}
}

// NeedsVerdict reports whether the round is still to be accepted.
func (r *Round) NeedsVerdict() bool {
	return r.state == statePending && r.table.isVerdictDue(r.Header.Number)
}

// NeedsSampling reports whether the round needs a verdict and is not yet sampled.
func (r *Round) NeedsSampling() bool { return r.NeedsVerdict() && !r.isSampled }

// GetStoredColumns returns the columns on disk. A round without rows has them all.
func (r *Round) GetStoredColumns() round.ColumnSet {
	if r.Header.RowCount() == 0 {
		return round.AllColumns()
	}
	return r.stored
}

// getKeptColumns returns the columns that must be stored.
func (r *Round) getKeptColumns() round.ColumnSet {
	columns := r.table.GetAdvertisedColumns(r.Header.Number)
	if r.NeedsVerdict() {
		columns = columns.Union(r.Custody)
	}
	return columns
}

// GetMissingColumns returns the custody and sampled columns still to be added.
func (r *Round) GetMissingColumns() round.ColumnSet {
	needed := r.getKeptColumns()
	if r.NeedsSampling() {
		needed = needed.Union(r.Samples.Subtract(r.verified))
	}
	return needed.Subtract(r.GetStoredColumns()).Subtract(r.writing)
}

// GetWritingColumns returns the columns that are added and not yet stored.
func (r *Round) GetWritingColumns() round.ColumnSet { return r.writing }

// IsWriting reports whether a commit of the round is scheduled or running.
// core.BatchCommitted or core.CommitFailed follows.
func (r *Round) IsWriting() bool { return r.write.stage != stageIdle }

// AddColumn takes a whole column, as its chunks in row order. It is stored if it is
// in this node's custody or isTemporary is set, and otherwise only counts as sampled.
func (r *Round) AddColumn(chunks []commitment.VerifiedChunk, isTemporary bool) {
	if err := commitment.CheckColumn(r.Header, chunks); err != nil {
		panic(err)
	}
	column := chunks[0].Chunk().Column
	r.verified.Add(column)
	if (isTemporary || r.getKeptColumns().Has(column)) && !r.stored.Union(r.writing).Has(column) {
		r.writing.Add(column)
		r.write.columns = append(r.write.columns, chunks)
	}
	r.scheduleWrite()
}

// MarkStored records columns that were committed by other means.
func (r *Round) MarkStored(columns round.ColumnSet) {
	r.stored = r.stored.Union(columns)
	r.scheduleWrite()
}

// hasColumns reports whether the round needs a verdict, and has the custody columns and the
// samples for it after the next commit.
func (r *Round) hasColumns() bool {
	stored := r.GetStoredColumns()
	hasSamples := r.isSampled || stored.Union(r.verified).Contains(r.Samples)
	return r.NeedsVerdict() && stored.Union(r.writing).Contains(r.Custody) && hasSamples
}

// canAccept reports whether the next commit may carry the verdict.
func (r *Round) canAccept() bool {
	return r.hasSealAndColumns() && r.table.receipts.HasEvidence(r.Header, r.isCertified)
}

// hasSealAndColumns reports whether the round lacks at most the receipts for its verdict. In a term
// without seals a publisher needs the certificate, since its own copy proves nothing.
func (r *Round) hasSealAndColumns() bool {
	if r.table.context.CustodyState.DefersAcceptance() {
		return false
	}
	term := r.Header.Term
	if term.IsSealing() {
		return r.hasColumns() && (r.isSealStored || r.write.seal != nil)
	}
	needsCertificate := r.relayTimer.IsPending() || r.table.context.NeedsCertificate(!term.IsZero())
	return r.hasColumns() && (r.isCertified || !needsCertificate)
}

// canRecordSampling reports whether the next commit may carry the sampling.
func (r *Round) canRecordSampling() bool {
	return !r.isSampled && (r.Header.Term.IsSealing() && r.hasColumns() || r.canAccept())
}

// StartDeadline makes the round unavailable unless it is sampled within the verdict
// timeout of its opening. An earlier deadline stays in force.
func (r *Round) StartDeadline() {
	t, header := r.table, r.Header
	if !header.Term.IsSealing() && t.context.NeedsCertificate(!header.Term.IsZero()) && !r.isCertified {
		t.uncertified[header.ID] = true
	}
	if t.deadlines[header.Number] == nil && r.NeedsSampling() {
		t.deadlines[header.Number] = t.context.After(max(0, r.openedAt+t.context.Config.GetVerdictTimeout()-t.context.Now), func() {
			if !t.syncer.IsEquivocated(header.Number) && header.Number >= t.syncer.GetFloorRound() {
				t.context.Notify(core.RoundUnavailable{Header: header})
			}
		})
	}
}
