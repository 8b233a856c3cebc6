package backfill_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/assignment"
	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/protocol/sampling"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// passiveMachine accepts connections and opens none.
type passiveMachine struct{ *protocol.Machine }

func (m passiveMachine) Step(clock core.Clock, event core.Event) []core.Action {
	return slices.DeleteFunc(m.Machine.Step(clock, event), func(action core.Action) bool {
		_, isDial := action.(core.Dial)
		return isDial
	})
}

func TestRetriesReachATemporaryCustodianThatIsNotConnected(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	network := protocoltest.NewNetwork(t, 256, 0)
	network.PreloadAll(1, 1)
	built := network.AppendRound(1)
	network.PreloadAll(3, 1)
	network.Run(time.Millisecond)
	member := network.Members[0]
	column := custody.GetColumns(member.ID, 1).List()[0]
	// No node has the round, except for the column at one temporary custodian that the
	// member is not connected to. More than four temporary custodians are connected.
	var temporaryCustodians []*engine.Node
	for _, node := range network.Nodes {
		node.Kill()
		if assignment.IsTemporaryCustodian(network.Directory, node.Record, column) && !node.Record.IsPublisher {
			temporaryCustodians = append(temporaryCustodians, node)
		}
	}
	require.Greater(t, len(temporaryCustodians), 5)
	holder := temporaryCustodians[0]
	holder.WrapMachine = func(machine *protocol.Machine) protocol.Stepper { return passiveMachine{machine} }
	require.NoError(t, holder.Store.Commit(built.GetBatch(round.NewColumnSet(column))))
	require.NoError(t, member.Store.Commit(built.GetBatch(member.Record.Columns.Subtract(round.NewColumnSet(column)))))
	for _, node := range network.Members {
		if node != holder && (node == member || !node.Record.Columns.Has(column)) {
			node.Start()
		}
	}
	network.Run(time.Second)
	for _, node := range temporaryCustodians[1:] {
		member.Connect(node)
	}
	network.Run(protocoltest.Interval / 2)
	holder.Start()
	require.True(t, network.RunUntil(2*protocoltest.Interval, func() bool {
		return protocoltest.ListStoredColumns(member, built.Header.ID).Has(column)
	}))
}

func TestSampleWithoutALiveCustodianIsRebuilt(t *testing.T) {
	network := protocoltest.NewNetwork(t, 48, 0)
	built, member := network.AppendRound(2), network.Members[0]
	network.StoreColumns(built, round.AllColumns(), network.Members[1:]...)
	sample := sampling.DrawColumns(member.Key, built.Header.Hash, custody.GetColumns(member.ID, 8)).List()[0]
	for _, node := range network.Nodes {
		if custody.GetColumns(node.ID, node.GroupCount).Has(sample) {
			node.Kill()
		}
	}
	isSampled := func() bool { return protocoltest.IsAwaitingSeal(member, built.Header.ID) }
	require.True(t, network.RunUntil(2*protocoltest.Interval, isSampled))
	network.Publisher.Start()
	require.True(t, network.RunUntil(3*protocoltest.Interval, func() bool { return member.HasAccepted(built.Header.ID) }))
}
