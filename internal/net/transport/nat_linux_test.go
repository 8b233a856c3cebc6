package transport

import (
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/net/transport/netnstest"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const testPort = 7594

// openInNamespace opens a transport whose socket is in host, with a responder.
func openInNamespace(t *testing.T, host *netnstest.Host, keyIndex int, options Options) (*Transport, <-chan core.Event) {
	t.Helper()
	host.Enter(func() {
		socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(host.Address, testPort)))
		require.NoError(t, err)
		options.PacketConn = socket
		options.dialBackSocket, err = net.ListenUDP("udp", nil)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, options.dialBackSocket.Close()) })
	})
	options.IsMember = acceptAllMembers
	transport := openTestTransport(t, keyIndex, options)
	return transport, startResponder(transport)
}

func waitForMatch[T core.Event](t *testing.T, events <-chan core.Event, matches func(T) bool) {
	t.Helper()
	waitUntil(t, fmt.Sprintf("event %T", *new(T)), func() bool {
		for len(events) > 0 {
			if event, isExpectedType := (<-events).(T); isExpectedType && matches(event) {
				return true
			}
		}
		return false
	})
}

func checkReachable(t *testing.T, dialer *Transport, events <-chan core.Event, target *Transport) {
	t.Helper()
	dialer.Perform(newDial(target))
	waitForMatch(t, events, func(event core.PeerConnected) bool { return event.Peer == target.nodeID })
	dialer.Perform(core.Send{Peer: target.nodeID, Message: &wire.Ping{}})
	waitForMatch(t, events, func(event core.MessageReceived) bool { return event.Peer == target.nodeID })
}

func listRelayAddresses(transport *Transport) (relayed []string) {
	for _, address := range transport.GetAddresses() {
		if strings.HasSuffix(address, "/p2p-circuit") {
			relayed = append(relayed, address)
		}
	}
	return relayed
}

func TestHolePunching(t *testing.T) {
	for name, test := range map[string]struct {
		memberNAT, dialerNAT netnstest.NAT
		isDialOnly           bool
	}{
		"client behind NAT":           {netnstest.PortRestrictedNAT, netnstest.PortRestrictedNAT, true},
		"public client":               {netnstest.PortRestrictedNAT, netnstest.NoNAT, true},
		"member behind NAT":           {netnstest.PortRestrictedNAT, netnstest.PortRestrictedNAT, false},
		"public client and symmetric": {netnstest.SymmetricNAT, netnstest.NoNAT, true},
		"public member and symmetric": {netnstest.SymmetricNAT, netnstest.NoNAT, false},
	} {
		t.Run(name, func(t *testing.T) {
			internet := netnstest.NewInternet(t)
			relay, relayEvents := openInNamespace(t, internet.AddHost(netnstest.NoNAT), 1, Options{})
			member, memberEvents := openInNamespace(t, internet.AddHost(test.memberNAT), 2, Options{})
			dialer, dialerEvents := openInNamespace(t, internet.AddHost(test.dialerNAT), 3, Options{IsDialOnly: test.isDialOnly})
			require.Equal(t, ReachabilityPublic, relay.GetStatus().Reachability)
			member.Perform(newDial(relay))
			waitForMatch(t, memberEvents, func(event core.PeerPinned) bool { return event.Peer == relay.nodeID })
			waitForMatch(t, relayEvents, func(event core.PeerPinned) bool { return event.Peer == member.nodeID })
			waitUntil(t, "member has a relay", func() bool { return member.GetStatus().Reachability == ReachabilityRelayed })

			checkReachable(t, dialer, dialerEvents, member)
			require.NoError(t, relay.Close())
			dialer.Perform(core.Send{Peer: member.nodeID, Message: &wire.Ping{}})
			waitForMatch(t, dialerEvents, func(event core.MessageReceived) bool { return event.Peer == member.nodeID })
		})
	}
}

func TestMemberReplacesLostRelay(t *testing.T) {
	internet := netnstest.NewInternet(t)
	member, memberEvents := openInNamespace(t, internet.AddHost(netnstest.PortRestrictedNAT), 0, Options{})
	var relays []*Transport
	for index := range relayCount + 1 {
		relay, _ := openInNamespace(t, internet.AddHost(netnstest.NoNAT), 1+index, Options{})
		relays = append(relays, relay)
		checkReachable(t, member, memberEvents, relay)
		waitUntil(t, "reservation", func() bool { return len(listRelayAddresses(member)) == min(index+1, relayCount) })
	}
	for _, relay := range relays[:relayCount] {
		require.NoError(t, relay.Close())
	}
	waitUntil(t, "only the last relay is advertised", func() bool {
		relayed := listRelayAddresses(member)
		return len(relayed) == 1 && strings.HasPrefix(relayed[0], relays[relayCount].GetAddresses()[0])
	})
	client, clientEvents := openInNamespace(t, internet.AddHost(netnstest.PortRestrictedNAT), 9, Options{IsDialOnly: true})
	checkReachable(t, client, clientEvents, member)

	require.NoError(t, relays[relayCount].Close())
	waitUntil(t, "member is unreachable", func() bool { return member.GetStatus().Reachability == ReachabilityUnreachable })
	require.Empty(t, listRelayAddresses(member))
}

// TestPortMapping runs in a process inside the namespace, so that gateway
// discovery reaches only the test's own router.
func TestPortMapping(t *testing.T) {
	if netnstest.IsInsideHost() {
		member := openTestTransport(t, 1, Options{ListenAddress: "0.0.0.0:0", EnablePortMapping: true, Logger: slog.Default()})
		addresses := expectEvent[core.AddressesChanged](t, member).Addresses
		require.Equal(t, "/ip4/203.0.113.1/udp/258/quic-v1", addresses[len(addresses)-1])
		return
	}
	host := netnstest.NewInternet(t).AddHost(netnstest.SymmetricNAT)
	host.Router.Enter(func() {
		socket, err := net.ListenUDP("udp4", &net.UDPAddr{Port: 5351})
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		go serveNATPMP(socket, host.Router.Address)
	})
	host.RunCurrentTest()
}

// serveNATPMP answers the address and mapping requests of RFC 6886. It always grants port 258.
func serveNATPMP(socket *net.UDPConn, external netip.Addr) {
	for request := make([]byte, 12); ; {
		_, source, err := socket.ReadFromUDP(request)
		if err != nil {
			return
		}
		reply := []byte{0, 128 + request[1], 0, 0, 0, 0, 0, 1}
		if request[1] == 0 {
			reply = append(reply, external.AsSlice()...)
		} else {
			reply = append(append(reply, request[4], request[5], 1, 2), request[8:]...)
		}
		_, _ = socket.WriteToUDP(reply, source)
	}
}

func TestMembersBehindOneRouterConnectDirectly(t *testing.T) {
	for name, nat := range map[string]netnstest.NAT{"port-restricted": netnstest.PortRestrictedNAT, "symmetric": netnstest.SymmetricNAT} {
		t.Run(name, func(t *testing.T) {
			internet := netnstest.NewInternet(t)
			host := internet.AddHost(nat)
			first, firstEvents := openInNamespace(t, host, 1, Options{})
			second, secondEvents := openInNamespace(t, host.Router.AddLANHost(), 2, Options{})
			for index := range relayCount {
				relay, _ := openInNamespace(t, internet.AddHost(netnstest.NoNAT), 3+index, Options{})
				checkReachable(t, first, firstEvents, relay)
				checkReachable(t, second, secondEvents, relay)
			}
			waitUntil(t, "both have their relays", func() bool { return len(listRelayAddresses(first))+len(listRelayAddresses(second)) == 2*relayCount })
			checkReachable(t, second, secondEvents, first)
			require.Equal(t, host.Address, second.getReportedSession(first.nodeID).connection.getRemoteAddress().Addr())
		})
	}
}

func TestMemberWithAnOutdatedConfiguredAddressIsReachable(t *testing.T) {
	internet := netnstest.NewInternet(t)
	relay, _ := openInNamespace(t, internet.AddHost(netnstest.NoNAT), 1, Options{})
	host := internet.AddHost(netnstest.PortRestrictedNAT)
	configured := host.Router.Address
	internet.ChangeAddress(host.Router)
	member, memberEvents := openInNamespace(t, host, 2, Options{AdvertisedAddresses: []string{configured.String() + ":7594"}})
	checkReachable(t, member, memberEvents, relay)
	waitUntil(t, "member has a relay", func() bool { return len(listRelayAddresses(member)) == 1 })
	require.Equal(t, AddressChange{Previous: configured, Current: host.Router.Address, IsConfigured: true}, member.GetStatus().AddressChange)
	client, clientEvents := openInNamespace(t, internet.AddHost(netnstest.NoNAT), 3, Options{IsDialOnly: true})
	checkReachable(t, client, clientEvents, member)
}
