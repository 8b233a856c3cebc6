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
	checkLostRise(t, func(*storetest.Memory) *storetest.Memory { return storetest.NewMemory() })
}

func TestMemberFromABackupAcceptsOnlyWithItsAdvertisedColumns(t *testing.T) {
	checkLostRise(t, (*storetest.Memory).CopyFiles)
}

func TestMemberFromASnapshotAcceptsOnlyWithItsAdvertisedColumns(t *testing.T) {
	knownbug.ExpectFailure(t, "W26", func(t testing.TB) { checkLostRise(t, (*storetest.Memory).Clone) })
}

// checkLostRise restarts a member from what backUp returned before its rise. It then reaches only a node that missed the rise.
func checkLostRise(t testing.TB, backUp func(*storetest.Memory) *storetest.Memory) {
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
	require.True(t, health.HasProblem(member.Machine.CollectProblems(), health.CatchingUp.Code))

	protocoltest.SetPartition(0, member, stale)
	require.True(t, network.RunUntil(2*time.Minute, func() bool { return len(*accepted) > 0 }))
	require.Equal(t, 24, (*accepted)[0].Verdict.CustodyColumns.Len())
}
