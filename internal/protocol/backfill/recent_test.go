package backfill_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/backfill"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

func TestRecentRoundDoesNotWaitForRequestedOldRounds(t *testing.T) {
	const oldRoundCount = 70
	network := protocoltest.NewNetwork(t, 8, 1)
	network.PreloadAll(oldRoundCount, 48)
	member := network.StartMember(8)
	network.Run(3 * time.Second) // It stores the headers.
	member.Shutdown()
	network.RunRounds(4, 48)
	member.Start()
	recent := network.Headers[oldRoundCount].ID
	require.True(t, network.RunUntil(protocoltest.Interval, func() bool {
		for number := range round.Number(oldRoundCount - 5) {
			member.Inject(backfill.VerdictRequested{Number: number + 1})
		}
		return protocoltest.ListStoredColumns(member, recent).Contains(custody.GetColumns(member.ID, 8))
	}))
}

func TestRoundsFromBeforeARestartPauseForALateRound(t *testing.T) {
	network := protocoltest.NewNetwork(t, 8, 1)
	member := network.Members[0]
	member.Link.DownlinkBitsPerSecond, member.Host.Link.DownlinkBitsPerSecond = 5e6, 5e6
	network.Run(10 * time.Second)
	member.Shutdown()
	network.RunRounds(4, 48)
	member.Start()
	network.Run(3 * time.Second)
	push := &wire.HeaderPush{Header: network.AppendRound(48).Header.Encode()}
	member.Inject(core.MessageReceived{Peer: network.FullNodes[0].ID, Message: push})
	network.Run(100 * time.Millisecond)
	require.Greater(t, member.Machine.Backfill.CountTasks(), 1)
	protocoltest.OnFirstSend[*wire.ColumnsRequest](member, func() { t.Error("backfill competes with the new round") })
	network.Run(protocoltest.Interval / 4)
}

// columnDropper drops its requests to stalledPeer, and makes all other peers refuse column.
type columnDropper struct {
	*protocol.Machine
	column      int
	stalledPeer identity.NodeID
}

func (m columnDropper) Step(clock core.Clock, event core.Event) []core.Action {
	return slices.DeleteFunc(m.Machine.Step(clock, event), func(action core.Action) bool {
		send, _ := action.(core.Send)
		request, isRequest := send.Message.(*wire.ColumnsRequest)
		if isRequest && round.DecodeColumnSet(request.Columns).Has(m.column) {
			request.FirstRound++
		}
		return isRequest && send.Peer == m.stalledPeer
	})
}

func TestColumnWithoutASourceIsQueriedWhileTheSamplesAreStillArriving(t *testing.T) {
	network := protocoltest.NewNetwork(t, 1, 2)
	member := network.Members[0]
	built := network.AppendRound(48)
	network.StoreColumns(built, round.AllColumns(), network.FullNodes...)
	column := member.Record.Columns.List()[0]
	network.StoreColumns(built, round.AllColumns().Subtract(round.NewColumnSet(column)), member)
	protocoltest.KillAll(network.Publisher, member)
	member.Link.DownlinkBitsPerSecond, member.Host.Link.DownlinkBitsPerSecond = 3e6, 3e6
	member.WrapMachine = func(machine *protocol.Machine) protocol.Stepper {
		return columnDropper{machine, column, network.FullNodes[0].ID}
	}
	member.Start()
	member.Inject(backfill.VerdictRequested{Number: 1})
	isQueried := false
	protocoltest.OnFirstSend[*wire.ColumnsQuery](member, func() { isQueried = true })
	require.True(t, network.RunUntil(protocoltest.Interval/2, func() bool { return isQueried }))
}

func TestUnobtainableVariantDoesNotStarveTheSamplesOfOtherRounds(t *testing.T) {
	network := protocoltest.NewNetwork(t, 64, 2)
	lost, err := network.BuildRound(round.ID{}, 47, engine.StartTime)
	require.NoError(t, err)
	stored := network.AppendRound(1)
	network.StoreColumns(stored, round.AllColumns(), network.Nodes...)
	options := engine.NewNodeOptions(8)
	options.GroupCount, options.Link.DownlinkBitsPerSecond = 32, 5e6
	member := network.AddNode(options)
	network.StoreColumns(lost, round.ColumnSet{}, member)
	network.StoreColumns(stored, round.AllColumns(), member)
	member.Start()
	network.Run(protocoltest.Interval)
	announcement := &wire.ColumnsAvailable{Round: 1}
	announcement.AddRound(1, round.AllColumns())
	for _, peer := range network.Members {
		member.Inject(core.MessageReceived{Peer: peer.ID, Message: announcement})
	}
	next := network.AppendRound(1)
	network.StoreColumns(next, round.AllColumns(), network.Nodes...)
	push := &wire.HeaderPush{Header: network.AppendRound(0).Header.Encode()}
	member.Inject(core.MessageReceived{Peer: network.FullNodes[0].ID, Message: push})
	isSampled := func() bool {
		return protocoltest.IsAwaitingSeal(member, next.Header.ID) || member.HasAccepted(next.Header.ID)
	}
	require.True(t, network.RunUntil(3*time.Second, isSampled))
}
