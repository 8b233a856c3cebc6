package backpressure

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

func TestOnlyRoundsThatFillTheLinksShrinkWhileSeveralMembersCatchUp(t *testing.T) {
	for fullRoundTime, expected := range map[time.Duration]int{interval * 4 / 5: maxRows * 2 / 3, interval / 4: maxRows} {
		l := newLoopback()
		l.FullRoundTime = fullRoundTime
		for _, peer := range []identity.NodeID{l.records[0].NodeID, l.records[0].NodeID, {1}, l.records[1].NodeID} {
			require.Equal(t, maxRows, l.window.GetRowLimit())
			l.window.HandleEvent(core.MessageReceived{Peer: peer, Message: &wire.CatchUpReport{}})
		}
		require.Equal(t, expected, l.window.GetRowLimit())
		l.Step(core.Clock{Now: catchUpTime + 1}, core.TimerExpired{})
		require.Equal(t, maxRows, l.window.GetRowLimit())
	}
}

func TestMemberReportsWhileItLacksARecentRoundThatItHasMissed(t *testing.T) {
	l := newLoopback()
	isReported := func(number round.Number, isLive bool) bool {
		header := &round.Header{ID: round.ID{Number: number}, Term: round.Term{Publisher: round.Hash(l.records[0].NodeID)}}
		if isLive {
			l.Step(l.Clock, core.RoundActivated{Header: header})
		}
		return len(l.Step(l.Clock, core.RoundSampled{Header: header})) > 0
	}
	require.False(t, isReported(10, true), "a new member has missed nothing")
	require.True(t, isReported(13, true))
	require.True(t, isReported(11, false))
	require.False(t, isReported(12, false))
	for number := round.Number(15); number <= 20; number++ {
		require.Equal(t, number < 20, isReported(number, true), "round 14 counts for a minute")
	}
}

func TestCatchUpAtAShortIntervalEndsOnceTheSpareCapacitySuffices(t *testing.T) {
	l := newLoopback()
	l.Config.Interval, l.FullRoundTime = time.Second, 800*time.Millisecond
	newHeader := func(number round.Number) *round.Header {
		return &round.Header{ID: round.ID{Number: number}, Term: round.Term{Publisher: round.Hash(l.records[0].NodeID)}}
	}
	require.Empty(t, l.Step(l.Clock, core.RoundActivated{Header: newHeader(10)}))
	require.NotEmpty(t, l.Step(l.Clock, core.RoundActivated{Header: newHeader(15)}), "it reports before it has sampled a round")
	require.NotEmpty(t, l.Step(l.Clock, core.RoundSampled{Header: newHeader(14)}))
	require.Empty(t, l.Step(l.Clock, core.RoundSampled{Header: newHeader(13)}), "two rounds are left")
	l.ActiveRounds[newHeader(15).ID], l.ActiveRounds[newHeader(16).ID] = true, true
	require.NotEmpty(t, l.Step(l.Clock, core.RoundActivated{Header: newHeader(16)}), "its rounds overlap")

	for _, record := range l.records[:minCatchUpCount] {
		l.window.HandleEvent(core.MessageReceived{Peer: record.NodeID, Message: &wire.CatchUpReport{}})
	}
	require.Less(t, l.window.GetRowLimit(), maxRows)
	l.Step(core.Clock{Now: 2 * time.Second}, core.TimerExpired{})
	require.Equal(t, maxRows, l.window.GetRowLimit())
}
