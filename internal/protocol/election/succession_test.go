package election_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	networkfile "github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

// commitsDuringLease reports whether a process with a copy of the publisher's store commits a round while the original could confirm lists.
func commitsDuringLease(t *testing.T, copyStore func(*storetest.Memory) *storetest.Memory) bool {
	network, publisher := newNetwork(t, 3)
	publisher.ReleaseCommitted()
	publisher.Restart(copyStore(publisher.Store))
	require.True(t, network.RunUntil(protocoltest.Interval/4, publisher.HasTerm))
	header := publisher.Release(0)
	isCommitted := network.RunUntil(protocoltest.Interval/2, func() bool { return publisher.IsCounted(header) })
	publisher.WaitForCheckpoint(header)
	return isCommitted
}

func TestSecondProcessOfAPublisherWaitsForTheLeaseOfTheFirst(t *testing.T) {
	require.False(t, commitsDuringLease(t, (*storetest.Memory).CopyFiles))
	require.False(t, commitsDuringLease(t, func(*storetest.Memory) *storetest.Memory { return storetest.NewMemory() }))
	require.True(t, commitsDuringLease(t, func(original *storetest.Memory) *storetest.Memory { return original }))
}

// A process on a snapshot of the volume has the same inputs as a restart.
func TestPublisherOnASnapshotWaitsForTheLeaseOfTheOriginal(t *testing.T) {
	isCommitted := commitsDuringLease(t, (*storetest.Memory).Clone)
	knownbug.ExpectFailure(t, "W707", func(t testing.TB) { require.False(t, isCommitted) })
}

func TestTermContinuesAfterAnUpdateWithAQuorumAndNotAfterARestart(t *testing.T) {
	network, publisher := newNetwork(t, 7)
	publisher.ReleaseCommitted()
	protocoltest.KillAll(network.FullNodes[:3]...)
	for range 2 {
		require.NoError(t, network.SignUpdate(networkfile.Change{NewestRound: publisher.Checkpoint.Round.Number}))
		for _, node := range append(network.FullNodes[3:7:7], publisher.Node) {
			node.Machine.SetNetwork(network.GetNetworkFile())
		}
		network.Run(protocoltest.Interval)
		require.Equal(t, network.GetNetworkFile().GetConfigurationVersion(), publisher.ReleaseCommitted().Term.Configuration)
	}
	publisher.Restart(publisher.Store)
	isElected := network.RunUntil(time.Minute, publisher.HasTerm)
	knownbug.ExpectFailure(t, "H723", func(t testing.TB) { require.True(t, isElected) })
}

func TestWaitForTheLeaseOfAnEarlierProcessOutlastsARestartOfTheVoters(t *testing.T) {
	network, publisher := newNetwork(t, 3)
	publisher.ReleaseCommitted()
	publisher.Restart(publisher.Store.CopyFiles())
	require.True(t, network.RunUntil(protocoltest.Interval/4, publisher.HasTerm))
	for _, voter := range network.FullNodes {
		protocoltest.RestartWithDisk(voter, voter.Store)
	}
	header := publisher.Release(0)
	require.False(t, network.RunUntil(protocoltest.Interval*3/4, func() bool { return publisher.IsCounted(header) }))
	publisher.WaitForCheckpoint(header)
}
