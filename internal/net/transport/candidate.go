package transport

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
)

const (
	// MaxDirectAddressCount leaves a record's other addresses to the relays.
	MaxDirectAddressCount = membership.MaxAddressCount - relayCount
	// nameResolutionInterval is the period at which the node resolves its own configured names.
	nameResolutionInterval = 30 * time.Second
)

// candidate is a public address at which others may reach this node. It is configured, on an
// interface, observed by peers or mapped by the router. Dial-backs test all of these alike.
type candidate struct {
	addressProof
	address      netip.AddrPort
	isConfigured bool
	// isAdvertised is set if the record has address, or a name that resolves to it.
	isAdvertised bool
	// isPresumed is set for a configured or interface address that the peers' observations do not contradict.
	isPresumed bool
}

// isOpen reports whether others can dial the address, as far as the node can tell.
func (c candidate) isOpen() bool { return c.hasPassed || c.isPresumed && !c.isBlocked() }

// replacesRelays gives a presumed address the time of its first checks, so that a server's start changes no record.
func (c candidate) replacesRelays() bool {
	return c.isProven() || c.isPresumed && c.checkCount < blockedCheckCount
}

// updateCandidates derives the candidates, with the configured ones first, and has them tested.
func (m *addressManager) updateCandidates() {
	m.candidates = nil
	proofs := m.prover.getProofs()
	var targets []netip.AddrPort
	addCandidate := func(added candidate) {
		if isPublicAddress(added.address.Addr()) && !slices.Contains(targets, added.address) {
			added.addressProof = proofs[added.address]
			m.candidates, targets = append(m.candidates, added), append(targets, added.address)
		}
	}
	translatedIPs := listElectedIPs(m.translated)
	isPresumed := func(address netip.AddrPort) bool { return !findReplacedIP(translatedIPs, address.Addr()).IsValid() }
	for _, address := range m.listConfiguredAddresses() {
		addCandidate(candidate{address: address, isConfigured: true, isAdvertised: true, isPresumed: isPresumed(address)})
	}
	// Configured addresses hide the public interfaces, unless no peer across the Internet could use them.
	isDetected := len(m.configured) == 0 || len(m.candidates) == 0 && len(m.elected) > 0
	for _, address := range m.socketAddresses {
		addCandidate(candidate{address: address, isAdvertised: isDetected, isPresumed: isPresumed(address)})
	}
	for _, translated := range m.translated {
		if translated.hasMajority {
			addCandidate(candidate{address: translated.address, isAdvertised: true})
		}
		// A forwarded port is usually the socket's. Without a majority, the address also tells
		// peers behind the same router that they are.
		forwarded := netip.AddrPortFrom(translated.address.Addr(), m.transport.endpoint.localAddress.Port())
		addCandidate(candidate{address: forwarded, isAdvertised: !translated.hasMajority || proofs[forwarded].hasPassed})
	}
	if mapped, isMapped := m.mapper.getAddress(); isMapped {
		addCandidate(candidate{address: mapped, isAdvertised: true})
	}
	m.prover.setTargets(targets)
}

// hasCandidate reports whether an advertised candidate of the family matches.
func (m *addressManager) hasCandidate(isFamily func(netip.Addr) bool, matches func(candidate) bool) bool {
	return slices.ContainsFunc(m.candidates, func(c candidate) bool { return c.isAdvertised && isFamily(c.address.Addr()) && matches(c) })
}

func (m *addressManager) hasFamily(isFamily func(netip.Addr) bool) bool {
	return m.hasCandidate(isFamily, func(candidate) bool { return true })
}

// listDirectAddresses returns the record's addresses other than relays.
func (m *addressManager) listDirectAddresses() []string {
	// Peers behind the same router need the LAN address if the router does not forward from inside (hairpinning).
	literals := parseAddressSet(m.configured).literals
	hidesLAN := slices.ContainsFunc(m.socketAddresses, func(own netip.AddrPort) bool {
		return slices.Contains(literals, own) && len(m.translated) == 0 || len(m.configured) > 0 && own.Addr().IsLoopback()
	})
	direct := slices.Clone(m.configured)
	addAddress := func(address netip.AddrPort) {
		if formatted := FormatAddress(address); !slices.Contains(direct, formatted) {
			direct = append(direct, formatted)
		}
	}
	for _, address := range m.socketAddresses {
		isAdvertised := m.hasCandidate(netip.Addr.IsValid, func(c candidate) bool { return c.address == address && !c.isConfigured })
		if isAdvertised || !isPublicAddress(address.Addr()) && !hidesLAN {
			addAddress(address)
		}
	}
	for _, c := range m.candidates {
		// Behind NAT, the literal form of a name tells peers that they are behind the same router.
		if c.isAdvertised && (!c.isConfigured || slices.Contains(listElectedIPs(m.translated), c.address.Addr())) {
			addAddress(c.address)
		}
	}
	for len(direct) > max(len(m.configured), MaxDirectAddressCount) {
		direct = slices.Delete(direct, len(m.configured), len(m.configured)+1)
	}
	return direct
}

// findBlockedAddress returns a configured address that dial-backs do not reach, unless they reach another.
func (m *addressManager) findBlockedAddress() (blocked netip.AddrPort) {
	for _, c := range slices.Backward(m.candidates) {
		if c.isConfigured && c.hasPassed {
			return netip.AddrPort{}
		} else if c.isConfigured && c.isBlocked() {
			blocked = c.address
		}
	}
	return blocked
}

// listConfiguredAddresses returns the configured literals and the addresses of the configured names.
func (m *addressManager) listConfiguredAddresses() []netip.AddrPort {
	addresses := parseAddressSet(m.configured).literals
	if resolved := m.resolvedAddresses.Load(); resolved != nil {
		addresses = append(addresses, *resolved...)
	}
	return addresses
}

// resolveNames keeps resolvedAddresses current until Close. A name keeps its last result during a DNS outage.
func (m *addressManager) resolveNames() {
	t, names := m.transport, parseAddressSet(m.configured).names
	results := make([][]netip.AddrPort, len(names))
	for len(names) > 0 && t.context.Err() == nil {
		for index, name := range names {
			resolved, err := t.resolveName(t.context, name, controlTimeout)
			if err != nil {
				t.options.Logger.Debug("cannot resolve an advertised name", "name", name, "error", err)
				continue
			}
			results[index] = resolved
			slices.SortFunc(results[index], netip.AddrPort.Compare) // DNS servers rotate their answers.
		}
		addresses := slices.Concat(results...)
		m.resolvedAddresses.Store(new(addresses[:min(len(addresses), membership.MaxAddressCount)]))
		sendSignal(t.addressInputChanged)
		select {
		case <-t.context.Done():
		case <-time.After(nameResolutionInterval):
		}
	}
}

// resolveName returns the IP addresses of name.
func (t *Transport) resolveName(ctx context.Context, name multiaddr.Multiaddr, timeout time.Duration) (literals []netip.AddrPort, _ error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	resolved, err := t.options.resolver.Resolve(ctx, name)
	for _, address := range resolved {
		if literal, isLiteral := parseIPAddress(address); isLiteral {
			literals = append(literals, literal)
		}
	}
	return literals, err
}
