package confirmation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/commitment"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

const (
	// A chunk that no tree child awaits is held back for a larger, cheaper batch:
	// a kept chunk for keptBatchDelay, a sample for sampleBatchDelay.
	keptBatchDelay   = 100 * time.Millisecond
	sampleBatchDelay = 200 * time.Millisecond
	// maxRatedLateShare is the share of overdue chunks up to which their sources are blamed.
	maxRatedLateShare = 0.25
	// maxBatchChunks bounds how long a batch blocks a worker.
	maxBatchChunks = 12
	// tailChunkCount is the number of a round's last chunks that are never held back.
	tailChunkCount = 3
)

// arrival is a chunk that awaits verification.
type arrival struct {
	state  *roundState
	target *chunkState
	chunk  round.Chunk
	sender *core.Peer
	dueAt  time.Duration
}

// verifier batches arrivals for the driver's verification workers.
type verifier struct {
	queue        []arrival
	runningCount int
	timer        *core.Timer
}

func (c *Confirmer) handleChunk(peer *core.Peer, message *wire.Chunk) {
	chunk := message.ToChunk()
	state := c.findRound(chunk.Round)
	if state == nil {
		c.bufferEarlyMessage(peer, message, chunk.Round.Number)
		return
	}
	stripe := chunk.Rows.First / c.context.Config.StripeRows
	if stripe >= len(state.columns[chunk.Column]) || chunk.Rows != c.context.Config.GetStripeRows(stripe, state.header.RowCount()) {
		return
	}
	target := &state.columns[chunk.Column][stripe]
	isKept := state.getKeptColumns().Has(chunk.Column)
	state.lastArrivalAt = c.context.Now
	if target.fetch.kind != sourceRequest {
		c.downlinkLoad, c.downlinkLoadAt = c.getDownlinkLoad()+c.getDownloadTime(state, 1), c.context.Now
	}
	if target.hasArrived || !isKept && !slices.Contains(target.fetch.tried, peer) {
		return
	}
	c.rateSources(state, target, peer)
	c.markArrived(state, target, peer)
	dueAt := c.context.Now + sampleBatchDelay
	switch {
	case slices.ContainsFunc(target.deliveries, func(d *delivery) bool { return d.isSubscribed }), len(target.watchers) > 0:
		dueAt = 0
	case isKept:
		dueAt = c.context.Now + keptBatchDelay
	}
	c.verifier.queue = append(c.verifier.queue, arrival{state, target, chunk, peer, dueAt})
	c.startVerification()
}

// rateSources tells the overlay which planned source failed to deliver a chunk first.
func (c *Confirmer) rateSources(state *roundState, chunk *chunkState, sender *core.Peer) {
	fetch := &chunk.fetch
	isPunctual := len(fetch.pending) == 1
	// If much of the round is late, the fault lies upstream of any one source.
	if !slices.Contains(fetch.pending, sender) || !isPunctual && state.lateShare > maxRatedLateShare {
		return
	}
	if fetch.parent != nil {
		c.overlay.ReportParent(chunk.column, chunk.stripe, fetch.parent == sender)
	} else if first := fetch.pending[0]; first != sender && !first.IsSuspect {
		c.overlay.Avoid(first, stallAvoidRounds)
	}
}

func (c *Confirmer) markArrived(state *roundState, chunk *chunkState, sender *core.Peer) {
	chunk.hasArrived = true
	state.awaitedCount--
	state.lastArrivalAt = c.context.Now
	if chunk.fetch.kind == sourceRequest {
		c.requestReview(state)
	}
	c.cancelSources(state, chunk, sender)
}

// startVerification starts a batch on each free worker while one is due.
func (c *Confirmer) startVerification() {
	v := &c.verifier
	v.timer.Stop()
	slices.SortStableFunc(v.queue, func(a, b arrival) int { return cmp.Compare(a.dueAt, b.dueAt) })
	for len(v.queue) > 0 && v.runningCount < core.QueueVerify.CountWorkers(c.context.Config.CoreCount) {
		first := v.queue[0]
		// The tail is verified as it arrives, so that the last batch is small.
		isTail := first.state.awaitedCount < tailChunkCount
		if first.dueAt > c.context.Now && len(v.queue) < maxBatchChunks && !isTail {
			v.timer = c.context.After(first.dueAt-c.context.Now, c.startVerification)
			return
		}
		var batch []arrival
		v.queue = slices.DeleteFunc(v.queue, func(queued arrival) bool {
			isTaken := queued.state == first.state && len(batch) < maxBatchChunks
			if isTaken {
				batch = append(batch, queued)
			}
			return isTaken
		})
		c.verifyBatch(first.state, batch)
	}
}

func (c *Confirmer) verifyBatch(state *roundState, batch []arrival) {
	job := &core.VerifyJob{Queue: core.QueueVerify, Header: state.header, Chunks: make([]round.Chunk, len(batch))}
	for index, queued := range batch {
		job.Chunks[index] = queued.chunk
	}
	c.verifier.runningCount++
	c.context.StartJob(job, func() {
		c.verifier.runningCount--
		for index, queued := range batch {
			if job.Verified[index].IsZero() {
				c.rejectArrival(queued)
			}
		}
		c.addChunks(state, slices.DeleteFunc(job.Verified, commitment.VerifiedChunk.IsZero))
		c.startVerification()
	})
}

func (c *Confirmer) rejectArrival(rejected arrival) {
	state, target := rejected.state, rejected.target
	c.context.Peers.Ban(rejected.sender.ID, fmt.Sprintf("column %d of round %d does not match the commitment", target.column, state.header.Number))
	if !target.isVerified() {
		target.hasArrived = false
		state.awaitedCount++
		// A source whose copy was dropped as a duplicate will not send it again.
		target.fetch.announcers = slices.DeleteFunc(target.fetch.announcers, func(peer *core.Peer) bool {
			return slices.Contains(target.fetch.tried, peer)
		})
		target.fetch.nextWatchAt = 0
		c.requestReview(state)
	}
}

// addChunks takes verified chunks, of any whole stripes, into a round.
func (c *Confirmer) addChunks(state *roundState, chunks []commitment.VerifiedChunk) {
	if state.isEvicted {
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
	c.commitProgress(state)
}

func (c *Confirmer) addChunk(state *roundState, target *chunkState, verified commitment.VerifiedChunk) {
	if !target.hasArrived {
		c.markArrived(state, target, nil)
	}
	target.verified = verified
	c.forwardChunk(state, target)
	target.fetch = fetchState{}
	c.countStripeChunk(state, target.stripe)
	if !slices.ContainsFunc(state.columns[target.column], func(chunk chunkState) bool { return !chunk.isVerified() }) {
		state.complete.Add(target.column)
		c.gossipRebuiltColumn(state, target.column)
	}
}
