package simulator

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/behavior"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/lab/workload"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing/publishingtest"
)

// publisherState is the driver's side of a publisher's queue, with the client
// that submits to it. It outlasts the publisher's processes.
type publisherState struct {
	node                 *nodeState
	spool, spoolSnapshot *publishingtest.Spool
	observedSpool        *workload.ObservedSpool
	submitter            *workload.Submitter
	releases             workload.ReleaseTracker
	// pending holds the submissions that await a reply.
	pending []*history.Submission
	// isLeading is set while the process holds a term.
	isLeading bool
	// isReleased has this publisher's rounds, also before the simulation has recorded them.
	isReleased map[round.ID]bool
}

func newPublisherState(node *nodeState) *publisherState {
	plan := node.simulation.plan
	return &publisherState{
		node: node, spool: publishingtest.NewSpool(), submitter: workload.NewSubmitter(plan, node.Index),
		releases: workload.ReleaseTracker{Plan: plan, Node: node.Index}, isReleased: map[round.ID]bool{},
	}
}

func (p *publisherState) getTime() history.Time { return convertTime(p.node.Host.Now()) }

func (p *publisherState) wrapMachine(machine *protocol.Machine) protocol.Stepper {
	restrictions := behavior.ListRestrictions(p.node.simulation.plan)
	for index, restriction := range restrictions {
		for _, release := range p.node.simulation.history.Releases {
			if release.Round == restriction.Number {
				restrictions[index].ReleaseAge = p.getTime().Sub(release.At)
			}
		}
	}
	return behavior.WrapPublisher(machine, restrictions, func(id round.ID, column int) {
		disclosure := history.Disclosure{At: p.getTime(), Round: id.Number, HeaderHash: id.Hash, Column: column}
		p.node.addRecord(&history.Record{Disclosure: &disclosure})
	})
}

func (p *publisherState) openQueue() {
	node, opened := p.node, p.spool.Open()
	p.observedSpool = workload.NewObservedSpool(opened)
	opened.Spool, opened.LastRound = p.observedSpool, node.simulation.plan.GetLastRound()
	if remaining := node.simulation.origin - node.Host.Now(); remaining > 0 {
		opened.NotBefore = node.GetWallTime().Add(remaining)
	}
	opened.Encoder = workload.ObservedEncoder{Encoder: engine.Encoder{}, OnSigned: func(header *round.Header, rows []commitment.EncodedRow) {
		p.releases.AddHeader(header, p.observedSpool.FindLayout(header, rows), p.getTime())
	}}
	node.Inject(opened)
}

func (p *publisherState) observeNotice(notice core.Event) {
	node, recorded, at := p.node, p.node.simulation.history, p.getTime()
	switch notice := notice.(type) {
	case core.TermStarted:
		p.isLeading = true
		node.deferCall(func() {
			recorded.Terms = append(recorded.Terms, history.Term{At: at, Node: node.Index, Term: notice.Term})
		})
		p.submitAfter(p.submitter.GetTermDelay(node.Host.Now()-node.simulation.origin), p.submitter.StartTerm(cmp.Or(notice.Parent, &round.Header{}).Number))
	case core.TermEnded:
		p.isLeading = false
		node.deferCall(func() {
			recorded.Terms = append(recorded.Terms, history.Term{At: at, Node: node.Index, Term: notice.Term, IsEnd: true})
		})
		p.recordReleases(p.releases.TakeInterrupted()...)
	case core.RoundReleased:
		if release := p.releases.TakeReleased(notice.Header.Hash, at); release != nil {
			p.recordReleases(*release)
			node.raiseSignal(scenario.SignalRelease, release.Round)
			p.submitAfter(p.submitter.GetDelay(), p.submitter.ObserveRelease(release))
		}
	case core.RoundCertified:
		node.deferCall(func() {
			recorded.Certificates = append(recorded.Certificates, history.NewCertificate(notice, node.Index, at))
		})
	}
}

func (p *publisherState) recordReleases(releases ...history.Release) {
	for _, release := range releases {
		p.isReleased[release.GetID()] = true
		p.node.deferCall(func() { p.node.simulation.addRelease(release) })
	}
}

// handleRequest answers a customer's request as the HTTP API does. A paused process answers once it resumes.
func (p *publisherState) handleRequest(submission history.Submission) {
	if p.node.IsRunning() {
		p.submitAfter(0, []history.Submission{submission})
		return
	}
	submission.At = p.getTime()
	p.finishSubmission(&submission, history.OutcomeUnreachable)
}

func (p *publisherState) submitAfter(delay time.Duration, submissions []history.Submission) {
	for _, submission := range submissions {
		submission.At = p.getTime().Add(delay)
		p.pending = append(p.pending, &submission)
		p.node.InspectAfter(delay, func() { p.submitData(&submission) })
	}
}

func (p *publisherState) submitData(submission *history.Submission) {
	if !p.isLeading {
		p.finishSubmission(submission, "standby")
		return
	}
	namespace, key := workload.DescribeRequest(p.node.simulation.plan, *submission)
	data := history.GenerateSubmission(p.node.simulation.plan.Seed, submission.Number, submission.ByteCount)
	queued := p.spool.AddContent(namespace, data, sha256.Sum256([]byte(key)))
	p.observedSpool.AddSubmission(queued)
	p.node.Inject(publishing.Submitted{
		Submission: queued,
		OnFinished: func(result publishing.Acknowledgement, err error) { p.handleReply(submission, result, err) },
	})
}

func (p *publisherState) handleReply(submission *history.Submission, acknowledgement publishing.Acknowledgement, err error) {
	switch {
	case err == nil:
		submission.Reference = acknowledgement.Reference
		p.finishSubmission(submission, history.OutcomeOK)
		p.node.raiseSignal(scenario.SignalAcknowledgement, submission.Reference.Round.Number)
	case errors.Is(err, publishing.ErrNotCertified):
		p.finishSubmission(submission, "not_certified")
	case errors.Is(err, publishing.ErrTooSlow):
		p.finishSubmission(submission, "queue_full")
	default:
		submission.Error = err.Error()
		p.finishSubmission(submission, history.OutcomeError)
	}
}

func (p *publisherState) finishSubmission(submission *history.Submission, outcome string) {
	submission.End, submission.Outcome = max(submission.At, p.getTime()), outcome
	p.pending = slices.DeleteFunc(p.pending, func(other *history.Submission) bool { return other == submission })
	if !submission.IsKeyed {
		p.submitter.ObserveReply(*submission)
	}
	s := p.node.simulation
	p.node.deferCall(func() {
		s.history.Submissions = append(s.history.Submissions, *submission)
		if submission.IsKeyed {
			s.customer.ObserveReply(*submission, submission.End.Sub(convertTime(s.origin)))
		}
	})
}

// endProcess records what the end of the process or of the run cuts short.
func (p *publisherState) endProcess(outcome string) {
	for p.isLeading = false; len(p.pending) > 0; {
		p.pending[0].At = min(p.pending[0].At, p.getTime())
		p.finishSubmission(p.pending[0], outcome)
	}
	p.recordReleases(p.releases.TakeInterrupted()...)
	p.node.simulation.deferred.runCalls()
}

func (p *publisherState) applyFault(action scenario.Action) {
	switch action {
	case scenario.ActionKill, scenario.ActionPowerLoss, scenario.ActionStop:
		p.endProcess(history.OutcomeUnreachable)
	case scenario.ActionWipeDisk:
		p.spool = publishingtest.NewSpool()
	case scenario.ActionSnapshotDisk:
		p.spoolSnapshot = p.spool.Clone()
	case scenario.ActionRestoreDisk:
		p.spool = p.spoolSnapshot.Clone()
	}
}
