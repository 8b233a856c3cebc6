package transport

import (
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"

	"github.com/libp2p/go-libp2p/core/network"
)

const (
	// dialBackPeerCount peers repeat a dial-back that failed, because one can lie or filter its output.
	dialBackPeerCount = 8
	// firewallCheckCount consecutive checks must fail, so that a burst of loss changes no record.
	firewallCheckCount = 2
	// proofCheckCount checks outlast the firewall state of an earlier process, which can give a false proof.
	proofCheckCount = int(contactLifetime / addressCheckInterval)
)

var errFirewalled = errors.New("this relay is behind a firewall")

// firewallState is what dial-backs have shown about a node without NAT. The zero value precedes the first check.
type firewallState struct {
	// checkCount counts the checks in which a dial-back was sent.
	checkCount int
	// failedCheckCount is the number of consecutive checks that found a firewall.
	failedCheckCount int
	// provenUntil is the checkCount at which the last dial-back from an uncontacted host expires.
	provenUntil int
}

func (f *firewallState) isFirewalled() bool { return f.failedCheckCount >= firewallCheckCount }

// isUnproven is true in a network so small that the node has contacted every sender.
func (f *firewallState) isUnproven() bool {
	return f.checkCount >= max(firewallCheckCount, f.provenUntil)
}

// isSufficient reports whether a check can end after its first dial-back.
func (f *firewallState) isSufficient(first dialBack) bool {
	isSettled := f.failedCheckCount == 0 && f.checkCount+1 != max(firewallCheckCount, f.provenUntil)
	return !first.sender.IsValid() || first.hasArrived && (!first.wasContacted || isSettled)
}

// recordCheck reports whether a dial-back was sent. Otherwise it changes nothing.
func (f *firewallState) recordCheck(results []dialBack) (isSent bool) {
	hasArrived, isProven, blockedSenders := false, false, map[netip.Addr]bool{}
	for _, result := range results {
		isSent, hasArrived = isSent || result.sender.IsValid(), hasArrived || result.hasArrived
		switch {
		case !result.sender.IsValid() || result.wasContacted:
		case result.hasArrived:
			isProven = true
		default:
			blockedSenders[result.sender] = true
		}
	}
	if !isSent {
		return false
	}
	f.checkCount++
	switch {
	case isProven:
		f.failedCheckCount, f.provenUntil = 0, f.checkCount+proofCheckCount
	case !hasArrived || len(blockedSenders) > 1:
		f.failedCheckCount++
	default:
		f.failedCheckCount = 0
	}
	if f.isFirewalled() {
		f.provenUntil = 0
	}
	return true
}

// familyFirewalls has a state for each IP family, because a firewall has separate rules for each.
type familyFirewalls struct{ ipv4, ipv6 firewallState }

func (f *familyFirewalls) getState(ip netip.Addr) *firewallState {
	if ip.Is4() {
		return &f.ipv4
	}
	return &f.ipv6
}

// recordChecks also ages an earlier result for IPv4 if only IPv6 could be tested, so that it ends as unproven.
func (f *familyFirewalls) recordChecks(ipv4Results, ipv6Results []dialBack) {
	isIPv4Tested, isIPv6Tested := f.ipv4.recordCheck(ipv4Results), f.ipv6.recordCheck(ipv6Results)
	if f.ipv4.checkCount > 0 && !isIPv4Tested && isIPv6Tested {
		f.ipv4.checkCount++
	}
}

// isFirewalled is the result for IPv4, which most dialers need, or else for IPv6.
func (f *familyFirewalls) isFirewalled() bool {
	return f.ipv4.isFirewalled() || f.ipv4.checkCount == 0 && f.ipv6.isFirewalled()
}

// isUnproven is also true if the node has sessions only over IPv6, which say nothing about IPv4.
func (f *familyFirewalls) isUnproven() bool {
	return f.ipv4.isUnproven() || f.ipv6.isUnproven() || f.ipv4.checkCount == 0 && f.ipv6.checkCount >= firewallCheckCount
}

// checkFirewall tests whether a node without NAT receives packets that it did not solicit.
func (m *addressManager) checkFirewall() {
	if len(m.translated) > 0 {
		m.firewall = familyFirewalls{}
		return
	}
	observationsByState := map[*firewallState][]observation{}
	for _, observed := range m.transport.listObservations() {
		state := m.firewall.getState(observed.observer)
		observationsByState[state] = append(observationsByState[state], observed)
	}
	var ipv4Results, ipv6Results []dialBack
	var checks sync.WaitGroup
	checks.Go(func() { ipv4Results = m.firewall.ipv4.requestDialBacks(observationsByState[&m.firewall.ipv4]) })
	checks.Go(func() { ipv6Results = m.firewall.ipv6.requestDialBacks(observationsByState[&m.firewall.ipv6]) })
	checks.Wait()
	m.firewall.recordChecks(ipv4Results, ipv6Results)
}

// requestDialBacks returns the results of one check with the sessions of observations.
func (f *firewallState) requestDialBacks(observations []observation) []dialBack {
	if len(observations) == 0 {
		return nil
	}
	rand.Shuffle(len(observations), func(i, j int) {
		observations[i], observations[j] = observations[j],
			observations[i]
	})
	results := []dialBack{observations[0].session.requestDialBack()}
	if !f.isSufficient(results[0]) {
		results = make([]dialBack, min(len(observations), dialBackPeerCount))
		var calls sync.WaitGroup
		for index := range results {
			calls.Go(func() { results[index] = observations[index].session.requestDialBack() })
		}
		calls.Wait()
	}
	return results
}

// isAdvertisedAddressBlocked is false for a configured address that dial-backs do not test, such as a load balancer's.
func (m *addressManager) isAdvertisedAddressBlocked() bool {
	if len(m.configured) == 0 {
		return m.firewall.isFirewalled()
	}
	literals := parseAddressSet(m.configured).literals
	// The IPv4 address comes first.
	index := slices.IndexFunc(m.elected, func(elected electedAddress) bool { return slices.Contains(literals, elected.address) })
	return index >= 0 && m.firewall.getState(m.elected[index].address.Addr()).isFirewalled()
}

// closeReservations makes the members choose another relay.
func (r *relayServer) closeReservations() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, s := range r.reservations {
		s.close(network.ConnNoError, errFirewalled)
	}
}
