package protocoltest

import (
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// OnFirstSend calls onSend once, in the step in which node next sends a message of type
// T. It keeps node.Observe.
func OnFirstSend[T wire.Control](node *engine.Node, onSend func()) {
	observe, isSent := node.Observe, false
	node.Observe = func(step engine.Step) {
		if observe != nil {
			observe(step)
		}
		for _, action := range step.Actions {
			send, _ := action.(core.Send)
			if _, isMatch := send.Message.(T); isMatch && !isSent {
				isSent = true
				onSend()
			}
		}
	}
}
