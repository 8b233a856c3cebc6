package confirmation

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/protocol/rebuild"
)

const (
	// Without a hub, members rebuild a chunk that has no source once the publisher has had
	// the time to seed, and the round has lasted unsourcedRatio times its expected duration.
	unsourcedRatio = 1.5
	// A rebuilder refuses while the 64th column is not stored yet, so it is asked up to
	// maxStripeAttempts times. Backfill makes the later attempts.
	maxStripeAttempts = 3
)

// requestStripes asks the rebuilders for the custody chunks that have no source, if this node is a requester of their column.
func (c *Confirmer) requestStripes(state *roundState, status reviewStatus) {
	delay := max(c.context.Peers.GetQueueingDelay(), c.context.Peers.GetDialDelay())
	elapsed := c.context.Now - state.startedAt - state.seedTime - pathDelayFactor*delay
	isLate := float64(elapsed) >= unsourcedRatio*float64(state.expectedDuration)
	if len(status.hubs) > 0 || !status.isOverdue || !isLate || state.stage != stageActive ||
		state.custody == round.AllColumns() || c.context.Load.IsOverloaded() || c.context.IsSlowDownlinkFull() {
		return
	}
	if !state.hasSelectedColumns {
		state.hasSelectedColumns, state.requesterColumns = true, c.rebuilder.SelectColumns(state.header, state.custody, 0)
	}
	for stripe := range state.stripes {
		progress := &state.stripes[stripe]
		// If 64 chunks of the stripe existed, this node would have one, except with a probability below 2^-16.
		if progress.verifiedCount == 0 || progress.request.IsRunning() || progress.attemptCount == maxStripeAttempts {
			continue
		}
		var columns round.ColumnSet
		for column := range state.requesterColumns.All() {
			if c.isUnsourced(state, &state.columns[column][stripe]) {
				columns.Add(column)
			}
		}
		if !columns.IsEmpty() {
			progress.attemptCount++
			progress.request = &rebuild.Request{
				Header: state.header, Columns: columns, Priority: fetch.PriorityUrgent,
				OnColumn: func(chunks []commitment.VerifiedChunk) { c.addChunks(state, chunks) }, OnFinished: func() {},
			}
			c.rebuilder.RequestStripe(progress.request, stripe)
		}
	}
}

// isUnsourced reports whether no member has announced a missing chunk, although any watches have had
// the time. The publisher does not count, because it may withhold what it announces.
func (c *Confirmer) isUnsourced(state *roundState, chunk *chunkState) bool {
	isSource := func(peer *core.Peer) bool {
		return peer != c.overlay.GetPublisher() && !peer.IsSuspect && !state.getPeer(peer).hasTimedOut
	}
	return !chunk.hasArrived && c.context.Now > chunk.fetch.watchedAt+watchPeriod && !slices.ContainsFunc(chunk.fetch.announcers, isSource)
}
