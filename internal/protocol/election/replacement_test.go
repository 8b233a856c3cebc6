package election_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	networkfile "github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

// replaceCommittee signs an update that seats voters after the newest round of publisher, and gives it to those nodes.
func replaceCommittee(t *testing.T, network *protocoltest.Network, publisher *protocoltest.Signer, voters ...*engine.Node) {
	var seats []identity.NodeID
	var nonces []uint64
	for _, node := range voters {
		reply := node.Machine.Evidence.AnswerCheckpointRequest(&wire.CheckpointRequest{IncludesSigned: true})
		seats, nonces = append(seats, node.ID), append(nonces, reply.RecoveryNonce)
	}
	slices.SortFunc(seats, identity.NodeID.Compare)
	seated, err := membership.SignSeatedRegistry(network.GetRegistryKey(), network.GetParameters().NetworkID,
		network.Registry.GetHead().Version+1, network.Registry.ListMembers(), seats, network.Registry)
	require.NoError(t, err)
	require.NoError(t, network.SignUpdate(networkfile.Change{
		Committee: seated.GetCommittee().Encode(), RecoveryNonces: nonces, HasBase: true, BaseHeader: publisher.Machine.NewestHeader.Encode(),
		BaseCheckpoint: publisher.Machine.Proof.Checkpoint.EncodeContents(),
	}))
	for _, node := range append(slices.Clone(voters), publisher.Node) {
		node.Machine.SetNetwork(network.GetNetworkFile())
	}
	network.Run(protocoltest.Interval)
}

// The lost voters return and are registered again. They and a publisher with an empty disk know only the update's base.
func TestReturningVotersNeedTheConsentOfTheReplacementCommittee(t *testing.T) {
	network, publisher := newNetwork(t, 5)
	publisher.ReleaseCommitted()
	replacement, lost := network.FullNodes[:2], network.FullNodes[2:]
	for _, node := range lost {
		node.Kill()
		node.Unregister()
	}
	network.Run(2 * engine.DirectoryDelay)
	replaceCommittee(t, network, publisher, replacement...)
	committed := publisher.ReleaseCommitted()

	protocoltest.KillAll(network.Nodes...)
	for _, node := range lost {
		node.Register()
	}
	startAll(append(registerNodes(network, 1), lost...)...)
	publisher.Restart(storetest.NewMemory())
	requireNoTerm(t, network, publisher)
	require.Contains(t, publisher.Machine.Candidate.ListProblems()[0].Remedy, "--replace-committee")
	startAll(replacement...)
	require.Equal(t, committed.ID, publisher.WaitForTerm().Checkpoint.Round)
}

// One voter has been down since before the first term. The other voters that answer are wiped.
func TestWipedQuorumDoesNotContinueFromARoundOfTermZero(t *testing.T) {
	network, publisher := newNetwork(t, 7)
	network.PreloadAll(3, 1)
	stale, wiped, intact := network.FullNodes[0], network.FullNodes[1:5], network.FullNodes[5:]
	stale.Kill()
	committed := publisher.ReleaseCommitted()
	protocoltest.KillAll(network.Nodes...)
	stale.Start()
	wipeDisks(publisher, wiped...)
	requireNoTerm(t, network, publisher)
	require.Contains(t, publisher.Machine.Candidate.ListProblems()[0].Remedy, "network launch")
	startAll(intact...)
	requireNoTerm(t, network, publisher)
	require.NoError(t, confirmLaunch(t, network, publisher, 1))
	require.Equal(t, committed.ID, publisher.WaitForTerm().Checkpoint.Round)
}

// The operator has named five living voters as lost.
func TestReplacementBeyondAPartitionKeepsTheRoundsOfTheOtherSide(t *testing.T) {
	network, publisher := newNetwork(t, 7)
	standby := startStandby(t, network, publisher)
	publisher.ReleaseCommitted()
	network.Run(protocoltest.Interval)
	minority := network.FullNodes[:2]
	protocoltest.SetPartition(1, append(slices.Clone(minority), standby.Node)...)
	acknowledged := publisher.ReleaseCommitted()
	replaceCommittee(t, network, standby, minority...)
	protocoltest.SetPartition(0, network.Nodes...)
	parent := standby.WaitForTerm().Parent
	knownbug.ExpectFailure(t, "L16", func(t testing.TB) { require.Equal(t, acknowledged.ID, parent.ID) })
}

// newTermZeroNetwork returns a stopped network whose publisher has the disk that signed its rounds.
func newTermZeroNetwork(t *testing.T) (*protocoltest.Network, *protocoltest.Signer) {
	network, publisher := newNetwork(t, 5)
	network.PreloadAll(3, 1)
	network.Run(time.Millisecond) // The engine confirms the launch of the first process.
	protocoltest.KillAll(network.Nodes...)
	return network, publisher
}

func TestUpgradeFromTermZeroNeedsAConfirmation(t *testing.T) {
	for _, isWiped := range []bool{false, true} {
		network, publisher := newTermZeroNetwork(t)
		if isWiped {
			wipeDisks(publisher)
		} else {
			publisher.Restart(publisher.Store)
		}
		startAll(network.FullNodes...)
		requireNoTerm(t, network, publisher)
		require.NoError(t, confirmLaunch(t, network, publisher, 1))
		require.Equal(t, network.GetNewestID(), publisher.WaitForTerm().Parent.ID)
	}
}

// seatMembersOfTermZero commits a round, and exchanges all members for ones that have been down since
// the rounds of term 0. It returns the publisher's disk of that time.
func seatMembersOfTermZero(t *testing.T) (*protocoltest.Network, *protocoltest.Signer, *storetest.Memory) {
	network, publisher := newTermZeroNetwork(t)
	first, later, backup := network.FullNodes[:2], network.FullNodes[2:], publisher.Store.CopyFiles()
	for _, node := range later {
		node.Unregister()
	}
	startAll(first...)
	publisher.Restart(publisher.Store)
	requireNoTerm(t, network, publisher)
	require.NoError(t, confirmLaunch(t, network, publisher, 1))
	publisher.ReleaseCommitted()
	protocoltest.KillAll(network.Nodes...)
	for _, node := range first {
		node.Unregister()
	}
	for _, node := range later {
		node.Register()
		node.Start()
	}
	return network, publisher, backup
}

func TestLaterCommitteeDoesNotContinueFromARoundOfTermZero(t *testing.T) {
	network, publisher, _ := seatMembersOfTermZero(t)
	publisher.Restart(storetest.NewMemory())
	requireNoTerm(t, network, publisher)
	publisher.Restart(publisher.Store) // It has downloaded the rounds of term 0.
	requireNoTerm(t, network, publisher)
	require.Contains(t, publisher.Machine.Candidate.ListProblems()[0].Remedy, "network launch")
}

func TestPublisherWithABackupOfTermZeroDoesNotContinueWithALaterCommittee(t *testing.T) {
	network, publisher, backup := seatMembersOfTermZero(t)
	publisher.Restart(backup)
	requireNoTerm(t, network, publisher)
}

// The new voters have never had a seat, and so no stored vote.
func TestReplacementStartsWhileOneNewVoterIsDown(t *testing.T) {
	network, publisher := newNetwork(t, 3)
	publisher.ReleaseCommitted()
	protocoltest.KillAll(network.FullNodes...)
	added := registerNodes(network, 7)
	startAll(added...)
	network.Run(protocoltest.Interval)
	added[0].Shutdown()
	replaceCommittee(t, network, publisher, added...)
	require.True(t, network.RunUntil(time.Minute, publisher.HasTerm))
	publisher.ReleaseCommitted()

	// The update stays in the configuration, but names no later recovery.
	protocoltest.KillAll(added[1:3]...)
	wipeDisks(publisher, slices.Concat(added[:1], added[3:])...)
	requireNoTerm(t, network, publisher)
}

// restartReplacement restarts the new voters between a replacement and its first election, except for one that stays down.
func restartReplacement(t *testing.T, copyStore func(*storetest.Memory) *storetest.Memory) (*protocoltest.Network, *protocoltest.Signer) {
	network, publisher := newNetwork(t, 3)
	publisher.ReleaseCommitted()
	protocoltest.KillAll(network.FullNodes...)
	added := registerNodes(network, 5)
	startAll(added...)
	network.Run(protocoltest.Interval)
	publisher.Kill()
	replaceCommittee(t, network, publisher, added...)
	protocoltest.KillAll(added...)
	for _, node := range added[1:] {
		protocoltest.RestartWithDisk(node, copyStore(node.Store))
	}
	publisher.Restart(publisher.Store)
	return network, publisher
}

func TestReplacementStartsAfterItsNewVotersHaveRestarted(t *testing.T) {
	_, publisher := restartReplacement(t, func(disk *storetest.Memory) *storetest.Memory { return disk })
	publisher.ReleaseCommitted()
}

// The originals of the copies may have voted since.
func TestReplacementNeedsALaunchAfterItsNewVotersWereRestored(t *testing.T) {
	network, publisher := restartReplacement(t, (*storetest.Memory).CopyFiles)
	requireNoTerm(t, network, publisher)
	confirmSignedLaunch(t, network, publisher)
	publisher.ReleaseCommitted()
}
