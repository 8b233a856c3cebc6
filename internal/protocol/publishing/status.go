package publishing

import (
	"errors"
	"fmt"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
)

const stallCheckPeriod = time.Second

// Stall is the reason why a publisher with a term acknowledges nothing. It is empty if there is none.
type Stall string

// The stalls. Each of the last three concerns the oldest round that no checkpoint has decided.
const (
	StallDiskFailure    Stall = "disk_failure"
	StallEncoderFailure Stall = "encoder_failure"
	StallReadingChain   Stall = "reading_chain"
	StallNotSealed      Stall = "not_sealed"
	StallNotCertified   Stall = "not_certified"
	StallNotCommitted   Stall = "not_committed"
)

// Status describes a publisher's queue.
type Status struct {
	// IsReady is set while the publisher has a term and has read the chain.
	HasTerm, IsReady bool
	// RowLimit is the size to which back-pressure limits rounds, or 0 without a term.
	RowLimit    int
	QueuedCount int
	QueuedBytes int64
	// OldestQueuedFor is how long the oldest submission has been in this process's queue.
	OldestQueuedFor time.Duration
	// LastAcknowledgedRound is the newest counted round in which a submission ends, at any
	// publisher. Both fields are zero if there is none since RetryWindow before the start.
	LastAcknowledgedRound round.Number
	LastAcknowledgedAt    time.Time
	Stall                 Stall
	// StallDetail is a sentence that names no file.
	StallDetail string
	StalledFor  time.Duration
}

// localFailure is a run of failures of this publisher's disk or encoder.
type localFailure struct {
	stall           Stall
	err             error
	firstAt, lastAt time.Duration
}

// GetStatus returns the current status, which is zero before QueueOpened.
func (p *Publisher) GetStatus() Status {
	if p.queue == nil {
		return Status{}
	}
	status := Status{
		HasTerm: p.grant != nil, IsReady: p.isReady(),
		LastAcknowledgedRound: p.queue.lastAcknowledgedRound, LastAcknowledgedAt: p.queue.lastAcknowledgedAt,
	}
	status.QueuedCount, status.QueuedBytes = p.queue.submissionCount+len(p.queue.renewing), p.queue.queuedBytes
	for _, owner := range p.queue.namespaces {
		status.OldestQueuedFor = max(status.OldestQueuedFor, p.context.Now-owner.submissions[0].queuedAt)
	}
	if p.producer == nil {
		return status
	}
	status.RowLimit = p.producer.window.GetRowLimit()
	if stall, detail, since := p.findStall(); stall != "" {
		status.Stall, status.StallDetail, status.StalledFor = stall, detail, p.context.Now-since
	}
	return status
}

// ListProblems implements health.Reporter.
func (p *Publisher) ListProblems() []health.Problem {
	if p.producer == nil {
		return nil
	}
	return p.producer.pacer.listProblems()
}

func (p *Publisher) findStall() (_ Stall, detail string, since time.Duration) {
	if p.hasRecentFailure() {
		return p.failure.stall, fmt.Sprintf("Submissions fail: %v.", p.failure.err), p.failure.firstAt
	}
	isOverdue := func(at time.Duration) bool {
		return p.context.Now-at > max(p.context.Config.GetVerdictTimeout(), 2*p.context.RoundLatency)
	}
	if scan := p.follower.scan; scan != nil && isOverdue(p.producer.startedAt) {
		detail = fmt.Sprintf("The retry keys are being read from the chain, now at round %d.", scan.next.Number)
		if scan.lastFailure != nil {
			detail = fmt.Sprintf("The retry keys cannot be read from the chain: %v. "+
				"New data is refused until a node that has the round is started, or for up to %s.", scan.lastFailure, LossTimeout+RetryWindow)
		}
		return StallReadingChain, detail, p.producer.startedAt
	}
	if err := p.follower.checkLosses(lostRound.mayHoldAnyBytes); err != nil {
		return StallReadingChain, fmt.Sprintf("Submissions fail: %v.", err), p.producer.startedAt
	}
	switch oldest := p.producer.findUndecidedRound(); {
	case p.queue.isRepeating && p.context.Now-p.queue.lastCommittedAt > GetTimeout(p.context.Config.Interval):
		return StallNotCertified, "Rounds with data get no certificate, and are given up.", p.queue.lastCommittedAt
	case oldest == nil || !isOverdue(oldest.releaseAt):
		return "", "", 0
	case !oldest.isSealed:
		return StallNotSealed, fmt.Sprintf("Too few custodians or voters have attested round %d.", oldest.id.Number), oldest.releaseAt
	case !oldest.isCertified:
		return StallNotCertified, fmt.Sprintf("Round %d has no stored certificate.", oldest.id.Number), oldest.releaseAt
	default:
		return StallNotCommitted, fmt.Sprintf("No quorum has committed round %d.", oldest.id.Number), oldest.releaseAt
	}
}

// reportStall lets a standby take over while submissions make no progress. A local
// failure or slow disk counts at once. For another cause, which a standby may share, the submitters'
// timeout must pass without a commit, since a failover repeats all unacknowledged data. While
// members need more than an interval for a round, that timeout counts rounds at their pace.
func (p *Publisher) reportStall() {
	status, timeout := p.GetStatus(), GetTimeout(max(p.context.Config.Interval, p.context.SamplingTime, p.context.RoundLatency))
	isStalled := p.isDiskSlow || p.tokens.IsWaiting() || status.Stall != "" && p.hasRecentFailure() || status.IsReady && status.Stall == StallReadingChain && status.StalledFor > timeout
	if status.StalledFor > timeout && p.context.Now-p.queue.lastCommittedAt > timeout {
		isStalled = isStalled || !status.IsReady || status.QueuedCount > 0
	}
	if p.context.IsPublisherStalled = isStalled; isStalled {
		p.stalledAt = p.context.Now
	}
}

func (p *Publisher) hasRecentFailure() bool {
	return p.failure.err != nil && p.context.Now-p.failure.lastAt < GetTimeout(p.context.Config.Interval)
}

func (p *Publisher) recordFailure(stall Stall, err error) {
	if !p.hasRecentFailure() {
		p.failure.firstAt = p.context.Now
	}
	p.failure.stall, p.failure.err, p.failure.lastAt = stall, err, p.context.Now
	p.reportStall()
}

func (p *Publisher) recordUpload(event Submitted) {
	if event.DiskError != nil {
		p.recordFailure(StallDiskFailure, event.DiskError)
	} else if !event.IsRetryOnly && !errors.Is(p.failure.err, errUnreadable) && p.failure.stall == StallDiskFailure {
		p.failure = localFailure{}
	}
}

func (p *Publisher) recordDrop(event SubmissionDropped) {
	if errors.Is(event.Err, errUnreadable) {
		p.recordFailure(StallDiskFailure, event.Err)
	}
}
