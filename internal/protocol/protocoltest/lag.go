package protocoltest

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

type laggingMachine struct {
	*protocol.Machine
	socketLag *time.Duration
}

func (m laggingMachine) Step(clock core.Clock, event core.Event) []core.Action {
	clock.SocketLag = *m.socketLag
	return m.Machine.Step(clock, event)
}

// SetSocketLag makes node measure *socketLag in every step, from its next start on.
func SetSocketLag(node *engine.Node, socketLag *time.Duration) {
	node.WrapMachine = func(machine *protocol.Machine) protocol.Stepper { return laggingMachine{machine, socketLag} }
}
