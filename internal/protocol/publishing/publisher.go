package publishing

import (
	"fmt"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
)

// SummarySource supplies the parts of the namespace index that rounds carry. Its methods are those of indexing.Builder.
type SummarySource interface {
	GetSummary() []byte
	MarkSigned(id round.ID, summary []byte)
}

// Publisher is the core.Component that publishes rounds.
type Publisher struct {
	context   *core.Context
	source    Source
	tokens    TokenSource
	summaries SummarySource
	// queue, follower and encoders are nil until QueueOpened.
	queue    *queue
	follower *follower
	encoders *encoderPool
	// notBefore, on the monotonic clock, and lastRound are those of QueueOpened.
	notBefore time.Duration
	lastRound round.Number

	// grant is the current term, or nil. producer is nil until the encoder is loaded and the tokens are ready.
	grant    *core.TermStarted
	producer *producer
	// committed is the newest checkpoint that started a term, or that the node learned without one.
	committed *checkpoint.Checkpoint
	// lastTerm is the last term of this process that has ended.
	lastTerm round.Term
	failure  localFailure
	// isDiskSlow is core.CheckpointCommitted.IsDiskSlow of the current term's last commit.
	isDiskSlow bool
	// isProofReduced is set while every checkpoint of the current term has had too few copies of its proof.
	isProofReduced bool
	// exclusiveUntil is a time before which no other publisher can have replaced this one.
	exclusiveUntil time.Duration
	// exclusiveFrom is the time of the evidence for exclusiveUntil, which a later suspension voids.
	exclusiveFrom time.Duration
	suspensions   core.SuspensionDetector
	// stalledAt is the last time at which the publisher was stalled, and so did not renew its lease, or 0.
	stalledAt time.Duration
}

// NewPublisher returns a component that does nothing until QueueOpened.
func NewPublisher(context *core.Context, source Source, tokenSource TokenSource, summaries SummarySource) *Publisher {
	return &Publisher{context: context, source: source, tokens: tokenSource, summaries: summaries}
}

// HandleEvent implements core.Component.
func (p *Publisher) HandleEvent(event core.Event) {
	if p.producer != nil {
		p.producer.handleEvent(event)
	}
	switch event := event.(type) {
	case QueueOpened:
		p.openQueue(event)
	case Submitted:
		p.recordUpload(event)
		p.addSubmission(event)
		p.advanceProducer()
	case TokenQueried:
		event.OnFinished(p.FindToken(event.Query))
	case KeyQueried:
		event.OnFinished(p.queue.hasKey(event.Submission))
	case tokens.TermReady:
		p.startProducer()
	case tokens.TableChanged:
		p.advanceProducer()
	case EncodingFailed:
		p.recordFailure(StallEncoderFailure, event.Err)
	case SubmissionDropped:
		p.recordDrop(event)
	case core.TermStarted:
		// The voters have just committed the checkpoint. Half of their lease allows for its delay.
		p.grant, p.exclusiveUntil = &event, p.context.Now+p.getRemainingLease()/2
		p.exclusiveFrom = p.context.Now
		p.suspensions.DetectResume(p.context.Clock)
		p.isProofReduced = event.IsDurabilityReduced
		p.followCheckpoint(event.Checkpoint, false)
		p.startProducer()
	case core.TermEnded:
		p.grant, p.lastTerm, p.failure, p.isDiskSlow = nil, event.Term, localFailure{}, false
		p.stopProducer()
		p.reportStall()
	case core.CheckpointCommitted:
		p.isDiskSlow, p.isProofReduced = event.IsDiskSlow, p.isProofReduced && event.IsDurabilityReduced
		p.confirmTerm(event.Checkpoint.Round)
		if p.isReady() {
			p.follower.markApplied(event.Checkpoint)
			p.producer.applyCheckpoint(event)
		} else {
			if p.awaitsCommit() && event.Checkpoint.IsNewerThan(p.follower.target) {
				p.producer.applyCheckpoint(event) // The scan would take their submission for another publisher's.
			}
			p.followCheckpoint(event.Checkpoint, true)
		}
	case core.CheckpointLearned:
		if p.grant == nil || event.Proof.Checkpoint.Term != p.grant.Term {
			p.followCheckpoint(event.Proof.Checkpoint, false)
		}
	case core.HeaderVerified:
		p.observeHeader(event.Header)
	}
}

func (p *Publisher) addSubmission(event Submitted) {
	added := newSubmission(event, p.context.Now)
	if event.OnFinished != nil {
		added.waiters = []*waiter{p.queue.newWaiter(event)}
	}
	if p.tokens.GetTable().IsRevoked(event.TokenID) {
		p.queue.checkedTokens = nil
	}
	if p.isReady() {
		p.queue.addSubmission(added, p.follower.checkLostOriginal)
	} else {
		p.queue.addSubmission(added, nil)
	}
}

func (p *Publisher) openQueue(opened QueueOpened) {
	p.notBefore, p.lastRound = p.context.Now+max(0, opened.NotBefore.Sub(p.context.Wall)), opened.LastRound
	p.queue, p.encoders = newQueue(p.context, p.source, opened), newEncoderPool(p.context, opened)
	p.queue.hasFullDurability = p.hasFullDurability
	p.context.Notify(tokens.OwnTokenLoaded{Credential: opened.OwnToken})
	p.follower = &follower{
		context: p.context, source: p.source, queue: p.queue, tokens: p.tokens, onCurrent: p.advanceProducer,
	}
	p.observeHeader(p.context.NewestHeader)
	p.followCheckpoint(p.committed, false)
	p.encoders.loadEncoder(p.startProducer)
	p.context.Every(stallCheckPeriod, p.reportStall)
	p.context.Every(readRetryDelay, func() { p.follower.probeLostRounds(p.discardDrafts) })
}

func (p *Publisher) followCheckpoint(committed *checkpoint.Checkpoint, isOwn bool) {
	p.committed = checkpoint.SelectNewest(p.committed, committed)
	if p.follower != nil {
		p.follower.readUpTo(p.committed, isOwn)
	}
}

// hasFullDurability reports whether the committed rounds from first to last have full durability.
//
// A proof with too few copies lowers checkpoint.Durability only in the next checkpoint. If its
// publisher fails before that, the rounds depend on the proofs of the successor's term instead.
func (p *Publisher) hasFullDurability(first, last round.Number) bool {
	return !p.isProofReduced && p.follower.target.Durability.IsFull(first, last)
}

// isReady reports whether the publisher may pack submissions.
func (p *Publisher) isReady() bool { return p.producer != nil && p.follower.isCurrent(p.grant.Term) }

// awaitsCommit reports whether a commit may acknowledge a submission, even during a scan.
func (p *Publisher) awaitsCommit() bool { return p.producer != nil && p.queue.hasUndecidedBytes() }

func (p *Publisher) advanceProducer() {
	if p.producer != nil {
		p.producer.advance()
	}
}

// discardDrafts keeps a draft with data from taking submissions that no current retry table has matched.
func (p *Publisher) discardDrafts() {
	if p.producer != nil {
		p.producer.discardDrafts(0)
		p.producer.advance()
	}
}

func (p *Publisher) startProducer() {
	if p.grant != nil && p.encoders != nil && p.encoders.isLoaded && p.producer == nil && p.tokens.IsReady() {
		p.producer = newProducer(p, *p.grant)
		p.producer.advance()
	}
}

func (p *Publisher) stopProducer() {
	if p.producer == nil {
		return
	}
	p.producer.isStopped, p.producer = true, nil
	p.context.IsReleaseDelayed, p.context.RoundLatency = false, 0
	p.queue.endTerm()
}

// observeHeader drops submissions if header, which may be nil, shows that another
// publisher has had a term since. Their submitters retry there, perhaps longer than
// RetryWindow before the next term here. One that arrived without a term stays while
// its submitter waits, because that publisher may be the one that has failed.
func (p *Publisher) observeHeader(header *round.Header) {
	if p.queue == nil || p.producer != nil || header == nil || p.context.NewestHeader.IsNewerThan(header) ||
		header.Term.Compare(p.lastTerm) <= 0 || header.Term.Publisher == round.Hash(p.context.Config.NodeID) {
		return
	}
	p.queue.dropSubmissions(func(queued *submission) error {
		if !queued.hasOutlivedTerm && queued.isAwaited() {
			return nil
		}
		return fmt.Errorf("%w: another publisher holds term %s", ErrNotCertified, header.Term)
	})
}

// startWrite runs write after all earlier writes, and raises core.CommitFailed for
// its error. onFinished, which may be nil, is called in either case.
func startWrite(context *core.Context, write func(core.Resources) error, onFinished func()) {
	context.StartTask(core.QueueCommit, write, func(err error) {
		if err != nil {
			context.Notify(core.CommitFailed{Err: err})
		}
		if onFinished != nil {
			onFinished()
		}
	})
}
