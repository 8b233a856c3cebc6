package rounds_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/backfill"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

func TestWipedMemberAcceptsOnlyWithItsAdvertisedColumns(t *testing.T) {
	checkLostRise(t, func(*storetest.Memory) *storetest.Memory { return storetest.NewMemory() }, health.CatchingUp)
}

func TestMemberFromABackupAcceptsOnlyWithItsAdvertisedColumns(t *testing.T) {
	checkLostRise(t, (*storetest.Memory).CopyFiles, health.CatchingUp)
}

func TestMemberFromASnapshotAcceptsOnlyWithItsAdvertisedColumns(t *testing.T) {
	checkLostRise(t, (*storetest.Memory).Clone, health.MembersDown)
}

// startWithHubsAsVoters returns a network in which three hubs have certified a round without the eight ordinary members.
func startWithHubsAsVoters(t *testing.T) (*protocoltest.Network, *protocoltest.Signer) {
	network := protocoltest.NewNetwork(t, 8, 3, func(options *engine.Options) { options.HasDirectoryExchange = true })
	publisher := network.NewSigner(network.Publisher)
	publisher.ReleaseCommitted()
	protocoltest.KillAll(network.Nodes...)
	seats := []identity.NodeID{network.FullNodes[0].ID, network.FullNodes[1].ID, network.FullNodes[2].ID}
	registry, err := membership.SignSeatedRegistry(network.GetRegistryKey(), network.GetParameters().NetworkID,
		network.Registry.GetHead().Version+1, network.Registry.ListMembers(), seats, network.Registry)
	require.NoError(t, err)
	for _, node := range network.Nodes {
		require.NoError(t, node.Store.WriteState("registry", registry.EncodeUpdate(nil)))
	}
	publisher.Restart(publisher.Store)
	for _, node := range network.Nodes[1:] {
		node.Start()
	}
	network.Run(3 * protocoltest.Interval)
	publisher.ReleaseCommitted()
	network.Run(protocoltest.Interval)
	require.Len(t, network.Publisher.Machine.Proof.Committee.Seats, len(seats))
	return network, publisher
}

// lostRise describes a member that restarts from a snapshot, and then reaches only the publisher and its three voters.
type lostRise struct {
	// groupCount, if positive, is offered after the snapshot, in a partition with the other ordinary members.
	groupCount int
	// informedVoterCount voters are in that partition too. With areVotersRestored, they also return from snapshots.
	informedVoterCount int
	areVotersRestored  bool
	// areSummariesDelayed makes the seals of four rounds overtake the directory's messages from the voters.
	areSummariesDelayed bool
}

// summaryDelayer holds back each RecordsPage, and each DirectorySummary from a voter, while *isDelaying is set.
type summaryDelayer struct {
	*protocol.Machine
	isVoter    map[identity.NodeID]bool
	isDelaying *bool
	delayed    []core.Event
}

func (d *summaryDelayer) Step(clock core.Clock, event core.Event) (actions []core.Action) {
	received, _ := event.(core.MessageReceived)
	summary, isSummary := received.Message.(*wire.DirectorySummary)
	_, isPage := received.Message.(*wire.RecordsPage)
	if *d.isDelaying && (isPage || isSummary && d.isVoter[received.Peer]) {
		d.delayed = append(d.delayed, event)
		return nil
	}
	if *d.isDelaying && isSummary {
		summary.ReceiverRecord = nil // The publisher replies before it has learned of the rise.
	}
	for ; !*d.isDelaying && len(d.delayed) > 0; d.delayed = d.delayed[1:] {
		actions = append(actions, d.Machine.Step(clock, d.delayed[0])...)
	}
	return append(actions, d.Machine.Step(clock, event)...)
}

// runRounds returns whether the offer succeeded, and the custody counts with which the member then accepts five rounds.
func (l lostRise) runRounds(t *testing.T) (isPromised bool, acceptedCounts []int) {
	network, publisher := startWithHubsAsVoters(t)
	member, informed := network.Members[0], network.FullNodes[:l.informedVoterCount]
	restored, disks := []*engine.Node{member}, map[*engine.Node]*storetest.Memory{}
	if l.areVotersRestored {
		restored = append(restored, informed...)
	}
	for _, node := range restored {
		disks[node] = node.Store.Clone()
	}
	protocoltest.SetPartition(1, slices.Concat(network.Members, informed)...)
	if l.groupCount > 0 {
		member.Inject(discovery.CustodyOffered{GroupCount: l.groupCount, OnFinished: func(err error) { isPromised = err == nil }})
	}
	network.Run(protocoltest.Interval)
	protocoltest.KillAll(restored...)
	protocoltest.SetPartition(0, append(slices.Clone(informed), member)...)
	isDelaying, isVoter := l.areSummariesDelayed, map[identity.NodeID]bool{}
	if isDelaying {
		for _, voter := range network.FullNodes {
			isVoter[voter.ID] = true
		}
		member.WrapMachine = func(machine *protocol.Machine) protocol.Stepper {
			return &summaryDelayer{Machine: machine, isVoter: isVoter, isDelaying: &isDelaying}
		}
	}
	accepted := protocoltest.CollectNotices[core.RoundAccepted](member)
	for _, node := range restored {
		protocoltest.RestartWithDisk(node, disks[node])
	}
	for index := range 5 {
		isDelaying = isDelaying && index < 4
		publisher.WaitForTerm()
		publisher.Release(1)
		network.Run(protocoltest.Interval)
	}
	require.False(t, member.Machine.CustodyState.IsConfirmed())
	for _, event := range *accepted {
		acceptedCounts = append(acceptedCounts, event.Verdict.CustodyColumns.Len())
	}
	require.Len(t, acceptedCounts, 5)
	return isPromised, acceptedCounts
}

func TestRestartedMemberAcceptsLiveRoundsWhileMostMembersAreDown(t *testing.T) {
	_, acceptedCounts := lostRise{}.runRounds(t)
	require.Equal(t, 8, slices.Min(acceptedCounts))
}

func TestMemberFromASnapshotAcceptsLiveRoundsOnlyWithItsAdvertisedColumns(t *testing.T) {
	for informedVoterCount := range 4 {
		isPromised, acceptedCounts := lostRise{groupCount: 24, informedVoterCount: informedVoterCount}.runRounds(t)
		if isPromised {
			require.Equal(t, 24, slices.Min(acceptedCounts), "%d voters had the record", informedVoterCount)
		}
		require.Equal(t, informedVoterCount >= 2, isPromised, "%d voters had the record", informedVoterCount)
	}
}

func TestSealThatOvertakesTheRecordLetsNoMemberFromASnapshotAccept(t *testing.T) {
	isPromised, acceptedCounts := lostRise{groupCount: 24, informedVoterCount: 2, areSummariesDelayed: true}.runRounds(t)
	require.True(t, isPromised)
	require.Equal(t, 24, slices.Min(acceptedCounts))
}

// The publisher is on the minority's side with the member, and releases rounds that are never sealed.
func TestUnsealedLiveRoundsLetNoMemberFromASnapshotAccept(t *testing.T) {
	network, publisher := startWithHubsAsVoters(t)
	member := network.Members[0]
	disk, sealed := member.Store.Clone(), publisher.ReleaseCommitted()
	network.Run(protocoltest.Interval)
	protocoltest.SetPartition(1, slices.Concat(network.Members, network.FullNodes[1:])...)
	isPromised := false
	member.Inject(discovery.CustodyOffered{GroupCount: 24, OnFinished: func(err error) { isPromised = err == nil }})
	require.True(t, network.RunUntil(protocoltest.Interval, func() bool { return isPromised }))
	member.Kill()
	protocoltest.SetPartition(0, member)
	accepted := protocoltest.CollectNotices[core.RoundAccepted](member)
	protocoltest.RestartWithDisk(member, disk)
	for range 5 {
		publisher.Release(1)
		network.Run(protocoltest.Interval)
	}
	require.Equal(t, sealed.Number+5, member.Machine.NewestRound)
	require.False(t, protocoltest.ListStoredColumns(member, sealed.ID).IsEmpty())
	require.Empty(t, *accepted)

	protocoltest.SetPartition(0, network.Nodes...)
	require.True(t, network.RunUntil(2*time.Minute, func() bool { return len(*accepted) > 0 }))
	require.Equal(t, 24, (*accepted)[0].Verdict.CustodyColumns.Len())
}

// No reachable disk is newer than the rise, so the member's input is the same without it.
func TestMemberAndVotersFromSnapshotsKeepARise(t *testing.T) {
	_, countsWithoutRise := lostRise{informedVoterCount: 2, areVotersRestored: true}.runRounds(t)
	isPromised, acceptedCounts := lostRise{groupCount: 24, informedVoterCount: 2, areVotersRestored: true}.runRounds(t)
	require.True(t, isPromised)
	require.Equal(t, 8, slices.Min(countsWithoutRise))
	knownbug.ExpectFailure(t, "W26", func(t testing.TB) { require.Equal(t, 24, slices.Min(acceptedCounts)) })
}

// The member starts from one snapshot twice: as an intact disk, and after a rise. It gets no message either time.
func TestIsolatedMemberFromASnapshotShowsNoSmallerSet(t *testing.T) {
	network := protocoltest.NewNetwork(t, 4, 1, func(options *engine.Options) { options.HasDirectoryExchange = true })
	member := network.Members[0]
	network.Run(protocoltest.Interval)
	disk := member.Store.Clone()
	restartIsolated := func() {
		protocoltest.SetPartition(1, member)
		protocoltest.RestartWithDisk(member, disk.Clone())
		network.Run(protocoltest.Interval)
		require.Empty(t, member.Machine.Peers.List())
		require.False(t, member.Machine.CustodyState.IsConfirmed())
	}
	restartIsolated()
	require.False(t, member.Machine.CustodyState.IsUnknown(), "promise 3 requires the set from the first reply after a restart")

	protocoltest.SetPartition(0, member)
	member.Inject(discovery.CustodyOffered{GroupCount: 24})
	require.True(t, network.RunUntil(time.Minute, func() bool { return member.Machine.Discovery.GetStatus().PromisedHistory.GetCurrentCount() == 24 }))
	restartIsolated()
	knownbug.ExpectFailure(t, "W27", func(t testing.TB) {
		require.True(t, member.Machine.CustodyState.IsUnknown() || member.Machine.Custody.GetCurrentCount() == 24)
	})
}

// checkLostRise restarts a member from what backUp returned before its rise. It then reaches only a node that missed the rise.
func checkLostRise(t testing.TB, backUp func(*storetest.Memory) *storetest.Memory, problem health.Kind) {
	network := protocoltest.NewNetwork(t, 6, 3, func(options *engine.Options) { options.HasDirectoryExchange = true })
	member, stale := network.Members[0], network.FullNodes[0]
	require.NoError(t, stale.ListAsBootstrap())
	publisher := network.NewSigner(network.Publisher)
	network.Run(protocoltest.Interval)
	disk, header := backUp(member.Store), publisher.ReleaseCommitted()
	network.Run(protocoltest.Interval)
	protocoltest.SetPartition(1, stale)
	member.Inject(discovery.CustodyOffered{GroupCount: 24})
	network.Run(protocoltest.Interval)
	member.Kill()
	protocoltest.SetPartition(1, member)
	accepted := protocoltest.CollectNotices[core.RoundAccepted](member)
	protocoltest.RestartWithDisk(member, disk)
	network.Run(protocoltest.Interval)
	member.Inject(backfill.VerdictRequested{Number: header.Number})
	network.Run(time.Minute)
	require.False(t, protocoltest.ListStoredColumns(member, header.ID).IsEmpty())
	require.Empty(t, *accepted)
	require.True(t, health.HasProblem(member.Machine.CollectProblems(), problem.Code))
	if member.Machine.CustodyState.IsUnknown() {
		require.Positive(t, member.Machine.Backfill.GetStatus().MissingColumnCount)
	}

	protocoltest.SetPartition(0, member, stale)
	require.True(t, network.RunUntil(2*time.Minute, func() bool { return len(*accepted) > 0 }))
	require.Equal(t, 24, (*accepted)[0].Verdict.CustodyColumns.Len())
}
