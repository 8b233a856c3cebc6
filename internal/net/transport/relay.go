package transport

import (
	"cmp"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
)

const (
	// relayUplinkShare limits a relay's kindData packets to this fraction of its uplink.
	relayUplinkShare = 4
	// rendezvousUplinkShare limits its other packets likewise.
	rendezvousUplinkShare      = 32
	defaultUplinkBitsPerSecond = 25e6
	// reservationShare limits reservations to this fraction of Limits.MemberConnections.
	reservationShare = 2
)

// relayServer forwards packets between dialers and the members that have a reservation here.
type relayServer struct {
	secret              [32]byte
	reservationLimit    int
	uplinkBitsPerSecond atomic.Int64
	// A request needs no token, so its source can be forged. Separate queues keep
	// a flood of requests from taking the capacity of sessions.
	rendezvousQueue, dataQueue fairQueue

	mutex        sync.Mutex
	reservations map[reservationID]*session
}

func newRelayServer(limits Limits, write func([]byte, netip.AddrPort)) *relayServer {
	r := &relayServer{reservationLimit: max(1, limits.MemberConnections/reservationShare), reservations: map[reservationID]*session{}}
	rand.Read(r.secret[:])
	getUplink := func() int64 { return cmp.Or(r.uplinkBitsPerSecond.Load(), defaultUplinkBitsPerSecond) }
	r.rendezvousQueue = fairQueue{write: write, getBitsPerSecond: func() int64 { return getUplink() / rendezvousUplinkShare }}
	r.dataQueue = fairQueue{write: write, getBitsPerSecond: func() int64 { return getUplink() / relayUplinkShare }}
	return r
}

// SetUplinkRate sets the rate of which the relay uses a share. 0 selects 25 Mbit/s.
func (t *Transport) SetUplinkRate(bitsPerSecond int64) {
	t.relay.uplinkBitsPerSecond.Store(bitsPerSecond)
}

func (r *relayServer) computeMAC(message []byte) []byte {
	mac := hmac.New(sha256.New, r.secret[:])
	mac.Write(message)
	return mac.Sum(nil)
}

// deriveReservationID is the same for each session of a member, so that tokens
// survive a reconnection. Nobody can choose a key whose ID collides with another's.
func (r *relayServer) deriveReservationID(member identity.NodeID) reservationID {
	return reservationID(r.computeMAC(member[:]))
}

func (r *relayServer) createToken(id reservationID, dialer netip.AddrPort) circuitToken {
	fields := appendAddress(id[:], dialer)
	return circuitToken(append(fields, r.computeMAC(fields)...))
}

// addReservation reports whether s now has a reservation. That lasts until removeReservation.
func (r *relayServer) addReservation(s *session) bool {
	id := r.deriveReservationID(s.connection.nodeID)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous := r.reservations[id]
	if previous == nil && len(r.reservations) >= r.reservationLimit || previous != nil && previous.connection.nodeID != s.connection.nodeID {
		return false
	}
	r.reservations[id] = s
	return true
}

func (r *relayServer) removeReservation(s *session) {
	id := r.deriveReservationID(s.connection.nodeID)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.reservations[id] == s {
		delete(r.reservations, id)
	}
}

// findReservation returns the member's session, or nil.
func (r *relayServer) findReservation(id reservationID) *session {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.reservations[id]
}

// findMemberAddress follows a member whose address changes, because QUIC does.
func (r *relayServer) findMemberAddress(id reservationID) (netip.AddrPort, bool) {
	if s := r.findReservation(id); s != nil {
		return s.connection.getRemoteAddress(), true
	}
	return netip.AddrPort{}, false
}

func (r *relayServer) forwardRequest(request relayPacket, dialer netip.AddrPort) {
	if len(request.payload) != nonceBytes+len(identity.NodeID{}) {
		return
	}
	id := r.deriveReservationID(identity.NodeID(request.payload[nonceBytes:]))
	if member, isReserved := r.findMemberAddress(id); isReserved {
		offer := relayPacket{kind: kindOffer, token: r.createToken(id, dialer), payload: request.payload[:nonceBytes]}
		r.rendezvousQueue.addPacket(flowID{subnet: getPublicSubnet(dialer.Addr())}, offer.encode(), member)
	}
}

// forwardPacket reports whether packet is for the relay, and forwards it if it is valid.
func (r *relayServer) forwardPacket(packet relayPacket, source netip.AddrPort) bool {
	if packet.kind == kindRequest {
		r.forwardRequest(packet, source)
		return true
	}
	id, dialer := packet.token.getReservationID(), packet.token.getDialerAddress()
	member, isReserved := r.findMemberAddress(id)
	if !isReserved {
		return false
	}
	expected := r.createToken(id, dialer)
	flow := flowID{subnet: getPublicSubnet(dialer.Addr()), isToDialer: source == member}
	switch {
	case !hmac.Equal(packet.token[:], expected[:]):
		return false
	case packet.kind == kindAnswer && source == member:
		packet.payload = appendAddress(slices.Clone(packet.payload[:nonceBytes]), member)
		r.rendezvousQueue.addPacket(flow, packet.encode(), dialer)
	case packet.kind == kindData && source == member:
		r.dataQueue.addPacket(flow, packet.encode(), dialer)
	case packet.kind == kindData && source == dialer:
		r.dataQueue.addPacket(flow, packet.encode(), member)
	}
	return true
}
