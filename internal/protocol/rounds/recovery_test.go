package rounds_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/health"
	"github.com/cobalt-relay/colonnade/internal/knownbug"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/backfill"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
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

// restartAmongFewMembers restarts a member from a snapshot that precedes its rise to groupCount, if that is positive.
// The publisher goes on with three voters, and the members that could confirm the member's record are cut off.
func restartAmongFewMembers(t *testing.T, groupCount int) *[]core.RoundAccepted {
	network := protocoltest.NewNetwork(t, 8, 3, func(options *engine.Options) { options.HasDirectoryExchange = true })
	member := network.Members[0]
	network.Run(protocoltest.Interval)
	network.RunRounds(1, 1)
	disk := member.Store.Clone()
	protocoltest.SetPartition(1, network.Members...)
	if groupCount > 0 {
		member.Inject(discovery.CustodyOffered{GroupCount: groupCount})
	}
	network.Run(protocoltest.Interval)
	member.Kill()
	protocoltest.SetPartition(0, member)
	accepted := protocoltest.CollectNotices[core.RoundAccepted](member)
	protocoltest.RestartWithDisk(member, disk)
	network.RunRounds(5, 1)
	require.True(t, member.Machine.IsCustodyUnconfirmed)
	return accepted
}

func TestRestartedMemberAcceptsLiveRoundsWhileMostMembersAreDown(t *testing.T) {
	require.Len(t, *restartAmongFewMembers(t, 0), 5)
}

func TestMemberFromASnapshotAcceptsLiveRoundsOnlyWithItsAdvertisedColumns(t *testing.T) {
	accepted := restartAmongFewMembers(t, 24)
	knownbug.ExpectFailure(t, "W26", func(t testing.TB) {
		for _, event := range *accepted {
			require.Equal(t, 24, event.Verdict.CustodyColumns.Len())
		}
	})
}

func TestIsolatedMemberFromASnapshotShowsNoSmallerSet(t *testing.T) {
	network := protocoltest.NewNetwork(t, 4, 1, func(options *engine.Options) { options.HasDirectoryExchange = true })
	member := network.Members[0]
	network.Run(protocoltest.Interval)
	disk := member.Store.Clone()
	member.Inject(discovery.CustodyOffered{GroupCount: 24})
	network.Run(protocoltest.Interval)
	require.Equal(t, 24, member.Machine.Custody.GetCurrentCount())
	protocoltest.SetPartition(1, member)
	protocoltest.RestartWithDisk(member, disk)
	network.Run(protocoltest.Interval)
	require.True(t, member.Machine.IsCustodyUnconfirmed)
	knownbug.ExpectFailure(t, "W27", func(t testing.TB) {
		require.True(t, member.Machine.IsCustodyUnknown || member.Machine.Custody.GetCurrentCount() == 24)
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

	protocoltest.SetPartition(0, member, stale)
	require.True(t, network.RunUntil(2*time.Minute, func() bool { return len(*accepted) > 0 }))
	require.Equal(t, 24, (*accepted)[0].Verdict.CustodyColumns.Len())
}
