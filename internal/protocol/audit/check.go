package audit

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/coverage"
	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

const (
	dialTimeout  = 20 * time.Second
	replyTimeout = 10 * time.Second
	// pingTimeout follows replyTimeout. It tells a silent custodian from one that is down.
	pingTimeout = 3 * time.Second
	// searchRoundCount is how many rounds one job lists to find one with rows.
	searchRoundCount = 256
	// oldRoundRatio makes the first 1/oldRoundRatio of the auditable rounds the oldest.
	oldRoundRatio = 16
)

type stage int

const (
	stageLocal stage = iota
	stageDialing
	stageRequested
)

// check is one spot check in progress.
type check struct {
	custodian *membership.Record
	stage     stage
	header    *round.Header
	cell      coverage.Cell
	requestID uint64
	// chunks holds the first chunk of the reply, if any.
	chunks      []round.Chunk
	hasRedialed bool
	timer       *core.Timer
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

// HasRequest reports whether requestID is that of the spot check in progress.
func (a *Auditor) HasRequest(requestID uint64) bool {
	return a.running != nil && a.running.requestID == requestID
}

func (a *Auditor) isAwaiting(peer identity.NodeID, expected stage) bool {
	return a.running != nil && a.running.stage == expected && a.running.custodian.NodeID == peer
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
		a.connectCustodian()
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

func (a *Auditor) connectCustodian() {
	peers, id := a.context.Peers, a.running.custodian.NodeID
	if peers.Get(id) != nil {
		a.sendRequest()
		return
	}
	peers.Connect(a.running.custodian)
	switch {
	case peers.IsBanned(id):
		a.running.cell = coverage.Cell{}
		a.finishCheck(coverage.OutcomeInvalid)
	case peers.IsDialing(id):
		a.chargeBytes(dialBytes)
		a.running.stage = stageDialing
		a.setTimeout(dialTimeout, func() { a.finishCheck(coverage.OutcomeUnreachable) })
	default:
		a.finishCheck(coverage.OutcomeNone) // The dial is in backoff, and its failure is recorded.
	}
}

func (a *Auditor) setTimeout(timeout time.Duration, callback func()) {
	a.running.timer.Stop()
	a.running.timer = a.context.After(timeout, callback)
}

func (a *Auditor) sendRequest() {
	running, id := a.running, a.running.custodian.NodeID
	a.chargeBytes(a.getCostBytes(id))
	running.stage, running.requestID, running.chunks = stageRequested, a.context.AllocateID(), nil
	a.context.Send(id, &wire.ColumnsRequest{
		RequestId: running.requestID, FirstRound: running.header.Number, RoundCount: 1, HeaderHash: running.header.Hash[:],
		Columns: round.NewColumnSet(running.cell.Column).Encode(), FirstRow: uint32(running.cell.Row), RowCount: 1,
	})
	a.setTimeout(replyTimeout, func() {
		pingedAt := a.context.Now
		a.context.Send(id, &wire.Ping{Nonce: running.requestID})
		a.setTimeout(pingTimeout, func() {
			a.context.Send(id, &wire.ColumnsCancel{RequestId: running.requestID})
			if peer := a.context.Peers.Get(id); peer != nil && peer.HeardAt > pingedAt {
				a.finishCheck(coverage.OutcomeSilent)
			} else {
				a.finishCheck(coverage.OutcomeUnreachable)
			}
		})
	})
}

// handleDisconnect repeats the request once, because nodes close idle
// connections. A custodian that closes the new one too evades the check.
func (a *Auditor) handleDisconnect() {
	if a.running.hasRedialed {
		a.finishCheck(coverage.OutcomeSilent)
		return
	}
	a.running.stage, a.running.hasRedialed = stageLocal, true
	a.setTimeout(pingTimeout, a.connectCustodian) // The delay outlasts the dial backoff after a disconnect.
}

func (a *Auditor) handleReply(message wire.Message) {
	switch message := message.(type) {
	case *wire.Chunk:
		if a.HasRequest(message.RequestId) && len(a.running.chunks) == 0 {
			a.status.ReceivedCellBytes += int64(len(message.Data))
			a.running.chunks = append(a.running.chunks, message.ToChunk())
		}
	case *wire.ColumnResult:
		if a.HasRequest(message.RequestId) {
			a.verifyReply(message.Status)
		}
	}
}

func (a *Auditor) verifyReply(status wire.ColumnStatus) {
	running := a.running
	running.stage = stageLocal
	running.timer.Stop()
	hasRequestedCell := slices.ContainsFunc(running.chunks, func(chunk round.Chunk) bool {
		return chunk.Round == running.header.ID && chunk.Column == running.cell.Column && chunk.Rows == running.cell.GetRows()
	})
	if !hasRequestedCell {
		a.finishCheck(coverage.ClassifyReply(status, false))
		return
	}
	job := &core.VerifyJob{Queue: core.QueueBackground, Header: running.header, Chunks: running.chunks}
	a.context.StartJob(job, func() {
		isValid := !job.Verified[0].IsZero()
		if !isValid {
			reason := fmt.Sprintf("cell of round %d, column %d does not match its commitment", running.cell.Round, running.cell.Column)
			a.context.Peers.Ban(running.custodian.NodeID, reason)
		}
		a.finishCheck(coverage.ClassifyReply(status, isValid))
	})
}

func (a *Auditor) finishCheck(outcome coverage.Outcome) {
	finished := a.running
	a.running = nil
	finished.timer.Stop()
	if first, _ := a.getAuditableRange(); outcome == coverage.OutcomeRefused && finished.cell.Round < first {
		return // The round may have expired during the check.
	}
	if outcome != coverage.OutcomeNone {
		a.status.CheckCounts[outcome]++
		a.recordOutcome(finished.custodian.NodeID, outcome, finished.cell)
	}
}
