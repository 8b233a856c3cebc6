package protocol_test

import (
	"crypto/ed25519"
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/assignment"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/commitmenttest"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// script turns bytes into the behavior of every peer but the one at honestIndex.
type script struct {
	*harness
	input []byte
	// releasedCount is the number of the fixture's rounds that peers know.
	releasedCount int
}

const honestIndex = fullIndex + 1

func newScript(t testing.TB, f *fixture, input []byte) *script {
	s := &script{input: input, releasedCount: 1}
	s.harness = newHarness(t, f, choose(s, firstMemberIndex, firstMemberIndex, fullIndex), choose(s, core.DesignForest, core.DesignPull, core.DesignGossipsub))
	return s
}

func (s *script) drawIndex(count int) int {
	if len(s.input) == 0 {
		return 0
	}
	value := int(s.input[0])
	s.input = s.input[1:]
	return value % count
}

func choose[T any](s *script, options ...T) T { return options[s.drawIndex(len(options))] }

func (s *script) drawRound() *commitmenttest.Round { return &s.rounds[s.drawIndex(s.releasedCount)] }

func (s *script) drawNumber() uint64 {
	number := s.drawRound().Header.Number
	return choose(s, number, number, number, number, number+1, uint64(s.drawIndex(256)), math.MaxInt64, math.MaxUint64)
}

func (s *script) drawColumn() int {
	own := s.machine.GetCustodyColumns(0).List()
	return choose(s, own[s.drawIndex(len(own))], s.drawIndex(round.ColumnCount))
}

func (s *script) drawColumns() []byte {
	return choose(s, round.NewColumnSet(s.drawColumn()), s.machine.GetCustodyColumns(0), round.AllColumns()).Encode()
}

// drawList returns a few entries, sometimes repeated up to limit entries.
func (s *script) drawList(limit int, drawEntry func() int) (list []uint32) {
	for range choose(s, 0, 0, 1, 4) {
		list = append(list, uint32(drawEntry()))
	}
	if len(list) > 0 && s.drawIndex(128) == 1 {
		return slices.Repeat(list, limit/len(list))
	}
	return list
}

func (s *script) drawControl() *wire.ChunkControl {
	drawChunks := func() []uint32 {
		return s.drawList(round.ColumnCount*round.RowCountLimit, func() int { return choose(s, 0, 0, 1, 2, 255)*round.ColumnCount + s.drawColumn() })
	}
	header := s.drawRound().Header
	control := &wire.ChunkControl{
		Round: choose(s, header.Number, s.drawNumber()), HashPrefix: getHashPrefix(header), Backlog: choose[uint32](s, 0, 100, math.MaxUint32),
		Reserve: drawChunks(), Request: drawChunks(), Watch: drawChunks(), Cancel: drawChunks(), Have: drawChunks(), Decline: drawChunks(),
	}
	control.ReserveDelays = slices.Repeat([]uint32{choose[uint32](s, 0, 300, math.MaxUint32)}, len(control.Reserve))
	return control
}

func (s *script) drawSubscription() *wire.Subscribe {
	drawTree := func() int { return s.drawColumn()*assignment.LaneCount + s.drawIndex(assignment.LaneCount) }
	return &wire.Subscribe{
		WantsHeaders: choose(s, false, true), RelayTrees: s.drawList(wire.TreeCount/2, drawTree), LeafTrees: s.drawList(wire.TreeCount/2, drawTree),
		AnnouncedColumns: choose(s, nil, []byte{1}, s.drawColumns()),
	}
}

func (s *script) drawChunk(peer identity.NodeID) wire.Message {
	built := s.drawRound()
	if built.Header.RowCount() == 0 {
		return &wire.Chunk{Round: built.Header.Number, HeaderHash: built.Header.Hash[:], Column: uint32(s.drawColumn()), RowCount: 1}
	}
	stripe := s.drawIndex(s.parameters.CountStripes(built.Header.RowCount()))
	return s.mutateMessage(peer, s.revealChunk(built, s.drawColumn(), stripe, 0))
}

// mutateMessage usually returns an honest message unchanged.
func (s *script) mutateMessage(peer identity.NodeID, honest wire.Message) wire.Message {
	if s.drawIndex(8) != 1 {
		return honest
	}
	switch message := honest.(type) {
	case *wire.Chunk:
		s.mutateChunk(peer, message)
	case *wire.ChunkControl:
		message.Decline, message.Backlog = message.Have, choose[uint32](s, 0, math.MaxUint32)
	case *wire.ColumnResult:
		message.Status = wire.ColumnStatus(s.drawIndex(9))
	case *wire.HeadersReply:
		message.NewestRound, message.OldestRound = s.drawNumber(), choose[uint64](s, 0, 1)
		message.Headers = append(message.Headers, s.revealHeader(s.drawRound()))
	case *wire.SubscribeReply:
		for tree := range uint32(wire.TreeCount) {
			message.RejectedTrees = append(message.RejectedTrees, tree)
		}
	}
	return honest
}

func (s *script) mutateChunk(peer identity.NodeID, chunk *wire.Chunk) {
	switch s.drawIndex(32) {
	case 0:
		corruptChunk(chunk)
	case 1:
		chunk.Data = chunk.Data[:s.drawIndex(256)]
	case 2:
		chunk.Column = uint32(s.drawColumn())
	case 3:
		chunk.FirstRow, chunk.RowCount = uint32(s.drawIndex(6)), uint32(s.drawIndex(6))
	default:
		chunk.Round = s.drawNumber()
		return
	}
	s.mayBeBanned[peer] = true
}

func (s *script) drawMessage(peer identity.NodeID) wire.Message {
	requestID, header := uint64(1+s.drawIndex(4)), s.drawRound().Header
	switch s.drawIndex(20) {
	case 0:
		return &wire.HeaderPush{Header: s.revealHeader(s.drawRound())}
	case 1:
		return &wire.EquivocationEvidence{FirstHeader: s.revealHeader(s.drawRound()), SecondHeader: s.revealHeader(s.drawRound())}
	case 2, 3:
		return s.drawSubscription()
	case 4:
		s.mayBeBanned[peer] = true
		return &wire.ColumnsRequest{
			RequestId: requestID, FirstRound: s.drawNumber(), RoundCount: choose[uint32](s, 1, 1, 2), Columns: s.drawColumns(),
			HeaderHash: choose(s, nil, header.Hash[:]), FirstRow: uint32(s.drawIndex(7)), RowCount: uint32(s.drawIndex(7)),
		}
	case 5:
		return &wire.HeadersRequest{RequestId: requestID, FirstRound: s.drawNumber(), RoundCount: uint32(s.drawIndex(65))}
	case 6:
		return &wire.StripeRequest{
			RequestId: requestID, Round: s.drawNumber(), HeaderHash: header.Hash[:], Stripe: uint32(s.drawIndex(4)), Columns: s.drawColumns(),
		}
	case 7, 8:
		return choose[wire.Message](s, &wire.ColumnsCancel{RequestId: requestID}, &wire.HeaderQuery{Round: s.drawNumber()}, &wire.Ping{},
			&wire.Pong{Nonce: requestID}, &wire.ColumnsAvailable{Round: s.drawNumber(), Rounds: []byte{7}, Columns: s.drawColumns()},
			&wire.ColumnsQuery{FirstRound: s.drawNumber(), RoundCount: 4, Columns: round.NewColumnSet(0, 9).Encode(), Missing: []byte{0xff}}, &wire.Padding{},
			&wire.CloseRequest{}, &wire.NeighborsRequest{}, &wire.NeighborsReply{NodeIds: s.ids[honestIndex][:], RoundTripMilliseconds: []uint32{math.MaxUint32}},
			&wire.OutageReport{Round: max(1, s.drawNumber()), Signature: make([]byte, ed25519.SignatureSize)},
			&wire.HubComplaint{Round: max(1, s.drawNumber()), HubPrefixes: s.ids[honestIndex][:wire.HubPrefixBytes]},
			&wire.BucketsRequest{}, &wire.DirectorySummary{}, &wire.HeadersReply{RequestId: requestID})
	case 9, 10, 11, 12:
		return s.drawChunk(peer)
	default:
		return s.drawControl()
	}
}

// changeRecord removes a member from the directory, or gives it extreme values.
func (s *script) changeRecord(index int) {
	records := s.listRecords()
	if index >= len(records) || s.ids[index] == s.machine.Config.NodeID {
		return
	}
	records[index] = s.newRecord(index, choose(s, 8, 64, 127, 128), choose[int64](s, 0, 1, linkBitsPerSecond, 1<<50))
	if s.drawIndex(2) == 0 {
		records = slices.Delete(records, index, index+1)
	}
	s.step(core.DirectoryChanged{Directory: membership.NewDirectory(records)})
}

func (s *script) answerRequest() {
	send := takeElement(&s.sent, max(0, len(s.sent)-1-s.drawIndex(16)))
	for _, reply := range s.answerHonestly(send) {
		if send.Peer != s.ids[honestIndex] {
			reply = s.mutateMessage(send.Peer, reply)
		}
		s.receive(send.Peer, reply)
	}
}

func (s *script) runOperation() {
	index := s.drawIndex(nodeCount)
	switch peer, operation := s.ids[index], s.drawIndex(64); {
	case operation < 12 && len(s.sent) > 0:
		s.answerRequest()
	case operation < 18 && len(s.jobs) > 0:
		s.runJob(s.drawIndex(len(s.jobs)))
	case operation < 22 && len(s.events) > 0:
		s.deliver(takeElement(&s.events, s.drawIndex(len(s.events))))
	case operation < 26:
		s.now += choose(s, time.Millisecond, 20*time.Millisecond, 100*time.Millisecond)
		s.step(core.TimerExpired{})
	case operation == 26 && s.drawIndex(4) == 0:
		s.run(choose(s, 100*time.Millisecond, time.Second, interval/2), choose(s, nil, s.answerHonestly))
	case index == honestIndex:
	case operation == 27 && s.drawIndex(2) == 0:
		s.releasedCount = min(s.releasedCount+1, len(s.rounds))
	case operation == 28:
		s.changeRecord(index)
	case operation == 29:
		s.deliver(core.PeerDisconnected{Peer: peer})
	default:
		s.deliver(core.PeerConnected{Peer: peer, RoundTrip: choose(s, 0, time.Nanosecond, 50*time.Millisecond, time.Minute)})
		s.receive(peer, s.drawMessage(peer))
	}
}

func (s *script) runInput() {
	for len(s.input) > 0 {
		s.runOperation()
		require.NoError(s.t, s.machine.CheckInvariants())
		s.sent = s.sent[max(0, len(s.sent)-256):]
	}
}

// FuzzMachine gives a machine any sequence of valid messages from members and
// non-members. The harness checks each action. Once all peers are honest again,
// the machine must accept every round since its first that has one header.
func FuzzMachine(f *testing.F) {
	network := newFixture(f)
	for seed := range byte(60) {
		f.Add(commitmenttest.GeneratePayload(seed, 500<<(seed%7)))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		s := newScript(t, network, input)
		s.runInput()
		s.step(core.DirectoryChanged{Directory: membership.NewDirectory(s.listRecords())})
		s.knownRounds[roundCount] = true
		s.run(10*interval, s.answerHonestly)
		for number := s.machine.Backfill.GetStatus().JoinedRound; number <= roundCount; number++ {
			require.True(t, s.machine.Headers.IsEquivocated(number) || s.hasAccepted(&s.rounds[number-1]), "round %d is not accepted", number)
		}
		require.Empty(t, s.machine.ActiveRounds)
		status := s.machine.Serving.GetStatus()
		require.Zero(t, status.QueuedRequestCount+status.UnsentBytes)
	})
}

func TestStateDoesNotGrowWithTheNumberOfMessages(t *testing.T) {
	s := newScript(t, newFixture(t), nil)
	measureHeap := func(seed byte, inputBytes int) int {
		s.input = commitmenttest.GeneratePayload(seed, inputBytes)
		s.runInput()
		s.run(interval, s.answerHonestly)
		s.input, s.sent = nil, nil
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int(statistics.HeapAlloc)
	}
	before := measureHeap(1, 500_000)
	require.Less(t, measureHeap(2, 4_000_000), before+256<<10)
	require.Positive(t, s.chunkCount)
}
