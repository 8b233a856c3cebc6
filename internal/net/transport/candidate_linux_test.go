package transport

import (
	"net"
	"net/netip"
	"strings"
	"testing"

	madns "github.com/multiformats/go-multiaddr-dns"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/net/transport/netnstest"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// newAnnouncement returns options with address, in which ROUTER and LAN stand for the IP addresses of host.
// The name router.example resolves to the former.
func newAnnouncement(t *testing.T, host *netnstest.Host, address string) Options {
	resolver, err := madns.NewResolver(madns.WithDefaultResolver(&madns.MockResolver{
		IP: map[string][]net.IPAddr{"router.example": {{IP: host.Router.Address.AsSlice()}}},
	}))
	require.NoError(t, err)
	address = strings.NewReplacer("ROUTER", host.Router.Address.String(), "LAN", host.Address.String()).Replace(address)
	return Options{AdvertisedAddresses: strings.Fields(address), resolver: resolver}
}

func waitForReachability(t *testing.T, transport *Transport, expected Reachability) {
	t.Helper()
	waitUntil(t, "reachability is "+string(expected), func() bool { return transport.GetStatus().Reachability == expected })
}

func TestServerBehindAForwardedPortRelays(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		nat          netnstest.NAT
		announced    string
		externalPort uint16
	}{
		"one-to-one NAT":          {netnstest.PortRestrictedNAT, "", testPort},
		"symmetric NAT":           {netnstest.SymmetricNAT, "", testPort},
		"announced LAN address":   {netnstest.PortRestrictedNAT, "LAN:7594", testPort},
		"announced external port": {netnstest.PortRestrictedNAT, "ROUTER:9000", 9000},
		"announced name":          {netnstest.PortRestrictedNAT, "router.example:9000", 9000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			internet := netnstest.NewInternet(t)
			host := internet.AddHost(test.nat)
			host.ForwardPort(test.externalPort, testPort)
			server, serverEvents := openInNamespace(t, host, 1, newAnnouncement(t, host, test.announced))
			member, memberEvents := openInNamespace(t, internet.AddHost(netnstest.PortRestrictedNAT), 2, Options{})
			dial, forwarded := newDial(server), netip.AddrPortFrom(host.Router.Address, test.externalPort)
			dial.Addresses = []string{FormatAddress(forwarded)}
			member.Perform(dial)
			waitForMatch(t, memberEvents, func(event core.PeerPinned) bool { return event.Peer == server.nodeID })
			waitForReachability(t, member, ReachabilityRelayed)
			require.Equal(t, []netip.AddrPort{forwarded}, parseAddressSet(member.GetAddresses()).relays)
			require.Equal(t, ReachabilityPublic, server.GetStatus().Reachability)

			// This session has the server's outbound port, which only its peer can use.
			dialed, _ := openInNamespace(t, internet.AddHost(netnstest.NoNAT), 3, Options{})
			checkReachable(t, server, serverEvents, dialed)
			client, clientEvents := openInNamespace(t, internet.AddHost(netnstest.SymmetricNAT), 4, Options{IsDialOnly: true})
			checkReachable(t, client, clientEvents, member)
			checkReachable(t, client, clientEvents, server)
		})
	}
}

func TestMemberBehindAClosedPortKeepsItsRelaysWhateverItAnnounces(t *testing.T) {
	t.Parallel()
	for announced, isReported := range map[string]bool{"": false, "LAN:7594": false, "ROUTER:9000": true, "router.example:9000": true} {
		t.Run(announced, func(t *testing.T) {
			t.Parallel()
			internet := netnstest.NewInternet(t)
			relay, _ := openInNamespace(t, internet.AddHost(netnstest.NoNAT), 1, Options{})
			host := internet.AddHost(netnstest.PortRestrictedNAT)
			member, memberEvents := openInNamespace(t, host, 2, newAnnouncement(t, host, announced))
			checkReachable(t, member, memberEvents, relay)
			waitForReachability(t, member, ReachabilityRelayed)
			require.Equal(t, isReported, member.GetStatus().BlockedAddress == netip.AddrPortFrom(host.Router.Address, 9000))
			waitUntil(t, "the member is no relay for its peer", func() bool { return relay.listObservations()[0].offer.isEmpty() })
			client, clientEvents := openInNamespace(t, internet.AddHost(netnstest.PortRestrictedNAT), 3, Options{IsDialOnly: true})
			checkReachable(t, client, clientEvents, member)
		})
	}
}

func TestServerKeepsItsRelayUntilAnUncontactedHostReachesIt(t *testing.T) {
	t.Parallel()
	internet := netnstest.NewInternet(t)
	host := internet.AddHost(netnstest.PortRestrictedNAT)
	host.ForwardPort(testPort, testPort)
	server, serverEvents := openInNamespace(t, host, 1, Options{})
	server.options.dialBackSocket = nil // A dial-back to the third host would contact it.
	relay, _ := openInNamespace(t, internet.AddHost(netnstest.NoNAT), 2, Options{})
	checkReachable(t, server, serverEvents, relay)
	waitForReachability(t, server, ReachabilityPublic)
	require.Len(t, listRelayAddresses(server), 1)
	require.False(t, server.getRelayOffer().isReliable)

	third, thirdEvents := openInNamespace(t, internet.AddHost(netnstest.NoNAT), 3, Options{})
	checkReachable(t, third, thirdEvents, relay)
	waitUntil(t, "the server has no relay", func() bool { return len(listRelayAddresses(server)) == 0 })
	require.True(t, server.getRelayOffer().isReliable)
}

func TestServersBehindOneRouterConnectOverTheirLAN(t *testing.T) {
	t.Parallel()
	for _, announced := range []string{"ROUTER", "router.example"} {
		t.Run(announced, func(t *testing.T) {
			t.Parallel()
			internet := netnstest.NewInternet(t)
			relay, _ := openInNamespace(t, internet.AddHost(netnstest.NoNAT), 1, Options{})
			firstHost := internet.AddHost(netnstest.PortRestrictedNAT)
			secondHost := firstHost.Router.AddLANHost()
			firstHost.ForwardPort(9001, testPort)
			secondHost.ForwardPort(9002, testPort)
			first, firstEvents := openInNamespace(t, firstHost, 2, newAnnouncement(t, firstHost, announced+":9001"))
			second, secondEvents := openInNamespace(t, secondHost, 3, newAnnouncement(t, secondHost, announced+":9002"))
			checkReachable(t, first, firstEvents, relay)
			checkReachable(t, second, secondEvents, relay)
			waitUntil(t, "both know their router", func() bool {
				return len(listPublicIPs(parseAddressSet(first.GetAddresses()).literals)) > 0 && len(second.listOwnPublicIPs()) > 0
			})
			checkReachable(t, second, secondEvents, first)
			require.Equal(t, firstHost.Address, second.getReportedSession(first.nodeID).connection.getRemoteAddress().Addr())
		})
	}
}

func TestNewPortAtTheRouterEndsTheSessionsThatItBroke(t *testing.T) {
	t.Parallel()
	internet := netnstest.NewInternet(t)
	relay, _ := openInNamespace(t, internet.AddHost(netnstest.NoNAT), 1, Options{})
	host := internet.AddHost(netnstest.PortRestrictedNAT)
	node, events := openInNamespace(t, host, 2, Options{})
	checkReachable(t, node, events, relay)
	waitForReachability(t, node, ReachabilityRelayed)
	dialer, dialerEvents := openInNamespace(t, internet.AddHost(netnstest.PortRestrictedNAT), 3, Options{})
	checkReachable(t, dialer, dialerEvents, node)

	host.Router.ChangePort(40002)
	// Silence would end the session only after eventTimeout.
	waitForMatch(t, events, func(event core.PeerDisconnected) bool { return event.Peer == dialer.nodeID })
	waitUntil(t, "the new port is advertised", func() bool {
		return strings.Contains(strings.Join(node.GetAddresses(), " "), "/udp/40002/")
	})
	require.NotNil(t, node.getReportedSession(relay.nodeID))
}
