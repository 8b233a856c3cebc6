package publishing

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/backpressure"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// A round is signed twice the usual time of storing it ahead of its release, within these bounds.
	minSigningLead, maxSigningLead = 50 * time.Millisecond, 250 * time.Millisecond
	// maxTakeoverDelay lets the previous publisher's submitters, who poll every second,
	// reach the first round after a failover.
	maxTakeoverDelay = 1500 * time.Millisecond
	// encodingLeadFactor is the margin on the time to encode a full round. Rows are
	// packed no earlier, so that most submissions arrive before the round is shared out.
	encodingLeadFactor = 3
	// maxPipelineTime bounds how long after an undecided round's release others may come to require
	// it. A stalled round is given up only in favor of one that does not, and its dependents are wasted.
	maxPipelineTime = 6 * time.Second
	// minLateBytes of a round stay free until the cutoff, for the submissions that arrive while it is encoded.
	minLateBytes = round.RowPayloadBytes / 2
)

// producer makes the rounds of one term.
type producer struct {
	context   *core.Context
	queue     *queue
	follower  *follower
	encoders  *encoderPool
	summaries SummarySource
	lastRound round.Number
	term      round.Term
	startedAt time.Duration
	// firstReleaseDeadline bounds postponeFirstRound. It is 0 once a draft has been closed.
	firstReleaseDeadline time.Duration
	isStopped            bool
	window               *backpressure.Window
	pacer                *pacer
	// tip is the newest signed round, or the term's parent.
	tip round.ID
	// open takes submissions. closed, if not nil, is the round before it.
	open, closed *draft
	timer        *core.Timer

	// pendingStepCount counts the release and the commit of tip until they are done.
	pendingStepCount        int
	assemblyTime, storeTime durationEstimate
	// rounds holds the signed rounds that are undecided, or that CertifiedAncestors covers.
	rounds []*signedRound
	// undecidedKeys holds those of the signed rounds that no checkpoint has decided.
	undecidedKeys []*keyRound
}

func newProducer(owner *Publisher, grant core.TermStarted) *producer {
	context := owner.context
	p := &producer{
		context: context, queue: owner.queue, encoders: owner.encoders, lastRound: owner.lastRound, term: grant.Term,
		follower: owner.follower, summaries: owner.summaries, startedAt: context.Now,
		window: backpressure.NewWindow(context), pacer: newPacer(context),
	}
	delay := max(p.getClosingLead(), owner.notBefore-context.Now)
	if parent, interval := grant.Parent, context.Config.Interval; parent != nil {
		if !parent.Term.IsZero() && parent.Term.Publisher != grant.Term.Publisher {
			delay = max(delay, p.getClosingLead()+min(maxTakeoverDelay, interval/4))
		}
		// The parent's release time is in the future if a clock is wrong.
		p.tip, delay = parent.ID, max(delay, min(interval, parent.ReleasedAt.Add(interval).Sub(context.Wall)))
	}
	p.open, p.queue.committedRound, p.queue.isRepeating = newDraft(context.Now+delay), p.tip.Number, false
	p.firstReleaseDeadline = context.Now + context.Config.Interval/2
	return p
}

func (p *producer) getSigningLead() time.Duration {
	return min(max(2*p.storeTime.median, minSigningLead), maxSigningLead, p.context.Config.Interval/4)
}

func (p *producer) getClosingLead() time.Duration {
	return p.getSigningLead() + min(p.encoders.singleRow.median*5/4+minSigningLead/5, p.context.Config.Interval)
}

func (p *producer) getPackingLead() time.Duration {
	encodingTime := p.encoders.getRoundTime(p.window.GetRowLimit())
	return p.getClosingLead() + max(encodingLeadFactor*encodingTime, p.context.Config.Interval/4)
}

// advance takes every step that is due, and sets the timer for the next one.
func (p *producer) advance() {
	if p.follower.isCurrent(p.term) && !p.isStopped {
		p.follower.reconcileTables()
		p.queue.dropRevoked(p.follower.tokens.GetTable()) // This comes second, so that it spares what the chain already has.
	}
	p.timer.Stop()
	now := p.context.Now
	var wakeAt time.Duration
	isDue := func(at time.Duration) bool {
		if at > now && (wakeAt == 0 || at < wakeAt) {
			wakeAt = at
		}
		return at <= now
	}
	for !p.isStopped && (p.lastRound == 0 || p.tip.Number < p.lastRound) {
		if len(p.open.pieces) == 0 && (p.closed == nil || p.closed.summary == nil) {
			p.open.setSummary(p.summaries.GetSummary())
		}
		switch {
		case p.closed != nil && p.closed.encodingJobCount == 0 && p.pendingStepCount == 0 &&
			isDue(p.closed.releaseAt-p.getSigningLead()):
			p.signRound()
		case p.closed == nil && isDue(p.open.releaseAt-p.getClosingLead()) && p.passPacer(isDue):
			if !p.postponeFirstRound() {
				p.closeDraft()
			}
		case isDue(p.open.releaseAt-p.getPackingLead()) && p.packBatch():
		default:
			if wakeAt > 0 {
				p.timer = p.context.After(wakeAt-now, p.advance)
			}
			return
		}
	}
}

// passPacer reports whether the pacer lets the open draft close, which is due.
// A draft that it delays stays open for submissions, and gets a later release time.
func (p *producer) passPacer(isDue func(time.Duration) bool) bool {
	isDelayed := !isDue(p.pacer.getEarliestRelease() - p.getClosingLead())
	if isDelayed || p.context.IsReleaseDelayed {
		p.open.releaseAt = p.context.Now + p.getClosingLead()
	}
	p.pacer.setDelayed(isDelayed)
	return !isDelayed
}

// postponeFirstRound delays the term's first release, and reports whether it did, while
// the chain is being read or the queued rows cannot be encoded in time. Later drafts
// are open for a whole interval.
func (p *producer) postponeFirstRound() bool {
	if p.open.releaseAt >= p.firstReleaseDeadline {
		return false
	}
	var queuedBytes int64
	for queued := range p.queue.listSubmissions() {
		queuedBytes += queued.Length + int64(queued.getOverheadBytes(0, queued.Length))
	}
	rowCount := p.countEncodableRows()
	isComplete := rowCount >= p.window.GetRowLimit() ||
		queuedBytes+MaxOverheadBytes <= int64(rowCount)*round.RowPayloadBytes
	if isComplete && p.follower.isCurrent(p.term) {
		return false
	}
	delay := max(minSigningLead, maxBatchRows*p.encoders.getBatchedRowTime()/2)
	p.open.releaseAt = min(p.firstReleaseDeadline, p.context.Now+p.getClosingLead()+delay)
	return true
}

// countBatchRows returns the size of a batch that ends before the open draft is signed.
func (p *producer) countBatchRows() int {
	return p.encoders.countBatchRows(p.open.releaseAt - p.getSigningLead() - p.context.Now)
}

// newStartRule returns the test of whether an entry of a namespace may start in the open draft.
func (p *producer) newStartRule() func(*namespace) bool {
	oldestReleaseAt := cmp.Or(p.closed, p.open).releaseAt
	if oldest := p.findUndecidedRound(); oldest != nil {
		oldestReleaseAt = oldest.releaseAt
	}
	mayPipeline := p.open.releaseAt-oldestReleaseAt <= maxPipelineTime
	return func(owner *namespace) bool {
		return mayPipeline || !owner.submissions[0].isUndecided() && (p.closed == nil || p.closed.usedBytes[owner.name] == 0)
	}
}

// packBatch gives an idle worker whole rows of the open draft, and reports whether
// there were any. The last row stays free for late submissions and the index.
func (p *producer) packBatch() bool {
	target, rowLimit := p.open, p.window.GetRowLimit()
	if p.encoders.countIdleWorkers() <= 0 || len(target.rows) >= rowLimit-1 || !p.follower.isCurrent(p.term) {
		return false
	}
	capacityBytes := rowLimit * round.RowPayloadBytes
	capacityBytes -= p.getReservedBytes(target, capacityBytes)
	planned := target.planPieces(p.queue, p.newStartRule(), capacityBytes)
	dataBytes, overheadBytes := target.countPlannedBytes(planned)
	if overheadBytes > round.RowPayloadBytes-minLateBytes { // The index would fill the last row.
		planned = target.planPieces(p.queue, p.newStartRule(), capacityBytes-minLateBytes)
		dataBytes, _ = target.countPlannedBytes(planned)
	}
	rowCount := min(dataBytes/round.RowPayloadBytes, rowLimit-1, len(target.rows)+p.countBatchRows())
	if rowCount == len(target.rows) {
		return false
	}
	target.packPieces(planned, rowCount*round.RowPayloadBytes)
	p.startEncoding(target, rowCount-len(target.rows))
	return true
}

// countEncodableRows returns the size that the idle workers can give the open draft in
// time. That is at least one further row, and covers the index of the packed entries and minLateBytes.
func (p *producer) countEncodableRows() int {
	rowCount := len(p.open.rows) + max(1, p.encoders.countIdleWorkers())*p.countBatchRows()
	rowCount = max(rowCount, round.CountRows(p.open.dataBytes+p.open.overheadBytes+minLateBytes))
	return max(min(rowCount, p.window.GetRowLimit()), len(p.open.rows)+1)
}

// getReservedBytes returns how much of capacityBytes the trailer of target needs besides its pieces' overhead.
func (p *producer) getReservedBytes(target *draft, capacityBytes int) int {
	return min(round.IndexPrefixBytes+p.queue.retries.renewals.getReservedBytes(capacityBytes), max(0, capacityBytes-target.dataBytes-target.overheadBytes))
}

// encodeLastRows completes the draft of the round after tip, with up to renewalBytes of renewals.
func (p *producer) encodeLastRows(target *draft, renewalBytes int) {
	number := p.tip.Number + 1
	target.encodeTrailer(number, p.queue.retries.renewals.takeRuns(number, p.queue.committedRound, renewalBytes, p.queue.retries.clock.now))
	rowCount := round.CountRows(target.dataBytes + len(target.trailer))
	for workerCount := max(1, p.encoders.countIdleWorkers()); len(target.rows) < rowCount; workerCount-- {
		p.startEncoding(target, (rowCount-len(target.rows)+workerCount-1)/workerCount)
	}
}

// closeDraft packs the last rows of the open draft. It stays empty while the chain is being read.
func (p *producer) closeDraft() {
	target := p.open
	if p.follower.isCurrent(p.term) || len(target.pieces) > 0 {
		capacityBytes := p.countEncodableRows() * round.RowPayloadBytes
		reservedBytes := p.getReservedBytes(target, capacityBytes)
		target.packPieces(target.planPieces(p.queue, p.newStartRule(), capacityBytes-reservedBytes), capacityBytes)
		p.encodeLastRows(target, reservedBytes-round.IndexPrefixBytes)
	} else {
		target.setSummary(nil)
	}
	p.firstReleaseDeadline = 0
	p.queue.closedRoundCount++
	for _, owner := range p.queue.namespaces {
		if usedBytes := target.usedBytes[owner.name]; usedBytes > 0 {
			owner.lastRound, owner.lastRoundBytes = p.queue.closedRoundCount, usedBytes
		}
	}
	p.closed, p.open = target, newDraft(target.releaseAt+p.context.Config.Interval)
}

// startEncoding encodes the next rowCount rows of target in one job.
func (p *producer) startEncoding(target *draft, rowCount int) {
	rows := round.RowRange{First: len(target.rows), Count: rowCount}
	job := p.encoders.newJob(target, rows)
	target.rows = slices.Grow(target.rows, rowCount)[:rows.End()]
	target.encodingJobCount++
	p.encoders.startTask(job.encodeRows, rowCount, func(err error) {
		target.encodingJobCount--
		copy(target.rows[rows.First:], job.rows)
		switch {
		case err == nil || p.isStopped || target != p.open && target != p.closed:
		case job.unreadable != nil:
			p.discardDrafts(0)
			p.queue.dropSubmissions(func(queued *submission) error {
				if queued != job.unreadable {
					return nil
				}
				return fmt.Errorf("%w: %w", errUnreadable, err)
			})
		default:
			p.discardDrafts(p.context.Config.Interval + p.getPackingLead())
			p.context.Notify(EncodingFailed{Err: err})
		}
		p.advance()
	})
}

// discardDrafts starts the next round again, for a release after at least minDelay.
func (p *producer) discardDrafts(minDelay time.Duration) {
	p.closed, p.open = nil, newDraft(max(cmp.Or(p.closed, p.open).releaseAt, p.context.Now+minDelay))
	for queued := range p.queue.listSubmissions() {
		queued.packedBytes = queued.signedBytes
	}
	p.queue.checkedTokens = nil
}
