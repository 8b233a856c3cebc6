package fetch_test

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/commitmenttest"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/schemes"
	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
)

// sentRequest is a ColumnsRequest that the engine sent.
type sentRequest struct {
	peer   identity.NodeID
	id     uint64
	column int
}

// script plays the connected full-custody nodes of one engine. The round has two
// rows in one stripe, and jobs finish at once.
type script struct {
	*fetch.Engine
	context *core.Context
	codec   commitment.Codec
	round   commitmenttest.Round
	sent    []sentRequest
}

func newScript(t testing.TB, peerCount int) *script { return newScriptWithCap(t, peerCount, 1e9) }

func newScriptWithCap(t testing.TB, peerCount int, downlink int64) *script {
	codec, err := schemes.New("sha256")
	require.NoError(t, err)
	var records []*membership.Record
	var key ed25519.PrivateKey
	for index := range peerCount {
		key = ed25519.NewKeyFromSeed(commitmenttest.GeneratePayload(byte(index), ed25519.SeedSize))
		records = append(records, membership.NewRecord(identity.GetPublicKey(key), nil, 1e9, custody.NewHistory(round.ColumnCount)))
	}
	config := &core.Config{Parameters: round.Parameters{StripeRows: 2, Interval: 12 * time.Second}, ProofBytes: codec.ProofBytes(), DownlinkBitsPerSecond: downlink}
	s := &script{context: core.NewContext(config, core.InitialState{Directory: membership.NewDirectory(records)}), codec: codec}
	s.Engine = fetch.NewEngine(s.context)
	s.round = commitmenttest.BuildRound(t, codec, key, round.Hash{}, round.ID{}, commitmenttest.GeneratePayload(1, 2*round.RowPayloadBytes))
	s.context.AddComponents(s.Engine)
	s.wait(time.Second)
	for _, record := range records {
		s.step(core.PeerConnected{Peer: record.NodeID, RoundTrip: 50 * time.Millisecond})
	}
	return s
}

func (s *script) step(event core.Event) {
	for _, action := range slices.Clone(s.context.Step(s.context.Clock, event)) {
		switch action := action.(type) {
		case core.Send:
			if request, isRequest := action.Message.(*wire.ColumnsRequest); isRequest {
				s.sent = append(s.sent, sentRequest{action.Peer, request.RequestId, round.DecodeColumnSet(request.Columns).List()[0]})
			}
		case core.RunJob:
			action.Job.Run(core.Resources{Codec: s.codec})
			s.step(core.JobFinished{ID: action.ID})
		}
	}
}

func (s *script) wait(duration time.Duration) {
	for end := s.context.Now + duration; s.context.Now < end; {
		s.context.Now += 10 * time.Millisecond
		s.step(core.TimerExpired{})
	}
}

func (s *script) startRequest(request fetch.Request) *fetch.Request {
	request.Header = s.round.Header
	s.step(fetch.Call{Function: func(engine *fetch.Engine) { engine.Start(&request) }})
	return &request
}

// sendRows answers request with single rows, and then with status.
func (s *script) sendRows(request sentRequest, status wire.ColumnStatus, rows ...int) {
	for _, row := range rows {
		s.step(core.MessageReceived{Peer: request.peer, Message: wire.NewChunk(s.round.Columns[request.column].Slice(round.RowRange{First: row, Count: 1}), request.id)})
	}
	s.step(core.MessageReceived{Peer: request.peer, Message: &wire.ColumnResult{RequestId: request.id, Status: status}})
}

const (
	served      = wire.ColumnStatus_COLUMN_STATUS_SERVED
	backfilling = wire.ColumnStatus_COLUMN_STATUS_BACKFILLING
)

func TestStalledSourceIsHedgedAndMayStillDeliver(t *testing.T) {
	s := newScript(t, 2)
	request := s.startRequest(fetch.Request{Columns: round.NewColumnSet(5)})
	s.wait(300 * time.Millisecond)
	require.Len(t, s.sent, 1)
	s.wait(200 * time.Millisecond)
	require.Len(t, s.sent, 2)
	s.sendRows(s.sent[1], backfilling)
	require.True(t, request.Unsourced.Has(5))
	s.sendRows(s.sent[0], served, 0, 1)
	require.Equal(t, s.round.Columns[5:6], request.Chunks[5])
}

func TestNoRequestWaitsForAStalledSource(t *testing.T) {
	s := newScript(t, 1)
	first := s.startRequest(fetch.Request{Columns: round.NewColumnSet(5)})
	s.wait(time.Second)
	require.False(t, s.startRequest(fetch.Request{Columns: round.AllColumns()}).IsRunning())
	require.Len(t, s.sent, 1)
	s.wait(11 * time.Second)
	require.False(t, first.IsRunning())
}

func TestOnlyAMismatchBansItsSender(t *testing.T) {
	s := newScript(t, 4)
	request := s.startRequest(fetch.Request{Columns: round.NewColumnSet(5)})
	s.sendRows(s.sent[0], served, 0)
	s.sendRows(s.sent[1], served, 1, 0)
	forged := wire.NewChunk(s.round.Columns[6], s.sent[2].id)
	forged.Column = 5
	s.step(core.MessageReceived{Peer: s.sent[2].peer, Message: forged})
	s.sendRows(s.sent[2], served)
	require.False(t, request.IsComplete())
	s.sendRows(s.sent[3], served, 0, 1)
	require.True(t, request.IsComplete())
	for index, sent := range s.sent {
		require.Equal(t, index == 2, s.context.Peers.IsBanned(sent.peer))
	}
}

func TestSourceGetsABoundedNumberOfRequestsAndFlowsTakeTurns(t *testing.T) {
	s := newScript(t, 1)
	large := fetch.Request{Columns: round.DataColumns(), Priority: fetch.PriorityRead, Flow: new(fetch.Flow)}
	for range 16 {
		s.startRequest(large)
	}
	s.startRequest(fetch.Request{Columns: round.NewColumnSet(100), Priority: fetch.PriorityRead, Flow: new(fetch.Flow)})
	require.Len(t, s.sent, 128)
	s.sendRows(s.sent[0], served, 0, 1)
	require.Len(t, s.sent, 129)
	require.Equal(t, 100, s.sent[128].column)
}

func TestRebuildFetches64ColumnsAndReplacesARefusedOne(t *testing.T) {
	s := newScript(t, 1)
	request := s.startRequest(fetch.Request{Columns: round.NewColumnSet(5), Mode: fetch.ModeRebuild})
	require.Len(t, s.sent, 64)
	s.sendRows(s.sent[0], backfilling)
	require.Len(t, s.sent, 65)
	for _, sent := range s.sent[1:] {
		require.NotEqual(t, 5, sent.column)
		s.sendRows(sent, served, 0, 1)
	}
	require.Equal(t, s.round.Columns[5:6], request.Chunks[5])
}

func TestStalledSourcesDoNotHoldBackAnUrgentRequest(t *testing.T) {
	s := newScript(t, 40)
	s.context.Link.SetMeasuredRates(core.LinkRates{Uplink: 1e6, Downlink: 1e6})
	s.startRequest(fetch.Request{Columns: round.AllColumns(), Priority: fetch.PriorityRepair})
	s.wait(4 * time.Second)
	sentCount := len(s.sent)
	s.wait(2 * time.Second)
	require.Len(t, s.sent, sentCount, "stalled sources must bound the requests of other priorities")
	s.startRequest(fetch.Request{Columns: round.NewColumnSet(5)})
	require.Len(t, s.sent, sentCount+1)
}

func TestWaitingQueriesFollowAChangeOfPriority(t *testing.T) {
	s := newScript(t, 1)
	first := s.startRequest(fetch.Request{Columns: round.AllColumns()})
	second := s.startRequest(fetch.Request{Columns: round.DataColumns()})
	s.startRequest(fetch.Request{Columns: round.NewColumnSet(100)})
	s.step(fetch.Call{Function: func(*fetch.Engine) {
		first.SetPriority(fetch.PriorityRepair)
		second.SetPriority(fetch.PriorityRepair)
	}})
	s.sendRows(s.sent[0], served, 0, 1)
	require.Equal(t, 100, s.sent[128].column)
	require.NoError(t, s.context.CheckInvariants())
}

func TestSourceCannotClaimALongTimeoutWithItsRecord(t *testing.T) {
	s := newScript(t, 2)
	for _, peer := range s.context.Peers.List() {
		peer.Record.UplinkBitsPerSecond = 1
	}
	s.startRequest(fetch.Request{Columns: round.NewColumnSet(5)})
	s.wait(2 * time.Second)
	require.Len(t, s.sent, 2)
}

func TestSourcesThatAreSilentWhileAnotherPeerIsHeardHoldBackNoRequest(t *testing.T) {
	s := newScript(t, 40)
	s.context.Link.SetMeasuredRates(core.LinkRates{Uplink: 1e6, Downlink: 1e6})
	s.startRequest(fetch.Request{Columns: round.AllColumns(), Priority: fetch.PriorityRepair})
	s.wait(5 * time.Second)
	sentCount := len(s.sent)
	s.step(core.PeerConnected{Peer: identity.NodeID{1}})
	s.wait(time.Second)
	require.Greater(t, len(s.sent), sentCount)
}

func TestCustodyOfAllRecentRoundsPrecedesTheirSamples(t *testing.T) {
	s := newScript(t, 1)
	s.step(fetch.Call{Function: func(engine *fetch.Engine) {
		for _, sample := range []int{0, 2} {
			engine.Start(&fetch.Request{
				Header: s.round.Header, Priority: fetch.PriorityDue,
				Columns: round.NewColumnSet(sample, sample+1), Samples: round.NewColumnSet(sample),
			})
		}
	}})
	var columns []int
	for _, sent := range s.sent {
		columns = append(columns, sent.column)
	}
	require.Equal(t, []int{1, 3, 0, 2}, columns)
}

func TestNewestDueRoundGoesFirst(t *testing.T) {
	s := newScript(t, 1)
	s.step(fetch.Call{Function: func(engine *fetch.Engine) {
		for _, number := range []int{2, 3, 1} {
			header := *s.round.Header
			header.Number = round.Number(number)
			engine.Start(&fetch.Request{Header: &header, Priority: fetch.PriorityDue, Columns: round.NewColumnSet(number)})
		}
	}})
	require.Equal(t, []int{3, 2, 1}, []int{s.sent[0].column, s.sent[1].column, s.sent[2].column})
}

func TestSourcesOfLowerPrioritiesDoNotHoldBackADueRequest(t *testing.T) {
	s := newScript(t, 40)
	s.context.Link.SetMeasuredRates(core.LinkRates{Uplink: 1e6, Downlink: 1e6})
	s.startRequest(fetch.Request{Columns: round.AllColumns(), Priority: fetch.PriorityRecent})
	s.wait(4 * time.Second)
	sentCount := len(s.sent)
	s.startRequest(fetch.Request{Columns: round.NewColumnSet(5), Priority: fetch.PriorityDue})
	require.Len(t, s.sent, sentCount+1)
}

func TestRebuildAddsAnotherColumnOnceASourceStalls(t *testing.T) {
	s := newScript(t, 8)
	s.startRequest(fetch.Request{Columns: round.AllColumns(), Mode: fetch.ModeRebuild})
	for _, sent := range s.sent[1:] {
		s.sendRows(sent, served, 0, 1)
	}
	s.wait(500 * time.Millisecond)
	isOtherColumn := func(sent sentRequest) bool { return sent.column != s.sent[0].column }
	require.True(t, slices.ContainsFunc(s.sent[round.DataColumnCount:], isOtherColumn))
}
