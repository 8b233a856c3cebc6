package transport

import (
	"net/netip"
	"slices"

	"github.com/libp2p/go-libp2p/core/connmgr"
	"github.com/libp2p/go-libp2p/core/control"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
)

// addressGater keeps dials away from private addresses in other people's networks,
// which hosting providers treat as scanning. libp2p asks it after resolving names.
type addressGater struct {
	// The swarm calls only the methods below.
	connmgr.ConnectionGater
	transport *Transport
}

func (*addressGater) InterceptPeerDial(peer.ID) bool { return true }

func (*addressGater) InterceptUpgraded(network.Conn) (bool, control.DisconnectReason) { return true, 0 }

func (g *addressGater) InterceptAddrDial(id peer.ID, resolved multiaddr.Multiaddr) bool {
	address, _ := parseIPAddress(resolved)
	if isPublicAddress(address.Addr()) {
		return true
	}
	if g.transport.endpoint.localAddress.Addr().IsLoopback() {
		return true // No packet of this socket leaves the host.
	}
	nodeID, err := GetNodeID(id)
	advertised, isPending := g.transport.getDialAddresses(nodeID)
	if err != nil || !isPending {
		return false
	}
	listed, isPrivateNetwork := g.consultNetworkFile(nodeID)
	if slices.Contains(listed.literals, address) ||
		isSameNetwork(advertised, g.transport.listOwnPublicIPs(), isPrivateNetwork || g.transport.hasPrivatePath.Load()) {
		return true
	}
	isFromName := slices.ContainsFunc(listed.names, func(name multiaddr.Multiaddr) bool {
		if !slices.Contains(advertised.literals, address) {
			return true
		}
		// libp2p does not say that a literal of the record is also the result of a name.
		resolved, _ := g.transport.resolveName(g.transport.context, name, controlTimeout) // A name that fails lists nothing.
		return slices.Contains(resolved, address)
	})
	if isFromName { // That is the same evidence as a private literal in the file, even if this node is down.
		g.transport.hasPrivatePath.Store(true)
	}
	return isFromName
}

// consultNetworkFile returns the addresses that the file lists for id, and reports whether
// it suggests that the members share a private network, such as a LAN or VPN.
func (g *addressGater) consultNetworkFile(id identity.NodeID) (own addressSet, isPrivateNetwork bool) {
	bootstrapNodes := g.transport.options.ListBootstrapNodes()
	for _, node := range bootstrapNodes {
		listed := parseAddressSet(node.Addresses)
		isPrivateNetwork = isPrivateNetwork || len(listPublicIPs(listed.literals)) < len(listed.literals)
		if node.GetNodeID() == id {
			own = listed
		}
	}
	return own, isPrivateNetwork || len(bootstrapNodes) == 0
}

// isSameNetwork reports whether there is evidence that the private addresses
// in advertised are reachable from a node with ownPublicIPs.
func isSameNetwork(advertised addressSet, ownPublicIPs []netip.Addr, isPrivateNetwork bool) bool {
	peerPublicIPs := listPublicIPs(advertised.literals)
	switch {
	case slices.ContainsFunc(peerPublicIPs, func(ip netip.Addr) bool { return slices.Contains(ownPublicIPs, ip) }):
		return true // Both are behind one router.
	case len(advertised.relays) > 0:
		return false
	case len(peerPublicIPs) > 0:
		return isPrivateNetwork && len(ownPublicIPs) == 0
	default:
		return isPrivateNetwork
	}
}

// listOwnPublicIPs returns this node's addresses as peers across the Internet see them.
func (t *Transport) listOwnPublicIPs() []netip.Addr {
	if t.options.IsDialOnly {
		return listElectedIPs(electAddresses(t.listObservations(), nil))
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.location.publicIPs
}

// recordPrivatePath notes a session with a member or a dialed peer that has a private address at either end.
func (s *session) recordPrivatePath() {
	isPublic := isPublicAddress(s.connection.getRemoteAddress().Addr()) && isPublicAddress(s.peerHello.observedAddress.Addr())
	if !isPublic && !s.connection.isRelayed && getConnectionState(s.connection.quic).isTrusted.Load() {
		s.transport.hasPrivatePath.Store(true)
	}
}
