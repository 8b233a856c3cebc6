package headers

import (
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const (
	// maxQueuedHeaders bounds the headers that wait for the store. Backfill
	// fetches a dropped one again.
	maxQueuedHeaders = 2048
	// maxReportedVariants bounds the memory of evidence already spread.
	maxReportedVariants = 4096
	recentHeaderCount   = 16
	// parentFetchCount is the number of members asked for a missing parent variant.
	parentFetchCount = 3
)

// recorder stores verified headers and compares them with the stored ones, one
// batch at a time.
type recorder struct {
	queue []*round.Header
	// known holds the headers that are queued or in the current batch.
	known     map[round.ID]bool
	isRunning bool
	waiters   []func()
	// reported holds the variants that an EquivocationDetected notice named.
	reported map[round.ID]bool
	// recent holds the latest headers, so that a conflict with a round that is being
	// confirmed is found in the step in which the second header arrives.
	recent []*round.Header
}

func (s *Syncer) recordHeader(header *round.Header) {
	if header.Number >= s.GetFloorRound() {
		s.compareWithRecent(header)
		s.EnqueueHeader(header)
	}
}

// compareWithRecent looks for equivocation in the newest term, without the store.
func (s *Syncer) compareWithRecent(header *round.Header) {
	r, newest := &s.recorder, s.context.NewestHeader
	if newest == nil || header.Term != newest.Term || header.Number+recentHeaderCount < newest.Number ||
		hasVariant(r.recent, header.Hash) || s.context.Config.IsKeyRevoked(header.Term.Configuration) {
		return
	}
	// The store bounds the further variants of a round, and so the evidence that spreads.
	if first := findConflict(r.recent, header); first != nil && !s.isEquivocated[header.Number] {
		s.reportEquivocation(EquivocationDetected{First: first, Second: header})
	}
	r.recent = core.AppendBounded(r.recent, recentHeaderCount, header)
}

// inspectStoredRound restores isEquivocated after a start.
func (s *Syncer) inspectStoredRound(stored store.Round) {
	if stored.IsEquivocated() {
		s.isEquivocated[stored.Number] = true
	}
}

// EnqueueHeader stores a verified header unless its round is active, and checks it for an equivocation.
func (s *Syncer) EnqueueHeader(header *round.Header) {
	r := &s.recorder
	if r.known[header.ID] || len(r.queue) >= maxQueuedHeaders {
		return
	}
	r.known[header.ID] = true
	r.queue = append(r.queue, header)
	if !r.isRunning {
		r.isRunning = true
		// The delay lets the confirmation component activate the round first.
		s.context.After(0, s.recordBatch)
	}
}

// waitUntilRecorded calls callback when the headers queued so far are processed.
func (s *Syncer) waitUntilRecorded(callback func()) {
	if s.recorder.isRunning {
		s.recorder.waiters = append(s.recorder.waiters, callback)
	} else {
		callback()
	}
}

func (s *Syncer) recordBatch() {
	// A stored header can be sampled, so it waits while the custody count is likely
	// to rise. A node without a registry stays provisional, and must not wait.
	if c := s.context; c.CustodyState.IsProvisional() && c.MemberCount > 0 {
		s.context.After(catchUpPeriod, s.recordBatch)
		return
	}
	r := &s.recorder
	job, waiters := &compareJob{isUnanchored: s.listUnanchored(r.queue), headers: r.queue}, r.waiters
	job.recoveryVersion = max(s.context.Config.BaseVersion, s.context.Config.LaunchVersion)
	r.queue, r.waiters = nil, nil
	finishBatch := func(error) {
		s.updateParentSearches(job.orphans, job.headers)
		for _, header := range job.headers {
			delete(r.known, header.ID)
		}
		r.isRunning = len(r.queue)+len(r.waiters) > 0
		if r.isRunning {
			s.context.After(0, s.recordBatch)
		}
		for _, waiter := range waiters {
			s.context.After(0, waiter)
		}
	}
	s.context.StartJob(job, func() {
		for _, number := range job.reconfigured {
			delete(s.isEquivocated, number)
		}
		for _, conflict := range job.conflicts {
			s.reportEquivocation(conflict)
		}
		s.requestProof(job.unproven)
		if job.contested > 0 {
			s.context.Notify(SettledRoundContested{Number: job.contested})
		}
		var batches []store.Batch
		for _, header := range job.unstored {
			if !s.context.ActiveRounds[header.ID] {
				batches = append(batches, s.context.NewHeaderBatch(header))
			}
		}
		if len(batches) == 0 {
			finishBatch(nil)
			return
		}
		s.context.Commit(core.QueueBackground, batches, finishBatch)
	})
}
