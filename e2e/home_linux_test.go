package e2e

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/net/transport"
	"github.com/cobalt-relay/colonnade/internal/net/transport/netnstest"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// homeNetwork has a publisher and a public member with 8 columns. Once the publisher
// has stopped, the data can come only from the members that a test adds.
type homeNetwork struct {
	*hostedNetwork
	publisher, public *hostedNode
	data              []byte
	reference         round.Reference
}

func createHomeNetwork(t *testing.T) *homeNetwork {
	t.Parallel()
	n := &homeNetwork{hostedNetwork: createHostedNetwork(t, "--round-interval=2s")}
	n.publisher = n.addNode(netnstest.NoNAT, nil, "--publisher-key-file", filepath.Join(n.directory, "publisher.key"))
	n.public = n.addNode(netnstest.NoNAT, nil)
	return n
}

func (n *homeNetwork) publishAndStopPublisher() {
	n.publisher.waitForCondition(n.t, "publisher has a peer", func(status node.Status) bool { return status.PeerCount > 0 })
	n.data, n.reference = n.publisher.publishRandomData(n.t, 0, 1_000_000)
	for _, member := range n.nodes {
		member.waitForAcceptance(n.t, n.reference.Round.Number)
	}
	n.publisher.stop()
}

func (n *hostedNetwork) checkFetch(client *netnstest.Host, reference round.Reference, expected []byte) {
	n.t.Helper()
	outputPath, startedAt := filepath.Join(n.t.TempDir(), "output"), time.Now()
	runInHost(n.t, client, "fetch", reference.String(), "--network", n.file, "--output", outputPath)
	n.t.Logf("fetch at %s took %s", client.Address, time.Since(startedAt))
	fetched, err := os.ReadFile(outputPath)
	require.NoError(n.t, err)
	require.True(n.t, bytes.Equal(expected, fetched))
}

func hasAddressAt(status node.Status, host *netnstest.Host) bool {
	return slices.ContainsFunc(status.Addresses, func(address string) bool { return strings.HasPrefix(address, "/ip4/"+host.Address.String()+"/") })
}

func TestMemberBehindSymmetricNATAndVPNServesEveryClient(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	network := createHomeNetwork(t)
	member := network.addNode(netnstest.SymmetricNAT, nil, "--group-count=128")
	member.host.SetInterfaceMTU(1280)
	publicClient := network.internet.AddHost(netnstest.NoNAT)
	counters := []func() int{network.publisher.host.CountPrivatePackets(), network.public.host.CountPrivatePackets(), publicClient.CountPrivatePackets()}
	network.startNodes(network.public)
	network.publishAndStopPublisher()

	network.checkFetch(publicClient, network.reference, network.data)
	for _, nat := range []netnstest.NAT{netnstest.PortRestrictedNAT, netnstest.SymmetricNAT} {
		client := network.internet.AddHost(nat)
		client.SetInterfaceMTU(1280)
		network.checkFetch(client, network.reference, network.data)
	}
	for index, countPrivatePackets := range counters {
		require.Zero(t, countPrivatePackets(), "public host %d", index)
	}
}

func TestMemberFollowsAChangeOfAddress(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, nat := range map[string]netnstest.NAT{"router": netnstest.PortRestrictedNAT, "interface": netnstest.NoNAT} {
		t.Run(name, func(t *testing.T) {
			network := createHomeNetwork(t)
			member := network.addNode(nat, nil, "--group-count=128")
			// These sessions do not survive the change, and have a majority for the old address.
			for range 2 {
				network.addNode(netnstest.PortRestrictedNAT, nil)
			}
			network.startNodes(network.public)
			member.waitForCondition(t, "member is connected to every node", func(status node.Status) bool { return status.PeerCount == len(network.nodes)-1 })
			network.publishAndStopPublisher()

			changed := cmp.Or(member.host.Router, member.host)
			network.internet.ChangeAddress(changed)
			changedAt := time.Now()
			member.waitForCondition(t, "member reports the change", func(status node.Status) bool {
				return health.HasProblem(status.Problems, health.AddressChanged.Code) && hasAddressAt(status, changed)
			})
			t.Logf("the new address was advertised after %s", time.Since(changedAt))
			network.checkFetch(network.internet.AddHost(netnstest.PortRestrictedNAT), network.reference, network.data)
		})
	}
}

func TestNetworkOnOneLAN(t *testing.T) {
	network := createHomeNetwork(t)
	member := network.addNode(netnstest.PortRestrictedNAT, nil, "--group-count=128")
	router := member.host.Router
	network.publisher.host, network.public.host = router.AddLANHost(), router.AddLANHost()
	network.startNodes(network.public)
	network.publishAndStopPublisher()
	network.checkFetch(router.AddLANHost(), network.reference, network.data)
}

func TestPublicMemberBehindAFirewallUsesRelays(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	network := createHomeNetwork(t)
	member := network.addNode(netnstest.NoNAT, nil, "--group-count=128")
	member.host.EnableFirewall()
	network.startNodes(network.public)
	startedAt := time.Now()
	network.publishAndStopPublisher()
	member.waitForCondition(t, "member has a relay", func(status node.Status) bool { return status.Reachability == transport.ReachabilityRelayed })
	t.Logf("the firewall was detected after %s", time.Since(startedAt))
	network.checkFetch(network.internet.AddHost(netnstest.PortRestrictedNAT), network.reference, network.data)
	network.public.waitForCondition(t, "the open member is public", func(status node.Status) bool { return status.Reachability == transport.ReachabilityPublic })

	network.public.stop()
	member.waitForCondition(t, "member is unreachable", func(status node.Status) bool { return status.Reachability == transport.ReachabilityUnreachable })
}
