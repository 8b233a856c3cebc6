package shaper

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// countRepeats runs r until it is empty, and returns how often each packet was repeated.
func countRepeats(r *Repeater[int, int]) map[int]int {
	counts := map[int]int{}
	for now, ok := r.GetDeadline(); ok; now, ok = r.GetDeadline() {
		if packet, isDue := r.Dequeue(now); isDue {
			counts[packet]++
		}
	}
	return counts
}

func TestOnlyTheLastUnansweredPacketsAreRepeated(t *testing.T) {
	var r Repeater[int, int]
	for packet := range 4 {
		r.AddPacket(time.Second, 1, packet)
	}
	r.AddPacket(time.Second, 2, 10)
	_, isDue := r.Dequeue(time.Second + firstRepeatDelay - 1)
	require.False(t, isDue)
	r.RemovePackets(2)
	require.Equal(t, map[int]int{1: 26, 2: 26, 3: 26}, countRepeats(&r))
}

func TestRepeatsToManyDeadNodesShareOneRate(t *testing.T) {
	var r Repeater[int, int]
	for key := range 2 * maxFlowCount {
		r.AddPacket(time.Second, key, 0)
	}
	require.Len(t, r.flights, maxFlowCount)
	require.LessOrEqual(t, countRepeats(&r)[0], int(repeatTimeout/minRepeatSpacing))
}

func TestRepeatsToASilentHostBackOffAcrossDialsAndPorts(t *testing.T) {
	var r Repeater[int, int]
	var now time.Duration
	startDial := func() {
		now += time.Minute
		for port := range 4 {
			r.AddPacket(now, port, 0)
			r.MarkUnvalidated(port, netip.MustParseAddr("203.0.113.1"))
		}
	}
	for _, maxCount := range []int{24, 12, 10} {
		startDial()
		require.LessOrEqual(t, countRepeats(&r)[0], maxCount)
	}
	startDial()
	r.RecordAnswer(0)
	require.Greater(t, countRepeats(&r)[0], 4*70)
}
