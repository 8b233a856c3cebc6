package protocoltest

import (
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// MessageFilter drops the messages of type T that a node receives while IsDropping is set.
type MessageFilter[T wire.Control] struct {
	protocol.Stepper
	IsDropping bool
}

// AddMessageFilter returns a filter for every machine of node that has not run yet. It replaces node.WrapMachine.
func AddMessageFilter[T wire.Control](node *engine.Node) *MessageFilter[T] {
	filter := &MessageFilter[T]{}
	node.WrapMachine = func(machine *protocol.Machine) protocol.Stepper {
		filter.Stepper = machine
		return filter
	}
	return filter
}

// Step implements protocol.Stepper.
func (f *MessageFilter[T]) Step(clock core.Clock, event core.Event) []core.Action {
	received, _ := event.(core.MessageReceived)
	if _, isMatch := received.Message.(T); isMatch && f.IsDropping {
		event = core.TimerExpired{}
	}
	return f.Stepper.Step(clock, event)
}
