package transport

import (
	"cmp"
	"crypto/ed25519"
	"log/slog"
	"net"
	"net/netip"

	madns "github.com/multiformats/go-multiaddr-dns"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// Limits bound the connections that other nodes open. Connections that this
// node dials count toward neither limit and are never refused.
type Limits struct {
	// MemberConnections bounds inbound connections from members.
	MemberConnections int
	// ClientConnections bounds inbound connections from clients. Unregistered nodes get half as many more.
	ClientConnections int
}

// GetClientLimit returns ClientConnections, or the part of it that applies while clients fill
// the uplink. That part exceeds the share of one address, which therefore cannot exclude the others.
func (l Limits) GetClientLimit(isLoadHigh bool) int {
	if isLoadHigh {
		return max(1, l.ClientConnections*3/(2*subnetShare))
	}
	return l.ClientConnections
}

// GetClientQuota returns the limits for a client with address, which may be zero.
func (l Limits) GetClientQuota(address netip.Addr) core.ClientQuota {
	return core.ClientQuota{Limit: l.GetClientLimit(false), HighLoadLimit: l.GetClientLimit(true), Subnet: getPublicSubnet(address), SubnetShare: subnetShare}
}

// GetMemberLimits returns the limits for a member on a home link.
func GetMemberLimits() Limits { return Limits{MemberConnections: 384, ClientConnections: 128} }

// GetFullCustodyLimits returns the limits for a full-custody node or the publisher.
func GetFullCustodyLimits() Limits { return Limits{MemberConnections: 4096, ClientConnections: 1024} }

// Options configure a Transport.
type Options struct {
	// PrivateKey is the node's identity. Nil generates a temporary one.
	PrivateKey ed25519.PrivateKey
	// NetworkID must be equal at both ends of a connection.
	NetworkID round.Hash
	// ParametersDigest is network.File.GetDigest. It must be equal at both ends,
	// unless it is zero at one.
	ParametersDigest round.Hash

	// ListenAddress is "host:port" or "/ip4/IP/udp/PORT/quic-v1". Empty means
	// every interface and a free port.
	ListenAddress string
	// PacketConn, if not nil, replaces ListenAddress. Its LocalAddr must be a
	// *net.UDPAddr. Close closes it, and so does an Open that fails.
	PacketConn net.PacketConn
	// AdvertisedAddresses, in the formats of ListenAddress, are reported first by
	// AddressesChanged, in place of the interfaces' public addresses. They are tested like detected ones.
	AdvertisedAddresses []string
	// IsDialOnly makes a client: it accepts no connection and has no address.
	IsDialOnly bool
	// EnablePortMapping asks the router for a port mapping by UPnP or NAT-PMP. It
	// makes the node reachable without a relay, and is off by default
	// because it reconfigures the router. Turn it on behind a symmetric NAT. See
	// journal/decisions/nat-traversal.md.
	EnablePortMapping bool
	// EnableDatagrams offers the datagram path to peers. A session uses it if both sides do.
	EnableDatagrams bool
	// IsFlushExplicit is set by a driver that calls Flush after each run of events and
	// actions, so that their datagrams share packets. Otherwise each is written at once.
	IsFlushExplicit bool

	// Limits defaults, field by field, to GetMemberLimits.
	Limits Limits
	// IsMember reports whether a peer is in the registry. It is called
	// concurrently and must neither block nor call the Transport. Nil means that
	// no peer is.
	IsMember func(identity.NodeID) bool
	// ListBootstrapNodes returns the network file's list, which decides whether private
	// addresses are dialed. It has the constraints of IsMember. Nil means an empty list.
	ListBootstrapNodes func() []network.BootstrapNode
	// Logger defaults to no logging.
	Logger *slog.Logger

	// dialBackSocket lets a transport with a PacketConn send dial-backs. The caller closes it.
	dialBackSocket *net.UDPConn
	// resolver resolves the names in AdvertisedAddresses and in dials. Nil means the system's.
	resolver *madns.Resolver
}

func (o *Options) applyDefaults() (err error) {
	o.Limits.MemberConnections = cmp.Or(o.Limits.MemberConnections, GetMemberLimits().MemberConnections)
	o.Limits.ClientConnections = cmp.Or(o.Limits.ClientConnections, GetMemberLimits().ClientConnections)
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	o.resolver = cmp.Or(o.resolver, madns.DefaultResolver)
	if o.IsMember == nil {
		o.IsMember = func(identity.NodeID) bool { return false }
	}
	if o.ListBootstrapNodes == nil {
		o.ListBootstrapNodes = func() []network.BootstrapNode { return nil }
	}
	if o.PrivateKey == nil {
		_, o.PrivateKey, err = ed25519.GenerateKey(nil)
	}
	return err
}
