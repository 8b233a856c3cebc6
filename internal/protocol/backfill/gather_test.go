package backfill_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/behavior"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

func TestGatheringTakesOneRoundBehindThousandsOfWithheldRounds(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, hasStallingNode := range map[string]bool{"honest members": false, "a node that announces everything and stalls": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := protocoltest.NewNetwork(t, 0, 1)
			full := network.FullNodes[0]
			var members []*engine.Node
			for range 5 {
				members = append(members, network.StartMember(32))
			}
			holders := append([]*engine.Node{full}, members...)
			var stalling []*engine.Node
			if hasStallingNode {
				stalling = append(stalling, network.StartMember(round.ColumnCount))
				stalling[0].WrapMachine = func(machine *protocol.Machine) protocol.Stepper {
					return behavior.WrapMember(machine, scenario.BehaviorStall)
				}
			}
			old := network.AppendRound(1)
			network.StoreColumns(old, round.AllColumns(), append(stalling, members...)...)
			network.StoreColumns(old, round.ColumnSet{}, full)
			for range 4000 {
				withheld := network.AppendRound(1)
				network.StoreColumns(withheld, round.NewColumnSet(0, 1, 2), holders...)
				network.StoreColumns(withheld, round.NewColumnSet(3), stalling...)
			}
			network.Publisher.Kill()
			require.True(t, network.RunUntil(protocoltest.Interval, func() bool {
				return protocoltest.ListStoredColumns(full, old.Header.ID) == round.AllColumns()
			}))
			t.Log("gathered and rebuilt after", network.Now())
		})
	}
}

func TestRoundThatNobodyHasCostsLittleAndIsNotWorkInProgress(t *testing.T) {
	network, _ := withholdColumns(t)
	member := network.Members[0]
	network.Run(2 * time.Minute)
	status := member.Machine.Backfill.GetStatus()
	require.Positive(t, status.MissingColumnCount)
	require.Equal(t, status.MissingColumnCount, status.UnobtainableColumnCount)
	require.Zero(t, status.RemainingTime)

	before := member.Host.Counters.Downlink.Bytes
	network.Run(10 * protocoltest.Interval)
	require.Less(t, int(member.Host.Counters.Downlink.Bytes-before)/10, 100_000, "bytes per interval")
}

func TestFullCustodyNodeBackfillsOnAllCoresWithATruthfulEstimate(t *testing.T) {
	network := protocoltest.NewNetwork(t, 8, 2)
	network.PreloadAll(140, 48)
	network.PreloadAll(70, 0) // The newest headers say nothing about the size of the others.
	network.Run(5 * time.Second)
	options := engine.NewNodeOptions(round.ColumnCount)
	options.IsLinkUncapped = true
	joiner := network.AddNode(options)
	joiner.Start()
	network.Run(15 * time.Second) // The node measures its link.
	status := joiner.Machine.Backfill.GetStatus()
	remainingTime := network.WaitForCustody(2*time.Minute, joiner)
	mbit := 8 * float64(status.MissingBytes) / remainingTime.Seconds() / 1e6
	t.Logf("%.0f Mbit/s in virtual time; estimated %v, took %v", mbit, status.RemainingTime, remainingTime)
	require.Greater(t, mbit, 600.0)
	require.InEpsilon(t, remainingTime, status.RemainingTime, 0.3)
}

func TestRepeatedFalseAnnouncementsDoNotPreventARebuild(t *testing.T) {
	network, withheld := withholdColumns(t)
	full := network.FullNodes[0]
	announcement := &wire.ColumnsAvailable{Round: 2}
	announcement.AddRound(2, round.AllColumns())
	announceFor := func(duration time.Duration) {
		for end := network.Now() + duration; network.Now() < end; network.Run(20 * time.Millisecond) {
			for _, liar := range network.Members[1:] {
				full.Inject(core.MessageReceived{Peer: liar.ID, Message: announcement})
			}
		}
	}
	announceFor(5 * time.Second)
	holder := network.Members[0]
	holder.Kill()
	network.StoreColumns(withheld, round.AllColumns(), holder)
	holder.Start()
	announceFor(3 * time.Second) // Members would rebuild by stripe after 8 s.
	require.Equal(t, round.AllColumns(), protocoltest.ListStoredColumns(full, withheld.Header.ID))
}
