package transport

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFirewallState(t *testing.T) {
	first, second := netip.MustParseAddr("203.0.113.1"), netip.MustParseAddr("203.0.113.2")
	fromContacted, proof := dialBack{sender: first, hasArrived: true, wasContacted: true}, dialBack{sender: first,
		hasArrived: true}
	for name, test := range map[string]struct {
		results                  []dialBack
		isFirewalled, isUnproven bool
	}{
		"open":                       {[]dialBack{{sender: first}, {sender: second}, proof}, false, false},
		"no peer answers":            {[]dialBack{{}}, false, false},
		"port-dependent firewall":    {[]dialBack{{sender: first, wasContacted: true}}, true, true},
		"address-dependent firewall": {[]dialBack{fromContacted, {sender: first}, {sender: second}}, true, true},
		"one sender filters output":  {[]dialBack{fromContacted, {sender: second}, {sender: second}}, false, true},
		"every sender was contacted": {[]dialBack{fromContacted}, false, true},
	} {
		var state firewallState
		for range firewallCheckCount {
			require.False(t, state.isFirewalled() || state.isUnproven(), name)
			state.recordCheck(test.results)
		}
		require.Equal(t, test.isFirewalled, state.isFirewalled(), name)
		require.Equal(t, test.isUnproven, state.isUnproven(), name)

		state.recordCheck([]dialBack{proof})
		for range proofCheckCount {
			require.False(t, state.isFirewalled() || state.isUnproven(), name)
			state.recordCheck([]dialBack{fromContacted})
		}
		require.True(t, state.isUnproven(), "%s: the proof expires", name)
	}
}

func TestDialBackProvesOnlyItsOwnFamily(t *testing.T) {
	ipv4, ipv6 := netip.MustParseAddr("203.0.113.1"), netip.MustParseAddr("2001:db8::1")
	for name, test := range map[string]struct {
		results      []dialBack
		needsRelays  bool
		reachability Reachability
	}{
		"both open":     {[]dialBack{{sender: ipv4, hasArrived: true}, {sender: ipv6, hasArrived: true}}, false, ReachabilityPublic},
		"IPv4 filtered": {[]dialBack{{sender: ipv4}, {sender: ipv6, hasArrived: true}}, true, ReachabilityUnreachable},
		"IPv6 filtered": {[]dialBack{{sender: ipv6}, {sender: ipv4, hasArrived: true}}, true, ReachabilityPublic},
		"IPv4 untested": {[]dialBack{{sender: ipv6, hasArrived: true}}, true, ReachabilityPublic},
	} {
		t.Run(name, func(t *testing.T) {
			manager := addressManager{
				socketAddresses: []netip.AddrPort{netip.AddrPortFrom(ipv4.Next(), 7594), netip.AddrPortFrom(ipv6.Next(), 7594)},
				mapper:          newPortMapper(openTestTransport(t, 1, Options{})),
			}
			for range firewallCheckCount {
				for _, result := range test.results {
					manager.firewall.getState(result.sender).recordCheck([]dialBack{result})
				}
			}
			require.Equal(t, test.needsRelays, manager.needsRelays())
			require.Equal(t, test.reachability, manager.getReachability(nil))
		})
	}
}

func TestIPv4ResultExpiresWhileOnlyIPv6IsTested(t *testing.T) {
	ipv4 := netip.MustParseAddr("203.0.113.1")
	ipv6Proof := []dialBack{{sender: netip.MustParseAddr("2001:db8::1"), hasArrived: true}}
	for name, test := range map[string]struct {
		lastIPv4Result     dialBack
		expectedCheckCount int
	}{
		"blocked":          {dialBack{sender: ipv4}, 1},
		"contacted sender": {dialBack{sender: ipv4, hasArrived: true, wasContacted: true}, 1},
		"proven":           {dialBack{sender: ipv4, hasArrived: true}, proofCheckCount},
	} {
		t.Run(name, func(t *testing.T) {
			var firewalls familyFirewalls
			firewalls.recordChecks([]dialBack{test.lastIPv4Result}, ipv6Proof)
			for range 2 * proofCheckCount {
				firewalls.recordChecks(nil, nil) // An outage changes no result.
			}
			for range test.expectedCheckCount {
				require.False(t, firewalls.isUnproven())
				firewalls.recordChecks(nil, ipv6Proof)
			}
			require.True(t, firewalls.isUnproven())
			require.False(t, firewalls.isFirewalled())

			firewalls.recordChecks([]dialBack{{sender: ipv4, hasArrived: true}}, ipv6Proof)
			require.False(t, firewalls.isUnproven())
		})
	}
}
