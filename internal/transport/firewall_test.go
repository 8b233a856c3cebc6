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
