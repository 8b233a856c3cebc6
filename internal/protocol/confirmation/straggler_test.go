package confirmation_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/assignment"
	"github.com/cobalt-relay/colonnade/internal/lab/behavior"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

func TestRelaysReplaceAStalledHubWithoutAPull(t *testing.T) {
	network := newNetwork(t, core.DesignForest, 11)
	options := engine.NewNodeOptions(round.ColumnCount)
	options.WrapMachine = func(machine *protocol.Machine) protocol.Stepper {
		return behavior.WrapMember(machine, scenario.BehaviorStall)
	}
	network.AddNode(options).Start()
	network.Run(warmUpTime)
	var watchCount atomic.Int64
	for _, member := range network.Members {
		member.Observe = func(step engine.Step) {
			received, _ := step.Event.(core.MessageReceived)
			if control, ok := received.Message.(*wire.ChunkControl); ok && network.GetNode(received.Peer).GroupCount < round.ColumnCount {
				watchCount.Add(int64(len(control.Watch)))
			}
		}
	}
	header := releaseRound(t, network, rowCount)
	requireAccepted(t, header, network.Members)
	require.Zero(t, watchCount.Load())
	repairedCount := 0
	for _, member := range network.Members {
		trace, isFound := member.Machine.Confirmation.GetTrace(header.Number)
		require.True(t, isFound)
		require.Equal(t, 16*rowCount, trace.ChunkCount)
		require.True(t, trace.LastSampleChunkAt.After(trace.HeaderAt))
		repairedCount += trace.RepairedCount
	}
	require.Greater(t, repairedCount, memberCount)
}

func TestPublisherSeedsThePlannedHeadOfATreeWithoutSubscribers(t *testing.T) {
	network := newNetwork(t, core.DesignForest, 4)
	network.Run(warmUpTime)
	hub := network.FullNodes[0]
	network.Publisher.Inject(core.MessageReceived{Peer: hub.ID, Message: &wire.Subscribe{WantsHeaders: true}})
	var expected, seeded []assignment.Tree
	for tree := range assignment.Tree(assignment.TreeCount) {
		if hub.Machine.Overlay.GetPlan().GetHub(tree).NodeID == hub.ID {
			expected = append(expected, tree)
		}
	}
	hub.Observe = func(step engine.Step) {
		received, _ := step.Event.(core.MessageReceived)
		if message, ok := received.Message.(*wire.Chunk); ok && received.Peer == network.Publisher.ID {
			seeded = append(seeded, assignment.GetTree(message.ToChunk().Column, message.ToChunk().Rows.First))
		}
	}
	header := releaseRound(t, network, rowCount)
	require.ElementsMatch(t, expected, seeded)
	trace, _ := hub.Machine.Confirmation.GetTrace(header.Number)
	require.Zero(t, trace.RepairedCount)
}
