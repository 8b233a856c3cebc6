package election_test

import (
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	networkfile "github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

func enableDirectoryExchange(options *engine.Options) { options.HasDirectoryExchange = true }

func confirmLaunch(t *testing.T, network *protocoltest.Network, publisher *protocoltest.Signer, registryVersion uint64) error {
	t.Helper()
	var results []error
	publisher.Inject(election.LaunchConfirmed{RegistryVersion: registryVersion, OnFinished: func(err error) { results = append(results, err) }})
	require.True(t, network.RunUntil(time.Second, func() bool { return len(results) == 1 }))
	return results[0]
}

func wipeDisks(publisher *protocoltest.Signer, voters ...*engine.Node) {
	for _, node := range voters {
		protocoltest.RestartWithDisk(node, storetest.NewMemory())
	}
	publisher.Restart(storetest.NewMemory())
}

// The wiped nodes have no record of the intact voters, as in a new network.
func TestWipedQuorumDoesNotStartASecondChain(t *testing.T) {
	network, publisher := newNetwork(t, 7, enableDirectoryExchange)
	require.NoError(t, network.FullNodes[0].ListAsBootstrap())
	committed, intact := publisher.ReleaseCommitted(), network.FullNodes[5:]
	protocoltest.KillAll(network.Nodes...)
	wipeDisks(publisher, network.FullNodes[:5]...)
	requireNoTerm(t, network, publisher)
	require.Nil(t, publisher.Machine.Directory.GetRecord(intact[0].ID))
	require.ElementsMatch(t, []identity.NodeID{intact[0].ID, intact[1].ID}, publisher.Machine.Candidate.GetStatus().PendingLaunch.SilentVoters)
	startAll(intact...)
	requireNoTerm(t, network, publisher)
	require.NoError(t, confirmLaunch(t, network, publisher, 1))
	require.Equal(t, committed.ID, publisher.WaitForTerm().Checkpoint.Round)
}

func TestWipedFirstCommitteeWaitsForTheRegisteredOne(t *testing.T) {
	network, publisher := newNetwork(t, 2)
	publisher.ReleaseCommitted()
	firstRegistry, added := network.Registry, registerNodes(network, 6)
	startAll(added...)
	waitForRegisteredCommittee(t, network, publisher)
	committed := publisher.ReleaseCommitted()
	protocoltest.KillAll(network.Nodes...)
	wipeDisks(publisher)
	// The engine's later registries do not carry the first committee.
	for _, registry := range []*membership.Registry{firstRegistry, network.Registry} {
		network.Run(time.Second)
		publisher.Inject(discovery.RegistryChanged{Registry: registry})
	}
	for _, node := range network.FullNodes {
		protocoltest.RestartWithDisk(node, storetest.NewMemory())
	}
	requireNoTerm(t, network, publisher)
	startAll(added...)
	require.Equal(t, committed.ID, publisher.WaitForTerm().Checkpoint.Round)
}

func TestStatusNamesAFirstCommitteeThatTheRegistryLacks(t *testing.T) {
	network, publisher := newNetwork(t, 2)
	publisher.ReleaseCommitted()
	added := registerNodes(network, 1)
	startAll(added...)
	waitForRegisteredCommittee(t, network, publisher)
	protocoltest.KillAll(network.Nodes...)
	wipeDisks(publisher, slices.Concat(network.FullNodes, added)...)
	requireNoTerm(t, network, publisher)
	problem := publisher.Machine.Candidate.ListProblems()[0]
	require.Contains(t, problem.Message, "the registry does not name the network's first committee")
	require.Contains(t, problem.Remedy, "--replace-committee")
}

func TestWipedCommitteeDoesNotStartASecondChainWhileMembersWithoutASeatAreDown(t *testing.T) {
	network, publisher := newNetwork(t, 3)
	publisher.ReleaseCommitted()
	protocoltest.KillAll(network.Nodes...)
	first, seatless := network.Registry, registerNodes(network, 2)
	network.Run(2 * engine.DirectoryDelay)
	// The successor of an empty registry carries its seats as the first committee.
	empty, err := membership.SignRegistry(network.GetRegistryKey(), network.GetParameters().NetworkID, 1, nil)
	require.NoError(t, err)
	network.Registry, err = membership.SignSeatedRegistry(network.GetRegistryKey(), network.GetParameters().NetworkID,
		network.Registry.GetHead().Version+1, network.Registry.ListMembers(), first.GetCommittee().Seats, empty)
	require.NoError(t, err)
	startAll(slices.Concat(network.FullNodes, seatless)...)
	publisher.Restart(publisher.Store)
	committed := publisher.ReleaseCommitted()
	network.Run(protocoltest.Interval)

	protocoltest.KillAll(network.Nodes...)
	wipeDisks(publisher, network.FullNodes...)
	requireNoTerm(t, network, publisher)
	require.Contains(t, publisher.Machine.Candidate.ListProblems()[0].Remedy, "network launch")
	startAll(seatless...)
	requireNoTerm(t, network, publisher)
	require.NoError(t, confirmLaunch(t, network, publisher, 3))
	require.Equal(t, committed.ID, publisher.WaitForTerm().Parent.ID)
}

func TestFirstCommitteeOfPublishersLetsNoWipedQuorumStartASecondChain(t *testing.T) {
	network, publisher := newNetwork(t, 7)
	standby := startStandby(t, network, publisher)
	protocoltest.KillAll(network.Nodes...)
	key, networkID, members := network.GetRegistryKey(), network.GetParameters().NetworkID, network.Registry.ListMembers()
	registry, err := membership.SignRegistry(key, networkID, 1, nil)
	require.NoError(t, err)
	for _, seats := range [][]identity.NodeID{{publisher.ID, standby.ID}, network.Registry.GetCommittee().Seats} {
		registry, err = membership.SignSeatedRegistry(key, networkID, network.Registry.GetHead().Version+1, members, seats, registry)
		require.NoError(t, err)
		network.Registry = registry
	}
	wipeDisks(publisher, network.FullNodes...)
	requireNoTerm(t, network, publisher)
	require.NoError(t, confirmLaunch(t, network, publisher, registry.GetHead().Version))
	committed := publisher.ReleaseCommitted()
	network.Run(protocoltest.Interval)

	protocoltest.KillAll(network.Nodes...)
	wipeDisks(publisher, network.FullNodes[:5]...)
	requireNoTerm(t, network, publisher)
	require.Len(t, publisher.Machine.Candidate.GetStatus().PendingLaunch.SilentVoters, 2)
	startAll(network.FullNodes[5:]...)
	requireNoTerm(t, network, publisher)
	require.NoError(t, confirmLaunch(t, network, publisher, registry.GetHead().Version))
	require.Equal(t, committed.ID, publisher.WaitForTerm().Checkpoint.Round)
}

func TestEveryNewChainNeedsAConfirmation(t *testing.T) {
	for absentCount := range 2 {
		network, publisher := newNetwork(t, 5)
		protocoltest.KillAll(network.Nodes...) // The engine confirms the launch of the first process.
		network.Run(time.Second)
		wipeDisks(publisher, network.FullNodes[absentCount:]...)
		requireNoTerm(t, network, publisher)
		require.Contains(t, publisher.Machine.Candidate.ListProblems()[0].Remedy, "network launch")
		require.NoError(t, confirmLaunch(t, network, publisher, 1))
		require.EqualValues(t, 1, publisher.ReleaseCommitted().Number)
		require.ErrorIs(t, confirmLaunch(t, network, publisher, 1), election.ErrLaunchRefused)
	}
}

func TestRestoredNetworkNeedsAConfirmationWithTheNewestRegistry(t *testing.T) {
	network, publisher := newNetwork(t, 3)
	committed := publisher.ReleaseCommitted()
	for _, node := range network.FullNodes {
		protocoltest.RestartWithDisk(node, node.Store.CopyFiles())
	}
	publisher.Restart(publisher.Store.CopyFiles())
	requireNoTerm(t, network, publisher)
	require.Contains(t, publisher.Machine.Candidate.ListProblems()[0].Remedy, "network launch")
	require.Equal(t, committed.Number, publisher.Machine.Candidate.GetStatus().PendingLaunch.DecidedRound)
	require.ErrorContains(t, confirmLaunch(t, network, publisher, 2), "version 1, expected 2")
	requireNoTerm(t, network, publisher)
	require.NoError(t, confirmLaunch(t, network, publisher, 1))
	require.Equal(t, committed.ID, publisher.ReleaseCommitted().GetParentID())
}

// The standby is down during each launch, and has higher terms than the backups.
func TestNodeThatReturnsAfterALaunchRetractsNoLaterDecision(t *testing.T) {
	network, publisher := newNetwork(t, 3)
	standby := startStandby(t, network, publisher)
	publisher.ReleaseCommitted()
	restored, backups := append(slices.Clone(network.FullNodes), publisher.Node), map[*engine.Node]*storetest.Memory{}
	for _, node := range restored {
		backups[node] = node.Store.CopyFiles()
	}
	for range 2 { // The second restore also loses the terms of the first launch.
		for range 3 {
			publisher.Restart(publisher.Store)
			publisher.ReleaseCommitted()
		}
		network.Run(protocoltest.Interval / 2)
		lost := standby.Machine.NewestHeader
		require.Equal(t, publisher.Machine.NewestHeader.ID, lost.ID)
		protocoltest.KillAll(network.Nodes...)
		for _, node := range network.FullNodes {
			protocoltest.RestartWithDisk(node, backups[node].CopyFiles())
		}
		publisher.Restart(backups[publisher.Node].CopyFiles())
		requireNoTerm(t, network, publisher)
		require.Equal(t, []identity.NodeID{standby.ID}, publisher.Machine.Candidate.GetStatus().PendingLaunch.SilentPublishers)
		require.NoError(t, network.SignUpdate(networkfile.Change{LaunchNonce: "nonce"}))
		for _, node := range restored {
			node.Machine.SetNetwork(network.GetNetworkFile())
		}
		requireNoTerm(t, network, publisher)
		require.NoError(t, confirmLaunch(t, network, publisher, network.Registry.GetHead().Version))
		committed := publisher.ReleaseCommitted()
		require.Positive(t, committed.Term.Compare(lost.Term))

		standby.Restart(standby.Store)
		network.Run(protocoltest.Interval)
		require.Equal(t, committed.ID, publisher.ReleaseCommitted().GetParentID())
	}
}

func TestPendingLaunchOfAnOlderRegistryIsNeitherShownNorConfirmed(t *testing.T) {
	network, publisher := newNetwork(t, 3)
	publisher.ReleaseCommitted()
	for _, node := range network.FullNodes {
		protocoltest.RestartWithDisk(node, node.Store.CopyFiles())
	}
	publisher.Restart(publisher.Store.CopyFiles())
	requireNoTerm(t, network, publisher)
	getPendingLaunch := func() *election.PendingLaunch { return publisher.Machine.Candidate.GetStatus().PendingLaunch }
	require.Empty(t, getPendingLaunch().SilentVoters)

	added := registerNodes(network, 1)[0]
	const version = 2
	for deadline := network.Now() + time.Minute; publisher.Machine.Discovery.GetRegistry().GetHead().Version < version; network.Run(time.Millisecond) {
		require.Less(t, network.Now(), deadline)
	}
	require.Nil(t, getPendingLaunch(), "the last poll omits the added voter")
	require.ErrorIs(t, confirmLaunch(t, network, publisher, version), election.ErrLaunchRefused)
	require.True(t, network.RunUntil(time.Minute, func() bool { return getPendingLaunch() != nil }))
	require.Equal(t, []identity.NodeID{added.ID}, getPendingLaunch().SilentVoters)
	require.NoError(t, confirmLaunch(t, network, publisher, version))
}

func TestNodesThatMoveInTurnNeedNoConfirmation(t *testing.T) {
	network, publisher := newNetwork(t, 2)
	for _, node := range network.FullNodes {
		committed := publisher.ReleaseCommitted()
		protocoltest.RestartWithDisk(node, node.Store.CopyFiles())
		publisher.Restart(publisher.Store.CopyFiles())
		require.Equal(t, committed.ID, publisher.ReleaseCommitted().GetParentID())
	}
}

// The publisher's process has confirmed the first launch. It later loses its term, and all voters their votes.
func TestConfirmationExpiresWithTheNextCheckpoint(t *testing.T) {
	network, publisher := newNetwork(t, 3)
	standby := startStandby(t, network, publisher)
	standby.ReleaseCommitted()
	standby.Kill()
	for _, node := range network.FullNodes {
		protocoltest.RestartWithDisk(node, node.Store.CopyFiles())
	}
	requireNoTerm(t, network, publisher)
}

// The registry names a committee that has not started, and no vote has the acting one.
func TestActingCommitteeIsTakenFromAProof(t *testing.T) {
	network, publisher := newNetwork(t, 3)
	publisher.ReleaseCommitted()
	registerNodes(network, 8)
	network.Run(2 * engine.DirectoryDelay)
	committed := publisher.ReleaseCommitted()
	protocoltest.KillAll(network.FullNodes...)
	for _, node := range network.FullNodes {
		require.NoError(t, node.Store.WriteState("vote", nil))
		node.Start()
	}
	wipeDisks(publisher)
	requireNoTerm(t, network, publisher)
	require.NoError(t, confirmLaunch(t, network, publisher, 2))
	next := publisher.ReleaseCommitted()
	require.Equal(t, committed.ID, next.GetParentID())
	require.Equal(t, committed.Term.Committee, next.Term.Committee)
}

// A network with the same keys has passed on a round of its own committee.
func TestPublisherReportsARoundOfAnUnknownCommittee(t *testing.T) {
	network, publisher := newNetwork(t, 3)
	network.Run(time.Millisecond)
	config := publisher.Machine.Config
	header, err := round.HeaderFields{
		NetworkID: config.NetworkID, ReleasedAt: engine.StartTime, Term: round.Term{Counter: 1, Committee: round.Hash{1}},
	}.Sign(config.PublisherPrivateKey)
	require.NoError(t, err)
	wipeDisks(publisher, network.FullNodes...)
	network.StoreColumns(network.GetRound(header), round.ColumnSet{}, network.FullNodes[0])
	requireNoTerm(t, network, publisher)
	require.Contains(t, publisher.Machine.Candidate.ListProblems()[0].Message, "knows the committee of the newest round")
}

// The intact voter may have been down while the others consented to a committee that is now silent.
func TestIntactMinorityDoesNotReplaceTheConfirmation(t *testing.T) {
	network, publisher := newNetwork(t, 3)
	publisher.ReleaseCommitted()
	for _, node := range network.FullNodes[1:] {
		protocoltest.RestartWithDisk(node, node.Store.CopyFiles())
	}
	publisher.Restart(publisher.Store.CopyFiles())
	requireNoTerm(t, network, publisher)
	require.True(t, slices.ContainsFunc(network.FullNodes[1].Machine.CollectProblems(), func(problem health.Problem) bool {
		return strings.Contains(problem.Message, "does not vote")
	}))
	require.NoError(t, confirmLaunch(t, network, publisher, 1))
	publisher.ReleaseCommitted()
}

// The backups lack the last checkpoint, which only the silent voters have.
func TestVotesOfAnEarlierReleaseNeedAllVotersOrAConfirmation(t *testing.T) {
	for _, areSilentVotersStarted := range []bool{true, false} {
		network, publisher := newNetwork(t, 7)
		publisher.ReleaseCommitted()
		restored, silent, backups := network.FullNodes[:5], network.FullNodes[5:], map[*engine.Node]*storetest.Memory{}
		for _, node := range restored {
			backups[node] = node.Store.CopyFiles()
			encoded, err := backups[node].ReadState("vote")
			require.NoError(t, err)
			require.NoError(t, backups[node].WriteState("vote", regexp.MustCompile(`,"StateID":"[^"]*"`).ReplaceAll(encoded, nil)))
		}
		committed := publisher.ReleaseCommitted()
		network.Run(protocoltest.Interval / 2)
		protocoltest.KillAll(network.Nodes...)
		for range 2 { // The first start rewrites the vote.
			for _, node := range restored {
				protocoltest.RestartWithDisk(node, backups[node])
			}
			wipeDisks(publisher)
			requireNoTerm(t, network, publisher)
		}
		if areSilentVotersStarted {
			startAll(silent...)
			require.Equal(t, committed.ID, publisher.WaitForTerm().Checkpoint.Round)
		} else {
			require.NoError(t, confirmLaunch(t, network, publisher, 1))
			publisher.ReleaseCommitted()
		}
		protocoltest.KillAll(silent...)
		publisher.Restart(publisher.Store)
		publisher.ReleaseCommitted()
	}
}
