package transport

import (
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
)

const (
	// polledObserverCount observers are asked for this node's address at each check, besides its relays.
	polledObserverCount = 2
	// minVerificationInterval bounds the traffic that false reports of a new address can cause.
	minVerificationInterval = 2 * addressCheckInterval
	// verificationQueryCount is above 1 because a retransmission lacks the acknowledgment frame
	// of the lost packet, and so can pass a path whose MTU fell by only a few bytes.
	verificationQueryCount = 3
	// changeReportPeriod covers the spread of the new record.
	changeReportPeriod = 30 * time.Second
)

// AddressChange is a change of the node's public IP address. The zero value is none.
type AddressChange struct {
	Previous netip.Addr `json:"previous"`
	Current  netip.Addr `json:"current"`
	// IsConfigured is set if Previous is in Options.AdvertisedAddresses.
	IsConfigured bool `json:"is_configured"`
}

// changeDetector is the state by which an addressManager follows a change of address.
type changeDetector struct {
	lastChange            AddressChange
	changedAt, verifiedAt time.Time
	isVerificationDue     bool
}

// findReplacedIP returns the element of previousIPs that has ip's family, or the
// zero value if there is none or previousIPs contains ip.
func findReplacedIP(previousIPs []netip.Addr, ip netip.Addr) netip.Addr {
	index := slices.IndexFunc(previousIPs, func(previous netip.Addr) bool { return previous.Is4() == ip.Is4() })
	if index < 0 || slices.Contains(previousIPs, ip) {
		return netip.Addr{}
	}
	return previousIPs[index]
}

func (m *addressManager) recordChange(previousIPs, currentIPs []netip.Addr) {
	for _, ip := range currentIPs {
		change := AddressChange{Previous: findReplacedIP(previousIPs, ip), Current: ip}
		// A temporary IPv6 address stays on the interface after its successor appears.
		if !change.Previous.IsValid() || slices.Contains(listPublicIPs(m.socketAddresses), change.Previous) {
			continue
		}
		m.isVerificationDue = m.isVerificationDue || change != m.lastChange
		m.lastChange, m.changedAt = change, time.Now()
	}
}

func (m *addressManager) getChange() AddressChange {
	// An open address can differ from the one that peers see, as a load balancer's does.
	isConfigurationOpen := slices.ContainsFunc(m.candidates, func(c candidate) bool { return c.isConfigured && c.isOpen() })
	for _, current := range listElectedIPs(m.translated) {
		if previous := findReplacedIP(listPublicIPs(m.listConfiguredAddresses()), current); previous.IsValid() && !isConfigurationOpen {
			return AddressChange{Previous: previous, Current: current, IsConfigured: true}
		}
	}
	if time.Since(m.changedAt) < changeReportPeriod {
		return m.lastChange
	}
	return AddressChange{}
}

func (m *addressManager) refreshSocketAddresses() {
	current, err := m.selectSocketAddresses()
	if err != nil {
		m.transport.options.Logger.Debug("cannot check for new addresses", "error", err)
	} else if previous := m.socketAddresses; !slices.Equal(previous, current) {
		m.socketAddresses, m.isVerificationDue = current, true
		m.recordChange(listPublicIPs(previous), listPublicIPs(current))
	}
}

// pollObservers asks a few peers for this node's address, because a router announces neither a new
// IP address nor the loss of its mappings.
func (m *addressManager) pollObservers() {
	observations := m.transport.listObservations()
	var polled []observation
	for index, observed := range observations {
		if index < polledObserverCount || !m.relays[observed.session].isEmpty() {
			polled = append(polled, observed)
		}
	}
	answers := slices.Clone(polled)
	var queries sync.WaitGroup
	for index := range answers {
		queries.Go(func() {
			address, err := answers[index].session.queryAddress(0)
			answers[index].address, answers[index].isUnresponsive = address, err != nil
		})
	}
	queries.Wait()
	m.isVerificationDue = m.isVerificationDue || m.hasLostMappings(observations, polled, answers)
	answers = slices.DeleteFunc(answers, func(answer observation) bool { return answer.isUnresponsive || !isPublicAddress(answer.address.Addr()) })
	electedIPs := listElectedIPs(m.elected)
	m.recordChange(electedIPs, listElectedIPs(electAddresses(answers, electedIPs)))
}

// hasLostMappings reports whether most of the answers in a family with NAT show a new port. answers[i] is the
// result of polling polled[i]. A session that began after the loss shows only another port than the elected one.
// That is also normal for a forwarded port, so it counts only while some session does not answer.
func (m *addressManager) hasLostMappings(observations, polled, answers []observation) bool {
	hasSilentSession := slices.ContainsFunc(slices.Concat(observations, answers), func(o observation) bool { return o.isUnresponsive })
	return slices.ContainsFunc(m.translated, func(translated electedAddress) bool {
		answerCount, changedCount := 0, 0
		for index, answer := range answers {
			if answer.isUnresponsive || answer.address.Addr().Is4() != translated.address.Addr().Is4() {
				continue
			}
			answerCount++
			if answer.address != polled[index].address || hasSilentSession && translated.hasMajority && answer.address != translated.address {
				changedCount++
			}
		}
		return 2*changedCount > answerCount
	})
}

// verifySessionsIfDue renews every observation after a change, and closes the sessions that
// did not survive it. Those would vote for the old address until their timeout. The query
// fills a packet, because the new path can have a lower MTU, which quic-go does not detect.
func (m *addressManager) verifySessionsIfDue() (hasVerified bool) {
	if !m.isVerificationDue || time.Since(m.verifiedAt) < minVerificationInterval {
		return false
	}
	m.isVerificationDue, m.verifiedAt = false, time.Now()
	sendSignal(m.mapper.renewalRequested)
	var queries sync.WaitGroup
	for _, s := range m.transport.listSessions() {
		queries.Go(func() {
			for range verificationQueryCount {
				if _, err := s.queryAddress(maxControlBytes); err != nil {
					s.close(network.ConnNoError, fmt.Errorf("no reply after a change of address: %w", err))
					return
				}
			}
		})
	}
	queries.Wait()
	return true
}
