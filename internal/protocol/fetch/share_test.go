package fetch_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
)

func TestEveryPriorityGetsAShareOfASaturatedDownlink(t *testing.T) {
	for name, test := range map[string]struct {
		high, low fetch.Priority
		isRead    bool
		// maxRatio is the expected maximum of requests of high for each one of low.
		maxRatio int
	}{
		"custody behind small reads":     {fetch.PriorityUrgent, fetch.PriorityDue, true, 1},
		"samples behind small reads":     {fetch.PriorityUrgent, fetch.PriorityRecent, true, 1},
		"large reads behind small reads": {fetch.PriorityUrgent, fetch.PriorityRead, true, 8},
		"backfill behind small reads":    {fetch.PriorityUrgent, fetch.PriorityBackground, true, 8},
		"backfill behind large reads":    {fetch.PriorityRead, fetch.PriorityBackground, true, 8},
		"backfill behind repairs":        {fetch.PriorityRepair, fetch.PriorityBackground, false, 8},
		"repairs behind gatherings":      {fetch.PriorityGathering, fetch.PriorityRepair, false, 8},
		"large reads behind custody":     {fetch.PriorityDue, fetch.PriorityRead, false, 32},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 8)
			s.context.Link.SetMeasuredRates(core.LinkRates{Uplink: 2e6, Downlink: 2e6})
			for range 8 {
				s.startRequest(fetch.Request{Columns: round.DataColumns(), Priority: test.high, IsRead: test.isRead})
			}
			columns := round.NewColumnSet(100, 101, 102, 103)
			replyLimit := len(s.sent) + columns.Len()*(test.maxRatio+1) + 1
			low := s.startRequest(fetch.Request{Columns: columns, Priority: test.low})
			for index := 0; index < replyLimit; {
				s.wait(20 * time.Millisecond)
				require.Less(t, s.context.Now, time.Minute)
				if index < len(s.sent) {
					s.sendRows(s.sent[index], served, 0, 1)
					index++
				}
				require.NoError(t, s.context.CheckInvariants())
			}
			require.Equal(t, columns.List(), low.Obtained.List())
		})
	}
}

func TestRoundInProgressOvertakesQueuedReads(t *testing.T) {
	s := newScript(t, 1)
	for range 4 {
		s.startRequest(fetch.Request{Columns: round.DataColumns(), IsRead: true, Flow: new(fetch.Flow)})
	}
	own := s.startRequest(fetch.Request{Columns: round.NewColumnSet(100)})
	for index := range len(s.sent) + 4 {
		s.sendRows(s.sent[index], served, 0, 1)
	}
	require.True(t, own.IsComplete())
}

func TestHandshakesOfClientsLeaveCapacityForBackfillAndDials(t *testing.T) {
	s := newScript(t, 1)
	s.context.Link.SetMeasuredRates(core.LinkRates{Uplink: 2e6, Downlink: 2e6})
	hasDialCapacity := false
	for index := range 1000 {
		if index == 500 {
			s.startRequest(fetch.Request{Columns: round.NewColumnSet(5), Priority: fetch.PriorityBackground})
			hasDialCapacity = false
		}
		s.step(core.PeerConnected{Peer: identity.NodeID{1}})
		s.step(core.PeerDisconnected{Peer: identity.NodeID{1}})
		s.wait(10 * time.Millisecond)
		hasDialCapacity = hasDialCapacity || s.context.Peers.HasSpareDialCapacity()
	}
	require.NotEmpty(t, s.sent)
	require.True(t, hasDialCapacity)
}

func TestSamplesOvertakeTheCustodyRiseOfEarlierRounds(t *testing.T) {
	s := newScript(t, 1)
	s.step(fetch.Call{Function: func(engine *fetch.Engine) {
		newer := *s.round.Header
		newer.Number++
		engine.Start(&fetch.Request{Header: s.round.Header, Priority: fetch.PriorityRecent, Columns: round.DataColumns()})
		samples := round.NewColumnSet(100)
		engine.Start(&fetch.Request{Header: &newer, Priority: fetch.PriorityRecent, Columns: samples, Samples: samples})
	}})
	require.Equal(t, 100, s.sent[0].column)
}
