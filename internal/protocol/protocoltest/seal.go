package protocoltest

import (
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// IsAwaitingSeal reports whether a node has sampled a round and has not accepted it.
func IsAwaitingSeal(node *engine.Node, id round.ID) bool {
	_, variant, _ := store.FindVariant(node.Store, id)
	return !variant.SampledAt.IsZero() && !variant.IsAccepted
}
