package confirmation

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/assignment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/rebuild"
)

const (
	// A recoverable stripe is rebuilt once none of its chunks has arrived for
	// rebuildStallTime, but no later than maxRebuildDelay after this node's turn,
	// or than a healthy round takes on its link.
	rebuildStallTime = 250 * time.Millisecond
	maxRebuildDelay  = time.Second
	// otherColumnsDelay is how long a rebuilder waits for the hubs of other columns.
	otherColumnsDelay = 1400 * time.Millisecond
)

// stripeState is the progress of one stripe.
type stripeState struct {
	// chunkBytes includes upload.ChunkOverheadBytes.
	chunkBytes    int
	verifiedCount int
	// lastProgressAt is when a chunk last arrived or was verified.
	lastProgressAt time.Duration
	// request is the last of attemptCount requests to the stripe's rebuilders, or nil.
	request      *rebuild.Request
	attemptCount int
}

// countStripeChunk records a verified chunk, and schedules the stripe's
// rebuild when the stripe becomes recoverable.
func (c *Confirmer) countStripeChunk(state *roundState, stripe int) {
	progress := &state.stripes[stripe]
	progress.verifiedCount++
	progress.lastProgressAt = c.context.Now
	if progress.verifiedCount == round.DataColumnCount && !state.isOwn {
		// The work grows with the columns, so each hub first rebuilds those that it heads.
		headed, now := c.listHeadedColumns(state, stripe), c.context.Now
		c.context.After(rebuildStallTime, func() { c.rebuildStripe(state, stripe, headed, now) })
		c.context.After(otherColumnsDelay, func() { c.rebuildStripe(state, stripe, round.AllColumns().Subtract(headed), now+otherColumnsDelay) })
	}
}

// listHeadedColumns returns the columns whose tree for a stripe this node heads.
func (c *Confirmer) listHeadedColumns(state *roundState, stripe int) (columns round.ColumnSet) {
	for column := range round.ColumnCount {
		parent, hub := c.overlay.GetParent(column, stripe), state.plan.GetHub(assignment.GetTree(column, stripe))
		if hub == nil || hub.NodeID == c.context.Config.NodeID || parent != nil && parent == c.overlay.GetPublisher() {
			columns.Add(column)
		}
	}
	return columns
}

func (c *Confirmer) rebuildStripe(state *roundState, stripe int, columns round.ColumnSet, turnAt time.Duration) {
	progress := &state.stripes[stripe]
	startAt := min(progress.lastProgressAt+rebuildStallTime, turnAt+max(maxRebuildDelay, state.expectedDuration))
	if startAt > c.context.Now {
		c.context.After(startAt-c.context.Now, func() { c.rebuildStripe(state, stripe, columns, turnAt) })
		return
	}
	job := &core.RebuildJob{Header: state.header}
	for column, chunks := range state.columns {
		switch {
		case chunks == nil:
		case chunks[stripe].isVerified():
			job.Known = append(job.Known, chunks[stripe].verified)
		case !chunks[stripe].hasArrived && columns.Has(column):
			job.Missing.Add(column)
		}
	}
	if job.Missing.IsEmpty() || state.stage == stageEvicted {
		return
	}
	state.rebuilt = state.rebuilt.Union(job.Missing)
	if !state.isAnnouncingGradually && state.custody == round.AllColumns() {
		c.announceGradually(state, 1)
	}
	c.context.StartJob(job, func() {
		if job.Err == nil { // An error means a wrongly encoded round, which stays unavailable.
			c.OfferChunks(state.header.ID, job.Rebuilt)
		}
	})
}

// gossipRebuiltColumn publishes a complete column that gossipsub has not carried.
func (c *Confirmer) gossipRebuiltColumn(state *roundState, column int) {
	if c.context.Config.Design == core.DesignGossipsub && state.rebuilt.Intersect(state.custody).Has(column) && !state.gossiped.Has(column) {
		c.context.Emit(core.GossipColumn{Header: state.header, Chunks: state.listColumnChunks(column)})
	}
}
