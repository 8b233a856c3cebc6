package transport

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	ipv4Sender, ipv6Sender = netip.MustParseAddr("203.0.113.1"), netip.MustParseAddr("2001:db8::1")
	dualStackTargets       = []netip.AddrPort{netip.MustParseAddrPort("203.0.113.9:7594"), netip.MustParseAddrPort("[2001:db8::9]:7594")}
)

func newDualStackManager(t *testing.T) *addressManager {
	manager := newAddressManager(openTestTransport(t, 1, Options{}))
	manager.socketAddresses = dualStackTargets
	manager.updateCandidates()
	return manager
}

func recordDualStackCheck(manager *addressManager, ipv4Results, ipv6Results []dialBack) {
	manager.prover.recordChecks(dualStackTargets, [][]dialBack{ipv4Results, ipv6Results})
	manager.updateCandidates()
}

func TestAddressProof(t *testing.T) {
	first, second := ipv4Sender, ipv4Sender.Next()
	fromContacted, proof := dialBack{sender: first, hasArrived: true, wasContacted: true}, dialBack{sender: first, hasArrived: true}
	for name, test := range map[string]struct {
		results                []dialBack
		isOpen, replacesRelays bool
	}{
		"open":                       {[]dialBack{{sender: first}, {sender: second}, proof}, true, true},
		"no peer answers":            {[]dialBack{{}}, true, true},
		"port-dependent firewall":    {[]dialBack{{sender: first, wasContacted: true}}, false, false},
		"address-dependent firewall": {[]dialBack{fromContacted, {sender: first}, {sender: second}}, false, false},
		"one sender filters output":  {[]dialBack{fromContacted, {sender: second}, {sender: second}}, true, false},
		"every sender was contacted": {[]dialBack{fromContacted}, true, false},
	} {
		state := candidate{isPresumed: true}
		for range blockedCheckCount {
			require.True(t, state.isOpen() && state.replacesRelays(), name)
			state.recordCheck(test.results)
		}
		require.Equal(t, test.isOpen, state.isOpen(), name)
		require.Equal(t, test.replacesRelays, state.replacesRelays(), name)

		state.recordCheck([]dialBack{proof})
		for range proofCheckCount {
			require.True(t, state.isOpen() && state.replacesRelays(), name)
			state.recordCheck([]dialBack{fromContacted})
		}
		require.False(t, state.replacesRelays(), "%s: the proof expires", name)
	}
}

func TestObservedAddressIsOpenOnlyWhileDialBacksArrive(t *testing.T) {
	fromContacted := dialBack{sender: ipv4Sender, hasArrived: true, wasContacted: true}
	var observed candidate
	for range 2 { // Late dial-backs on a busy server must not close its address for good.
		for range blockedCheckCount {
			observed.recordCheck([]dialBack{fromContacted, {sender: ipv4Sender.Next()}, {sender: ipv4Sender.Prev()}})
		}
		require.False(t, observed.isOpen())
		observed.recordCheck([]dialBack{fromContacted})
		require.True(t, observed.isOpen())
		require.False(t, observed.replacesRelays())
	}
}

func TestDialBackProvesOnlyItsOwnFamily(t *testing.T) {
	ipv4Proof, ipv6Proof := []dialBack{{sender: ipv4Sender, hasArrived: true}}, []dialBack{{sender: ipv6Sender, hasArrived: true}}
	for name, test := range map[string]struct {
		ipv4Results, ipv6Results []dialBack
		needsRelays              bool
		reachability             Reachability
	}{
		"both open":     {ipv4Proof, ipv6Proof, false, ReachabilityPublic},
		"IPv4 filtered": {[]dialBack{{sender: ipv4Sender}}, ipv6Proof, true, ReachabilityUnreachable},
		"IPv6 filtered": {ipv4Proof, []dialBack{{sender: ipv6Sender}}, true, ReachabilityPublic},
		"IPv4 untested": {nil, ipv6Proof, true, ReachabilityPublic},
	} {
		t.Run(name, func(t *testing.T) {
			manager := newDualStackManager(t)
			for range blockedCheckCount {
				recordDualStackCheck(manager, test.ipv4Results, test.ipv6Results)
			}
			require.Equal(t, test.needsRelays, manager.needsRelays())
			require.Equal(t, test.reachability, manager.getReachability(nil))
		})
	}
}

func TestIPv4ResultExpiresWhileOnlyIPv6IsTested(t *testing.T) {
	ipv6Proof := []dialBack{{sender: ipv6Sender, hasArrived: true}}
	for name, test := range map[string]struct {
		lastIPv4Result     dialBack
		expectedCheckCount int
	}{
		"blocked":          {dialBack{sender: ipv4Sender}, 1},
		"contacted sender": {dialBack{sender: ipv4Sender, hasArrived: true, wasContacted: true}, 1},
		"proven":           {dialBack{sender: ipv4Sender, hasArrived: true}, proofCheckCount},
	} {
		t.Run(name, func(t *testing.T) {
			manager := newDualStackManager(t)
			recordDualStackCheck(manager, []dialBack{test.lastIPv4Result}, ipv6Proof)
			for range 2 * proofCheckCount {
				recordDualStackCheck(manager, nil, nil) // An outage changes no result.
			}
			for range test.expectedCheckCount {
				require.False(t, manager.needsRelays())
				recordDualStackCheck(manager, nil, ipv6Proof)
			}
			require.True(t, manager.needsRelays())
			require.Equal(t, ReachabilityPublic, manager.getReachability(nil))

			recordDualStackCheck(manager, []dialBack{{sender: ipv4Sender, hasArrived: true}}, ipv6Proof)
			require.False(t, manager.needsRelays())
		})
	}
}
