package backfill_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/behavior"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/protocol/serving"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// announcementFilter drops the announcements of sender, as if it were not connected.
type announcementFilter struct {
	protocol.Stepper
	sender identity.NodeID
}

func (f announcementFilter) Step(clock core.Clock, event core.Event) []core.Action {
	if received, isMessage := event.(core.MessageReceived); isMessage && received.Peer == f.sender {
		if _, isAnnouncement := received.Message.(*wire.ColumnsAvailable); isAnnouncement {
			return nil
		}
	}
	return f.Stepper.Step(clock, event)
}

func TestRebuiltRoundReachesCustodiansBehindManyFailingRounds(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, testCase := range []struct {
		name          string
		withheldCount int
		isRelayed     bool
	}{
		{name: "not loaded", withheldCount: 2000},
		{name: "announced by another custodian", withheldCount: 2000, isRelayed: true},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			network := protocoltest.NewNetwork(t, 0, 1)
			rebuilder := network.FullNodes[0]
			// On a slow link, a pass over the withheld rounds takes long and is cheap to simulate.
			options := engine.NewNodeOptions(8)
			options.Link.DownlinkBitsPerSecond = 1e6
			if testCase.isRelayed {
				network.AddNode(engine.NewNodeOptions(round.ColumnCount))
				options.WrapMachine = func(machine *protocol.Machine) protocol.Stepper { return announcementFilter{machine, rebuilder.ID} }
			}
			network.AddNode(options)
			network.PreloadAll(1, 1)
			old := network.AppendRound(1)
			network.StoreColumns(old, round.ColumnSet{}, network.Nodes...)
			for range testCase.withheldCount {
				network.StoreColumns(network.AppendRound(1), round.ColumnSet{}, network.Nodes...)
			}
			network.PreloadAll(10, 1)
			network.Publisher.Kill()
			custodians := network.Nodes[2:]
			for _, custodian := range custodians {
				custodian.Start()
			}
			network.Run(5 * time.Second)

			network.StoreColumns(old, round.NewColumnSet(round.AllColumns().List()[:round.DataColumnCount]...), rebuilder)
			rebuilder.Inject(serving.RepairNeeded{Number: old.Header.Number, Err: errors.New("stored columns changed")})
			startedAt := network.Now()
			require.True(t, network.RunUntil(2*protocoltest.Interval, func() bool {
				return !slices.ContainsFunc(custodians, func(custodian *engine.Node) bool {
					return !protocoltest.ListStoredColumns(custodian, old.Header.ID).Contains(custodian.Record.Columns)
				})
			}), "a custodian lacks columns two intervals after the 64th column")
			t.Log("delivered after", network.Now()-startedAt)
		})
	}
}

func TestStallingAnnouncerDoesNotDelayBackfill(t *testing.T) {
	const roundCount = 300
	countBackfillSeconds := func(isAnnouncing bool) (secondCount int) {
		network := protocoltest.NewNetwork(t, 16, 1)
		options := engine.NewNodeOptions(8)
		options.WrapMachine = func(machine *protocol.Machine) protocol.Stepper {
			return behavior.WrapMember(machine, scenario.BehaviorStall)
		}
		stalling := network.AddNode(options)
		network.PreloadAll(roundCount, 8)
		stalling.Start()
		network.Run(3 * time.Second)
		joiner := network.StartMember(8)
		network.Run(time.Second)
		joiner.InspectAfter(0, func() { joiner.Machine.Peers.Connect(stalling.Record) })
		network.Run(time.Second)
		require.NotNil(t, joiner.Machine.Peers.Get(stalling.ID))
		for ; secondCount < 60 && !network.HasCustody(joiner); secondCount++ {
			for number := round.Number(1); isAnnouncing && number <= roundCount; number++ {
				joiner.Inject(core.MessageReceived{Peer: stalling.ID, Message: &wire.ColumnsAvailable{Round: number, Rounds: []byte{1}, Columns: round.AllColumns().Encode()}})
			}
			network.Run(time.Second)
		}
		require.True(t, network.HasCustody(joiner))
		return secondCount
	}
	// One background timeout of 3 s reveals the stall.
	require.LessOrEqual(t, countBackfillSeconds(true), countBackfillSeconds(false)+3)
}

func TestSlowUplinkAnnouncesSeveralCommitsTogether(t *testing.T) {
	const watcherCount, groupCount = 16, 32
	network := protocoltest.NewNetwork(t, watcherCount, 1)
	options := engine.NewNodeOptions(8)
	options.GroupCount, options.Link.UplinkBitsPerSecond = groupCount, 200e3
	slow := network.AddNode(options)
	network.PreloadAll(1, 1)
	built := network.AppendRound(1)
	network.StoreColumns(built, round.ColumnSet{}, network.Nodes...)
	slow.Start()
	network.Run(5 * time.Second)
	for _, watcher := range network.Members {
		watcher.Connect(slow)
	}
	network.Run(15 * time.Second)
	watcher, messageCount := network.Members[0], 0
	var announced round.ColumnSet
	slow.Observe = func(step engine.Step) {
		for _, action := range step.Actions {
			send, _ := action.(core.Send)
			if message, isAnnouncement := send.Message.(*wire.ColumnsAvailable); isAnnouncement && send.Peer == watcher.ID && !message.IsReply {
				messageCount, announced = messageCount+1, announced.Union(round.DecodeColumnSet(message.Columns))
			}
		}
	}
	query := wire.NewColumnsQuery(built.Header.Number, []round.ColumnSet{round.AllColumns()}, round.AllColumns())
	for _, member := range network.Members {
		slow.Inject(core.MessageReceived{Peer: member.ID, Message: query})
	}
	for column := range slow.Record.Columns.All() {
		slow.Inject(core.BatchCommitted{Batch: built.GetBatch(round.NewColumnSet(column))})
		network.Run(50 * time.Millisecond)
	}
	network.Run(protocoltest.Interval / 4)
	require.Equal(t, slow.Record.Columns, announced)
	require.Less(t, messageCount, groupCount/4)
}
