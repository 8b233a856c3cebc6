package transport

import (
	"crypto/ed25519"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/network"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/udp"
)

// maxInterfaceAddressCount bounds the addresses taken from network interfaces.
const maxInterfaceAddressCount = 3

// FormatAddress returns the QUIC multiaddress of a UDP address.
func FormatAddress(address netip.AddrPort) string {
	ip, family := address.Addr().Unmap().WithZone(""), "ip6"
	if ip.Is4() {
		family = "ip4"
	}
	return fmt.Sprintf("/%s/%s/udp/%d/quic-v1", family, ip, address.Port())
}

// ListenUDP binds a socket to an address in a format of Options.ListenAddress.
func ListenUDP(address string) (*udp.Socket, error) {
	hostPort := address
	if strings.HasPrefix(address, "/") {
		parsed, err := multiaddr.NewMultiaddr(address)
		if err == nil {
			_, hostPort, err = manet.DialArgs(parsed)
		}
		if err != nil {
			return nil, fmt.Errorf("listen address %q: %w", address, err)
		}
	}
	resolved, err := net.ResolveUDPAddr("udp", hostPort)
	if err != nil {
		return nil, fmt.Errorf("listen address %q: %w", address, err)
	}
	return udp.Listen(resolved)
}

// GetNodeID returns the node ID of a libp2p peer with an Ed25519 key.
func GetNodeID(id peer.ID) (identity.NodeID, error) {
	key, err := id.ExtractPublicKey()
	if err != nil {
		return identity.NodeID{}, fmt.Errorf("public key of peer %s: %w", id, err)
	}
	raw, err := key.Raw()
	if err != nil || key.Type() != crypto.Ed25519 {
		return identity.NodeID{}, fmt.Errorf("peer %s has a %s key, expected Ed25519", id, key.Type())
	}
	return identity.DeriveNodeID(raw), nil
}

// parseDialTarget skips addresses that do not parse: a record may hold newer kinds.
func parseDialTarget(action core.Dial) (target peer.AddrInfo, err error) {
	if len(action.PublicKey) != ed25519.PublicKeySize || identity.DeriveNodeID(action.PublicKey) != action.Peer {
		return target, fmt.Errorf("public key %x does not belong to node %s", action.PublicKey, action.Peer)
	}
	key, err := crypto.UnmarshalEd25519PublicKey(action.PublicKey)
	if err != nil {
		return target, err
	}
	for _, address := range action.Addresses {
		if parsed, err := multiaddr.NewMultiaddr(address); err == nil {
			target.Addrs = append(target.Addrs, parsed)
		}
	}
	target.ID, err = peer.IDFromPublicKey(key)
	return target, err
}

func toAddrPort(address net.Addr) netip.AddrPort {
	udpAddress, _ := address.(*net.UDPAddr)
	converted := udpAddress.AddrPort()
	return netip.AddrPortFrom(converted.Addr().Unmap(), converted.Port())
}

// isPublicAddress reports whether address is routable on the Internet.
func isPublicAddress(address netip.Addr) bool {
	sharedAddressSpace := netip.PrefixFrom(netip.AddrFrom4([4]byte{100, 64}), 10)
	return address.IsGlobalUnicast() && !address.IsPrivate() && !sharedAddressSpace.Contains(address)
}

// parseAdvertisedAddresses converts Options.AdvertisedAddresses to multiaddresses.
func parseAdvertisedAddresses(configured []string) (addresses []string, err error) {
	for _, address := range configured {
		address = network.ConvertAddress(address)
		if _, err := multiaddr.NewMultiaddr(address); err != nil {
			return nil, fmt.Errorf("advertised address %q: %w", address, err)
		}
		addresses = append(addresses, address)
	}
	return addresses, nil
}

func formatAddresses(addresses []netip.AddrPort) []string {
	formatted := make([]string, len(addresses))
	for index, address := range addresses {
		formatted[index] = FormatAddress(address)
	}
	return formatted
}

// listSocketAddresses expands a wildcard address to those of the interfaces,
// public ones first. It returns loopback only on a host that has no other.
func listSocketAddresses(local netip.AddrPort) ([]netip.AddrPort, error) {
	if !local.Addr().IsUnspecified() {
		return []netip.AddrPort{local}, nil
	}
	interfaceAddresses, err := net.InterfaceAddrs()
	if err != nil {
		return nil, fmt.Errorf("list network interfaces: %w", err)
	}
	var public, private []netip.AddrPort
	for _, interfaceAddress := range interfaceAddresses {
		prefix, err := netip.ParsePrefix(interfaceAddress.String())
		if err != nil || (local.Addr().Is4() && !prefix.Addr().Is4()) {
			continue
		}
		if address := netip.AddrPortFrom(prefix.Addr(), local.Port()); isPublicAddress(prefix.Addr()) {
			public = append(public, address)
		} else if prefix.Addr().IsGlobalUnicast() {
			private = append(private, address)
		}
	}
	if all := slices.Concat(public, private); len(all) > 0 {
		return all[:min(len(all), maxInterfaceAddressCount)], nil
	}
	return []netip.AddrPort{netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), local.Port())}, nil
}

func (t *Transport) setAddresses(addresses []string, reachability Reachability) {
	t.isRelay.Store(reachability == ReachabilityPublic)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.reachability = reachability
	if !slices.Equal(addresses, t.addresses) {
		t.addresses = addresses
		t.pushEventLocked(t.local, queuedEvent{event: core.AddressesChanged{Addresses: addresses}})
	}
}
