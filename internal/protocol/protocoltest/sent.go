package protocoltest

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// CollectSent returns a list to which each later message of type T from node to one of receivers is
// appended, or to any peer if there are none. An earlier node.Observe stays in effect.
func CollectSent[T wire.Control](node *engine.Node, receivers ...*engine.Node) *[]T {
	messages, observe := new([]T), node.Observe
	node.Observe = func(step engine.Step) {
		if observe != nil {
			observe(step)
		}
		for _, action := range step.Actions {
			send, _ := action.(core.Send)
			isReceiver := func(receiver *engine.Node) bool { return receiver.ID == send.Peer }
			if message, isMatch := send.Message.(T); isMatch && (len(receivers) == 0 || slices.ContainsFunc(receivers, isReceiver)) {
				*messages = append(*messages, message)
			}
		}
	}
	return messages
}
