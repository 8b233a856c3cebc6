package audit

import (
	"cmp"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/coverage"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const (
	// pingTimeout follows the timeout of a request. It tells a silent custodian from one that is down.
	pingTimeout = 3 * time.Second
	// searchRoundCount is how many rounds one job lists to find one with rows.
	searchRoundCount = 256
	// oldRoundRatio makes the first 1/oldRoundRatio of the auditable rounds the oldest.
	oldRoundRatio = 16
)

// check is one spot check in progress.
type check struct {
	custodian   *membership.Record
	header      *round.Header
	cell        coverage.Cell
	hasRedialed bool
}

// headerJob reads the header of the accepted round with rows that is nearest to
// start. An unaccepted round may have been withheld, which no custodian answers for.
type headerJob struct {
	first, last, start round.Number
	header             *round.Header
}

func (*headerJob) GetQueue() core.Queue { return core.QueueRead }

// Run leaves header nil after a store error, which the scrub finds and repairs.
func (j *headerJob) Run(resources core.Resources) {
	const radius = searchRoundCount / 2
	rounds, _ := resources.Store.ListRounds(max(j.first+radius, j.start)-radius, min(j.last, j.start+radius))
	rounds = slices.DeleteFunc(rounds, func(stored store.Round) bool {
		return len(stored.Variants) != 1 || !stored.Variants[0].IsAccepted || stored.Variants[0].RowCount == 0
	})
	if len(rounds) == 0 {
		return
	}
	getDistance := func(stored store.Round) uint64 { return max(stored.Number, j.start) - min(stored.Number, j.start) }
	nearest := slices.MinFunc(rounds, func(a, b store.Round) int { return cmp.Compare(getDistance(a), getDistance(b)) })
	j.header, _ = resources.Store.ReadHeader(round.ID{Number: nearest.Number, Hash: nearest.Variants[0].Hash})
}

// IsChecking reports whether a spot check of a round is in progress.
func (a *Auditor) IsChecking(number round.Number) bool {
	return a.running != nil && a.running.cell.Round == number
}

func (a *Auditor) startCheck() {
	if a.next == nil {
		a.next = a.selectCustodian()
	}
	if a.next == nil || a.creditBytes < float64(a.getCostBytes(a.next.NodeID)) {
		return
	}
	custodian := a.context.Directory.GetRecord(a.next.NodeID)
	a.next = nil
	first, last := a.getAuditableRange()
	if custodian == nil || first > last {
		return
	}
	job := &headerJob{first: first, last: last, start: a.drawRound(custodian.NodeID, first, last)}
	a.running = &check{custodian: custodian}
	a.context.StartJob(job, func() {
		if job.header == nil {
			a.finishCheck(coverage.OutcomeNone)
			return
		}
		a.running.header, a.running.cell = job.header, coverage.DrawCell(a.random, custodian, job.header)
		a.requestCell()
	})
}

// drawRound returns a round from first to last for a check of the member id.
// Backfill goes from the newest round down, so a member that joined, lost its disk
// or prunes early lacks the oldest rounds. They get every second check.
func (a *Auditor) drawRound(id identity.NodeID, first, last round.Number) round.Number {
	lastOld := first + (last-first)/oldRoundRatio
	switch known := a.entries[id]; {
	case known == nil:
		if a.random.IntN(2) == 0 {
			last = lastOld
		}
	case known.failure.IsDataFailure() && known.cell.Round > 0:
		// A custodian that has only recent rounds must not clear its failure with those.
		last = max(first, min(last, known.cell.Round))
	case known.passCount%2 == 1:
		last = lastOld
	}
	return first + a.random.Uint64N(last-first+1)
}

func (a *Auditor) requestCell() {
	running := a.running
	if peers, id := a.context.Peers, running.custodian.NodeID; peers.Get(id) == nil && !peers.IsReachable(id) && !peers.IsBanned(id) {
		a.finishCheck(coverage.OutcomeNone) // The dial is in backoff, and its failure is recorded.
		return
	}
	a.chargeBytes(a.getCostBytes(running.custodian.NodeID))
	outcome := coverage.OutcomeNone
	a.engine.Start(&fetch.Request{
		Header: running.header, Columns: round.NewColumnSet(running.cell.Column), Rows: running.cell.GetRows(),
		Priority: fetch.PriorityRepair, IsRead: true, WorkTime: pingTimeout,
		ListSources: func(int, fetch.Sources) fetch.Sources { return fetch.NewSources(running.custodian) },
		OnColumn:    func([]commitment.VerifiedChunk) { outcome = coverage.OutcomePassed },
		OnRefusal:   func(status wire.ColumnStatus) { outcome = coverage.ClassifyReply(status, false) },
		OnFinished: func() {
			if outcome == coverage.OutcomeNone {
				a.finishUnansweredCheck()
			} else {
				a.finishCheck(outcome)
			}
		},
	})
}

// finishUnansweredCheck finishes a check that got no reply, with an outcome that names the cause.
func (a *Auditor) finishUnansweredCheck() {
	peers, id := a.context.Peers, a.running.custodian.NodeID
	switch peer, pingedAt := peers.Get(id), a.context.Now; {
	case peers.IsBanned(id):
		a.running.cell = coverage.Cell{}
		a.finishCheck(coverage.OutcomeInvalid)
	case peer != nil:
		peers.Ping(peer, nil)
		a.context.After(pingTimeout, func() {
			if peer.HeardAt > pingedAt {
				a.finishCheck(coverage.OutcomeSilent)
			} else {
				a.finishCheck(coverage.OutcomeUnreachable)
			}
		})
	case peers.HasFailedDial(id):
		a.finishCheck(coverage.OutcomeUnreachable)
	case a.running.hasRedialed:
		a.finishCheck(coverage.OutcomeSilent)
	default:
		// Nodes close idle connections, but one that closes the next too evades the
		// check. The delay outlasts the dial backoff after a disconnect.
		a.running.hasRedialed = true
		a.context.After(pingTimeout, a.requestCell)
	}
}

func (a *Auditor) finishCheck(outcome coverage.Outcome) {
	finished := a.running
	a.running = nil
	if first, _ := a.getAuditableRange(); outcome == coverage.OutcomeRefused && finished.cell.Round < first {
		return // The round may have expired during the check.
	}
	if outcome != coverage.OutcomeNone {
		a.status.CheckCounts[outcome]++
		a.recordOutcome(finished.custodian.NodeID, outcome, finished.cell)
	}
}
