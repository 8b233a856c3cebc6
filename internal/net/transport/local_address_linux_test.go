package transport

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"testing"

	madns "github.com/multiformats/go-multiaddr-dns"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/net/transport/netnstest"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

func TestFourthInterfaceAddressIsAdvertised(t *testing.T) {
	const vpnAddress = "10.8.0.2"
	if !netnstest.IsInsideHost() {
		t.Parallel()
		host := netnstest.NewInternet(t).AddHost(netnstest.NoNAT)
		for _, address := range []string{"172.17.0.1", "172.18.0.1", vpnAddress} {
			output, err := host.NewCommand("ip", "address", "add", address+"/24", "dev", "uplink").CombinedOutput()
			require.NoError(t, err, "%s", output)
		}
		host.RunCurrentTest()
		return
	}
	member := openTestTransport(t, 1, Options{ListenAddress: "0.0.0.0:7594", IsMember: acceptAllMembers})
	first := member.GetAddresses()
	require.NotContains(t, fmt.Sprint(first), vpnAddress)
	peer := openTestTransport(t, 2, Options{ListenAddress: vpnAddress + ":7595", IsMember: acceptAllMembers})
	connectPair(t, member, peer)
	sendSignal(member.addressInputChanged)
	require.Equal(t, []string{first[0], first[1], "/ip4/" + vpnAddress + "/udp/7594/quic-v1"}, expectEvent[core.AddressesChanged](t, member).Addresses)
}

func TestSelectedAddressesOutlastTheirSessions(t *testing.T) {
	var addresses []netip.AddrPort
	for _, ip := range []string{"203.0.113.1", "2001:db8::1", "2001:db8::2", "2001:db8::3", "172.17.0.1", "10.8.0.2"} {
		addresses = append(addresses, netip.AddrPortFrom(netip.MustParseAddr(ip), 7594))
	}
	var selector interfaceSelector
	require.Equal(t, addresses[:3], selector.selectAddresses(addresses, map[netip.Addr]int{addresses[3].Addr(): 9}))
	expected := []netip.AddrPort{addresses[0], addresses[1], addresses[5]}
	require.Equal(t, expected, selector.selectAddresses(addresses, map[netip.Addr]int{addresses[4].Addr(): 1, addresses[5].Addr(): 2}))
	require.Equal(t, expected, selector.selectAddresses(addresses, map[netip.Addr]int{addresses[4].Addr(): 1}))
}

func TestNodesWithOnePortOnTwoAddressesOfAHostConnect(t *testing.T) {
	if !netnstest.IsInsideHost() {
		t.Parallel()
		netnstest.NewInternet(t).AddHost(netnstest.NoNAT).RunCurrentTest()
		return
	}
	target := openTestTransport(t, 1, Options{ListenAddress: "127.0.0.1:7594", IsMember: acceptAllMembers})
	connectPair(t, openTestTransport(t, 2, Options{ListenAddress: "127.0.0.2:7595", IsMember: acceptAllMembers}), target)
	dialer := openTestTransport(t, 3, Options{ListenAddress: "127.0.0.2:7594", IsMember: acceptAllMembers})
	dialer.Perform(newDial(target))
	event := waitForEvent(t, dialer)
	require.IsType(t, core.PeerConnected{}, event, "%+v", event)
}

// silentResolver answers no query.
type silentResolver struct{ madns.BasicResolver }

func (silentResolver) LookupIPAddr(ctx context.Context, _ string) ([]net.IPAddr, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestSilentNameServerBlocksNoDialOfALiteralAddress(t *testing.T) {
	resolver, err := madns.NewResolver(madns.WithDefaultResolver(silentResolver{}))
	require.NoError(t, err)
	original := madns.DefaultResolver
	defer func() { madns.DefaultResolver = original }()
	madns.DefaultResolver = resolver // libp2p would use it too, so this test must not be parallel.
	memnet.Test(t, func(t *testing.T) {
		openInMemory := func(keyIndex int) *Transport {
			socket, err := memnet.Get(t).ListenUDP("127.0.0.1:0")
			require.NoError(t, err)
			return openTestTransport(t, keyIndex, Options{PacketConn: socket, IsMember: acceptAllMembers})
		}
		target := openInMemory(1)
		connectPair(t, openInMemory(2), target)
		dialer, dial := openInMemory(3), newDial(target)
		dial.Addresses = append([]string{"/dns/node.example/udp/7594/quic-v1"}, dial.Addresses...)
		dialer.Perform(dial)
		event := waitForEvent(t, dialer)
		require.IsType(t, core.PeerConnected{}, event, "%+v", event)
	})
}
