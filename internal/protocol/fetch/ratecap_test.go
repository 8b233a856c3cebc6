package fetch_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

const cappedBitsPerSecond = 1_000_000

// cappedScript has a cap of cappedBitsPerSecond, a far faster link, and reads for over 15 s at the cap.
type cappedScript struct {
	*script
	answeredCount int
}

func startCappedReads(t *testing.T, priority fetch.Priority) *cappedScript {
	s := &cappedScript{script: newScriptWithCap(t, 4, cappedBitsPerSecond)}
	for range 16 {
		s.startRequest(fetch.Request{Columns: round.DataColumns(), Priority: priority, IsRead: true, Flow: new(fetch.Flow)})
	}
	return s
}

// answerRequests answers each request at once, for duration.
func (s *cappedScript) answerRequests(t *testing.T, duration time.Duration) {
	for end := s.context.Now + duration; s.context.Now < end; s.wait(10 * time.Millisecond) {
		for ; s.answeredCount < len(s.sent); s.answeredCount++ {
			s.sendRows(s.sent[s.answeredCount], served, 0, 1)
		}
		require.NoError(t, s.context.CheckInvariants())
	}
}

func TestReadsKeepToTheDownlinkCap(t *testing.T) {
	for _, priority := range []fetch.Priority{fetch.PriorityUrgent, fetch.PriorityRead} {
		s := startCappedReads(t, priority)
		s.answerRequests(t, time.Second)
		before := s.GetStatus().ReadBytes
		s.answerRequests(t, 10*time.Second)
		bitsPerSecond := int(8 * (s.GetStatus().ReadBytes - before) / 10)
		require.Less(t, int(8*before), 3*cappedBitsPerSecond/2, "priority %d", priority)
		require.LessOrEqual(t, bitsPerSecond, cappedBitsPerSecond, "priority %d", priority)
		require.Greater(t, bitsPerSecond, 3*cappedBitsPerSecond/4, "priority %d", priority)
	}
}

func TestReadsAtTheDownlinkCapDelayNoOtherRequest(t *testing.T) {
	for _, readPriority := range []fetch.Priority{fetch.PriorityUrgent, fetch.PriorityRead} {
		for _, request := range []fetch.Request{
			{Priority: fetch.PriorityUrgent}, {Priority: fetch.PriorityUrgent, IsRead: true},
			{Priority: fetch.PriorityDue}, {Priority: fetch.PriorityRecent}, {Priority: fetch.PriorityBackground},
		} {
			s := startCappedReads(t, readPriority)
			s.answerRequests(t, 2*time.Second)
			request.Columns = round.NewColumnSet(100)
			s.startRequest(request)
			s.answerRequests(t, 10*time.Millisecond)
			isSent := slices.ContainsFunc(s.sent, func(sent sentRequest) bool { return sent.column == 100 })
			require.True(t, isSent, "priority %d beside reads of priority %d", request.Priority, readPriority)
		}
	}
}

func TestSmallAndLargeReadsShareTheDownlinkCap(t *testing.T) {
	for running, added := range map[fetch.Priority]fetch.Priority{fetch.PriorityUrgent: fetch.PriorityRead, fetch.PriorityRead: fetch.PriorityUrgent} {
		s := startCappedReads(t, running)
		s.answerRequests(t, 2*time.Second)
		started := s.startRequest(fetch.Request{Columns: round.NewColumnSet(100, 101), Priority: added, IsRead: true, Flow: new(fetch.Flow)})
		s.answerRequests(t, 2*time.Second)
		require.True(t, started.IsComplete(), "priority %d", added)
	}
}

func TestReadsAndBackfillTogetherKeepToTheDownlinkCap(t *testing.T) {
	s := startCappedReads(t, fetch.PriorityRead)
	for range 16 {
		s.startRequest(fetch.Request{Columns: round.DataColumns(), Priority: fetch.PriorityBackground})
	}
	getReceivedBytes := func() int64 { return s.GetStatus().ReadBytes + s.GetStatus().RepairBytes }
	s.answerRequests(t, time.Second)
	before := getReceivedBytes()
	s.answerRequests(t, 10*time.Second)
	bitsPerSecond := int(8 * (getReceivedBytes() - before) / 10)
	knownbug.ExpectFailure(t, "P47", func(t testing.TB) { require.LessOrEqual(t, bitsPerSecond, cappedBitsPerSecond) })
}
