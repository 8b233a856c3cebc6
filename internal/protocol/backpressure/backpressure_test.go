package backpressure

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	interval    = 12 * time.Second
	maxRows     = 48
	columnCount = 16
)

// loopback is one machine that is both a member and the publisher that it reports to.
type loopback struct {
	*core.Context
	window    *Window
	records   []*membership.Record
	number    round.Number
	socketLag time.Duration
	// arePeersAnswering adds a wire.ChunkControl to each round.
	arePeersAnswering bool
}

func newLoopback() *loopback {
	l := &loopback{}
	for index := range byte(8) {
		key := append(make([]byte, ed25519.PublicKeySize-1), index)
		l.records = append(l.records, membership.NewRecord(key, nil, 1, custody.NewHistory(8)))
	}
	config := &core.Config{Parameters: round.Parameters{MaxRows: maxRows, Interval: interval}}
	l.Context = core.NewContext(config, core.InitialState{
		Directory: membership.NewDirectory(l.records), Custody: custody.NewHistory(8),
	})
	l.window = NewWindow(l.Context)
	l.AddComponents(l.window, NewReporter(l.Context))
	for _, record := range l.records {
		l.Step(l.Clock, core.PeerConnected{Peer: record.NodeID})
	}
	return l
}

// runRound releases a round at the limit and returns its size. The first deliveredCount
// columns arrive one by one, each after cellTime per row.
func (l *loopback) runRound(deliveredCount int, cellTime time.Duration) (rowCount int) {
	publisher, rowCount := l.records[0].NodeID, l.window.GetRowLimit()
	l.number++
	header := &round.Header{
		ID: round.ID{Number: l.number}, Term: round.Term{Publisher: round.Hash(publisher)},
		Commitments: make([][]byte, rowCount),
	}
	notifyAfter := func(delay time.Duration, event core.Event) { l.After(delay, func() { l.Notify(event) }) }
	notifyAfter(0, core.RoundReleased{Header: header})
	notifyAfter(0, core.RoundActivated{Header: header})
	if l.arePeersAnswering {
		notifyAfter(50*time.Millisecond, core.MessageReceived{Peer: publisher, Message: &wire.ChunkControl{Round: l.number}})
	}
	columnTime := cellTime * time.Duration(rowCount)
	for column := range deliveredCount {
		chunk := &wire.Chunk{Round: l.number, HeaderHash: header.Hash[:], Column: uint32(column), RowCount: uint32(rowCount)}
		notifyAfter(time.Duration(column+1)*columnTime, core.MessageReceived{Peer: publisher, Message: chunk})
	}
	if deliveredCount == columnCount {
		notifyAfter(columnCount*columnTime+time.Millisecond, core.RoundSampled{Header: header})
	}
	for end := l.Now + interval; l.Now < end; {
		clock := core.Clock{Now: l.Now + 10*time.Millisecond, SocketLag: l.socketLag}
		for _, action := range l.Step(clock, core.TimerExpired{}) {
			if sent, isSent := action.(core.Send); isSent {
				for _, reporter := range l.records[:2] { // One member alone decides nothing.
					notifyAfter(0, core.MessageReceived{Peer: reporter.NodeID, Message: sent.Message})
				}
			}
		}
	}
	return rowCount
}

// getCellTime returns the cellTime at which a full round needs load intervals.
func getCellTime(load float64) time.Duration {
	return time.Duration(load * float64(interval) / maxRows / columnCount)
}

func TestRoundsFitTheIntervalAfterOneRoundAndRegainTheirSizeAfterOne(t *testing.T) {
	for load, expected := range map[float64]int{0.7: 48, 1.2: 32, 2: 19} {
		l := newLoopback()
		require.Equal(t, maxRows, l.runRound(columnCount, getCellTime(load)))
		for range 5 {
			require.InEpsilon(t, expected, l.runRound(columnCount, getCellTime(load)), 0.15, "load %v", load)
		}
		l.runRound(columnCount, getCellTime(0.06))
		require.Equal(t, maxRows, l.window.GetRowLimit())
	}
}

func TestWithheldRoundsShrinkNothing(t *testing.T) {
	l := newLoopback()
	for _, deliveredCount := range []int{0, columnCount / 2, columnCount, 0, columnCount} {
		require.Equal(t, maxRows, l.runRound(deliveredCount, getCellTime(0.06)))
	}
}

// This is bug P727.
func TestManyWithheldRoundsShrinkNothingWhileThePeersAnswer(t *testing.T) {
	l := newLoopback()
	l.arePeersAnswering = true
	for range 13 {
		l.runRound(0, 0)
	}
	require.Equal(t, maxRows, l.window.GetRowLimit())
	for range 2 {
		l.Link.MarkDownlinkFull(l.Now + interval)
		l.runRound(0, 0)
	}
	require.Less(t, l.window.GetRowLimit(), maxRows/2, "the downlink is full")
}

func TestRoundsRegainTheirSizeInThreeStepsAtAShortInterval(t *testing.T) {
	config := &core.Config{Parameters: round.Parameters{Interval: time.Second, MaxRows: 64}}
	window := NewWindow(core.NewContext(config, core.InitialState{Directory: membership.NewDirectory(nil)}))
	window.rowLimit = 2
	for range 3 {
		rowCount := uint32(window.GetRowLimit())
		window.addReport(identity.NodeID{1}, &wire.SamplingReport{RowCount: rowCount, Milliseconds: 250 + 8*rowCount})
		window.decideLimit()
	}
	require.GreaterOrEqual(t, window.GetRowLimit(), 60)
}

func TestRoundsShrinkIfNoChunkIsCompletedForSeveral(t *testing.T) {
	l := newLoopback()
	for range 3 {
		l.runRound(0, 0)
	}
	require.Less(t, l.window.GetRowLimit(), maxRows/2)
}

func TestAQuarterOfTheReportersCannotShrinkRounds(t *testing.T) {
	for slowCount, expected := range map[int]int{2: maxRows, 3: 1} {
		l := newLoopback()
		for index, record := range l.records {
			report := &wire.SamplingReport{RowCount: maxRows, Milliseconds: 800}
			if index < slowCount {
				report.Milliseconds = 1 << 31
			}
			for range 1 + 10*max(0, slowCount-index) {
				l.Step(l.Clock, core.MessageReceived{Peer: record.NodeID, Message: report})
			}
		}
		l.window.decideLimit()
		require.Equal(t, expected, l.window.GetRowLimit())
	}
}

func TestStarvedMemberDoesNotTakeItsStallsForAWithheldRound(t *testing.T) {
	l := newLoopback()
	l.socketLag = time.Second
	l.runRound(1, getCellTime(1))
	require.Less(t, l.window.GetRowLimit(), maxRows/4)
}

func TestLateReportOnALargerRoundDoesNotDelayTheRecovery(t *testing.T) {
	l := newLoopback()
	l.window.rowLimit = 8
	l.window.addReport(l.records[0].NodeID, &wire.SamplingReport{RowCount: maxRows, Milliseconds: 15_000})
	l.window.addReport(l.records[1].NodeID, &wire.SamplingReport{RowCount: 8, Milliseconds: 1000})
	l.window.decideLimit()
	require.Equal(t, maxRows, l.window.GetRowLimit())
}

func TestRoundsDoNotGrowWhileMostReportersAreSilent(t *testing.T) {
	l := newLoopback()
	for _, record := range l.records {
		l.window.addReport(record.NodeID, &wire.SamplingReport{RowCount: 1, Milliseconds: 30_000})
	}
	l.window.decideLimit()
	l.window.addReport(l.records[0].NodeID, &wire.SamplingReport{RowCount: 1, Milliseconds: 300})
	l.window.decideLimit()
	require.Equal(t, 1, l.window.GetRowLimit())
}

func TestFalseReportsShrinkNothingWhileOtherMembersSendNone(t *testing.T) {
	for rowCount, liarCount := range map[int]int{0: 2, 1: 1} {
		l := newLoopback()
		l.Step(l.Clock, core.RoundReleased{Header: &round.Header{Commitments: make([][]byte, rowCount)}})
		for _, liar := range l.records[:liarCount] {
			report := &wire.SamplingReport{RowCount: 1, Milliseconds: 3_600_000}
			l.Step(l.Clock, core.MessageReceived{Peer: liar.NodeID, Message: report})
		}
		l.Step(core.Clock{Now: l.Now + interval}, core.TimerExpired{})
		require.Equal(t, maxRows, l.window.GetRowLimit(), "rowCount %d", rowCount)
	}
}
