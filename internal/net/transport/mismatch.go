package transport

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/multiformats/go-multistream"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// ProtocolVersion changes only if two releases cannot have a session.
	ProtocolVersion = 4
	// maxProbedVersion bounds the versions that a peer is asked for after it has refused ProtocolVersion.
	maxProbedVersion = ProtocolVersion + 3
	// mismatchReportPeriod is twice the machine's longest dial backoff.
	mismatchReportPeriod = 2 * time.Minute
)

// ErrVersionMismatch reports a peer with another ProtocolVersion.
var ErrVersionMismatch = errors.New("the peer answers, but runs an incompatible version of colonnade")

// GetRefusal returns ErrVersionMismatch or ErrParameterMismatch if a dial has failed for that reason, or nil.
func (s Status) GetRefusal() error {
	switch {
	case s.IncompatibleVersion != 0:
		return fmt.Errorf("%w: its protocol version is %d, expected %d", ErrVersionMismatch, s.IncompatibleVersion,
			ProtocolVersion)
	case s.ParameterMismatchCount > 0:
		return ErrParameterMismatch
	default:
		return nil
	}
}

// mismatch is the cause of the latest dial that failed for one reason.
type mismatch[T any] struct {
	value      T
	peer       identity.NodeID
	recordedAt time.Time
}

// getValue returns the zero value once the mismatch has expired.
func (m *mismatch[T]) getValue() (value T) {
	if time.Since(m.recordedAt) < mismatchReportPeriod {
		return m.value
	}
	return value
}

func (m *mismatch[T]) clearForPeer(peer identity.NodeID) {
	if m.peer == peer {
		*m = mismatch[T]{}
	}
}

func formatProtocolID(networkID round.Hash, version int) protocol.ID {
	return protocol.ID(fmt.Sprintf("/colonnade/%x/%d", networkID[:], version))
}

// isProtocolRefused includes a reset, because a peer that refuses a protocol reads the hello as the next proposal.
func isProtocolRefused(err error) bool {
	return errors.Is(err, multistream.ErrNotSupported[protocol.ID]{}) || errors.Is(err, network.ErrReset)
}

// probeProtocolVersion records why a dialed peer has refused the session's protocol.
func (t *Transport) probeProtocolVersion(connection *connection) {
	stream, err := connection.NewStream(t.context)
	if err != nil {
		return
	}
	// The connection's sessionTimer bounds the negotiation.
	defer context.AfterFunc(t.context, func() { _ = stream.Reset() })()
	ids := make([]protocol.ID, maxProbedVersion)
	for index := range ids {
		ids[index] = formatProtocolID(t.options.NetworkID, index+1)
	}
	switch selected, err := multistream.SelectOneOf(ids, stream); {
	case errors.Is(err, multistream.ErrNotSupported[protocol.ID]{}):
		t.recordParameterMismatch(connection) // The peer belongs to another network.
	case err == nil && selected != t.protocolID:
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.versionMismatch = mismatch[int]{slices.Index(ids, selected) + 1, connection.nodeID, time.Now()}
	}
}

// recordFamilyMismatch is called after a failed dial to peer, whose addresses are advertised.
func (t *Transport) recordFamilyMismatch(peer identity.NodeID, advertised addressSet) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if family := findMissingFamily(t.location.routableIPs, advertised); family != "" {
		t.familyMismatch = mismatch[string]{family, peer, time.Now()}
	}
}

// findMissingFamily returns "IPv4" or "IPv6" if all public addresses in advertised have that family and no ownIPs do.
func findMissingFamily(ownIPs []netip.Addr, advertised addressSet) string {
	peerIPs := listPublicIPs(slices.Concat(advertised.literals, advertised.relays))
	isShared := func(isFamily func(netip.Addr) bool) bool {
		return slices.ContainsFunc(ownIPs, isFamily) && slices.ContainsFunc(peerIPs, isFamily)
	}
	switch {
	case len(ownIPs) == 0 || len(peerIPs) == 0 || len(advertised.names) > 0:
		return ""
	case isShared(netip.Addr.Is4) || isShared(netip.Addr.Is6):
		return ""
	case peerIPs[0].Is4():
		return "IPv4"
	default:
		return "IPv6"
	}
}
