package election_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	networkfile "github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

// The other four of seven voters are a quorum for rounds, but not for an election.
func TestRoundsContinueIfDisksFailBetweenAnUpdateAndItsElection(t *testing.T) {
	network, publisher := newNetwork(t, 7)
	publisher.ReleaseCommitted()
	require.NoError(t, network.SignUpdate(networkfile.Change{NewestRound: 1}))
	for _, node := range network.FullNodes[:3] {
		node.Store.SetWriteError(errors.New("the disk has failed"))
	}
	for _, node := range network.Nodes {
		node.Machine.SetNetwork(network.GetNetworkFile())
	}
	network.Run(10 * protocoltest.Interval)
	require.True(t, publisher.HasTerm())
	publisher.ReleaseCommitted()
}
