package backfill

import (
	"errors"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/commitment"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/download"
	"github.com/cobalt-relay/colonnade/internal/protocol/rebuild"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

const (
	// maxStripeRebuilds bounds the rounds for which stripes are being requested.
	maxStripeRebuilds = 4
	// minFullCustodyTimeout is the least time that a full-custody node which is
	// obtaining a round gets before members rebuild it instead.
	minFullCustodyTimeout = 2 * time.Second
	// overloadWaitRatio times the lateness of replies must pass before members are asked to rebuild.
	overloadWaitRatio = 8
)

// canRebuildStored reports whether downloading has failed and the store holds
// enough. The confirmation component rebuilds an active round.
func (b *Backfiller) canRebuildStored(t *task) bool {
	return t.hasFailedColumn && !t.isInvalid && t.stored.Len() >= round.DataColumnCount &&
		b.writer.resumeAt <= b.context.Now && b.findActiveRound(t.header.Number) == nil
}

func (b *Backfiller) rebuildStored(t *task) {
	b.stopWaiting(t)
	t.isRebuilding = true
	b.rebuilder.RebuildStored(rebuild.StoredRebuild{
		Header: t.header,
		GetMissing: func() round.ColumnSet {
			if t.isDropped {
				return round.ColumnSet{}
			}
			return b.getMissingColumns(t)
		},
		OnFinished: func(columns [][]commitment.VerifiedChunk, err error) {
			t.isRebuilding, t.hasFailedColumn = false, false
			if err != nil {
				t.isInvalid = !errors.Is(err, rebuild.ErrTooFewColumns)
				b.failAttempt(t)
				return
			}
			t.mustAnnounce = len(columns) > 0
			b.takeColumns(t, columns...)
			b.advanceTask(t)
		},
	})
}

// announceColumns tells the connected custodians about rebuilt columns. The
// serving component tells those that have asked for them.
func (b *Backfiller) announceColumns(number round.Number, columns round.ColumnSet) {
	message := &wire.ColumnsAvailable{Round: number, Columns: columns.Encode()}
	for _, peer := range b.context.Peers.List() {
		if peer.Record != nil && !peer.Record.GetColumns(number).Intersect(columns).IsEmpty() {
			b.context.Send(peer.ID, message)
		}
	}
}

// requestStripes has members rebuild the custody columns that no source had,
// and reports whether it started. A node that is about to rebuild by itself
// does not ask, nor does one that a full-custody node has asked to wait.
func (b *Backfiller) requestStripes(t *task, isFullCustodyResponsive bool) bool {
	if !slices.ContainsFunc(b.context.Peers.List(), func(peer *core.Peer) bool { return peer.Record != nil && !peer.IsSuspect }) {
		// The columns are not missing from the network; this node is cut off.
		return false
	}
	if b.context.Now-t.startedAt < overloadWaitRatio*b.context.Peers.GetLateness() {
		// The columns are probably only late, and a rebuild would add to the overload.
		return false
	}
	timeout := max(b.context.Config.Interval*2/3, minFullCustodyTimeout)
	if t.stored.Union(t.writing).Len() >= round.DataColumnCount || b.context.Custody.GetCount(t.header.Number) == round.ColumnCount ||
		t.isRequestingStripes || isFullCustodyResponsive && b.context.Now-t.startedAt < timeout || b.budget.stripeRebuildCount >= maxStripeRebuilds {
		return false
	}
	missing := b.getMissingColumns(t).Intersect(b.getAdvertisedColumns(t.header.Number))
	attempt := t.stripeAttemptCount
	t.stripeAttemptCount++
	requested := b.rebuilder.SelectRequestedColumns(t.header, missing, attempt)
	if requested.IsEmpty() {
		return false
	}
	priority := download.PriorityPrompt
	if b.isRecent(t.header.Number) {
		priority = download.PriorityUrgent
	}
	t.isRebuilding, t.isRequestingStripes = true, true
	b.budget.stripeRebuildCount++
	// Each unresponsive rebuilder costs a timeout. Downloads resume meanwhile,
	// because the columns may have appeared.
	resumeTimer := b.context.After(timeout, func() {
		t.isRebuilding = false
		b.failAttempt(t)
	})
	b.rebuilder.RequestStripes(&rebuild.StripeRebuild{
		Header: t.header, Columns: requested, Attempt: attempt, Priority: priority,
		OnFinished: func(columns [][]commitment.VerifiedChunk) {
			wasWaiting := resumeTimer.IsPending()
			resumeTimer.Stop()
			t.isRebuilding, t.isRequestingStripes = t.isRebuilding && !wasWaiting, false
			t.mustAnnounce = t.mustAnnounce || len(columns) > 0
			b.budget.stripeRebuildCount--
			if b.takeColumns(t, columns...); b.getMissingColumns(t).IsEmpty() {
				b.advanceTask(t)
			} else if wasWaiting {
				b.failAttempt(t)
			}
		},
	})
	return true
}
