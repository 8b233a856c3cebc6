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
