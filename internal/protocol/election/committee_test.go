package election_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

// registerNodes adds full-custody nodes to the registry without starting them.
func registerNodes(network *protocoltest.Network, count int) (nodes []*engine.Node) {
	for range count {
		node := network.AddNode(engine.NewNodeOptions(round.ColumnCount))
		node.Register()
		nodes = append(nodes, node)
	}
	return nodes
}

func waitForRegisteredCommittee(t *testing.T, network *protocoltest.Network, publisher *protocoltest.Signer) {
	t.Helper()
	network.Run(engine.DirectoryDelay)
	require.True(t, network.RunUntil(2*time.Minute, func() bool {
		return publisher.HasTerm() && publisher.WaitForTerm().Term.Committee == network.Registry.GetCommittee().Hash
	}))
}

func TestMembersThatNeverStartedDoNotStopTheNetwork(t *testing.T) {
	network, publisher := newNetwork(t, 2)
	first := publisher.ReleaseCertified()
	imported := registerNodes(network, 6)
	runRounds(network, publisher, 2)
	publisher.Restart(storetest.NewMemory())
	require.Equal(t, first.Term.Committee, publisher.ReleaseCertified().Term.Committee)

	startAll(imported...)
	waitForRegisteredCommittee(t, network, publisher)
	runRounds(network, publisher, 1)
	protocoltest.KillAll(network.FullNodes...)
	publisher.Restart(storetest.NewMemory())
	publisher.ReleaseCertified()
}

func TestNewCommitteeNeedsTheConsentOfTheOld(t *testing.T) {
	network, publisher := newNetwork(t, 5)
	runRounds(network, publisher, 1)
	stale, informed := network.FullNodes[:2], network.FullNodes[2:]
	protocoltest.KillAll(stale...)
	certified := publisher.ReleaseCertified()
	protocoltest.KillAll(informed...)
	startAll(stale...)
	informed[0].Start()
	startAll(registerNodes(network, 10)...)
	publisher.Restart(storetest.NewMemory())
	requireNoTerm(t, network, publisher)

	informed[1].Start()
	waitForRegisteredCommittee(t, network, publisher)
	require.Equal(t, certified.ID, publisher.ReleaseCertified().GetParentID())
}

// No voter loses anything. New members and a publisher with an empty disk look like a new network.
func TestNewMembersDoNotStartASecondChain(t *testing.T) {
	network, publisher := newNetwork(t, 3)
	certified := publisher.ReleaseCertified()
	protocoltest.KillAll(network.Nodes...)
	startAll(registerNodes(network, 6)...)
	publisher.Restart(storetest.NewMemory())
	requireNoTerm(t, network, publisher)
	require.Contains(t, publisher.Machine.Candidate.ListProblems()[0].Remedy, "--replace-committee")
	startAll(network.FullNodes...)
	require.Equal(t, certified.ID, publisher.WaitForTerm().Parent.ID)
}

func TestDeadHalfOfTheCommitteeCanBeRemoved(t *testing.T) {
	network, publisher := newNetwork(t, 2)
	certified := publisher.ReleaseCertified()
	network.FullNodes[0].Kill()
	publisher.Restart(publisher.Store)
	requireNoTerm(t, network, publisher)
	network.FullNodes[0].Unregister()
	require.Equal(t, certified.ID, publisher.ReleaseCertified().GetParentID())
}

func TestUnstartedMembersDoNotLowerTheElectionMargin(t *testing.T) {
	for _, counts := range []struct{ started, unstarted, failed int }{{3, 1, 1}, {9, 5, 3}, {9, 2, 3}} {
		network, publisher := newNetwork(t, counts.started)
		publisher.ReleaseCertified()
		registerNodes(network, counts.unstarted)
		runRounds(network, publisher, 2)
		protocoltest.KillAll(network.FullNodes[:counts.failed]...)
		publisher.Restart(publisher.Store)
		publisher.ReleaseCertified()
	}
}

func TestCommitteeChangeWaitsForVotersThatCanWrite(t *testing.T) {
	network, publisher := newNetwork(t, 7)
	runRounds(network, publisher, 1)
	for _, node := range network.FullNodes[:3] {
		node.Store.SetWriteError(errors.New("disk is full"))
	}
	startAll(registerNodes(network, 1)...)
	runRounds(network, publisher, 3)
	require.Len(t, publisher.Terms, 1)
	network.FullNodes[0].Store.SetWriteError(nil)
	waitForRegisteredCommittee(t, network, publisher)
}

func TestCommitteeChangesWhileCommitsLagBehindReleases(t *testing.T) {
	const interval = time.Second
	network, publisher := newNetwork(t, 3, func(options *engine.Options) {
		options.Parameters.Interval = interval
		options.GetDelay = func(int, int) time.Duration { return interval / 3 }
	})
	publisher.ReleaseCommitted()
	publisher.Release(1)
	startAll(registerNodes(network, 1)...)
	for releaseCount := 0; !network.RunUntil(interval, func() bool { return !publisher.HasTerm() }); releaseCount++ {
		require.Less(t, releaseCount, 150, "the old committee's term has not ended")
		publisher.Release(1)
	}
	committed := publisher.Checkpoint.Round.Number
	waitForRegisteredCommittee(t, network, publisher)
	publisher.ReleaseCommitted()
	require.True(t, publisher.Checkpoint.CountsRound(committed))
}

func TestFailoverDuringAChangeOfCommitteeNeedsNotEveryNewVoter(t *testing.T) {
	network, publisher := newNetwork(t, 3)
	standby := startStandby(t, network, publisher)
	committed, added := publisher.ReleaseCommitted(), registerNodes(network, 8)
	for _, node := range network.FullNodes {
		node.DiskDelay = 500 * time.Millisecond // The old voters answer each poll last.
	}
	startAll(added...)
	waitForGrantOfNewCommittee(t, network, network.FullNodes[0])
	protocoltest.KillAll(publisher.Node, added[0])
	require.Equal(t, committed.ID, standby.ReleaseCommitted().GetParentID())
}

func waitForGrantOfNewCommittee(t *testing.T, network *protocoltest.Network, voter *engine.Node) {
	countGrants := func() int {
		encoded, err := voter.Store.ReadState("vote")
		require.NoError(t, err)
		return bytes.Count(encoded, []byte(`"Claim"`))
	}
	for grantCount, deadline := countGrants(), network.Now()+time.Minute; countGrants() == grantCount; network.Run(time.Millisecond) {
		require.Less(t, network.Now(), deadline)
	}
}

// isElectedAfterInterruptedChange starts a publisher after eight members were added and removedCount of four were
// removed. It and one new voter die at the first grant for the new committee, and only the publisher returns.
func isElectedAfterInterruptedChange(t *testing.T, removedCount int) bool {
	network, publisher := newNetwork(t, 4)
	publisher.ReleaseCommitted()
	publisher.Kill()
	for index, node := range network.FullNodes[:4] {
		if node.DiskDelay = 500 * time.Millisecond; index < removedCount {
			node.Kill()
			node.Unregister()
		}
	}
	added := registerNodes(network, 8)
	startAll(added...)
	network.Run(protocoltest.Interval)
	protocoltest.SetPartition(1, network.FullNodes[:4]...) // The new voters answer first.
	publisher.Restart(publisher.Store)
	network.Run(3 * protocoltest.Interval / 2)
	protocoltest.SetPartition(0, network.FullNodes[:4]...)
	waitForGrantOfNewCommittee(t, network, network.FullNodes[3])
	protocoltest.KillAll(publisher.Node, added[0])
	publisher.Restart(publisher.Store)
	return network.RunUntil(time.Minute, publisher.HasTerm)
}

func TestInterruptedElectionOfANewCommitteeNeedsNotEveryNewVoter(t *testing.T) {
	require.True(t, isElectedAfterInterruptedChange(t, 0))
	// Half of a committee can only consent, so no term of it readmits the new voters first.
	isElected := isElectedAfterInterruptedChange(t, 2)
	knownbug.ExpectFailure(t, "H727", func(t testing.TB) { require.True(t, isElected) })
}

// Commands take the committee of the newest proof for the only one whose consent is needed.
func TestCommitteeCommitsARoundBeforeTheNextTakesOver(t *testing.T) {
	network, publisher := newNetwork(t, 5)
	publisher.ReleaseCommitted()
	network.FullNodes[0].Unregister()
	waitForRegisteredCommittee(t, network, publisher)
	second := publisher.WaitForTerm().Term
	network.FullNodes[1].Unregister()
	network.Run(protocoltest.Interval)
	require.Equal(t, second, publisher.ReleaseCommitted().Term)
	waitForRegisteredCommittee(t, network, publisher)
}
