package election_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	networkfile "github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

func requireSilentVoters(t *testing.T, publisher *protocoltest.Signer, expected ...*engine.Node) {
	t.Helper()
	var expectedIDs []identity.NodeID
	for _, node := range expected {
		expectedIDs = append(expectedIDs, node.ID)
	}
	pending := publisher.Machine.Candidate.GetStatus().PendingLaunch
	require.NotNil(t, pending)
	require.ElementsMatch(t, expectedIDs, pending.SilentVoters)
}

// signLaunch gives the update of a launch to the running nodes.
func signLaunch(t *testing.T, network *protocoltest.Network) {
	t.Helper()
	require.NoError(t, network.SignUpdate(networkfile.Change{LaunchNonce: "nonce"}))
	for _, node := range network.Nodes {
		if node.IsRunning() {
			node.Machine.SetNetwork(network.GetNetworkFile())
		}
	}
	network.Run(2 * protocoltest.Interval)
}

// confirmSignedLaunch does what 'colonnade network launch' does.
func confirmSignedLaunch(t *testing.T, network *protocoltest.Network, publisher *protocoltest.Signer) {
	t.Helper()
	signLaunch(t, network)
	require.NoError(t, confirmLaunch(t, network, publisher, network.Registry.GetHead().Version))
}

func TestLaunchGivesUpTheSilentVotersThatItNames(t *testing.T) {
	network, publisher := newNetwork(t, 7)
	committed := publisher.ReleaseCommitted()
	protocoltest.KillAll(network.Nodes...)
	for _, node := range network.FullNodes[:6] {
		protocoltest.RestartWithDisk(node, node.Store.CopyFiles())
	}
	publisher.Restart(publisher.Store.CopyFiles())
	requireNoTerm(t, network, publisher)
	signLaunch(t, network)
	requireSilentVoters(t, publisher, network.FullNodes[6])

	network.FullNodes[5].Shutdown()
	network.Run(time.Second)
	require.NoError(t, confirmLaunch(t, network, publisher, 1))
	requireNoTerm(t, network, publisher)
	requireSilentVoters(t, publisher, network.FullNodes[5:]...)
	require.NoError(t, confirmLaunch(t, network, publisher, 1))
	require.Equal(t, committed.ID, publisher.ReleaseCommitted().GetParentID())
}

func TestTwoOfThreeVotersElectOnlyIfNeitherHasJustRestarted(t *testing.T) {
	network, publisher := newNetwork(t, 3)
	publisher.ReleaseCommitted()
	network.FullNodes[2].Kill()
	protocoltest.RestartWithDisk(network.FullNodes[0], network.FullNodes[0].Store)
	publisher.ReleaseCommitted()
	publisher.Restart(publisher.Store)
	committed := publisher.ReleaseCommitted()

	protocoltest.RestartWithDisk(network.FullNodes[0], network.FullNodes[0].Store)
	publisher.Restart(publisher.Store)
	requireNoTerm(t, network, publisher)
	requireSilentVoters(t, publisher, network.FullNodes[2])
	confirmSignedLaunch(t, network, publisher)
	require.Equal(t, committed.ID, publisher.ReleaseCommitted().GetParentID())
}

// The rolled-back voter has forgotten that it elected the standby.
func TestRolledBackVoterOfThreeDoesNotReviveALowerTerm(t *testing.T) {
	network, publisher := newNetwork(t, 3)
	standby := startStandby(t, network, publisher)
	loyal, rolledBack := network.FullNodes[0], network.FullNodes[1]
	snapshot := rolledBack.Store.Clone()
	protocoltest.SetPartition(1, publisher.Node, loyal)
	committed := standby.ReleaseCommitted()
	network.Run(2 * protocoltest.Interval)
	conflicting := publisher.Release(1)
	protocoltest.SetPartition(1, rolledBack)
	protocoltest.RestartWithDisk(rolledBack, snapshot)
	network.Run(3 * time.Minute)
	require.Equal(t, committed.Number, conflicting.Number)
	require.False(t, publisher.IsCounted(conflicting))
	requireSilentVoters(t, publisher, network.FullNodes[2])
}

// The standby has the proof of the first round. It shows that the voters may also have forgotten the second.
func TestProofOfAStandbyExposesAnyNumberOfRollbacks(t *testing.T) {
	network, publisher := newNetwork(t, 7)
	standby := startStandby(t, network, publisher)
	stale, rolledBack, informed := network.FullNodes[:3], network.FullNodes[3:6], network.FullNodes[6]
	snapshots := map[*engine.Node]*storetest.Memory{}
	for _, node := range network.Nodes {
		snapshots[node] = node.Store.Clone()
	}
	protocoltest.KillAll(stale...)
	publisher.ReleaseCommitted()
	network.Run(time.Second)
	standby.Kill()
	committed := publisher.ReleaseCommitted()
	protocoltest.KillAll(slices.Concat(rolledBack, []*engine.Node{informed})...)
	publisher.Restart(snapshots[publisher.Node])
	standby.Start()
	for _, node := range rolledBack {
		protocoltest.RestartWithDisk(node, snapshots[node])
	}
	startAll(stale...)
	termCount := len(standby.Terms)
	requireNoTerm(t, network, publisher)
	require.Len(t, standby.Terms, termCount)
	standby.Kill()
	informed.Start()
	require.Equal(t, committed.ID, publisher.WaitForTerm().Checkpoint.Round)
}

// The former publisher knows neither its successor's term nor the committee that has followed.
func TestCutOffPublisherDoesNotReadmitARestoredCommittee(t *testing.T) {
	network, publisher := newNetwork(t, 3)
	standby := startStandby(t, network, publisher)
	backups := map[*engine.Node]*storetest.Memory{}
	for _, node := range network.FullNodes {
		backups[node] = node.Store.CopyFiles()
	}
	protocoltest.SetPartition(1, publisher.Node)
	committed := standby.ReleaseCommitted()
	conflicting := publisher.Release(1)
	for _, node := range network.FullNodes {
		protocoltest.SetPartition(1, node)
		protocoltest.RestartWithDisk(node, backups[node])
	}
	network.Run(3 * time.Minute)
	require.Equal(t, committed.Number, conflicting.Number)
	require.False(t, publisher.IsCertified(conflicting))
	requireSilentVoters(t, publisher)
}

func TestVotersThatBecomePublishersCannotHideACheckpoint(t *testing.T) {
	network, publisher := newNetwork(t, 5)
	publisher.ReleaseCommitted()
	network.Run(time.Second)
	moved, informed, stale := network.FullNodes[:2], network.FullNodes[2], network.FullNodes[3:]
	protocoltest.SetPartition(1, stale...)
	committed := publisher.ReleaseCommitted()
	protocoltest.KillAll(publisher.Node, informed, moved[0], moved[1])
	var successors []*protocoltest.Signer
	for _, node := range moved {
		node.IsPublisher, node.Store = true, storetest.NewMemory()
		successors = append(successors, network.NewSigner(node))
		node.Start()
	}
	protocoltest.SetPartition(0, stale...)
	network.Run(protocoltest.Interval)
	require.Len(t, network.Registry.GetCommittee().ListVoters(network.Directory), 3)
	requireNoTerm(t, network, successors[0])
	require.Empty(t, successors[1].Terms)
	successors[1].Kill()
	informed.Start()
	require.Equal(t, committed.ID, successors[0].WaitForTerm().Checkpoint.Round)

	successors[0].ReleaseCommitted()
	informed.Kill()
	successors[0].Restart(successors[0].Store)
	successors[0].WaitForTerm()
}

// The marks of the standby's proof describe rounds that the launch has given up.
func TestStandbyThatMissedALaunchCommitsInItsFirstTerm(t *testing.T) {
	network, publisher := newNetwork(t, 3, func(options *engine.Options) { options.Parameters.RetentionRounds = 64 })
	standby := startStandby(t, network, publisher)
	backups := map[*engine.Node]*storetest.Memory{}
	for _, node := range network.Nodes {
		backups[node] = node.Store.CopyFiles()
	}
	runRounds(network, publisher, 8)
	require.NotZero(t, standby.Machine.Proof.Checkpoint.Retention.Marks[0])
	protocoltest.KillAll(network.Nodes...)
	for _, node := range network.FullNodes {
		protocoltest.RestartWithDisk(node, backups[node])
	}
	publisher.Restart(backups[publisher.Node])
	network.Run(protocoltest.Interval)
	confirmSignedLaunch(t, network, publisher)
	committed := publisher.ReleaseCommitted()
	network.Run(time.Second)
	publisher.Kill()
	network.Run(2 * protocoltest.Interval)
	standby.Start()
	require.True(t, network.RunUntil(protocoltest.Interval, standby.HasTerm))
	require.Equal(t, committed.ID, standby.Checkpoint.Round)
}

// The wiped voter could not tell a launch without an update from a thief who hides the two silent voters.
func TestRunningTermOffersNoLaunchThatGivesUpSilentVoters(t *testing.T) {
	network, publisher := newNetwork(t, 5)
	publisher.ReleaseCommitted()
	protocoltest.KillAll(network.FullNodes[3:]...)
	protocoltest.RestartWithDisk(network.FullNodes[0], storetest.NewMemory())
	network.Run(2 * time.Minute)
	require.Nil(t, publisher.Machine.Candidate.GetStatus().PendingLaunch)
	require.Contains(t, publisher.Machine.Candidate.ListProblems()[0].Remedy, "--replace-committee")
	replaceCommittee(t, network, publisher, network.FullNodes[:3]...)
	publisher.ReleaseCommitted()
}

// The first voter's vote is needed for each of the last two commits.
func TestWipedVoterOfThreeReplacesAnotherAtOnce(t *testing.T) {
	network, publisher := newNetwork(t, 3)
	publisher.ReleaseCommitted()
	protocoltest.RestartWithDisk(network.FullNodes[0], storetest.NewMemory())
	require.True(t, network.RunUntil(time.Minute, func() bool { return network.FullNodes[0].Machine != nil && network.FullNodes[0].Machine.IsVoteIntact }))
	network.Run(time.Second)
	network.FullNodes[1].Kill()
	publisher.ReleaseCommitted()
	publisher.Restart(storetest.NewMemory())
	publisher.ReleaseCommitted()
}
