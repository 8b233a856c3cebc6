package transport

import (
	"net/netip"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// Reachability says how other nodes can connect to this one.
type Reachability string

// The values of Reachability.
const (
	// ReachabilityLocal means that the node knows no public address of its own.
	ReachabilityLocal Reachability = "local"
	// ReachabilityPublic means that the node has a public or configured address.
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
	// publicIPs are the elected ones. routableIPs adds those of the interfaces.
	publicIPs, routableIPs []netip.Addr
	// ipv4Address is the first public one of the direct addresses, or the zero value.
	ipv4Address netip.AddrPort
	// relaySources maps each relay with a reservation for this node to the local address of that session.
	relaySources map[netip.AddrPort]netip.Addr
	change       AddressChange
}

func (t *Transport) setLocation(current location) {
	t.isRelay.Store(current.reachability == ReachabilityPublic)
	t.isUnfiltered.Store(current.reachability == ReachabilityPublic || current.reachability == ReachabilityLocal)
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

// addressManager derives the location. Only its goroutine uses it.
type addressManager struct {
	transport *Transport
	// configured is Options.AdvertisedAddresses.
	configured      []string
	socketAddresses []netip.AddrPort
	// elected and translated outlive the sessions that reported them, so that an outage changes
	// no address. translated are those of elected that are neither on an interface nor configured.
	elected, translated []electedAddress
	reservations        map[*session]*reservation
	refusedBy           map[*session]bool
	mapper              *portMapper
	firewall            familyFirewalls
	changeDetector
}

// startAddressManager reports the first addresses and keeps them current.
func (t *Transport) startAddressManager() (err error) {
	m := &addressManager{transport: t, reservations: map[*session]*reservation{}, refusedBy: map[*session]bool{}, mapper: newPortMapper(t)}
	m.configured, err = parseAdvertisedAddresses(t.options.AdvertisedAddresses)
	if err != nil {
		return err
	}
	m.socketAddresses, err = listSocketAddresses(t.endpoint.localAddress)
	if err != nil && len(m.configured) == 0 {
		return err
	}
	m.updateLocation()
	if !t.endpoint.localAddress.Addr().IsLoopback() {
		t.goroutines.Go(m.runUpdates)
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
			m.checkFirewall()
		}
		m.refreshSocketAddresses()
		m.updateLocation()
		if m.verifySessionsIfDue() {
			m.updateLocation()
		}
	}
}

func (m *addressManager) updateLocation() {
	observations := m.transport.listObservations()
	if len(observations) > 0 {
		previousIPs := listElectedIPs(m.elected)
		m.elected = electAddresses(observations, previousIPs)
		m.translated = slices.DeleteFunc(slices.Clone(m.elected), func(elected electedAddress) bool { return m.isOwnIP(elected.address.Addr()) })
		m.recordChange(previousIPs, listElectedIPs(m.elected))
	}
	m.updateReservations(observations)
	current := location{reachability: m.getReachability(observations), publicIPs: listElectedIPs(m.elected), change: m.getChange()}
	current.relaySources = map[netip.AddrPort]netip.Addr{}
	for s := range m.reservations {
		current.relaySources[s.connection.getRemoteAddress()] = s.connection.getLocalIP()
	}
	direct := m.listDirectAddresses()
	current.addresses = slices.Concat(direct, m.listRelayAddresses())
	current.ipv4Address = findPublicIPv4(parseAddressSet(direct).literals)
	current.routableIPs = slices.Clone(current.publicIPs)
	for _, address := range m.socketAddresses {
		current.routableIPs = append(current.routableIPs, address.Addr())
	}
	m.transport.setLocation(current)
	if m.isAdvertisedAddressBlocked() {
		m.transport.relay.closeReservations()
	}
}

// isOwnIP reports whether peers that see ip can connect to an advertised address.
// Configured addresses are trusted unless each of ip's family is another public IP address.
func (m *addressManager) isOwnIP(ip netip.Addr) bool {
	if slices.ContainsFunc(m.socketAddresses, func(own netip.AddrPort) bool { return own.Addr() == ip }) {
		return true
	}
	configured := parseAddressSet(m.configured)
	return len(m.configured) > 0 && (len(configured.names) > 0 || !findReplacedIP(listPublicIPs(configured.literals), ip).IsValid())
}

func (m *addressManager) listDirectAddresses() []string {
	if len(m.configured) > 0 {
		return m.configured
	}
	direct := slices.Clone(m.socketAddresses)
	for _, translated := range m.translated {
		address := translated.address
		if !translated.hasMajority {
			// This works if the port is forwarded, and tells peers behind the same router that they are.
			address = netip.AddrPortFrom(address.Addr(), m.transport.endpoint.localAddress.Port())
		}
		direct = append(direct, address)
	}
	// Nothing confirms that a mapping works, so it does not replace the relays.
	if mapped, isMapped := m.mapper.getAddress(); isMapped && !slices.Contains(direct, mapped) {
		direct = append(direct, mapped)
	}
	return formatAddresses(direct)
}

func (m *addressManager) getReachability(observations []observation) Reachability {
	hasRelay := slices.ContainsFunc(observations, func(observed observation) bool {
		return m.reservations[observed.session] != nil && !observed.isUnresponsive
	})
	switch {
	case len(m.configured) > 0 && !m.isAdvertisedAddressBlocked():
		return ReachabilityPublic
	case m.isFiltered() && hasRelay:
		return ReachabilityRelayed
	case m.isFiltered():
		return ReachabilityUnreachable
	case slices.ContainsFunc(m.socketAddresses, func(own netip.AddrPort) bool { return isPublicAddress(own.Addr()) }):
		return ReachabilityPublic
	default:
		return ReachabilityLocal
	}
}

// isFiltered reports whether the node is known to be behind NAT or a firewall.
func (m *addressManager) isFiltered() bool { return len(m.translated) > 0 || m.firewall.isFirewalled() }
