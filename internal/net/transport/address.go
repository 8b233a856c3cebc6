package transport

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/net/udp"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// relaySuffix follows the multiaddress and peer ID of a relay.
const relaySuffix = "/p2p-circuit"

// FormatAddress returns the QUIC multiaddress of a UDP address.
func FormatAddress(address netip.AddrPort) string {
	ip, family := address.Addr().Unmap().WithZone(""), "ip6"
	if ip.Is4() {
		family = "ip4"
	}
	return fmt.Sprintf("/%s/%s/udp/%d/quic-v1", family, ip, address.Port())
}

func toMultiaddresses(literals []netip.AddrPort) (addresses []multiaddr.Multiaddr) {
	for _, literal := range literals {
		addresses = append(addresses, multiaddr.StringCast(FormatAddress(literal)))
	}
	return addresses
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

// parsePeerID returns the libp2p ID of the peer of action.
func parsePeerID(action core.Dial) (peer.ID, error) {
	if len(action.PublicKey) != ed25519.PublicKeySize || identity.DeriveNodeID(action.PublicKey) != action.Peer {
		return "", fmt.Errorf("public key %x does not belong to node %s", action.PublicKey, action.Peer)
	}
	key, err := crypto.UnmarshalEd25519PublicKey(action.PublicKey)
	if err != nil {
		return "", err
	}
	return peer.IDFromPublicKey(key)
}

// addressSet is a node's multiaddresses by kind.
type addressSet struct {
	// literals are IP addresses of the node, and relays those of its relays.
	literals, relays []netip.AddrPort
	// names are the other addresses, which libp2p may be able to resolve.
	names []multiaddr.Multiaddr
}

// parseAddressSet skips addresses that do not parse, since a record may hold
// newer kinds, and relays that are not public.
func parseAddressSet(addresses []string) (set addressSet) {
	for _, address := range addresses {
		parsed, err := multiaddr.NewMultiaddr(address)
		if err != nil {
			continue
		}
		switch literal, isLiteral := parseIPAddress(parsed); {
		case strings.Contains(address, relaySuffix):
			if isPublicAddress(literal.Addr()) && len(set.relays) < relayCount {
				set.relays = append(set.relays, literal)
			}
		case isLiteral:
			set.literals = append(set.literals, literal)
		default:
			set.names = append(set.names, parsed)
		}
	}
	return set
}

// parseIPAddress returns false unless address begins with an IP address, a UDP port and QUIC.
func parseIPAddress(address multiaddr.Multiaddr) (netip.AddrPort, bool) {
	if len(address) < 3 || address[0].Code() != multiaddr.P_IP4 && address[0].Code() != multiaddr.P_IP6 ||
		address[1].Code() != multiaddr.P_UDP || address[2].Code() != multiaddr.P_QUIC_V1 {
		return netip.AddrPort{}, false
	}
	ip, ok := netip.AddrFromSlice(address[0].RawValue())
	return netip.AddrPortFrom(ip.Unmap(), binary.BigEndian.Uint16(address[1].RawValue())), ok
}

func listPublicIPs(addresses []netip.AddrPort) (ips []netip.Addr) {
	for _, address := range addresses {
		if isPublicAddress(address.Addr()) {
			ips = append(ips, address.Addr())
		}
	}
	return ips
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
		return all, nil
	}
	return []netip.AddrPort{netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), local.Port())}, nil
}
