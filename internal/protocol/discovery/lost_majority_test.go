package discovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

// sealRound reports the seal of the newest round, whose release time is the present by n's clock.
func (n *testNode) sealRound(number round.Number) {
	n.context.NewestRound = number
	n.step(core.RoundSealed{Header: &round.Header{ID: round.ID{Number: number}, ReleasedAt: n.context.Wall}})
}

// loseMajority gives n groupCount groups. Then 8 of 12 nodes, including n, run for
// a minute from empty disks or from earlier copies. The others are returned as stopped.
func loseMajority(t *testing.T, groupCount int, isWiped bool) (n *testNode, stopped []*testNode) {
	c := startCluster(t, 12, 3)
	c.releaseRound()
	c.releaseRound()
	n, lost := c.nodes[7], c.nodes[:8]
	var disks []*storetest.Memory
	for _, node := range lost {
		disks = append(disks, node.store.CopyFiles())
	}
	require.NoError(t, n.offerCustody(groupCount))
	for _, node := range c.nodes {
		node.stop()
	}
	for index, node := range lost {
		if isWiped {
			node.store = storetest.NewMemory()
			node.storeRegistry(c.Registry)
			startNodes(node)
		} else {
			node.restartWithDisk(disks[index])
			node.activateRound(c.newestRound)
		}
	}
	c.runFor(time.Minute)
	return n, c.nodes[len(lost):]
}

// receiveNextRounds delivers roundCount consecutive sealed rounds after the newest one, an interval apart.
func (n *testNode) receiveNextRounds(roundCount round.Number) {
	for offset := range roundCount + 1 {
		n.activateRound(n.cluster.newestRound + offset)
		n.sealRound(n.cluster.newestRound + offset)
		n.cluster.runFor(interval)
	}
}

func TestRoundFromANewerBackupDoesNotEndTheRecordCheck(t *testing.T) {
	n, _ := loseMajority(t, 24, false)
	n.receiveNextRounds(1)
	require.True(t, n.context.CustodyState.IsUnknown())
}

// Two peers with successively newer backups that start an interval apart look like a network that seals rounds.
func TestRiseSurvivesNewerBackupsThatStartAtThePaceOfRounds(t *testing.T) {
	n, stopped := loseMajority(t, 24, false)
	n.receiveNextRounds(2)
	n.cluster.runFor(time.Minute)
	require.True(t, n.context.CustodyState.IsUnknown(), "the node confirmed %d groups", n.getPromisedCount())
	startNodes(stopped...)
	n.cluster.waitUntil("the record check", func() bool { return !n.context.CustodyState.IsUnknown() })
	require.Equal(t, 24, n.getPromisedCount())
}

// The members with intact disks are gone for good, and a launch has readmitted the others.
func TestQuorumOfReadmittedVotersEndsTheRecordCheck(t *testing.T) {
	n, _ := loseMajority(t, 8, false)
	n.receiveNextRounds(2)
	for _, voter := range n.cluster.nodes[:7] {
		require.True(t, n.context.CustodyState.IsUnknown())
		voter.context.IsVoteIntact = true
		n.cluster.runFor(20 * time.Second)
	}
	require.False(t, n.context.CustodyState.IsUnknown())
}

// Failovers can keep a node from seeing two live rounds of one term.
func TestOneLiveRoundAndReadmittedVotersEndTheRecordCheckAfterAnInterval(t *testing.T) {
	n, _ := loseMajority(t, 8, false)
	for _, voter := range n.cluster.nodes[:8] {
		voter.context.IsVoteIntact = true
	}
	n.cluster.runFor(time.Minute)
	n.activateRound(n.cluster.newestRound)
	n.cluster.runFor(interval)
	n.activateRound(n.cluster.newestRound + 1)
	n.sealRound(n.cluster.newestRound + 1)
	n.cluster.runFor(interval - time.Second)
	require.True(t, n.context.CustodyState.IsUnknown())
	n.cluster.runFor(interval)
	require.False(t, n.context.CustodyState.IsUnknown())
}

func TestRiseSurvivesTheLossOfMostDisks(t *testing.T) {
	for _, isWiped := range []bool{true, false} {
		n, stopped := loseMajority(t, 24, isWiped)
		n.sealRound(n.cluster.newestRound) // A clock that is behind makes an old round look new.
		require.True(t, n.context.CustodyState.IsUnknown(), "isWiped=%t: the node confirmed %d groups", isWiped, n.getPromisedCount())
		startNodes(stopped...)
		n.cluster.waitUntil("the record check", func() bool { return !n.context.CustodyState.IsUnknown() })
		require.Equal(t, 24, n.getPromisedCount(), "isWiped=%t", isWiped)
	}
}

// After a confirmed launch, no running node has the record, so the node's input is the same without the rise.
func TestRiseSurvivesALaunchWithoutItsRecord(t *testing.T) {
	getConfirmedCount := func(groupCount int) int {
		n, _ := loseMajority(t, groupCount, true)
		n.sealRound(1)
		n.cluster.waitUntil("the record check", func() bool { return !n.context.CustodyState.IsUnknown() })
		return n.getPromisedCount()
	}
	require.Equal(t, 8, getConfirmedCount(8))
	confirmedCount := getConfirmedCount(24)
	knownbug.ExpectFailure(t, "W79", func(t testing.TB) { require.Equal(t, 24, confirmedCount) })
}

// No smaller sample can end the wait, so its growth must not delay the dials.
func TestRestoredNodesDialAllMembersOnceTheCheckIsOverdue(t *testing.T) {
	c := startCluster(t, 70, 3)
	c.releaseRound()
	for _, n := range c.nodes {
		n.stop()
	}
	for _, n := range c.nodes {
		n.restartWithDisk(n.store.CopyFiles())
		n.activateRound(c.newestRound)
	}
	c.runFor(15 * time.Second)
	for _, n := range c.nodes {
		require.False(t, n.context.CustodyState.IsUnknown())
	}
}

// A new connection to those members would end the check too. The node must not need the voters, which all such nodes would dial at once.
func TestMembersThatRecoverWhileConnectedEndTheRecordCheck(t *testing.T) {
	n, _ := loseMajority(t, 8, false)
	c := n.cluster
	for _, voter := range c.nodes[:8] {
		voter.context.IsVoteIntact = true
	}
	for recoveredCount, other := range c.nodes[:6] {
		require.True(t, n.context.CustodyState.IsUnknown(), "recoveredCount=%d of 11", recoveredCount)
		other.receiveNextRounds(2)
		c.runFor(interval)
		require.False(t, other.context.CustodyState.IsUnknown())
	}
	require.False(t, n.context.CustodyState.IsUnknown())
}

func TestVotersThatWereReadmittedBeforeTheConnectionEndTheRecordCheck(t *testing.T) {
	n, _ := loseMajority(t, 8, false)
	n.stop()
	for _, voter := range n.cluster.nodes[:7] {
		voter.context.IsVoteIntact = true
	}
	n.cluster.runFor(time.Minute)
	startNodes(n)
	n.cluster.runFor(time.Minute)
	n.receiveNextRounds(2)
	n.cluster.runFor(2 * interval)
	require.False(t, n.context.CustodyState.IsUnknown())
}
