package backfill_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/protocol/sampling"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// storeFirstColumns returns a network of only ordinary members, and a round of which they store
// 63 columns. Its last result is a further column that has a custodian.
func storeFirstColumns(t *testing.T) (*protocoltest.Network, engine.Round, round.ColumnSet) {
	t.Helper()
	return storeFirstColumnsOfRows(t, 2)
}

func storeFirstColumnsOfRows(t *testing.T, rowCount int) (*protocoltest.Network, engine.Round, round.ColumnSet) {
	t.Helper()
	network := protocoltest.NewNetwork(t, 24, 0)
	network.Publisher.Kill()
	var covered round.ColumnSet
	for _, member := range network.Members {
		covered = covered.Union(custody.GetColumns(member.ID, member.GroupCount))
	}
	built := network.AppendRound(rowCount)
	network.StoreColumns(built, round.NewColumnSet(covered.List()[:63]...), network.Members...)
	return network, built, round.NewColumnSet(covered.List()[63])
}

func waitForSampling(t *testing.T, network *protocoltest.Network, id round.ID, timeout time.Duration) {
	t.Helper()
	isUnsampled := func(member *engine.Node) bool { return !protocoltest.IsAwaitingSeal(member, id) }
	startedAt := network.Now()
	require.True(t, network.RunUntil(timeout, func() bool { return !slices.ContainsFunc(network.Members, isUnsampled) }))
	t.Log("sampled after", network.Now()-startedAt)
}

func TestReturnOfThe64thColumnEndsTheBackoff(t *testing.T) {
	network, built, last := storeFirstColumns(t)
	network.Run(5 * time.Minute)
	holder := network.GetNode(network.Directory.ListCustodians(last.List()[0])[0].NodeID)
	holder.Kill()
	network.StoreColumns(built, last, holder)
	holder.Start()
	waitForSampling(t, network, built.Header.ID, protocoltest.Interval)
}

// silentRebuilder ignores requests for stripes.
type silentRebuilder struct{ *protocol.Machine }

func (m silentRebuilder) Step(clock core.Clock, event core.Event) []core.Action {
	received, _ := event.(core.MessageReceived)
	if _, isRequest := received.Message.(*wire.StripeRequest); isRequest {
		event = core.TimerExpired{}
	}
	return m.Machine.Step(clock, event)
}

func TestMembersRebuildForThemselvesIfNoRebuilderAnswers(t *testing.T) {
	network, built, last := storeFirstColumns(t)
	network.StoreColumns(built, last, network.Members...)
	for _, member := range network.Members {
		member.Kill()
		member.WrapMachine = func(machine *protocol.Machine) protocol.Stepper { return silentRebuilder{machine} }
		member.Start()
	}
	waitForSampling(t, network, built.Header.ID, 2*protocoltest.Interval)
}

func TestFalseClaimCausesOnlyAFewDownloadsOfAWithheldRound(t *testing.T) {
	network, built, last := storeFirstColumns(t)
	member, liar := network.Members[0], network.Members[1]
	member.Kill()
	member.WrapMachine = func(machine *protocol.Machine) protocol.Stepper { return silentRebuilder{machine} }
	member.Start()
	countColumns := func() int {
		return int(member.Machine.Backfill.GetStatus().ReceivedBytes) / member.Machine.Config.GetChunkBytes(2)
	}
	network.Run(time.Minute)
	require.LessOrEqual(t, countColumns(), 8)
	claim := &wire.ColumnsAvailable{Round: built.Header.Number}
	claim.AddRound(built.Header.Number, last)
	for range 300 {
		member.Inject(core.MessageReceived{Peer: liar.ID, Message: claim})
		network.Run(time.Second)
	}
	require.Greater(t, countColumns(), round.DataColumnCount)
	require.Less(t, countColumns(), 7*round.DataColumnCount)
}

func TestFalseClaimsOfTheMissingColumnsDoNotPreventGathering(t *testing.T) {
	network, built, last := storeFirstColumns(t)
	network.StoreColumns(built, last, network.Members...)
	member, liar := network.Members[0], network.Members[1]
	restartWithOneFetcher(member, network.Members)
	claim := &wire.ColumnsAvailable{Round: built.Header.Number}
	claim.AddRound(built.Header.Number, round.AllColumns())
	require.True(t, network.RunUntil(3*protocoltest.Interval, func() bool {
		member.Inject(core.MessageReceived{Peer: liar.ID, Message: claim})
		return protocoltest.IsAwaitingSeal(member, built.Header.ID)
	}))
}

// nonFetchingMachine requests no columns.
type nonFetchingMachine struct{ protocol.Stepper }

func (m nonFetchingMachine) Step(clock core.Clock, event core.Event) []core.Action {
	return slices.DeleteFunc(m.Stepper.Step(clock, event), func(action core.Action) bool {
		send, _ := action.(core.Send)
		_, isRequest := send.Message.(*wire.ColumnsRequest)
		return isRequest
	})
}

func TestNobodyIsAskedToRebuildARoundWithoutAnyColumn(t *testing.T) {
	network := protocoltest.NewNetwork(t, 16, 0)
	network.Publisher.Kill()
	network.StoreColumns(network.AppendRound(2), round.ColumnSet{}, network.Members...)
	protocoltest.OnFirstSend[*wire.StripeRequest](network.Members[0], func() { t.Error("a stripe was requested") })
	network.Run(2 * protocoltest.Interval)
	require.True(t, network.Members[0].Machine.Rounds.IsUnavailable(1))
}

func TestColumnsThatOnlyThePublisherServesCountTowardAGathering(t *testing.T) {
	network := protocoltest.NewNetwork(t, 4, 0)
	member, built := network.Members[0], network.AppendRound(2)
	// The publisher's 63 columns lack one of the member's, and another member has the 64th.
	own := member.Record.Columns
	last := round.NewColumnSet(network.Members[1].Record.Columns.Subtract(own).List()[0])
	released := round.AllColumns().Subtract(last).Subtract(round.NewColumnSet(own.List()[0])).List()[:63]
	network.StoreColumns(built, round.NewColumnSet(released...), network.Nodes...)
	network.StoreColumns(built, last, network.Members...)
	// A column that the member stores as a temporary custodian must not be requested.
	uncovered := round.NewColumnSet(released...)
	for _, other := range network.Members {
		uncovered = uncovered.Subtract(other.Record.Columns)
	}
	temporary := uncovered.List()[0]
	require.NoError(t, member.Store.Commit(built.GetBatch(round.NewColumnSet(temporary))))
	member.Observe = func(step engine.Step) {
		for _, action := range step.Actions {
			send, _ := action.(core.Send)
			if request, isRequest := send.Message.(*wire.ColumnsRequest); isRequest {
				require.False(t, round.DecodeColumnSet(request.Columns).Has(temporary))
			}
		}
	}
	restartWithOneFetcher(member, network.Nodes)
	isSampled := func() bool { return protocoltest.IsAwaitingSeal(member, built.Header.ID) }
	require.True(t, network.RunUntil(2*protocoltest.Interval, isSampled))
}

// restartWithOneFetcher restarts nodes so that none rebuilds stripes, and only fetcher requests columns.
func restartWithOneFetcher(fetcher *engine.Node, nodes []*engine.Node) {
	for _, node := range nodes {
		node.Kill()
		node.WrapMachine = func(machine *protocol.Machine) protocol.Stepper {
			if node == fetcher {
				return silentRebuilder{machine}
			}
			return nonFetchingMachine{silentRebuilder{machine}}
		}
		node.Start()
	}
}

func TestAnnouncedColumnsDoNotWaitForAGathering(t *testing.T) {
	network := protocoltest.NewNetwork(t, 48, 1)
	member, full, built := network.Members[0], network.FullNodes[0], network.AppendRound(48)
	sample := sampling.DrawColumns(member.Key, built.Header.Hash, member.Record.Columns).List()[0]
	stored := round.AllColumns().Subtract(round.NewColumnSet(sample))
	network.StoreColumns(built, stored, network.Members...)
	network.StoreColumns(built, round.AllColumns(), full)
	protocoltest.KillAll(network.Publisher, full)
	member.Link.DownlinkBitsPerSecond, member.Host.Link.DownlinkBitsPerSecond = 3e6, 3e6
	restartWithOneFetcher(member, network.Members)
	countColumns := func() int {
		return int(member.Machine.Backfill.GetStatus().ReceivedBytes) / member.Machine.Config.GetChunkBytes(48)
	}
	network.Run(time.Second)
	require.True(t, network.RunUntil(time.Minute, func() bool { return countColumns() > 12 }))
	full.Start()
	require.True(t, network.RunUntil(time.Minute, func() bool {
		return protocoltest.IsAwaitingSeal(member, built.Header.ID)
	}))
	require.Less(t, countColumns(), 40)
}

func TestFalseClaimCausesOnlyOneDownloadOfAllRows(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const rowCount = 16
	network, built, last := storeFirstColumnsOfRows(t, rowCount)
	member, liar := network.Members[0], network.Members[1]
	restartWithOneFetcher(member, network.Members)
	network.Run(time.Minute)
	claim := &wire.ColumnsAvailable{Round: built.Header.Number}
	claim.AddRound(built.Header.Number, last)
	for range 300 {
		member.Inject(core.MessageReceived{Peer: liar.ID, Message: claim})
		network.Run(time.Second)
	}
	columnCount := int(member.Machine.Backfill.GetStatus().ReceivedBytes) / member.Machine.Config.GetChunkBytes(rowCount)
	require.Less(t, columnCount, 2*round.DataColumnCount)

	holder := network.GetNode(network.Directory.ListCustodians(last.List()[0])[0].NodeID)
	require.NotSame(t, member, holder)
	holder.Kill()
	network.StoreColumns(built, last, holder)
	holder.Start()
	require.True(t, network.RunUntil(10*time.Minute, func() bool { return protocoltest.IsAwaitingSeal(member, built.Header.ID) }))
}
