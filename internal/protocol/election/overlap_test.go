package election_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

// requireNoFork lets the old publisher try one round, and then the standby with all voters.
func requireNoFork(t *testing.T, network *protocoltest.Network, publisher, standby *protocoltest.Signer) {
	t.Helper()
	header := publisher.Release(1)
	network.RunUntil(time.Minute, func() bool { return publisher.IsCertified(header) })
	publisher.Kill()
	protocoltest.SetPartition(0, network.FullNodes...)
	other := standby.ReleaseCertified()
	require.False(t, publisher.IsCertified(header) && other.Number <= header.Number,
		"round %d is certified in term %s and in term %s", header.Number, header.Term, other.Term)
}

// The standby reaches three of five voters, and one of them then returns to the publisher without its grant.
func TestRolledBackVoterDoesNotForkTheChain(t *testing.T) {
	network, publisher := newNetwork(t, 5)
	standby := startStandby(t, network, publisher)
	rolledBack := network.FullNodes[0]
	snapshot := rolledBack.Store.Clone()
	protocoltest.SetPartition(1, publisher.Node, network.FullNodes[3], network.FullNodes[4])
	network.Run(2 * protocoltest.Interval)
	protocoltest.SetPartition(1, rolledBack)
	protocoltest.RestartWithDisk(rolledBack, snapshot)
	requireNoFork(t, network, publisher, standby)
}

// The standby still counts the grant of a voter that was wiped, and that the publisher has readmitted.
func TestVoterThatIsWipedDuringAnElectionDoesNotForkTheChain(t *testing.T) {
	network, publisher := newNetwork(t, 5)
	standby := startStandby(t, network, publisher)
	wiped, lagging, hasClaimed := network.FullNodes[0], network.FullNodes[1:4], false
	protocoltest.OnFirstSend[*wire.TermClaim](standby.Node, func() {
		hasClaimed = true
		protocoltest.SetPartition(1, lagging...)
	})
	protocoltest.SetPartition(1, publisher.Node, network.FullNodes[4])
	require.True(t, network.RunUntil(time.Minute, func() bool { return hasClaimed }))
	network.Run(300 * time.Millisecond)
	protocoltest.SetPartition(1, wiped)
	protocoltest.RestartWithDisk(wiped, storetest.NewMemory())
	for _, node := range network.FullNodes[:4] {
		node.Connect(publisher.Node) // The publisher's dials have backed off.
	}
	isReadmitted := func() bool { return wiped.Machine != nil && wiped.Machine.IsVoteIntact }
	require.True(t, network.RunUntil(protocoltest.Interval, isReadmitted))
	protocoltest.SetPartition(0, lagging[:2]...)
	network.RunUntil(protocoltest.Interval, standby.HasTerm)
	requireNoFork(t, network, publisher, standby)
}
