package transport

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/net/transport/netnstest"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// openOnWildcard opens a transport on the product's default socket in host, with a responder.
// Without advertised addresses it is a client.
func openOnWildcard(
	t *testing.T, host *netnstest.Host, keyIndex int, advertised ...netip.Addr,
) (*Transport, <-chan core.Event) {
	options := Options{IsMember: acceptAllMembers, IsDialOnly: len(advertised) == 0, EnableDatagrams: true}
	for _, ip := range advertised {
		options.AdvertisedAddresses = append(options.AdvertisedAddresses, netip.AddrPortFrom(ip, 7594).String())
	}
	host.Enter(func() {
		socket, err := ListenUDP(":7594")
		require.NoError(t, err)
		options.PacketConn = socket
	})
	transport := openTestTransport(t, keyIndex, options)
	return transport, startResponder(transport)
}

func TestRelayRepliesFromTheDialedAddress(t *testing.T) {
	internet := netnstest.NewInternet(t)
	host := internet.AddHost(netnstest.NoNAT)
	relay, _ := openOnWildcard(t, host, 1, internet.AddSecondAddress(host))
	member, memberEvents := openInNamespace(t, internet.AddHost(netnstest.PortRestrictedNAT), 2, Options{})
	checkReachable(t, member, memberEvents, relay)
	waitUntil(t, "member has a relay", func() bool { return len(listRelayAddresses(member)) == 1 })
	for index, nat := range []netnstest.NAT{netnstest.NoNAT, netnstest.PortRestrictedNAT, netnstest.SymmetricNAT} {
		client, clientEvents := openOnWildcard(t, internet.AddHost(nat), 3+index)
		checkReachable(t, client, clientEvents, member)
	}
}

func TestFirstDatagramLeavesFromTheDialedAddress(t *testing.T) {
	internet := netnstest.NewInternet(t)
	host := internet.AddHost(netnstest.NoNAT)
	server, serverEvents := openOnWildcard(t, host, 1, internet.AddSecondAddress(host))
	client, clientEvents := openOnWildcard(t, internet.AddHost(netnstest.PortRestrictedNAT), 2)
	client.Perform(newDial(server))
	waitForMatch(t, serverEvents, func(core.PeerConnected) bool { return true })
	server.Perform(core.Send{Peer: client.nodeID, Message: &wire.Pong{}})
	waitForMatch(t, clientEvents, func(event core.MessageReceived) bool { return !isProbe(event) })
	require.Zero(t, server.GetStatus().Traffic[wire.GetTypeName(&wire.Diverted{})].SentCount)
	require.NotZero(t, client.GetStatus().Datagrams.ReceivedPacketCount)
}

func TestIPv4ClientReachesAnIPv6OnlyMember(t *testing.T) {
	internet := netnstest.NewInternet(t)
	openIPv6Only := func(keyIndex int) (*Transport, <-chan core.Event) {
		host := internet.AddHost(netnstest.NoNAT)
		host.DisableIPv4()
		return openOnWildcard(t, host, keyIndex, host.EnableIPv6())
	}
	member, memberEvents := openIPv6Only(0)
	for index := range relayCount {
		relay, _ := openIPv6Only(1 + index)
		checkReachable(t, member, memberEvents, relay)
	}
	waitUntil(t, "member has IPv6 relays", func() bool { return len(listRelayAddresses(member)) == relayCount })
	host := internet.AddHost(netnstest.NoNAT)
	dualStack, _ := openOnWildcard(t, host, 8, host.EnableIPv6(), internet.AddSecondAddress(host))
	checkReachable(t, member, memberEvents, dualStack)
	waitUntil(t, "member has an IPv4 relay", func() bool {
		return slices.ContainsFunc(listPublicIPs(parseAddressSet(member.GetAddresses()).relays), netip.Addr.Is4)
	})
	require.Len(t, listRelayAddresses(member), relayCount)
	client, clientEvents := openOnWildcard(t, internet.AddHost(netnstest.PortRestrictedNAT), 9)
	checkReachable(t, client, clientEvents, member)
}

func TestSessionCarriesDataOrEndsAfterThePathMTUFalls(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	internet := netnstest.NewInternet(t)
	senderHost, receiverHost := internet.AddHost(netnstest.NoNAT), internet.AddHost(netnstest.NoNAT)
	sender, senderEvents := openOnWildcard(t, senderHost, 1)
	receiver, receiverEvents := openOnWildcard(t, receiverHost, 2, receiverHost.Address)
	checkReachable(t, sender, senderEvents, receiver)
	requested := core.SendChunk{Peer: receiver.nodeID, Chunk: buildChunk(t), RequestID: 1}
	transferChunk := func() {
		sender.Perform(requested)
		waitForMatch(t, receiverEvents, func(event core.MessageReceived) bool { return !isProbe(event) })
	}
	for range 100 { // Path MTU discovery would finish during these.
		transferChunk()
	}
	internet.SetPathMTU(senderHost, 1280)
	transferChunk()

	internet.SetPathMTU(senderHost, 1000)
	sender.Perform(requested)
	require.Eventually(t, func() bool {
		sender.Perform(core.Send{Peer: receiver.nodeID, Message: &wire.Ping{}})
		return len(sender.listSessions()) == 0
	}, writeTimeout-livenessCheckPeriod, 100*time.Millisecond, "the session ends although pings pass")
}

// TestDialBackComesFromAThirdNode runs in a process inside the namespace, because a dial-back opens a socket.
func TestDialBackComesFromAThirdNode(t *testing.T) {
	if !netnstest.IsInsideHost() {
		internet := netnstest.NewInternet(t)
		host := internet.AddHost(netnstest.NoNAT)
		internet.AddSecondAddress(host)
		internet.AddSecondAddress(host)
		host.RunCurrentTest()
		return
	}
	openAt := func(index int) *Transport {
		return openTestTransport(t, index, Options{ListenAddress: fmt.Sprintf("203.0.113.%d:0", index),
			IsMember: acceptAllMembers})
	}
	node, peer, third := openAt(1), openAt(2), openAt(3)
	connectPair(t, node, peer)
	s, target := node.getReportedSession(peer.nodeID), node.endpoint.localAddress
	require.Equal(t, dialBack{sender: peer.endpoint.localAddress.Addr(), hasArrived: true, wasContacted: true},
		s.requestDialBack(target))
	connectPair(t, third, peer)
	require.Equal(t, dialBack{sender: third.endpoint.localAddress.Addr(), hasArrived: true}, s.requestDialBack(target))
	connectPair(t, third, node)
	require.True(t, s.requestDialBack(target).wasContacted)
}

func TestIPv6OnlyMemberReachesAnIPv4OnlyMember(t *testing.T) {
	t.Parallel()
	internet := netnstest.NewInternet(t)
	ipv4Host, ipv6Host, relayHost := internet.AddHost(netnstest.NoNAT), internet.AddHost(netnstest.NoNAT), internet.AddHost(netnstest.NoNAT)
	ipv6Host.DisableIPv4()
	target, targetEvents := openOnWildcard(t, ipv4Host, 1, ipv4Host.Address)
	dialer, dialerEvents := openOnWildcard(t, ipv6Host, 2, ipv6Host.EnableIPv6())
	relay, _ := openOnWildcard(t, relayHost, 3, relayHost.EnableIPv6(), relayHost.Address)
	checkReachable(t, target, targetEvents, relay)
	checkReachable(t, dialer, dialerEvents, relay)
	dialer.Perform(newDial(target))
	waitUntil(t, "the dial has ended", func() bool {
		_, isPending := dialer.getDialAddresses(target.nodeID)
		return !isPending
	})
	knownbug.ExpectFailure(t, "P20", func(t testing.TB) { require.Equal(t, 2, dialer.GetStatus().ConnectionCount) })
}

func TestIPv6OnlyClientReachesAMemberThroughADualStackRelay(t *testing.T) {
	t.Parallel()
	internet := netnstest.NewInternet(t)
	clientHost, relayHost := internet.AddHost(netnstest.NoNAT), internet.AddHost(netnstest.NoNAT)
	clientHost.DisableIPv4()
	clientHost.EnableIPv6()
	relay, _ := openOnWildcard(t, relayHost, 1, relayHost.EnableIPv6(), relayHost.Address)
	member, memberEvents := openInNamespace(t, internet.AddHost(netnstest.PortRestrictedNAT), 2, Options{})
	checkReachable(t, member, memberEvents, relay)
	waitUntil(t, "member has a relay", func() bool { return len(listRelayAddresses(member)) > 0 })
	client, clientEvents := openOnWildcard(t, clientHost, 3)
	checkReachable(t, client, clientEvents, relay)
	client.Perform(newDial(member))
	waitUntil(t, "the dial has ended", func() bool {
		_, isPending := client.getDialAddresses(member.nodeID)
		return !isPending
	})
	knownbug.ExpectFailure(t, "P20", func(t testing.TB) { require.Equal(t, 2, client.GetStatus().ConnectionCount) })
}
