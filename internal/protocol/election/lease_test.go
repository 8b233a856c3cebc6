package election_test

import (
	"testing"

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
