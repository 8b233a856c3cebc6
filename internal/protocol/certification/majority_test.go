package certification_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

// newDenseNetwork is newNetwork with members that have groupCount columns each.
func newDenseNetwork(t *testing.T, memberCount, fullCount, groupCount int) (*protocoltest.Network, *protocoltest.Signer) {
	t.Helper()
	network := protocoltest.NewCustomNetwork(t, memberCount, fullCount, func(_ int, node *engine.NodeOptions) {
		node.GroupCount = max(node.GroupCount, groupCount)
	})
	publisher := network.NewSigner(network.Publisher)
	publisher.WaitForTerm()
	network.Run(protocoltest.Interval)
	return network, publisher
}

// survivesAnyHalf reports whether a node that clients ask has a copy, whichever half of each column's custodians is lost.
func survivesAnyHalf(network *protocoltest.Network, number round.Number, hasCopy func(*engine.Node) bool) bool {
	sources, _ := certificate.ListSources(network.Directory, number, func(int, func(int, int)) {})
	return !seal.CountSigners(network.Directory, number, func(record *membership.Record) bool {
		return slices.Contains(sources, record) && hasCopy(network.GetNode(record.NodeID))
	}).Held.IsEmpty()
}

func TestCertificateAndProofSurviveAnyHalfOfTheCustodiansOnceTheyAreReported(t *testing.T) {
	network, publisher := newDenseNetwork(t, 24, 1, 127)
	header := publisher.Release(1)
	for ; !publisher.IsCertified(header); network.Run(time.Millisecond) {
		require.Less(t, network.Now(), time.Minute)
	}
	require.False(t, publisher.Certified[header.ID].IsDurabilityReduced)
	require.True(t, survivesAnyHalf(network, header.Number, func(node *engine.Node) bool {
		return hasCertificate(network, node, header.ID)
	}))
	for ; !publisher.IsCounted(header); network.Run(time.Millisecond) {
		require.Less(t, network.Now(), time.Minute)
	}
	require.True(t, survivesAnyHalf(network, header.Number, func(node *engine.Node) bool {
		return hasProof(network, node, header.Number)
	}))
}

func TestCertificateThatMostHoldersLackHasReducedDurability(t *testing.T) {
	network, publisher := newDenseNetwork(t, 20, 16, 127)
	header := publisher.Release(1)
	// The connected nodes are a quorum, but a minority of the ordinary custodians.
	for _, member := range network.Members[8:] {
		member.Shutdown()
	}
	require.True(t, network.RunUntil(2*protocoltest.Interval, func() bool { return hasCertificate(network, publisher.Node, header.ID) }))
	require.True(t, publisher.WaitForCertificate(header).IsDurabilityReduced)
}

func TestSlowPublisherAddsNoReceiversWhileItsPushesAreInTransit(t *testing.T) {
	const memberCount = 64
	network := protocoltest.NewCustomNetwork(t, memberCount, 1, protocoltest.SetPublisherUplink(500e3))
	publisher := network.NewSigner(network.Publisher)
	publisher.WaitForTerm()
	network.Run(3 * protocoltest.Interval)
	observe, pushCount := publisher.Observe, 0
	publisher.Observe = func(step engine.Step) {
		observe(step)
		for _, action := range step.Actions {
			send, _ := action.(core.Send)
			if _, isPush := send.Message.(*wire.CheckpointPush); isPush {
				pushCount++
			}
		}
	}
	publisher.ReleaseCommitted()
	require.Less(t, pushCount, 2*certificate.MinHolderCount)
}
