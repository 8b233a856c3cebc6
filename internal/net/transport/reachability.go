package transport

import (
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// Reachability says how other nodes can connect to this one.
type Reachability string

// The values of Reachability.
const (
	// ReachabilityLocal means that the node knows no public address of its own.
	ReachabilityLocal Reachability = "local"
	// ReachabilityPublic means that the node has an open public address, on an interface or behind NAT.
	ReachabilityPublic Reachability = "public"
	// ReachabilityRelayed means that the node is behind NAT or a firewall, and has a relay.
	ReachabilityRelayed Reachability = "relayed"
	// ReachabilityUnreachable means that the node is behind NAT or a firewall, and has no relay that answers.
	ReachabilityUnreachable Reachability = "unreachable"
)

const (
	relayCount = 2
	// addressCheckInterval is the period of checks for a new address and of retries
	// at relays that refused.
	addressCheckInterval = 10 * time.Second
	// addressUpdateDelay is the least time between two updates.
	addressUpdateDelay = 200 * time.Millisecond
)

// location is how others reach this node.
type location struct {
	addresses    []string
	reachability Reachability
	// publicIPs are the elected and the configured ones. routableIPs has those of the interfaces instead of the latter.
	publicIPs, routableIPs []netip.Addr
	relayOffer             relayOffer
	// blockedAddress is Status.BlockedAddress.
	blockedAddress netip.AddrPort
	// relaySources maps each relay with a reservation for this node to the local address of that session.
	relaySources map[netip.AddrPort]netip.Addr
	change       AddressChange
}

func (t *Transport) setLocation(current location) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !slices.Equal(current.addresses, t.location.addresses) {
		t.pushEventLocked(t.local, queuedEvent{event: core.AddressesChanged{Addresses: current.addresses}})
	}
	t.location = current
}

func (t *Transport) isOwnRelay(address netip.AddrPort) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, isReserved := t.location.relaySources[address]
	return isReserved
}

// addressManager derives the location. Only its goroutine uses it, except for resolvedAddresses.
//
// It collects the node's candidates for a public address, and its prover tests each. A node with an
// open one is public and relays for others. A node keeps relays of its own until one is proven.
type addressManager struct {
	transport *Transport
	// configured is Options.AdvertisedAddresses, and resolvedAddresses are those of its names.
	configured        []string
	resolvedAddresses atomic.Pointer[[]netip.AddrPort]
	socketAddresses   []netip.AddrPort
	interfaces        interfaceSelector
	// elected and translated outlive the sessions that reported them, so that an outage changes
	// no address. translated are those of elected that are not on an interface.
	elected, translated []electedAddress
	candidates          []candidate
	relays              relaySet
	refusedBy           map[*session]bool
	mapper              *portMapper
	prover              *addressProver
	changeDetector
}

func newAddressManager(t *Transport) *addressManager {
	return &addressManager{transport: t, refusedBy: map[*session]bool{}, mapper: newPortMapper(t), prover: newAddressProver(t)}
}

// startAddressManager reports the first addresses and keeps them current.
func (t *Transport) startAddressManager() (err error) {
	m := newAddressManager(t)
	m.configured, err = parseAdvertisedAddresses(t.options.AdvertisedAddresses)
	if err != nil {
		return err
	}
	m.socketAddresses, err = m.selectSocketAddresses()
	if err != nil && len(m.configured) == 0 {
		return err
	}
	m.updateLocation()
	if !t.endpoint.localAddress.Addr().IsLoopback() {
		t.goroutines.Go(m.runUpdates)
		t.goroutines.Go(m.prover.runChecks)
		t.goroutines.Go(m.resolveNames)
		if t.options.EnablePortMapping && len(m.configured) == 0 {
			t.goroutines.Go(m.mapper.maintainMapping)
		}
	}
	return nil
}

func (m *addressManager) runUpdates() {
	t := m.transport
	ticker := time.NewTicker(addressCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case <-t.context.Done():
			return
		case <-t.addressInputChanged:
			time.Sleep(addressUpdateDelay)
		case <-ticker.C:
			clear(m.refusedBy)
			m.pollObservers()
		}
		m.refreshSocketAddresses()
		m.updateLocation()
		if m.verifySessionsIfDue() {
			m.updateLocation()
		}
	}
}

func (m *addressManager) updateLocation() {
	t, observations := m.transport, m.transport.listObservations()
	if len(observations) > 0 {
		previousIPs := listElectedIPs(m.elected)
		m.elected = electAddresses(observations, previousIPs)
		m.translated = slices.DeleteFunc(slices.Clone(m.elected), func(elected electedAddress) bool {
			return slices.Contains(listPublicIPs(m.socketAddresses), elected.address.Addr())
		})
		m.recordChange(previousIPs, listElectedIPs(m.elected))
		if len(m.elected) > len(previousIPs) { // The addresses of a family can be tested from its first observer on.
			defer sendSignal(m.prover.targetAdded)
		}
	}
	m.updateCandidates()
	m.updateReservations(observations)
	current := location{
		addresses:    slices.Concat(m.listDirectAddresses(), m.relays.listAddresses()),
		reachability: m.getReachability(observations), change: m.getChange(), blockedAddress: m.findBlockedAddress(),
		publicIPs:   append(listElectedIPs(m.elected), listPublicIPs(m.listConfiguredAddresses())...),
		routableIPs: listElectedIPs(m.elected), relaySources: map[netip.AddrPort]netip.Addr{},
	}
	for s := range m.relays {
		current.relaySources[s.connection.getRemoteAddress()] = s.connection.getLocalIP()
	}
	for _, address := range m.socketAddresses {
		current.routableIPs = append(current.routableIPs, address.Addr())
	}
	if current.reachability == ReachabilityPublic {
		current.relayOffer = m.buildRelayOffer()
	}
	// An open address that only peers have observed may be a mapping that needs traffic to last.
	t.isUnfiltered.Store(m.isLocal() || current.reachability == ReachabilityPublic &&
		slices.ContainsFunc(m.candidates, func(c candidate) bool { return c.isPresumed && c.isOpen() }))
	t.setLocation(current)
	t.announceRelayOffer(observations)
}

// isLocal reports whether the node has neither a public address to advertise nor a peer across the Internet.
func (m *addressManager) isLocal() bool {
	return len(m.elected) == 0 && !m.hasFamily(netip.Addr.IsValid)
}

// getReachability describes IPv4, which most dialers need, or else IPv6.
func (m *addressManager) getReachability(observations []observation) Reachability {
	isFamily := netip.Addr.Is6
	if m.hasFamily(netip.Addr.Is4) {
		isFamily = netip.Addr.Is4
	}
	hasRelay := slices.ContainsFunc(observations, func(observed observation) bool {
		return !m.relays[observed.session].isEmpty() && !observed.isUnresponsive
	})
	switch {
	case m.isLocal():
		return ReachabilityLocal
	case m.hasCandidate(isFamily, candidate.isOpen):
		return ReachabilityPublic
	case hasRelay:
		return ReachabilityRelayed
	default:
		return ReachabilityUnreachable
	}
}
