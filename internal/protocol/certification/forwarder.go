package certification

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

const (
	// maxForwardTasks bounds the tasks of a Forwarder. A round causes up to three.
	maxForwardTasks = 12
	// dialPeriod is how often a Forwarder continues dials that exceeded the budget for handshakes.
	dialPeriod = 20 * time.Millisecond
)

// forwardTask is one request of a publisher.
type forwardTask struct {
	publisher identity.NodeID
	// push is nil if the task only opens connections.
	push wire.Control
	// unsent are the nodes that are not connected yet, and unconfirmed those whose reply is awaited.
	unsent      []*membership.Record
	unconfirmed []identity.NodeID
	expiresAt   time.Duration
}

// Forwarder is the component that passes a publisher's certificate or proof on to the nodes that the publisher
// names, and their signed confirmations back. Nothing depends on it: a publisher that
// lacks confirmations sends the copies itself.
type Forwarder struct {
	context   *core.Context
	scheduler *upload.Scheduler
	tasks     []*forwardTask
	timer     *core.Timer
}

// NewForwarder returns a forwarder without tasks.
func NewForwarder(context *core.Context, scheduler *upload.Scheduler) *Forwarder {
	return &Forwarder{context: context, scheduler: scheduler}
}

// HandleEvent implements core.Component.
func (f *Forwarder) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.PeerConnected:
		f.advanceTasks()
	case core.MessageReceived:
		switch message := event.Message.(type) {
		case *wire.ForwardNotice:
			f.handleRequest(event.Peer, message.ForwardTo, nil)
		case *wire.CertificatePush:
			f.handleRequest(event.Peer, message.ForwardTo, &wire.CertificatePush{Certificate: message.Certificate, IsAbbreviated: message.IsAbbreviated})
		case *wire.CheckpointPush:
			f.handleRequest(event.Peer, message.ForwardTo, &wire.CheckpointPush{Proof: message.Proof, IsAbbreviated: message.IsAbbreviated})
		case *wire.CopyStored:
			f.returnConfirmation(event.Peer, message)
		}
	}
}

func (f *Forwarder) handleRequest(sender identity.NodeID, forwardTo []byte, push wire.Control) {
	if len(forwardTo) == 0 || !isPublisher(f.context, sender) {
		return
	}
	task := &forwardTask{publisher: sender, push: push}
	for id := range slices.Chunk(forwardTo, len(identity.NodeID{})) {
		if record := f.context.Directory.GetRecord(identity.NodeID(id)); record != nil {
			task.unsent = append(task.unsent, record)
		}
	}
	f.addTask(task)
}

func (f *Forwarder) addTask(task *forwardTask) {
	task.expiresAt = f.context.Now + f.context.Config.GetVerdictTimeout()
	f.tasks = core.AppendBounded(f.tasks, maxForwardTasks, task)
	f.advanceTasks()
}

func (f *Forwarder) advanceTasks() {
	f.tasks = slices.DeleteFunc(f.tasks, func(task *forwardTask) bool {
		task.unsent = slices.DeleteFunc(task.unsent, func(target *membership.Record) bool {
			return f.context.Now >= task.expiresAt || f.tryForward(task, target)
		})
		return f.context.Now >= task.expiresAt || len(task.unsent)+len(task.unconfirmed) == 0
	})
}

// tryForward reports whether task has no further work for target.
func (f *Forwarder) tryForward(task *forwardTask, target *membership.Record) bool {
	id, peers := target.NodeID, f.context.Peers
	switch peer := peers.Get(id); {
	case peer != nil:
		peers.KeepAlive(peer)
		if task.push != nil {
			// The live chunks of a forwarder go first.
			f.scheduler.Enqueue(&upload.Item{Peer: id, Class: upload.ClassRebuild, Message: task.push})
			task.unconfirmed = append(task.unconfirmed, id)
		}
		return true
	case peers.IsDialing(id):
	case !peers.IsReachable(id):
		return true
	case peers.HasDialCapacity():
		peers.Connect(target)
	case !f.timer.IsPending():
		f.timer = f.context.After(dialPeriod, f.advanceTasks)
	}
	return false
}

func (f *Forwarder) returnConfirmation(holder identity.NodeID, stored *wire.CopyStored) {
	for _, task := range f.tasks {
		if index := slices.Index(task.unconfirmed, holder); index >= 0 && len(stored.Holder) == 0 {
			task.unconfirmed = slices.Delete(task.unconfirmed, index, index+1)
			if f.context.Peers.Get(task.publisher) != nil {
				f.context.Send(task.publisher, &wire.CopyStored{Hash: stored.Hash, Holder: holder[:], Signature: stored.Signature})
			}
			return
		}
	}
}
