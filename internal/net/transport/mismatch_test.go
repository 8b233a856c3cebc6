package transport

import (
	"net/netip"
	"testing"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

func TestIncompatibleVersionIsReportedUntilThePeerUpgrades(t *testing.T) {
	for _, version := range []int{ProtocolVersion - 1, ProtocolVersion + 1} {
		node, other := openTestTransport(t, 1, Options{}), openTestTransport(t, 2, Options{})
		other.host.RemoveStreamHandler(other.protocolID)
		other.host.SetStreamHandler(formatProtocolID(round.Hash{}, version), func(network.Stream) {})
		node.Perform(newDial(other))
		expectEvent[core.DialFailed](t, node)
		require.Equal(t, version, node.GetStatus().IncompatibleVersion)
		require.Zero(t, node.GetStatus().ParameterMismatchCount)

		other.host.SetStreamHandler(other.protocolID, other.acceptSession)
		connectPair(t, node, other)
		require.Zero(t, node.GetStatus().IncompatibleVersion)
	}
}

func TestAnotherNetworkIsAParameterMismatch(t *testing.T) {
	node, other := openTestTransport(t, 1, Options{}), openTestTransport(t, 2, Options{NetworkID: round.Hash{1}})
	node.Perform(newDial(other))
	expectEvent[core.DialFailed](t, node)
	require.Zero(t, node.GetStatus().IncompatibleVersion)
	require.EqualValues(t, 1, node.GetStatus().ParameterMismatchCount)
}

func TestFindMissingFamily(t *testing.T) {
	const ipv4, ipv6 = "/ip4/203.0.113.1/udp/9/quic-v1", "/ip6/3fff::1/udp/9/quic-v1"
	for _, test := range []struct {
		ownIP, expected string
		advertised      []string
	}{
		{"192.168.0.2", "IPv6", []string{ipv6, "/ip4/10.0.0.1/udp/9/quic-v1"}},
		{"3fff::2", "IPv4", []string{ipv4}},
		{"192.168.0.2", "", []string{ipv6, ipv4 + relaySuffix}},
		{"3fff::2", "", []string{ipv4, "/dns/node.example/udp/9/quic-v1"}},
		{"3fff::2", "", nil},
	} {
		ownIPs := []netip.Addr{netip.MustParseAddr(test.ownIP)}
		require.Equal(t, test.expected, findMissingFamily(ownIPs, parseAddressSet(test.advertised)), test)
	}
}
