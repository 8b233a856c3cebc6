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
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

func TestFourthInterfaceAddressIsAdvertised(t *testing.T) {
	t.Parallel()
	host := netnstest.NewInternet(t).AddHost(netnstest.NoNAT)
	const vpnAddress = "10.8.0.2"
	for _, address := range []string{"172.17.0.1", "172.18.0.1", vpnAddress} {
		output, err := host.NewCommand("ip", "address", "add", address+"/24", "dev", "uplink").CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	var addresses []netip.AddrPort
	var err error
	host.Enter(func() { addresses, err = listSocketAddresses(netip.MustParseAddrPort("0.0.0.0:7594")) })
	require.NoError(t, err)
	require.Contains(t, addresses, netip.AddrPortFrom(host.Address, 7594))
	knownbug.ExpectFailure(t, "P718", func(t testing.TB) {
		require.Contains(t, fmt.Sprint(addresses), vpnAddress)
	})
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
	knownbug.ExpectFailure(t, "P718", func(t testing.TB) { require.IsType(t, core.PeerConnected{}, event, "%+v", event) })
}

// silentResolver answers no query.
type silentResolver struct{ madns.BasicResolver }

func (silentResolver) LookupIPAddr(ctx context.Context, _ string) ([]net.IPAddr, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

// libp2p uses madns.DefaultResolver, so this test must not be parallel.
func TestSilentNameServerBlocksNoDialOfALiteralAddress(t *testing.T) {
	resolver, err := madns.NewResolver(madns.WithDefaultResolver(silentResolver{}))
	require.NoError(t, err)
	original := madns.DefaultResolver
	defer func() { madns.DefaultResolver = original }()
	madns.DefaultResolver = resolver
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
		knownbug.ExpectFailure(t, "P718", func(t testing.TB) { require.IsType(t, core.PeerConnected{}, event, "%+v", event) })
	})
}
