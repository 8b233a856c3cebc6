package receipts_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

// testNetwork is a network whose publisher has a term.
type testNetwork struct {
	*protocoltest.Network
	t         *testing.T
	publisher *protocoltest.Signer
}

// startNetwork returns a network in which every node has accepted round 1.
func startNetwork(t *testing.T, memberCount, fullCount int) *testNetwork {
	t.Helper()
	t.Parallel()
	n := &testNetwork{Network: protocoltest.NewNetwork(t, memberCount, fullCount), t: t}
	n.publisher = n.NewSigner(n.Publisher)
	n.publisher.WaitForTerm()
	n.Run(protocoltest.Interval / 2)
	n.waitForAcceptance(protocoltest.Interval, n.publisher.Release(1), n.Nodes...)
	n.Run(protocoltest.Interval / 2)
	return n
}

func (n *testNetwork) waitForAcceptance(timeout time.Duration, header *round.Header, nodes ...*engine.Node) {
	n.t.Helper()
	isPending := func(node *engine.Node) bool { return !node.HasAccepted(header.ID) }
	require.True(n.t, n.RunUntil(timeout, func() bool { return !slices.ContainsFunc(nodes, isPending) }),
		"round %d is not accepted after %v", header.Number, timeout)
}

// addVoters starts count members, and runs until a committee that seats them has committed a round.
func (n *testNetwork) addVoters(count, groupCount int) (added []*engine.Node) {
	n.t.Helper()
	for range count {
		added = append(added, n.StartMember(groupCount))
	}
	n.Run(engine.DirectoryDelay)
	require.True(n.t, n.RunUntil(2*time.Minute, func() bool {
		return n.publisher.HasTerm() && n.publisher.WaitForTerm().Term.Committee == n.Registry.GetCommittee().Hash
	}))
	n.publisher.ReleaseCommitted()
	n.Run(protocoltest.Interval)
	return added
}
