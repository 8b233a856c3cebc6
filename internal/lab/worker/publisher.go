package worker

import (
	"cmp"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/behavior"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/workload"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
)

// publisherDriver adapts the product's queue to the plan, and reports what the publisher does.
type publisherDriver struct {
	protocol.Stepper
	worker *worker
	spool  *workload.ObservedSpool
	// opened is the node's event until the time of the first release is known.
	opened         *publishing.QueueOpened
	firstReleaseAt history.Time
}

// firstReleaseScheduled is the event of Command.FirstReleaseAt.
type firstReleaseScheduled struct {
	core.EventMarker
	at history.Time
}

func (w *worker) wrapPublisher(machine *protocol.Machine) protocol.Stepper {
	return &publisherDriver{worker: w, Stepper: behavior.WrapPublisher(machine, w.spec.Restrictions, func(id round.ID, column int) {
		w.emit(Event{Disclosure: &history.Disclosure{Round: id.Number, HeaderHash: id.Hash, Column: column}})
	})}
}

func (d *publisherDriver) Step(clock core.Clock, event core.Event) []core.Action {
	switch typed := event.(type) {
	case publishing.QueueOpened:
		d.opened = &typed
		event = d.openQueue(clock)
	case firstReleaseScheduled:
		d.firstReleaseAt = typed.at
		event = d.openQueue(clock)
	case publishing.Submitted:
		d.spool.AddSubmission(typed.Submission)
	}
	actions := d.Stepper.Step(clock, event)
	for _, action := range actions {
		if notice, isNotice := action.(core.Notice); isNotice {
			d.reportNotice(notice.Event)
		}
	}
	return actions
}

// openQueue returns the event that opens the queue, or one without effect if that must wait.
func (d *publisherDriver) openQueue(clock core.Clock) core.Event {
	if d.opened == nil || d.firstReleaseAt == 0 {
		return core.TimerExpired{}
	}
	opened := *d.opened
	d.opened, d.spool = nil, workload.NewObservedSpool(opened)
	opened.Spool, opened.LastRound = d.spool, d.worker.spec.LastRound
	opened.Encoder = workload.ObservedEncoder{Encoder: publishing.CodecEncoder{Codec: d.worker.source.Codec}, OnSigned: d.reportHeader}
	if remaining := d.firstReleaseAt.Sub(history.Now()); remaining > 0 {
		opened.NotBefore = clock.Wall.Add(remaining)
	}
	d.worker.emit(Event{IsQueueOpen: true})
	return opened
}

// reportEvent returns once event has left the process, so that it is in the
// history even if its effect triggers a kill.
func (d *publisherDriver) reportEvent(event Event) {
	event.written = make(chan struct{})
	d.worker.emit(event)
	<-event.written
}

func (d *publisherDriver) reportHeader(header *round.Header, rows []commitment.EncodedRow) {
	d.reportEvent(Event{Signed: &SignedHeader{Header: header.Encode(), Layout: d.spool.FindLayout(header, rows)}})
}

func (d *publisherDriver) reportNotice(notice core.Event) {
	switch notice := notice.(type) {
	case core.TermStarted:
		d.worker.emit(Event{Term: &TermChange{Term: history.Term{Term: notice.Term}, Parent: cmp.Or(notice.Parent, &round.Header{}).Number}})
	case core.TermEnded:
		d.worker.emit(Event{Term: &TermChange{Term: history.Term{Term: notice.Term, IsEnd: true}}})
	case core.RoundReleased:
		d.worker.emit(Event{Released: &notice.Header.ID})
	case core.RoundCertified:
		d.reportEvent(Event{Certified: new(history.NewCertificate(notice, 0, 0))})
	}
}
