package e2e

import (
	"path/filepath"
	"testing"

	"github.com/cobalt-relay/colonnade/internal/net/transport"
	"github.com/cobalt-relay/colonnade/internal/net/transport/netnstest"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// TestMembersBehindNAT sets up a network as the documentation does. The only
// public member holds 8 columns, so once the publisher and the full-custody node
// stop, the data can come only from members behind NAT, to a client behind NAT.
func TestMembersBehindNAT(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	network := createHostedNetwork(t, "--round-interval=2s")
	publisher := network.addNode(netnstest.NoNAT, nil, "--publisher-key-file", filepath.Join(network.directory, "publisher.key"))
	full, public := network.addNode(netnstest.NoNAT, nil, "--group-count=128"), network.addNode(netnstest.NoNAT, nil)
	var members []*hostedNode
	for range 5 {
		members = append(members, network.addNode(netnstest.PortRestrictedNAT, nil, "--group-count=48"))
	}
	network.startNodes(full, public)
	for _, member := range members {
		member.waitForCondition(t, "member has a relay and is connected to every node", func(status node.Status) bool {
			return status.Reachability == transport.ReachabilityRelayed && status.PeerCount >= len(network.nodes)-1
		})
	}

	data, reference := publisher.publishRandomData(t, 0, 1_000_000)
	for _, member := range members {
		member.waitForAcceptance(t, reference.Round.Number)
	}

	publisher.stop()
	full.stop()
	for _, member := range members {
		member.waitForCondition(t, "member relays through the public member", func(status node.Status) bool {
			return hasAddressAt(status, public.host)
		})
	}
	network.checkFetch(network.internet.AddHost(netnstest.PortRestrictedNAT), reference, data)
}
