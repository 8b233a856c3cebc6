package fetch

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// A further worker starts a batch only if it has this many due chunks for each
// running one, because a batch has the fixed cost of more than two chunks.
const dueChunksPerWorker = 3

// After a batch of a live round, a member holds due chunks for holdRatio times the fixed part of that
// batch's duration, which includes the wait for a core. A slow or shared CPU so gets fewer, larger batches.
// See journal/decisions/batch-spacing.md.
const (
	holdRatio   = 8
	maxHoldTime = 60 * time.Millisecond
	// FixedCostCells is the number of cells that cost as much as the fixed part of a batch.
	FixedCostCells = 24
	// A longer batch moves GetBatchTime by 1/riseDivisor of the difference, and a shorter one by
	// 1/fallDivisor. It so keeps the level of a round's busy part until the next round.
	riseDivisor, fallDivisor = 4, 16
)

// Arrival is chunks of one round from one sender that await verification.
type Arrival struct {
	Header *round.Header
	// Chunks is not empty.
	Chunks []round.Chunk
	Sender identity.NodeID
	// DueAt is when verification must start. Until then the chunks wait for a
	// larger and cheaper batch.
	DueAt time.Duration
	// OnFinished receives the verified chunks, or nil after the sender was banned.
	OnFinished func([]commitment.VerifiedChunk)
}

// Verifier batches arrivals for the workers of one job queue.
type Verifier struct {
	context                         *core.Context
	jobQueue                        core.Queue
	fullBatchChunks, maxBatchChunks int
	// queue is ordered by DueAt.
	queue        []*Arrival
	runningCount int
	timer        *core.Timer
	// Until heldUntil, only a flush or a full batch starts.
	heldUntil time.Duration
	batchTime time.Duration
}

// flushTime is the DueAt of arrivals that start on any free worker.
const flushTime time.Duration = -1

// NewVerifier returns an idle verifier. It starts a batch of fullBatchChunks before any is due, which
// bounds how late an invalid chunk is noticed. maxBatchChunks bounds how long a batch blocks a worker.
func NewVerifier(context *core.Context, jobQueue core.Queue, fullBatchChunks, maxBatchChunks int) *Verifier {
	return &Verifier{context: context, jobQueue: jobQueue, fullBatchChunks: fullBatchChunks, maxBatchChunks: maxBatchChunks}
}

// Add queues arrival.
func (v *Verifier) Add(arrival *Arrival) {
	arrival.DueAt = max(0, arrival.DueAt)
	index, _ := slices.BinarySearchFunc(v.queue, arrival.DueAt+1, func(queued *Arrival, at time.Duration) int { return cmp.Compare(queued.DueAt, at) })
	v.queue = slices.Insert(v.queue, index, arrival)
	v.startBatches()
}

// Expedite moves the DueAt of each queued arrival of a round forward to getDueTime's result.
func (v *Verifier) Expedite(id round.ID, getDueTime func(*Arrival) time.Duration) {
	for _, queued := range v.queue {
		if queued.Header.ID == id {
			queued.DueAt = min(queued.DueAt, getDueTime(queued))
		}
	}
	slices.SortStableFunc(v.queue, func(a, b *Arrival) int { return cmp.Compare(a.DueAt, b.DueAt) })
	v.startBatches()
}

// Flush verifies the queued arrivals of a round on any free worker, however few they are.
func (v *Verifier) Flush(id round.ID) {
	v.Expedite(id, func(*Arrival) time.Duration { return flushTime })
}

// CountQueuedCells returns the number of cells whose verification has not started.
func (v *Verifier) CountQueuedCells() (count int) {
	for _, queued := range v.queue {
		count += countCells(queued.Chunks)
	}
	return count
}

// GetBatchTime returns the moving average of the fixed part of a batch's duration, which includes the wait for a core.
func (v *Verifier) GetBatchTime() time.Duration { return v.batchTime }

// startBatches starts batches while one is due and a worker is free.
func (v *Verifier) startBatches() {
	v.timer.Stop()
	workerCount, now := v.jobQueue.CountWorkers(v.context.Config.CoreCount), v.context.Now
	for len(v.queue) > 0 && v.runningCount < workerCount {
		dueCount, dueChunkCount, chunkCount := 0, 0, 0
		for _, queued := range v.queue {
			chunkCount += len(queued.Chunks)
			if queued.DueAt <= now {
				dueCount, dueChunkCount = dueCount+1, chunkCount
			}
		}
		isDue := dueCount > 0 && dueChunkCount >= dueChunksPerWorker*v.runningCount
		switch {
		case isDue && now < v.heldUntil && v.queue[0].DueAt != flushTime && chunkCount < v.fullBatchChunks:
			v.timer = v.context.After(v.heldUntil-now, v.startBatches)
			return
		case v.queue[0].DueAt == flushTime || isDue && v.runningCount == 0:
			v.startBatch(v.maxBatchChunks)
		case isDue:
			v.startBatch(min(v.maxBatchChunks, dueChunkCount))
		case chunkCount >= v.fullBatchChunks && 2*v.runningCount < workerCount:
			v.startBatch(v.maxBatchChunks) // Half of the workers stay free for due chunks.
		default:
			if dueCount < len(v.queue) {
				v.timer = v.context.After(v.queue[dueCount].DueAt-now, v.startBatches)
			}
			return
		}
	}
}

// startBatch verifies the first arrival, and others of its round up to chunkLimit.
func (v *Verifier) startBatch(chunkLimit int) {
	job := &core.VerifyJob{Queue: v.jobQueue, Header: v.queue[0].Header}
	var batch []*Arrival
	v.queue = slices.DeleteFunc(v.queue, func(queued *Arrival) bool {
		isTaken := queued.Header.ID == job.Header.ID && len(job.Chunks) < chunkLimit
		if isTaken {
			batch, job.Chunks = append(batch, queued), append(job.Chunks, queued.Chunks...)
		}
		return isTaken
	})
	v.runningCount++
	startedAt := v.context.Now
	v.context.StartJob(job, func() {
		v.runningCount--
		fixedTime := (v.context.Now - startedAt) * FixedCostCells / time.Duration(FixedCostCells+countCells(job.Chunks))
		v.batchTime += max((fixedTime-v.batchTime)/riseDivisor, (fixedTime-v.batchTime)/fallDivisor)
		v.heldUntil = v.context.Now + v.getHoldTime(fixedTime)
		remaining := job.Verified
		for _, arrival := range batch {
			verified := slices.Clone(remaining[:len(arrival.Chunks)])
			remaining = remaining[len(verified):]
			if slices.ContainsFunc(verified, commitment.VerifiedChunk.IsZero) {
				v.BanSender(arrival.Sender, arrival.Chunks[0])
				verified = nil
			}
			arrival.OnFinished(verified)
		}
		v.startBatches()
	})
}

// getHoldTime is 0 on a node that can rebuild, whose chunks most members await.
func (v *Verifier) getHoldTime(fixedTime time.Duration) time.Duration {
	if v.jobQueue != core.QueueVerify || v.context.Custody.GetCurrentCount() >= round.DataColumnCount {
		return 0
	}
	return min(maxHoldTime, holdRatio*fixedTime)
}

func countCells(chunks []round.Chunk) (count int) {
	for _, chunk := range chunks {
		count += chunk.Rows.Count
	}
	return count
}

// BanSender bans the sender of a chunk that does not match its header.
func (v *Verifier) BanSender(sender identity.NodeID, chunk round.Chunk) {
	v.context.Peers.Ban(sender, fmt.Sprintf("column %d of round %d does not match the commitment", chunk.Column, chunk.Round.Number))
}
