package e2e

import (
	"net/netip"
	"testing"

	"github.com/cobalt-relay/colonnade/internal/net/transport/netnstest"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

func TestMemberBehindAnAddressDependentFirewallServesNewClients(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	network := createHomeNetwork(t)
	member := network.addNode(netnstest.NoNAT, nil, "--group-count=128")
	member.host.EnableAddressFilter()
	network.startNodes(network.public)
	network.publishAndStopPublisher()
	member.waitForCondition(t, "member has a relay", func(status node.Status) bool {
		return hasAddressAt(status, network.public.host)
	})
	network.checkFetch(network.internet.AddHost(netnstest.PortRestrictedNAT), network.reference, network.data)
}

func TestIPv4OnlyPublisherUsesIPv6OnlyVoters(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	network := createHomeNetwork(t)
	for _, dualStack := range []*hostedNode{network.public, network.addNode(netnstest.NoNAT, nil, "--group-count=128")} {
		requireSuccess(t, "network", "add-bootstrap", "--network", network.file, "--public-key", dualStack.PublicKey,
			"--address", dualStack.host.Address.String()+":7594", "--address",
			netip.AddrPortFrom(dualStack.host.EnableIPv6(), 7594).String())
	}
	for range 3 {
		host := network.addNode(netnstest.NoNAT, nil).host
		host.EnableIPv6()
		host.DisableIPv4()
	}
	network.startNodes()
	network.publishAndStopPublisher()
	network.checkFetch(network.internet.AddHost(netnstest.PortRestrictedNAT), network.reference, network.data)
}

func TestPublishingContinuesAfterThePathMTUFalls(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	network := createHomeNetwork(t)
	network.addNode(netnstest.NoNAT, nil, "--group-count=128")
	network.startNodes(network.public)
	network.publisher.waitForCondition(t, "publisher has a peer", func(status node.Status) bool {
		return status.PeerCount > 0
	})
	for seed := range byte(4) {
		network.publisher.publishRandomData(t, seed+1, 2_000_000)
	}
	network.internet.SetPathMTU(network.publisher.host, 1380)
	network.publishAndStopPublisher()
}
