package confirmation

import (
	"cmp"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/commitment"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/round"
)

const (
	// A chunk that no peer awaits is held back for a larger, cheaper batch: a kept
	// chunk for keptBatchDelay, a sample for sampleBatchDelay.
	keptBatchDelay   = 100 * time.Millisecond
	sampleBatchDelay = 200 * time.Millisecond
	// deliveryLeadTime is how long before its first delivery a chunk is verified.
	deliveryLeadTime = 25 * time.Millisecond
	// maxBatchChunks bounds how long a batch blocks a worker.
	maxBatchChunks = 12
	// tailChunkCount is the number of a round's last chunks that are never held back.
	tailChunkCount = 3
	// A further worker starts a batch only if it has this many due chunks for each
	// running one, because a batch has the fixed cost of more than two chunks.
	dueChunksPerWorker = 3
)

// verifier batches arrivals for the driver's verification workers.
type verifier struct {
	queue        []arrival
	runningCount int
	timer        *core.Timer
}

func (c *Confirmer) queueArrival(received arrival) {
	received.dueAt = c.context.Now + sampleBatchDelay
	if received.state.getKeptColumns().Has(received.target.column) {
		received.dueAt = c.context.Now + keptBatchDelay
	}
	received.updateDueTime()
	c.verifier.queue = append(c.verifier.queue, received)
	c.startVerification()
}

// updateDueTime moves dueAt forward to when a peer needs the chunk.
func (a *arrival) updateDueTime() {
	if len(a.target.watchers) > 0 {
		a.dueAt = 0
	}
	for _, pending := range a.target.deliveries {
		a.dueAt = min(a.dueAt, pending.notBefore-deliveryLeadTime)
	}
}

// expediteArrivals verifies earlier the queued chunks for which peers have asked since they arrived.
func (c *Confirmer) expediteArrivals() {
	for index := range c.verifier.queue {
		c.verifier.queue[index].updateDueTime()
	}
	c.startVerification()
}

// startVerification starts batches while one is due and a worker is free.
func (c *Confirmer) startVerification() {
	v := &c.verifier
	v.timer.Stop()
	slices.SortStableFunc(v.queue, func(a, b arrival) int { return cmp.Compare(a.dueAt, b.dueAt) })
	workerCount := core.QueueVerify.CountWorkers(c.context.Config.CoreCount)
	for len(v.queue) > 0 && v.runningCount < workerCount {
		state := v.queue[0].state
		dueCount, _ := slices.BinarySearchFunc(v.queue, c.context.Now+1, func(queued arrival, at time.Duration) int {
			return cmp.Compare(queued.dueAt, at)
		})
		// The tail is verified as it arrives, so that the last batch is small.
		isTail := state.awaitedCount < tailChunkCount
		isDue := dueCount > 0 && dueCount >= dueChunksPerWorker*v.runningCount
		// Batches that are full but not due leave half of the workers free.
		isFull := len(v.queue) >= maxBatchChunks && 2*v.runningCount < workerCount
		if !isTail && !isDue && !isFull {
			if dueCount < len(v.queue) {
				v.timer = c.context.After(v.queue[dueCount].dueAt-c.context.Now, c.startVerification)
			}
			return
		}
		limit := maxBatchChunks
		if isDue && !isTail && v.runningCount > 0 {
			limit = min(limit, dueCount)
		}
		c.verifyBatch(state, v.takeBatch(state, limit))
	}
}

// takeBatch removes the first limit arrivals of one round from the queue.
func (v *verifier) takeBatch(state *roundState, limit int) []arrival {
	var batch []arrival
	v.queue = slices.DeleteFunc(v.queue, func(queued arrival) bool {
		isTaken := queued.state == state && len(batch) < limit
		if isTaken {
			batch = append(batch, queued)
		}
		return isTaken
	})
	return batch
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
