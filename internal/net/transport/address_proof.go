package transport

import (
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// dialBackPeerCount peers repeat a dial-back that failed, because one can lie or filter its output.
	dialBackPeerCount = 8
	// blockedCheckCount consecutive checks must fail, so that a burst of loss changes no record.
	blockedCheckCount = 2
	// proofCheckCount checks outlast the firewall state of an earlier process, which can give a false proof.
	proofCheckCount = int(contactLifetime / addressCheckInterval)
)

// addressProof is what dial-backs have shown about one public address. The zero value precedes the first check.
type addressProof struct {
	// checkCount counts the checks in which a dial-back was sent.
	checkCount int
	// failedCheckCount is the number of consecutive checks that found a filter.
	failedCheckCount int
	// provenUntil is the checkCount at which the last dial-back from an uncontacted host expires.
	provenUntil int
	// hasPassed is set from a check that found no filter until the address is blocked.
	hasPassed bool
}

func (p addressProof) isBlocked() bool { return p.failedCheckCount >= blockedCheckCount }

// isProven is false in a network so small that the node has contacted every sender.
func (p addressProof) isProven() bool { return p.checkCount < p.provenUntil }

// isSufficient reports whether a check can end after its first dial-back.
func (p addressProof) isSufficient(first dialBack) bool {
	switch {
	case !first.sender.IsValid() || first.hasArrived && !first.wasContacted:
		return true
	case first.hasArrived:
		return p.failedCheckCount == 0 && p.checkCount >= blockedCheckCount && p.checkCount+1 != p.provenUntil
	default:
		return p.isBlocked()
	}
}

// recordCheck reports whether a dial-back was sent. Otherwise it changes nothing.
func (p *addressProof) recordCheck(results []dialBack) (isSent bool) {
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
	p.checkCount++
	if isProven {
		p.provenUntil = p.checkCount + proofCheckCount
	}
	// An address-dependent filter passes only contacted hosts. One blocked sender may filter its own output.
	if isProven || hasArrived && len(blockedSenders) <= 1 {
		p.failedCheckCount, p.hasPassed = 0, true
	} else {
		p.failedCheckCount++
	}
	if p.isBlocked() {
		p.provenUntil, p.hasPassed = 0, false
	}
	return true
}

// addressProver tests the addresses of an addressManager with dial-backs. It has a goroutine
// of its own, because a check waits for timeouts, which must not delay a change of relays.
type addressProver struct {
	transport *Transport
	// targetAdded starts the first check of an address without waiting for addressCheckInterval.
	targetAdded chan struct{}

	mutex  sync.Mutex
	proofs map[netip.AddrPort]addressProof
}

func newAddressProver(t *Transport) *addressProver {
	return &addressProver{transport: t, targetAdded: make(chan struct{}, 1), proofs: map[netip.AddrPort]addressProof{}}
}

// setTargets replaces the tested addresses. It keeps the proofs of those that remain.
func (p *addressProver) setTargets(targets []netip.AddrPort) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	maps.DeleteFunc(p.proofs, func(target netip.AddrPort, _ addressProof) bool { return !slices.Contains(targets, target) })
	for _, target := range targets {
		if _, isKnown := p.proofs[target]; !isKnown {
			p.proofs[target] = addressProof{}
			sendSignal(p.targetAdded)
		}
	}
}

func (p *addressProver) getProofs() map[netip.AddrPort]addressProof {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return maps.Clone(p.proofs)
}

// runChecks runs until Close.
func (p *addressProver) runChecks() {
	ticker := time.NewTicker(addressCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case <-p.transport.context.Done():
			return
		case <-p.targetAdded:
			p.checkTargets(func(proof addressProof) bool { return proof.checkCount == 0 })
		case <-ticker.C:
			p.checkTargets(func(addressProof) bool { return true })
		}
	}
}

func (p *addressProver) checkTargets(isDue func(addressProof) bool) {
	proofs, observations := p.getProofs(), p.transport.listObservations()
	maps.DeleteFunc(proofs, func(_ netip.AddrPort, proof addressProof) bool { return !isDue(proof) })
	targets := slices.Collect(maps.Keys(proofs))
	results := make([][]dialBack, len(targets))
	var checks sync.WaitGroup
	for index, target := range targets {
		checks.Go(func() { results[index] = proofs[target].requestDialBacks(target, observations) })
	}
	checks.Wait()
	if p.recordChecks(targets, results) {
		sendSignal(p.transport.addressInputChanged)
	}
}

// recordChecks reports whether a dial-back was sent. If only IPv6 could be tested, the
// IPv4 addresses age too, so that they end as unproven.
func (p *addressProver) recordChecks(targets []netip.AddrPort, results [][]dialBack) (isSent bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isIPv4Tested := false
	for index, target := range targets {
		if proof, isKnown := p.proofs[target]; isKnown && proof.recordCheck(results[index]) {
			p.proofs[target], isSent, isIPv4Tested = proof, true, isIPv4Tested || target.Addr().Is4()
		}
	}
	for _, target := range targets {
		if proof, isKnown := p.proofs[target]; isKnown && isSent && !isIPv4Tested && target.Addr().Is4() {
			proof.checkCount++
			p.proofs[target] = proof
		}
	}
	return isSent
}

// requestDialBacks returns the results of one check of target, by the observers of its IP family.
func (p addressProof) requestDialBacks(target netip.AddrPort, observations []observation) []dialBack {
	var sessions []*session
	for _, index := range rand.Perm(len(observations)) {
		if len(sessions) < dialBackPeerCount && observations[index].observer.Is4() == target.Addr().Is4() {
			sessions = append(sessions, observations[index].session)
		}
	}
	if len(sessions) == 0 {
		return nil
	}
	if first := sessions[0].requestDialBack(target); p.isSufficient(first) {
		return []dialBack{first}
	}
	results := make([]dialBack, len(sessions))
	var calls sync.WaitGroup
	for index, s := range sessions {
		calls.Go(func() { results[index] = s.requestDialBack(target) })
	}
	calls.Wait()
	return results
}
