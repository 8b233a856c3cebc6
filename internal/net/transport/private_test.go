package transport

import (
	"crypto/ed25519"
	"net"
	"net/netip"
	"testing"

	"github.com/multiformats/go-multiaddr"
	madns "github.com/multiformats/go-multiaddr-dns"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/lab/link"
	"github.com/cobalt-relay/colonnade/internal/lab/link/access"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

func TestDialSendsNothingToThePrivateAddressOfAnotherHome(t *testing.T) {
	member, relays := openRelayedMember(t, access.NATPortPreserving, 1)
	bootstrap := []network.BootstrapNode{{PublicKey: newDial(relays[0]).PublicKey, Addresses: relays[0].GetAddresses()}}
	for index, isDialOnly := range []bool{true, false} {
		dialer := openBehindNAT(t, 1+index, access.NATNone, Options{IsDialOnly: isDialOnly, ListBootstrapNodes: func() []network.BootstrapNode { return bootstrap }})
		// A member's first record can precede its first observation.
		early := newDial(member)
		early.Addresses = []string{early.Addresses[0], early.Addresses[0] + relaySuffix}
		dialer.Perform(early)
		expectEvent[core.DialFailed](t, dialer)
		dialer.Perform(newDial(member))
		expectEvent[core.PeerConnected](t, dialer)
		// The emulator blocks and counts the packets to private addresses.
		require.Zero(t, dialer.options.PacketConn.(*link.Conn).GetCounters().Uplink.BlockedCount)
	}
}

func TestPrivateAddressRules(t *testing.T) {
	const (
		private, otherPrivate = "/ip6/fd12:3456::2/udp/1/quic-v1", "/ip6/fd12:9999::3/udp/1/quic-v1"
		ownRouter, public     = "/ip4/203.0.113.1/udp/2/quic-v1", "/ip4/203.0.113.2/udp/1/quic-v1"
		relay, name           = public + relaySuffix, "/dns/node.example/udp/1/quic-v1"
		privateName           = "/dns/lan.example/udp/1/quic-v1"
	)
	resolver, err := madns.NewResolver(madns.WithDefaultResolver(&madns.MockResolver{
		IP: map[string][]net.IPAddr{"node.example": {{IP: net.ParseIP("203.0.113.2")}}, "lan.example": {{IP: net.ParseIP("fd12:3456::2")}}},
	}))
	require.NoError(t, err)
	key := deriveTestKey(1).Public().(ed25519.PublicKey)
	dial := core.Dial{Peer: identity.DeriveNodeID(key), PublicKey: key}
	peerID, err := parsePeerID(dial)
	require.NoError(t, err)
	for description, test := range map[string]struct {
		advertised                                             []string
		bootstrap                                              string
		isBootstrapNode, hasPublicIP, hasPrivatePath, expected bool
	}{
		"another home":                     {advertised: []string{private, public, relay}, bootstrap: public, hasPublicIP: true},
		"another home, before any peer":    {advertised: []string{private, public}, bootstrap: public},
		"another home, private bootstrap":  {advertised: []string{private, public, relay}, bootstrap: otherPrivate},
		"bootstrap node in another home":   {advertised: []string{private, name}, bootstrap: name, isBootstrapNode: true},
		"name of a member":                 {advertised: []string{name}, bootstrap: public},
		"server, private bootstrap":        {advertised: []string{private, public}, bootstrap: otherPrivate, hasPublicIP: true},
		"same router":                      {advertised: []string{private, ownRouter, relay}, bootstrap: public, hasPublicIP: true, expected: true},
		"routed LAN":                       {advertised: []string{private}, bootstrap: otherPrivate, expected: true},
		"LAN host with a public interface": {advertised: []string{private, public}, bootstrap: otherPrivate, expected: true},
		"routed LAN, public bootstrap":     {advertised: []string{private}, bootstrap: public, hasPrivatePath: true, expected: true},
		"listed address":                   {advertised: []string{private, public, relay}, bootstrap: private, isBootstrapNode: true, expected: true},
		"listed name, also as a literal":   {advertised: []string{private, privateName}, bootstrap: privateName, isBootstrapNode: true, expected: true},
		"listed name":                      {advertised: []string{name}, bootstrap: name, isBootstrapNode: true, expected: true},
	} {
		// This transport has no socket.
		dialer := &Transport{endpoint: &endpoint{}, peers: map[identity.NodeID]*peerState{dial.Peer: {dial: &pendingDial{addresses: parseAddressSet(test.advertised)}}}}
		listed := network.BootstrapNode{PublicKey: deriveTestKey(2).Public().(ed25519.PublicKey), Addresses: []string{test.bootstrap}}
		if test.isBootstrapNode {
			listed.PublicKey = key
		}
		if test.hasPublicIP {
			dialer.location.publicIPs = []netip.Addr{netip.MustParseAddr("203.0.113.1")}
		}
		dialer.context, dialer.options.resolver = t.Context(), resolver
		dialer.hasPrivatePath.Store(test.hasPrivatePath)
		dialer.options.ListBootstrapNodes = func() []network.BootstrapNode { return []network.BootstrapNode{listed} }
		require.Equal(t, test.expected, (&addressGater{transport: dialer}).InterceptAddrDial(peerID, multiaddr.StringCast(private)), description)
	}
}

func TestListedNameOfAPrivateAddressShowsAPrivateNetwork(t *testing.T) {
	const name, memberAddress = "/dns/lan.example/udp/1/quic-v1", "/ip6/fd12:3456::3/udp/1/quic-v1"
	dialer := &Transport{endpoint: &endpoint{}, peers: map[identity.NodeID]*peerState{}}
	listed := network.BootstrapNode{PublicKey: deriveTestKey(1).Public().(ed25519.PublicKey), Addresses: []string{name}}
	dialer.options.ListBootstrapNodes = func() []network.BootstrapNode { return []network.BootstrapNode{listed} }
	isDialAllowed := func(key ed25519.PublicKey, advertised, resolved string) bool {
		dial := core.Dial{Peer: identity.DeriveNodeID(key), PublicKey: key}
		peerID, err := parsePeerID(dial)
		require.NoError(t, err)
		dialer.peers[dial.Peer] = &peerState{dial: &pendingDial{addresses: parseAddressSet([]string{advertised})}}
		return (&addressGater{transport: dialer}).InterceptAddrDial(peerID, multiaddr.StringCast(resolved))
	}
	memberKey := deriveTestKey(2).Public().(ed25519.PublicKey)
	require.True(t, isDialAllowed(listed.PublicKey, name, "/ip4/203.0.113.2/udp/1/quic-v1"))
	require.False(t, isDialAllowed(memberKey, memberAddress, memberAddress))
	require.True(t, isDialAllowed(listed.PublicKey, name, "/ip6/fd12:3456::2/udp/1/quic-v1"))
	require.True(t, isDialAllowed(memberKey, memberAddress, memberAddress), "the bootstrap node need not answer")
}
