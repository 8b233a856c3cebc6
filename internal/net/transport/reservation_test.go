package transport

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/lab/link/access"
)

func countLiveObjects() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapObjects)
}

func TestRepeatedReserveCallsRetainNoMemory(t *testing.T) {
	const callCount = 50_000
	member, relays := openRelayedMember(t, access.NATPortPreserving, 1)
	s, initialCount := relays[0].getReportedSession(member.nodeID), countLiveObjects()
	for range callCount {
		_, isReserved := s.handleReserveCall(nil)
		require.True(t, isReserved)
	}
	require.Less(t, countLiveObjects()-initialCount, int64(callCount/2))

	require.NoError(t, member.Close())
	relay := relays[0].relay
	waitUntil(t, "the reservation ends with its connection", func() bool { return relay.findReservation(relay.deriveReservationID(member.nodeID)) == nil })
}

func TestRelaySetPrefersIPv4AndThenReliableRelays(t *testing.T) {
	member, relays := openRelayedMember(t, access.NATPortPreserving, relayCount)
	first, second, added := member.getReportedSession(relays[0].nodeID), member.getReportedSession(relays[1].nodeID), &session{}
	ipv4, ipv6 := dualStackTargets[:1], dualStackTargets[1:]
	reliable, unreliable, reliableIPv6 := relayOffer{ipv4, true}, relayOffer{ipv4, false}, relayOffer{ipv6, true}
	for name, test := range map[string]struct {
		current  relaySet
		offer    relayOffer
		expected []*session
	}{
		"any second relay":        {relaySet{first: reliable}, unreliable, []*session{first, added}},
		"reliable for unreliable": {relaySet{first: reliable, second: unreliable}, reliable, []*session{first, added}},
		"the only IPv4 stays":     {relaySet{first: reliableIPv6, second: unreliable}, reliableIPv6, nil},
		"no better relay":         {relaySet{first: reliable, second: reliable}, reliable, nil},
	} {
		improved := test.current.findImprovement(added, test.offer)
		require.Len(t, improved, len(test.expected), name)
		for _, s := range test.expected {
			require.False(t, improved[s].isEmpty(), name)
		}
	}
}
