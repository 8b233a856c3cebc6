package upload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

func TestOverloadedNodeSendsMoreInOneStep(t *testing.T) {
	for lag, expectedCount := range map[time.Duration]int{0: 1, time.Second: 3} {
		h := newHarness(t)
		for peer := range byte(4) {
			h.enqueue(peer+1, ClassSample, 0)
		}
		require.Len(t, h.Step(core.Clock{Now: time.Minute, SocketLag: lag}, core.TimerExpired{}), expectedCount)
	}
}

func TestBacklogForOneMemberLeavesAtItsDownlinkRate(t *testing.T) {
	const downlink, chunkBytes = 25_000_000, 16 << 10
	member := &membership.Record{NodeID: identity.NodeID{1}, DownlinkBitsPerSecond: downlink}
	context := core.NewContext(&core.Config{UplinkBitsPerSecond: 1e9}, core.InitialState{Directory: membership.NewDirectory([]*membership.Record{member})})
	scheduler, queue := NewScheduler(context), &peerQueue{}
	sendChunks := func() (rates []int64) {
		for range 7 {
			rates = append(rates, scheduler.paceChunk(queue, &Item{Peer: member.NodeID, messageBytes: chunkBytes}))
		}
		return rates
	}
	expected := []int64{0, 0, 0, 0, 0, downlink, downlink}
	require.Equal(t, expected, sendChunks())
	context.Step(core.Clock{Now: time.Second}, core.TimerExpired{})
	require.Equal(t, expected, sendChunks())
	for !context.Load.IsStarved() {
		context.Step(core.Clock{Now: context.Now + time.Second, SocketLag: 2 * core.OverloadLag}, core.TimerExpired{})
	}
	starvedRates := sendChunks()
	require.Equal(t, make([]int64, len(expected)), starvedRates)
	knownbug.ExpectFailure(t, "P744", func(t testing.TB) { require.Equal(t, expected, starvedRates) })
}
