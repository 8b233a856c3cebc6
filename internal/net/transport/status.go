package transport

import (
	"net/netip"

	"github.com/libp2p/go-libp2p/core/network"

	"github.com/cobalt-relay/colonnade/internal/net/datagram"
	"github.com/cobalt-relay/colonnade/internal/net/meter"
)

// Traffic counts the frames of one message type since Open.
type Traffic struct {
	SentBytes     uint64 `json:"sent_bytes"`
	SentCount     uint64 `json:"sent_count"`
	ReceivedBytes uint64 `json:"received_bytes"`
	ReceivedCount uint64 `json:"received_count"`
}

// Status is a snapshot of a Transport.
type Status struct {
	Addresses       []string     `json:"addresses"`
	Reachability    Reachability `json:"reachability"`
	ConnectionCount int          `json:"connection_count"`
	// AddressChange is set for a short time after a change, and while a configured address is out of date.
	AddressChange AddressChange `json:"address_change,omitzero"`
	// BlockedAddress is a configured address at which test packets do not arrive, unless they arrive at another.
	BlockedAddress netip.AddrPort `json:"blocked_address,omitzero"`
	// DuplicateAddress is that of another process with this node's identity, if a peer has recently reported one.
	DuplicateAddress netip.AddrPort `json:"duplicate_address,omitzero"`
	// InboundMemberCount and InboundClientCount are the connections that count toward Limits.
	// The latter includes those of unregistered nodes.
	InboundMemberCount int `json:"inbound_member_count"`
	InboundClientCount int `json:"inbound_client_count"`
	// RefusedCount is the number of handshakes and connections refused for capacity.
	RefusedCount uint64 `json:"refused_count"`
	// ParameterMismatchCount is the number of dials that ended with ErrParameterMismatch.
	ParameterMismatchCount uint64 `json:"parameter_mismatch_count"`
	// IncompatibleVersion is the ProtocolVersion of a peer that recently refused this node's, or 0.
	IncompatibleVersion int `json:"incompatible_version,omitzero"`
	// MissingFamily is "IPv4" or "IPv6" if a recent dial failed because this node has no such address.
	MissingFamily string `json:"missing_family,omitzero"`
	// Traffic is keyed by wire.GetTypeName. Other libp2p protocols, such as
	// gossipsub, are keyed by protocol ID and count reads and writes as frames.
	Traffic   map[string]Traffic `json:"traffic"`
	Datagrams datagram.Counters  `json:"datagrams"`
}

// trafficCounters is guarded by Transport.mutex.
type trafficCounters struct{ byType map[string]*Traffic }

func (c *trafficCounters) getTraffic(name string) *Traffic {
	traffic := c.byType[name]
	if traffic == nil {
		if c.byType == nil {
			c.byType = map[string]*Traffic{}
		}
		traffic = &Traffic{}
		c.byType[name] = traffic
	}
	return traffic
}

func (c *trafficCounters) countSent(name string, frameBytes int) {
	traffic := c.getTraffic(name)
	traffic.SentBytes += uint64(frameBytes)
	traffic.SentCount++
}

func (c *trafficCounters) countReceived(name string, frameBytes int) {
	traffic := c.getTraffic(name)
	traffic.ReceivedBytes += uint64(frameBytes)
	traffic.ReceivedCount++
}

// countedStream counts the bytes of a stream that is not a session.
type countedStream struct {
	network.Stream
	transport *Transport
}

func (s countedStream) Read(buffer []byte) (int, error) {
	readBytes, err := s.Stream.Read(buffer)
	s.transport.mutex.Lock()
	defer s.transport.mutex.Unlock()
	s.transport.traffic.countReceived(string(s.Protocol()), readBytes)
	return readBytes, err
}

func (s countedStream) Write(buffer []byte) (int, error) {
	writtenBytes, err := s.Stream.Write(buffer)
	s.transport.mutex.Lock()
	defer s.transport.mutex.Unlock()
	s.transport.traffic.countSent(string(s.Protocol()), writtenBytes)
	return writtenBytes, err
}

// GetMeter returns the count of the socket's packets since Open. The caller may add other traffic to it.
func (t *Transport) GetMeter() *meter.Meter { return &t.endpoint.datagrams.meter }

// GetStatus returns the current addresses, connection counts and traffic.
func (t *Transport) GetStatus() Status {
	_, refusedHandshakeCount := t.admission.handshakes.getCounts()
	memberCount, refusedMemberCount := t.admission.members.getCounts()
	clientCount, refusedClientCount := t.admission.clients.getCounts()
	unregisteredCount, refusedUnregisteredCount := t.admission.unregistered.getCounts()
	datagrams := t.endpoint.datagrams.getCounters()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	status := Status{
		Addresses: t.location.addresses, Reachability: t.location.reachability, AddressChange: t.location.change,
		BlockedAddress: t.location.blockedAddress, DuplicateAddress: t.getDuplicateAddressLocked(), ConnectionCount: len(t.connections),
		InboundMemberCount: memberCount, InboundClientCount: clientCount + unregisteredCount, ParameterMismatchCount: t.parameterMismatchCount.Load(),
		IncompatibleVersion: t.versionMismatch.getValue(), MissingFamily: t.familyMismatch.getValue(),
		RefusedCount: refusedHandshakeCount + refusedMemberCount + refusedClientCount + refusedUnregisteredCount,
		Traffic:      make(map[string]Traffic, len(t.traffic.byType)), Datagrams: datagrams,
	}
	for name, traffic := range t.traffic.byType {
		status.Traffic[name] = *traffic
	}
	return status
}
