package node_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/commitment/commitmenttest"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/behavior"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/daemon"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

// wrapWithholdingPublisher lets only the last columnCounts[n-1] columns of round n leave.
func wrapWithholdingPublisher(columnCounts ...int) func(*protocol.Machine) protocol.Stepper {
	var restrictions []behavior.Restriction
	for index, count := range columnCounts {
		restrictions = append(restrictions, behavior.Restriction{Round: scenario.Round{
			Number: round.Number(index + 1), Behavior: scenario.ReleaseWithhold, ColumnLimit: count,
			Columns: round.NewColumnSet(round.AllColumns().List()[round.ColumnCount-count:]...),
		}})
	}
	return func(machine *protocol.Machine) protocol.Stepper {
		return idlePublisher{behavior.WrapPublisher(machine, restrictions, func(round.ID, int) {})}
	}
}

// idlePublisher never gets its queue, so it releases only the rounds that a test injects.
type idlePublisher struct{ protocol.Stepper }

func (p idlePublisher) Step(clock core.Clock, event core.Event) []core.Action {
	if _, isQueue := event.(publishing.QueueOpened); isQueue {
		return nil
	}
	return p.Stepper.Step(clock, event)
}

func Test63ColumnsAreUnavailableAnd64AreRebuilt(t *testing.T) {
	t.Parallel()
	for _, design := range []core.Design{core.DesignGossipsub, core.DesignPull, core.DesignForest} {
		t.Run(string(design), func(t *testing.T) {
			t.Parallel()
			memnet.Test(t, func(t *testing.T) { testWithholding(t, design) })
		})
	}
}

func testWithholding(t *testing.T, design core.Design) {
	network := devnettest.Create(t, 1, 4)
	nodes := make([]*daemon.Daemon, len(network.Nodes))
	for index := range nodes {
		options := network.GetOptions(index)
		options.Config.Dissemination = design
		if index == 0 {
			options.WrapMachine = wrapWithholdingPublisher(63, 64)
		}
		nodes[index], _ = network.StartNode(options)
	}
	publisher := nodes[0]
	devnettest.WaitUntil(t, "the publisher is ready", func() bool {
		status, _ := publisher.GetStatus(t.Context())
		return status.Health.IsReady()
	})
	key, err := publisher.Network.ReadPublisherKey(node.ResolvePath(publisher.DataDirectory, publisher.Config.PublisherKeyFile))
	require.NoError(t, err)
	release := func(parent round.ID) commitmenttest.Round {
		payload := commitmenttest.GeneratePayload(byte(parent.Number), 9*round.RowPayloadBytes)
		built := commitmenttest.BuildRound(t, publisher.Codec, key, publisher.Network.NetworkID, parent, payload)
		batch := store.Batch{Header: built.Header, PinnedGroupCount: round.ColumnCount, Columns: slices.Collect(slices.Chunk(built.Columns, 1))}
		require.NoError(t, publisher.Store.Commit(batch))
		require.NoError(t, publisher.Inject(t.Context(), core.RoundReleased{Header: built.Header, Columns: built.Columns}))
		return built
	}
	getVerdict := func(running *daemon.Daemon, number round.Number) node.VerdictStatus {
		state, err := running.GetRound(t.Context(), number)
		require.NoError(t, err)
		return state.Status
	}

	withheld := release(round.ID{})
	for _, running := range nodes[1:] {
		devnettest.WaitUntil(t, "round 1 has a verdict", func() bool { return getVerdict(running, 1) != node.VerdictPending })
	}
	recoverable := release(withheld.Header.ID)
	for index, running := range nodes[1:] {
		verdict := devnettest.WaitForAcceptance(t, network.Nodes[1+index], 2)
		for _, column := range verdict.CustodyColumns {
			served, err := running.ReadColumn(t.Context(), round.ID{Number: 2}, column)
			require.NoError(t, err)
			require.Equal(t, recoverable.Columns[column].Chunk(), served)
		}
		// A member's 16 columns all lie among the 63 with probability 3.9e-6.
		require.Equal(t, node.VerdictUnavailable, getVerdict(running, 1))
	}
}
