package confirmation_test

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/assignment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/behavior"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

func TestRelaysReplaceAStalledHubWithoutAPull(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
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
	sentCount := 0
	network.Publisher.Observe = func(step engine.Step) {
		for _, action := range step.Actions {
			if send, ok := action.(core.SendChunk); ok && slices.Contains(expected, assignment.GetTree(send.Chunk.Chunk().Column, send.Chunk.Chunk().Rows.First)) {
				sentCount++
			}
		}
	}
	header := releaseRound(t, network, rowCount)
	require.ElementsMatch(t, expected, seeded)
	require.Len(t, expected, sentCount, "one copy of each chunk")
	trace, _ := hub.Machine.Confirmation.GetTrace(header.Number)
	require.Zero(t, trace.RepairedCount)
}

// reservationDecliner makes a member see a decline for its first two reservations of one chunk,
// and drops those and the third, so that only a further source can deliver the chunk.
type reservationDecliner struct {
	*protocol.Machine
	chunkIndex                   uint32
	reservationCount, watchCount int
}

func (d *reservationDecliner) Step(clock core.Clock, event core.Event) []core.Action {
	actions := slices.Clone(d.Machine.Step(clock, event))
	for _, action := range actions {
		send, _ := action.(core.Send)
		control, ok := send.Message.(*wire.ChunkControl)
		if !ok {
			continue
		}
		if d.reservationCount == 0 && len(control.Reserve) > 0 {
			d.chunkIndex = control.Reserve[len(control.Reserve)-1]
		}
		if slices.Contains(control.Watch, d.chunkIndex) {
			d.watchCount++
		}
		position := slices.Index(control.Reserve, d.chunkIndex)
		if position < 0 {
			continue
		}
		control.Reserve = slices.Delete(control.Reserve, position, position+1)
		control.ReserveDelays = slices.Delete(control.ReserveDelays, position, position+1)
		reply := &wire.ChunkControl{Round: control.Round, HashPrefix: control.HashPrefix}
		if d.reservationCount++; d.reservationCount < 3 {
			reply.Decline = []uint32{d.chunkIndex}
		}
		actions = append(actions, d.Step(clock, core.MessageReceived{Peer: send.Peer, Message: reply})...)
	}
	return actions
}

func TestSampleIsHedgedAfterTwoDeclinedReservations(t *testing.T) {
	network := newNetwork(t, core.DesignForest, 2)
	member, decliner := network.Members[0], &reservationDecliner{}
	member.WrapMachine = func(machine *protocol.Machine) protocol.Stepper {
		decliner.Machine = machine
		return decliner
	}
	network.Run(warmUpTime)
	requireAccepted(t, releaseRound(t, network, rowCount), []*engine.Node{member})
	require.Equal(t, 3, decliner.reservationCount)
	require.Zero(t, decliner.watchCount)
}
