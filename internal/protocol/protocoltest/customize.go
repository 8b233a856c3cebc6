package protocoltest

import (
	"testing"

	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
)

// NewCustomNetwork is NewNetwork with each node's options changed by changeNode.
// index is the node's index in Network.Nodes.
func NewCustomNetwork(
	t testing.TB, memberCount, fullCount int,
	changeNode func(index int, node *engine.NodeOptions), changes ...func(*engine.Options),
) *Network {
	t.Helper()
	var options engine.Options
	n := NewNetwork(t, memberCount, fullCount, append(changes, func(changed *engine.Options) { options = *changed })...)
	references := n.Nodes
	n.Engine = engine.New(options)
	for index, reference := range references {
		changeNode(index, &reference.NodeOptions)
		n.AddNode(reference.NodeOptions).Start()
	}
	n.Publisher, n.FullNodes, n.Members = n.Nodes[0], n.Nodes[1:1+fullCount], n.Nodes[1+fullCount:]
	return n
}

// SetPublisherUplink returns an argument for NewCustomNetwork that changes only the publisher's uplink.
func SetPublisherUplink(bitsPerSecond int64) func(int, *engine.NodeOptions) {
	return func(_ int, node *engine.NodeOptions) {
		if node.IsPublisher {
			node.Link.UplinkBitsPerSecond = bitsPerSecond
		}
	}
}
