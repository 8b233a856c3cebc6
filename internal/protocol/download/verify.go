package download

import (
	"fmt"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/commitment"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// maxVerifyBytes ends a verification job, so that other jobs of its queue get a turn.
const maxVerifyBytes = 1 << 20

// verifier batches the columns that arrive while its jobs run.
type verifier struct {
	queue        core.Queue
	waiting      []*transfer
	runningCount int
}

// verifyJob verifies several rounds, with one batch for each.
type verifyJob struct {
	queue  core.Queue
	rounds []*core.VerifyJob
}

func (j *verifyJob) GetQueue() core.Queue { return j.queue }

func (j *verifyJob) Run(resources core.Resources) {
	for _, job := range j.rounds {
		job.Run(resources)
	}
}

func (d *Downloader) verifyTransfer(received *transfer) {
	verifier := &d.verifiers[1]
	if received.fetch.Priority != PriorityBackground {
		verifier = &d.verifiers[0]
	}
	verifier.waiting = append(verifier.waiting, received)
	d.startVerification(verifier)
}

func (d *Downloader) startVerification(v *verifier) {
	if len(v.waiting) == 0 || v.runningCount >= v.queue.CountWorkers(d.context.Config.CoreCount) {
		return
	}
	job := &verifyJob{queue: v.queue}
	// groups[i] holds the transfers whose chunks are in job.rounds[i].
	var groups [][]*transfer
	for jobBytes := 0; len(v.waiting) > 0 && jobBytes < maxVerifyBytes; {
		fetch, batch := v.waiting[0].fetch, &core.VerifyJob{Header: v.waiting[0].fetch.Header}
		var group []*transfer
		v.waiting = slices.DeleteFunc(v.waiting, func(t *transfer) bool {
			if t.fetch != fetch || jobBytes >= maxVerifyBytes {
				return false
			}
			group, batch.Chunks = append(group, t), append(batch.Chunks, t.chunks...)
			jobBytes += d.getTransferBytes(fetch)
			return true
		})
		groups, job.rounds = append(groups, group), append(job.rounds, batch)
	}
	v.runningCount++
	d.context.StartJob(job, func() {
		v.runningCount--
		for index, group := range groups {
			verified := job.rounds[index].Verified
			for _, transfer := range group {
				chunkCount := len(transfer.chunks)
				d.deliverColumn(transfer, verified[:chunkCount:chunkCount])
				verified = verified[chunkCount:]
			}
		}
		d.startVerification(v)
		d.scheduleRequests(0)
	})
}

func (d *Downloader) deliverColumn(delivered *transfer, chunks []commitment.VerifiedChunk) {
	fetch := delivered.fetch
	d.window.unverifiedBytes -= d.getTransferBytes(fetch)
	if slices.ContainsFunc(chunks, commitment.VerifiedChunk.IsZero) {
		d.context.Peers.Ban(delivered.source, fmt.Sprintf("column %d of round %d does not match its commitments", delivered.column, fetch.Header.Number))
		d.retryTransfer(delivered)
		return
	}
	if delivered.isDone {
		return
	}
	d.endTransfer(delivered)
	fetch.obtainedCount++
	fetch.OnColumn(delivered.column, chunks)
	d.finishIfComplete(fetch)
}
