package confirmation

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
)

const (
	// A chunk that no peer awaits is deferred for a larger, cheaper batch: a kept
	// chunk for keptBatchDelay, a sample for sampleBatchDelay.
	keptBatchDelay   = 100 * time.Millisecond
	sampleBatchDelay = 200 * time.Millisecond
	// deliveryLeadTime is how long before the slot of its first delivery a chunk is verified.
	deliveryLeadTime = 25 * time.Millisecond
	// A batch starts once it has fullBatchCells, and takes up to maxBatchCells from a backlog.
	fullBatchCells = 96
	maxBatchCells  = 192
	// Once fewer than tailChunkCount chunks are awaited, maxTailCells queued cells are
	// verified at once, so that the last batch is short. They cost as much as a batch's fixed part.
	tailChunkCount = 3
	maxTailCells   = fetch.FixedCostCells
)

func newVerifier(context *core.Context) *fetch.Verifier {
	stripeRows := context.Config.StripeRows
	return fetch.NewVerifier(context, core.QueueVerify, max(1, fullBatchCells/stripeRows), max(1, maxBatchCells/stripeRows))
}

func (c *Confirmer) handleChunk(peer *core.Peer, message *wire.Chunk) {
	chunk := message.ToChunk()
	state := c.findRound(chunk.Round)
	if state == nil {
		c.bufferEarlyMessage(peer, message, chunk.Round.Number)
		return
	}
	config := c.context.Config
	stripe := chunk.Rows.First / config.StripeRows
	if stripe >= state.stripeCount || chunk.Rows != config.GetStripeRows(stripe, state.header.RowCount()) {
		return
	}
	// This precedes any use of the column, so that a ban reveals no sample.
	if len(chunk.Data) != config.GetChunkBytes(chunk.Rows.Count) {
		c.verifier.BanSender(peer.ID, chunk)
		return
	}
	if state.columns[chunk.Column] == nil {
		return
	}
	target := &state.columns[chunk.Column][stripe]
	isExpected := slices.Contains(target.fetch.tried, peer) && !slices.Contains(target.senders, peer)
	if !isExpected && (target.hasArrived || !state.getKeptColumns().Has(chunk.Column)) {
		// It does not count as progress, or its sender could postpone repairs.
		return
	}
	target.senders = append(target.senders, peer)
	if state.custody.Has(chunk.Column) {
		state.getPeer(peer).hasSentCustody = true
	}
	c.traceChunk(state, target, peer)
	c.recordLateness(state, target, peer)
	if !target.hasArrived {
		c.engine.RecordDelivery(peer, c.getSourcePenalty(state, target))
		c.context.ExtendRound()
		c.context.Load.RecordUsefulChunk()
	}
	state.lastArrivalAt = c.context.Now
	if target.fetch.kind != sourceRequest {
		c.downlinkLoad, c.downlinkLoadAt = c.getDownlinkLoad()+c.getDownloadTime(state, 1), c.context.Now
	}
	received := &fetch.Arrival{Header: state.header, Chunks: []round.Chunk{chunk}, Sender: peer.ID, OnFinished: func(verified []commitment.VerifiedChunk) {
		if verified == nil {
			c.replaceInvalidChunk(state, target)
		}
		c.addChunks(state, verified)
	}}
	switch {
	case !target.hasArrived:
		c.rateSources(state, target, peer)
		c.markArrived(state, target)
		if isExpected { // An unverified copy that nobody asked for must not cancel the planned one.
			c.cancelSources(state, target, peer)
		}
		received.DueAt = c.getDueTime(state, target)
		c.verifier.Add(received)
		if c.isFlushDue(state, target) {
			c.verifier.Flush(state.header.ID)
		}
	case !target.isVerified():
		state.removeSource(&target.fetch, peer)
		target.spareCopies = append(target.spareCopies, received)
	}
}

// isFlushDue reports whether the arrival of chunk ends the wait for a larger batch. The verdict
// waits for the round's last chunk, and this node's attestation for its last custody chunk.
func (c *Confirmer) isFlushDue(state *roundState, chunk *chunkState) bool {
	if state.awaitedCount == 0 || state.awaitedCount < tailChunkCount && c.verifier.CountQueuedCells() >= maxTailCells {
		return true
	}
	if !state.custody.Has(chunk.column) {
		return false
	}
	for column := range state.custody.All() {
		for stripe := range state.columns[column] {
			if !state.columns[column][stripe].hasArrived {
				return false
			}
		}
	}
	return true
}

// getDueTime returns when the verification of a chunk that arrives now must start.
func (c *Confirmer) getDueTime(state *roundState, chunk *chunkState) time.Duration {
	if len(chunk.watchers) > 0 {
		return 0
	}
	dueAt := c.context.Now + sampleBatchDelay
	if state.getKeptColumns().Has(chunk.column) {
		dueAt = c.context.Now + keptBatchDelay
	}
	for _, pending := range chunk.deliveries {
		dueAt = min(dueAt, max(pending.notBefore, pending.slotAt)-deliveryLeadTime)
	}
	return max(0, dueAt)
}

// expediteArrivals verifies earlier the queued chunks for which peers have asked since they arrived.
func (c *Confirmer) expediteArrivals() {
	for _, state := range c.rounds {
		c.verifier.Expedite(state.header.ID, func(queued *fetch.Arrival) time.Duration {
			chunk := queued.Chunks[0]
			return c.getDueTime(state, &state.columns[chunk.Column][chunk.Rows.First/c.context.Config.StripeRows])
		})
	}
}

func (c *Confirmer) markArrived(state *roundState, chunk *chunkState) {
	core.Assert(!chunk.hasArrived && state.awaitedCount > 0, "confirmation: chunk counted as arrived twice")
	chunk.hasArrived = true
	state.stripes[chunk.stripe].lastProgressAt = c.context.Now
	state.awaitedCount--
	state.trackedRound.RecordProgress()
	state.lastArrivalAt = c.context.Now
	if chunk.fetch.kind == sourceRequest {
		c.requestReview(state)
	}
}

// replaceInvalidChunk verifies a spare copy or fetches the chunk again.
func (c *Confirmer) replaceInvalidChunk(state *roundState, target *chunkState) {
	switch {
	case target.isVerified():
	case len(target.spareCopies) > 0:
		c.verifier.Add(target.spareCopies[0])
		target.spareCopies = target.spareCopies[1:]
	default:
		target.hasArrived = false
		state.awaitedCount++
		target.fetch.nextWatchAt = 0
		c.requestReview(state)
	}
}

// OfferChunks adds verified chunks to round id after the current handler returns, if that round is then in memory.
func (c *Confirmer) OfferChunks(id round.ID, chunks []commitment.VerifiedChunk) {
	c.context.Defer(func() {
		if state := c.findRound(id); state != nil {
			c.addChunks(state, chunks)
		}
	})
}

// addChunks takes verified chunks, of any whole stripes, into a round.
func (c *Confirmer) addChunks(state *roundState, chunks []commitment.VerifiedChunk) {
	if state.stage == stageEvicted {
		return
	}
	for _, verified := range chunks {
		chunk := verified.Chunk()
		for stripe := range state.columns[chunk.Column] {
			rows := c.context.Config.GetStripeRows(stripe, state.header.RowCount())
			if target := &state.columns[chunk.Column][stripe]; !target.isVerified() && rows.First >= chunk.Rows.First && rows.End() <= chunk.Rows.End() {
				c.addChunk(state, target, verified.Slice(rows))
			}
		}
	}
}

func (c *Confirmer) addChunk(state *roundState, target *chunkState, verified commitment.VerifiedChunk) {
	if !target.hasArrived {
		c.markArrived(state, target)
	}
	c.cancelSources(state, target, nil)
	target.verified, target.spareCopies = verified, nil
	c.forwardChunk(state, target)
	target.fetch = fetchState{tried: target.fetch.tried}
	c.countStripeChunk(state, target.stripe)
	c.completeColumn(state, target.column)
}

// completeColumn passes column to package rounds if all its chunks are verified.
func (c *Confirmer) completeColumn(state *roundState, column int) {
	if !slices.ContainsFunc(state.columns[column], func(chunk chunkState) bool { return !chunk.isVerified() }) {
		state.trackedRound.AddColumn(state.listColumnChunks(column), state.temporary.Has(column))
		c.gossipRebuiltColumn(state, column)
	}
}
