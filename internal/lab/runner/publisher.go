package runner

import (
	"context"
	"sync"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/lab/worker"
	"github.com/cobalt-relay/colonnade/internal/lab/workload"
)

// publisher records what one of this host's publishers does, and submits to it.
type publisher struct {
	node     *node
	requests sync.WaitGroup

	// mutex guards the fields below.
	mutex     sync.Mutex
	submitter *workload.Submitter
	releases  workload.ReleaseTracker
	// ctx ends the submissions. It is nil until the timeline starts.
	ctx    context.Context
	cancel context.CancelFunc
	// waiting holds the submissions that are due until the process has opened its queue.
	waiting     []history.Submission
	isQueueOpen bool
}

func newPublisher(n *node) *publisher {
	return &publisher{node: n, submitter: workload.NewSubmitter(n.run.plan, n.Index), releases: workload.ReleaseTracker{Plan: n.run.plan, Node: n.Index}}
}

func (p *publisher) start(ctx context.Context) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.ctx, p.cancel = context.WithCancel(ctx)
	p.sendFirstReleaseTime()
}

// stop ends and records the submissions that still await a reply.
func (p *publisher) stop() {
	p.mutex.Lock()
	p.cancel()
	p.mutex.Unlock()
	p.requests.Wait()
}

func (p *publisher) sendFirstReleaseTime() {
	if p.ctx != nil {
		p.node.sendCommand(worker.Command{FirstReleaseAt: p.node.run.origin})
	}
}

func (p *publisher) handleEvent(event worker.Event) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	run, index := p.node.run, p.node.Index
	switch {
	case event.APIURL != "":
		p.sendFirstReleaseTime()
	case event.IsQueueOpen:
		p.isQueueOpen = true
		p.submitAfter(0, nil)
	case event.Term != nil:
		term := event.Term.Term
		term.At, term.Node = event.At, index
		run.writer.Write(history.Record{Term: &term})
		p.recordReleases(p.releases.TakeInterrupted()...)
		if !term.IsEnd {
			p.submitAfter(0, p.submitter.StartTerm(event.Term.Parent))
		}
	case event.Signed != nil:
		// Without a record, the checker reports the header as never released.
		if header, err := round.DecodeHeader(event.Signed.Header); err == nil {
			p.releases.AddHeader(header, event.Signed.Layout, event.At)
		}
	case event.Released != nil:
		if release := p.releases.TakeReleased(event.Released.Hash, event.At); release != nil {
			run.triggers.observeSignal(scenario.SignalRelease, release.Round, event.At)
			p.recordReleases(*release)
			p.submitAfter(p.submitter.GetDelay(), p.submitter.ObserveRelease(release))
		}
	case event.Certified != nil:
		event.Certified.At, event.Certified.Node = event.At, index
		run.writer.Write(history.Record{Certificate: event.Certified})
	}
}

func (p *publisher) handleExit() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isQueueOpen = false
	p.recordReleases(p.releases.TakeInterrupted()...)
}

func (p *publisher) recordReleases(releases ...history.Release) {
	for _, release := range releases {
		p.node.run.writer.Write(history.Record{Release: &release})
		p.node.run.addRelease(release)
	}
}

func (p *publisher) submitAfter(delay time.Duration, submissions []history.Submission) {
	p.waiting = append(p.waiting, submissions...)
	if !p.isQueueOpen || p.ctx.Err() != nil {
		return
	}
	delay = max(delay, p.submitter.GetTermDelay(history.Now().Sub(p.node.run.origin)))
	for _, submission := range p.waiting {
		p.requests.Go(func() {
			if worker.WaitUntil(p.ctx, history.Now().Add(delay)) {
				reply := p.submitData(p.ctx, submission)
				p.mutex.Lock()
				defer p.mutex.Unlock()
				p.submitter.ObserveReply(reply)
			}
		})
	}
	p.waiting = nil
}

// submitData records submission, and returns it with its outcome.
func (p *publisher) submitData(ctx context.Context, submission history.Submission) history.Submission {
	run := p.node.run
	api, _, _ := p.node.getInterfaces()
	namespace, key := workload.DescribeRequest(run.plan, submission)
	data := history.GenerateSubmission(run.plan.Seed, submission.Number, submission.ByteCount)
	submission.Request, submission.Reference = api.SubmitData(ctx, namespace, key, data)
	if submission.Outcome == history.OutcomeOK {
		run.triggers.observeSignal(scenario.SignalAcknowledgement, submission.Reference.Round.Number, submission.End)
		run.addAcknowledgement(submission.Reference)
	}
	run.writer.Write(history.Record{Submission: &submission})
	return submission
}
