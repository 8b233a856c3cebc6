// Package protocoltest sets up simulated networks for the tests of the
// protocol's components.
package protocoltest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// Interval is the time between two releases.
const Interval = 12 * time.Second

// Network is a simulated network of reference nodes. They start in the first
// run, so until then a test may fill their stores or kill them.
type Network struct {
	*engine.Engine
	Publisher          *engine.Node
	FullNodes, Members []*engine.Node

	t testing.TB
}

// NewNetwork returns a network with engine.NewOptions, as changed by changes.
func NewNetwork(t testing.TB, memberCount, fullCount int, changes ...func(*engine.Options)) *Network {
	t.Helper()
	options := engine.NewOptions(1)
	for _, change := range changes {
		change(&options)
	}
	e, err := engine.NewNetwork(options, memberCount, fullCount)
	require.NoError(t, err)
	return &Network{Engine: e, Publisher: e.Nodes[0], FullNodes: e.Nodes[1 : 1+fullCount], Members: e.Nodes[1+fullCount:], t: t}
}

// PreloadAll stores past rounds as accepted on every node.
func (n *Network) PreloadAll(roundCount, rowCount int) {
	n.t.Helper()
	require.NoError(n.t, n.Preload(roundCount, rowCount, n.Nodes))
}

// AppendRound adds a round to the chain without storing or releasing it.
func (n *Network) AppendRound(rowCount int) engine.Round {
	n.t.Helper()
	built, err := n.BuildRound(n.GetNewestID(), rowCount, engine.StartTime.Add(n.Now()))
	require.NoError(n.t, err)
	n.Headers = append(n.Headers, built.Header)
	return built
}

// StoreColumns writes the header, and each node's custody columns among columns,
// to the nodes' stores. A running machine does not notice.
func (n *Network) StoreColumns(built engine.Round, columns round.ColumnSet, nodes ...*engine.Node) {
	n.t.Helper()
	for _, node := range nodes {
		batch := built.GetBatch(custody.GetColumns(node.ID, node.GroupCount).Intersect(columns))
		batch.PinnedGroupCount = node.GroupCount
		require.NoError(n.t, node.Store.Commit(batch))
	}
}

// StartMember adds and starts a node with an empty store and a member's link.
func (n *Network) StartMember(groupCount int) *engine.Node {
	options := engine.NewNodeOptions(custody.MinGroupCount)
	options.GroupCount = groupCount
	node := n.AddNode(options)
	node.Start()
	return node
}

// RunRounds releases roundCount rounds and runs for an interval after each.
func (n *Network) RunRounds(roundCount, rowCount int) {
	n.t.Helper()
	for range roundCount {
		_, err := n.Release(rowCount)
		require.NoError(n.t, err)
		n.Run(n.GetParameters().Interval)
	}
}

// HasCustody reports whether every node stores what it advertises for every
// round that it has not pruned.
func (n *Network) HasCustody(nodes ...*engine.Node) bool {
	for _, node := range nodes {
		oldest, _ := node.Store.GetBounds()
		for _, header := range n.Headers[min(int(oldest)-1, len(n.Headers)):] {
			if node.Machine == nil || !ListStoredColumns(node, header.ID).Contains(node.Machine.GetCustodyColumns(header.Number)) {
				return false
			}
		}
	}
	return true
}

// WaitForCustody runs until HasCustody holds, and fails the test after timeout.
// It returns the virtual time that passed.
func (n *Network) WaitForCustody(timeout time.Duration, nodes ...*engine.Node) time.Duration {
	n.t.Helper()
	startedAt := n.Now()
	require.True(n.t, n.RunUntil(timeout, func() bool { return n.HasCustody(nodes...) }), "custody is incomplete after %v", timeout)
	return n.Now() - startedAt
}

// ListStoredColumns returns the columns that a node stores for one variant.
func ListStoredColumns(node *engine.Node, id round.ID) round.ColumnSet {
	rounds, _ := node.Store.ListRounds(id.Number, id.Number) // The memory store does not fail.
	for _, stored := range rounds {
		for _, variant := range stored.Variants {
			if variant.Hash == id.Hash {
				return variant.Columns
			}
		}
	}
	return round.ColumnSet{}
}

// CollectNotices returns a list to which each later notice of type T from node
// is appended. It replaces node.Observe.
func CollectNotices[T core.Event](node *engine.Node) *[]T {
	notices := new([]T)
	node.Observe = func(step engine.Step) {
		for _, action := range step.Actions {
			if notice, isNotice := action.(core.Notice); isNotice {
				if event, isMatch := notice.Event.(T); isMatch {
					*notices = append(*notices, event)
				}
			}
		}
	}
	return notices
}

// KillAll stops the nodes silently.
func KillAll(nodes ...*engine.Node) {
	for _, node := range nodes {
		node.Kill()
	}
}
