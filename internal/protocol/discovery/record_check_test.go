package discovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

func TestStaleNodesDoNotConfirmEachOther(t *testing.T) {
	for _, nodeCount := range []int{3, 8, 60} {
		for _, isEmpty := range []bool{true, false} {
			c := startCluster(t, nodeCount, 3)
			stale := c.nodes[:2]
			disks := []*storetest.Memory{stale[0].copyState(), stale[1].copyState()}
			for _, n := range stale {
				require.NoError(t, n.offerCustody(24))
			}
			c.runFor(10 * time.Second)
			for _, n := range c.nodes {
				n.stop()
			}
			for index, n := range stale {
				n.store = disks[index]
				if isEmpty {
					n.store = storetest.NewMemory()
					n.storeRegistry(c.Registry)
				}
				n.checkStep = func([]core.Action) {
					require.True(t, !n.context.CustodyState.IsConfirmed() || n.context.Custody.GetCurrentCount() == 24)
				}
			}
			startNodes(stale...)
			c.runFor(10 * time.Minute)
			for _, n := range stale {
				require.False(t, n.context.CustodyState.IsProvisional(), "the node must store rounds and sign its record")
				require.False(t, n.context.CustodyState.IsConfirmed())
			}

			startNodes(c.nodes[2:]...)
			c.waitUntil("the confirmation", func() bool {
				return stale[0].context.CustodyState.IsConfirmed() && stale[1].context.CustodyState.IsConfirmed()
			})
		}
	}
}

func TestRecordIsConfirmedWhileMostMembersAreUp(t *testing.T) {
	c := startCluster(t, 100, 4)
	for _, n := range c.nodes {
		n.stop()
	}
	running := c.nodes[:55]
	startNodes(running...)
	c.waitUntil("every confirmation", func() bool {
		return !slices.ContainsFunc(running, func(n *testNode) bool { return !n.context.CustodyState.IsConfirmed() })
	})
}

func TestRecordsSignedFromAnOldDiskDoNotSupersedeALaterRise(t *testing.T) {
	c := startCluster(t, 6, 3)
	n, stalePeer := c.nodes[0], c.nodes[1]
	require.NoError(t, n.offerCustody(32))
	require.NoError(t, n.offerCustody(0))
	for range 2 * retentionRounds {
		c.releaseSealedRound()
	}
	require.Equal(t, 8, n.context.Custody.GetCurrentCount())
	oldDisk := n.copyState()
	stalePeer.stop()
	require.NoError(t, n.offerCustody(16))
	c.runFor(10 * time.Second)
	for _, other := range c.nodes {
		other.stop()
	}

	n.store = oldDisk
	startNodes(n, stalePeer)
	for step := range 5 {
		c.runFor(10 * time.Second)
		n.setUplink(100_000 << step)
	}
	startNodes(c.nodes[2:]...)
	c.waitForConvergence()
	require.Equal(t, 16, n.context.Custody.GetCurrentCount())
}

func TestRecordIsConfirmedAlthoughMostMembersNeverStarted(t *testing.T) {
	c := newCluster(t, 40, 3)
	started, committee := c.nodes[:6], &membership.Committee{}
	startNodes(started...)
	c.runFor(time.Minute)
	for _, n := range started {
		require.False(t, n.context.CustodyState.IsConfirmed(), "wiped nodes that know no round look the same")
		committee.Seats = append(committee.Seats, n.config.NodeID)
		n.context.NewestHeader, n.context.Proof = &round.Header{}, &checkpoint.Proof{Electorate: certificate.Electorate{Committee: committee}}
		n.sealRound(1)
	}
	c.waitUntil("every confirmation", func() bool {
		return !slices.ContainsFunc(started, func(n *testNode) bool { return !n.context.CustodyState.IsConfirmed() })
	})
	require.NoError(t, started[0].offerCustody(24))
}

func TestRecordIsConfirmedWithoutSpareDialCapacity(t *testing.T) {
	c := startCluster(t, 60, 3)
	n, other := c.nodes[59], c.nodes[58]
	n.config.UplinkBitsPerSecond = 100_000
	n.restartWithDisk(n.store.CopyFiles())
	c.waitUntil("the confirmation", func() bool {
		n.disconnect(other)
		n.connect(other)
		require.False(t, n.context.Peers.HasSpareDialCapacity())
		return !n.context.CustodyState.DefersAcceptance()
	})
}

func TestFailedDialsDoNotStarveTheRecordCheckOnASlowUplink(t *testing.T) {
	c := startCluster(t, 60, 3)
	n := c.nodes[59]
	for _, other := range n.listOthersByRank()[:20] {
		other.stop()
	}
	n.config.UplinkBitsPerSecond = 100_000
	n.restart()
	c.waitUntil("the confirmation", func() bool { return n.context.CustodyState.IsConfirmed() })
}

// Some nodes have no live majority in their smallest sample.
func TestRecordIsConfirmedWhileTheRegistryKeepsChanging(t *testing.T) {
	c := startCluster(t, 30, 3)
	for _, n := range c.nodes {
		n.stop()
	}
	running := c.nodes[:17]
	startNodes(running...)
	for index := range 15 {
		c.signRegistry(c.nodes[29], 9+index)
		c.publishRegistry()
		c.runFor(4 * time.Second)
	}
	for _, n := range running[1:] {
		require.True(t, n.context.CustodyState.IsConfirmed())
	}
}

// Pulls get no answer here, as on overloaded hosts they get one only after seconds.
func TestDirectoryCheckAwaitsOnlyRecordsWithAnotherCustody(t *testing.T) {
	changes := map[string]func(*testNode){
		"software version": func(n *testNode) { n.config.SoftwareVersion = "v9"; n.restart() },
		"custody":          func(n *testNode) { require.NoError(t, n.offerCustody(24)) },
	}
	for name, changeRecord := range changes {
		c := startCluster(t, 60, 3)
		member := c.nodes[10]
		member.stop()
		for _, n := range c.nodes[20:40] {
			changeRecord(n)
			c.runFor(time.Second)
		}
		c.runFor(time.Minute)
		isChecked := false
		c.filterMessage = func(sender *testNode, message wire.Message) wire.Message {
			switch message := message.(type) {
			case *wire.BucketsRequest, *wire.RecordsRequest:
				return nil
			case *wire.DirectorySummary:
				isChecked = isChecked || sender == member && !message.IsDirectoryUnchecked
			}
			return message
		}
		startNodes(member)
		c.runFor(2500 * time.Millisecond)
		require.Equal(t, name != "custody", isChecked, "after changes of the %s", name)
	}
}
