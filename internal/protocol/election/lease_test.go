package election_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

func TestLeaseLastsBetweenRoundsAndEndsBeforeAStandbyTakesOver(t *testing.T) {
	network, publisher := newNetwork(t, 5)
	publisher.ReleaseCommitted()
	standby := network.StartStandby()
	network.Run(protocoltest.Interval)
	term := publisher.ReleaseCommitted().Term
	hasLostLease := func() bool { return publisher.Machine.Candidate.GetLeasedTerm() != term }
	require.False(t, network.RunUntil(protocoltest.Interval*3/2, hasLostLease))
	require.Zero(t, standby.Machine.Candidate.GetLeasedTerm())

	protocoltest.SetPartition(1, publisher.Node, network.FullNodes[0])
	require.True(t, network.RunUntil(10*protocoltest.Interval, hasLostLease))
	require.True(t, publisher.HasTerm())
	require.False(t, standby.HasTerm())
	require.Equal(t, standby.WaitForTerm().Term, standby.Machine.Candidate.GetLeasedTerm())
}

// The monotonic clock omits a suspension, so only the wall clock shows that the voters' leases may have ended.
func TestSuspensionEndsTheLeaseUntilItsRenewal(t *testing.T) {
	network, publisher := newNetwork(t, 3)
	term := publisher.ReleaseCommitted().Term
	hasLease := func() bool { return publisher.Machine.Candidate.GetLeasedTerm() == term }
	require.True(t, hasLease())
	protocoltest.SetPartition(1, publisher.Node)
	publisher.ClockOffset += 40 * time.Second
	network.Run(200 * time.Millisecond)
	require.False(t, hasLease())
	protocoltest.SetPartition(0, publisher.Node)
	require.True(t, network.RunUntil(protocoltest.Interval, hasLease))
}
