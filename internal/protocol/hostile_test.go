package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/commitment/commitmenttest"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// startMember returns a member whose parents are the two full-custody nodes.
func startMember(t *testing.T) (h *harness, hostile identity.NodeID, built *commitmenttest.Round) {
	h = newHarness(t, newFixture(t), firstMemberIndex, core.DesignForest)
	h.run(4*time.Second, h.answerHonestly)
	hostile = h.ids[firstMemberIndex+1]
	h.deliver(core.PeerConnected{Peer: hostile})
	return h, hostile, &h.rounds[0]
}

// listSent returns the unanswered messages of type T.
func listSent[T wire.Control](h *harness) (messages []T) {
	for _, send := range h.sent {
		if message, ok := send.Message.(T); ok {
			messages = append(messages, message)
		}
	}
	return messages
}

func TestRepeatedChunksDoNotPostponeRepair(t *testing.T) {
	h, hostile, built := startMember(t)
	h.receive(hostile, &wire.HeaderPush{Header: h.revealHeader(built)})
	repeated := h.revealChunk(built, h.machine.GetCustodyColumns(1).List()[0], 0, 0)
	// No parent pushes and no reservation is kept, so every chunk must be repaired.
	for range 50 {
		h.receive(hostile, repeated)
		for _, id := range h.ids {
			h.receive(id, &wire.Pong{})
		}
		h.run(30*time.Millisecond, func(send core.Send) []wire.Message {
			if control, ok := send.Message.(*wire.ChunkControl); ok {
				control.Reserve = nil
			}
			return h.answerHonestly(send)
		})
	}
	require.True(t, h.hasAccepted(built))
}

func TestBadCopyDoesNotDisplaceThatOfTheParent(t *testing.T) {
	h, hostile, built := startMember(t)
	// The sender of the bad copies must not itself be a parent.
	h.machine.Overlay.Avoid(h.machine.Peers.Get(hostile), 2)
	h.run(time.Second, h.answerHonestly)
	h.mayBeBanned[hostile] = true
	h.receive(hostile, &wire.HeaderPush{Header: h.revealHeader(built)})
	for column := range h.machine.GetCustodyColumns(1).All() {
		for stripe := range h.parameters.CountStripes(built.Header.RowCount()) {
			h.receive(hostile, corruptChunk(h.revealChunk(built, column, stripe, 0)))
			require.False(t, slices.ContainsFunc(listSent[*wire.ChunkControl](h), func(control *wire.ChunkControl) bool {
				return slices.Contains(control.Cancel, uint32(stripe*round.ColumnCount+column))
			}))
			h.receive(h.machine.Overlay.GetParent(column, stripe).ID, h.revealChunk(built, column, stripe, 0))
		}
	}
	h.run(0, func(send core.Send) []wire.Message {
		if control, ok := send.Message.(*wire.ChunkControl); ok {
			require.Empty(t, control.Watch, "a chunk is fetched again")
		}
		return h.answerHonestly(send)
	})
	require.True(t, h.hasAccepted(built))
	require.True(t, h.machine.Peers.IsBanned(hostile))
}

func TestAnnouncersThatDeclineAreNotAskedAgain(t *testing.T) {
	h, hostile, built := startMember(t)
	h.receive(hostile, &wire.HeaderPush{Header: h.revealHeader(built)})
	type request struct {
		peer  identity.NodeID
		index uint32
	}
	isRequested := map[request]bool{}
	h.run(2*time.Second, func(send core.Send) []wire.Message {
		control, ok := send.Message.(*wire.ChunkControl)
		if !ok {
			return h.answerHonestly(send)
		}
		for _, index := range control.Request {
			require.False(t, isRequested[request{send.Peer, index}])
			isRequested[request{send.Peer, index}] = true
		}
		return []wire.Message{
			&wire.ChunkControl{Round: 1, HashPrefix: control.HashPrefix, Decline: control.Request},
			&wire.ChunkControl{Round: 1, HashPrefix: control.HashPrefix, Have: slices.Concat(control.Watch, control.Request)},
		}
	})
	require.NotEmpty(t, isRequested)
}

func TestOneInflatedRecordDoesNotRemoveTheUploadBudget(t *testing.T) {
	h, _, _ := startMember(t)
	budget, records := h.machine.Overlay.GetCapacity().UploadBudget, h.listRecords()
	records[fullIndex] = h.newRecord(fullIndex, round.ColumnCount, 1<<50)
	h.step(core.DirectoryChanged{Directory: membership.NewDirectory(records)})
	h.run(time.Second, h.answerHonestly)
	require.Greater(t, h.machine.Overlay.GetCapacity().UploadBudget, budget/4)
}

func TestOnlyPeersAboveTheControlRateAreDisconnected(t *testing.T) {
	for name, test := range map[string]struct {
		index     int
		period    time.Duration
		staysOpen bool
	}{
		"non-member within the rate": {firstClientIndex, 100 * time.Millisecond, true},
		"non-member above it":        {firstClientIndex, 20 * time.Millisecond, false},
		"member within the rate":     {honestIndex, 20 * time.Millisecond, true},
		"member above it":            {honestIndex, time.Millisecond, false},
	} {
		h, _, _ := startMember(t)
		peer := h.ids[test.index]
		h.deliver(core.PeerConnected{Peer: peer})
		connection := h.machine.Peers.Get(peer)
		for range 5000 {
			h.receive(peer, &wire.Ping{})
			h.run(test.period, h.answerHonestly)
		}
		require.Equal(t, test.staysOpen, h.machine.Peers.IsOpen(connection), name)
	}
}

func TestRedialsBackOffWhileAPeerClosesEachConnection(t *testing.T) {
	h, refusing, _ := startMember(t)
	connectionCount := 0
	for range 1200 {
		if h.isConnected[refusing] {
			connectionCount++
			h.deliver(core.PeerDisconnected{Peer: refusing})
		}
		h.run(100*time.Millisecond, func(send core.Send) []wire.Message {
			if send.Peer == refusing {
				return nil
			}
			return h.answerHonestly(send)
		})
	}
	require.InDelta(t, 8, connectionCount, 2)
}

func TestSearchForAnotherParentOutlastsSilentPeers(t *testing.T) {
	h, hostile, _ := startMember(t)
	for _, built := range []*commitmenttest.Round{&h.rounds[roundCount], &h.rounds[equivocatedRound]} {
		h.receive(hostile, &wire.HeaderPush{Header: h.revealHeader(built)})
		h.run(time.Second, func(send core.Send) []wire.Message {
			if _, isHeadersRequest := send.Message.(*wire.HeadersRequest); isHeadersRequest {
				return nil
			}
			return h.answerHonestly(send)
		})
	}
	require.False(t, h.machine.Headers.IsEquivocated(equivocatedRound))
	h.run(interval/2, h.answerHonestly)
	require.True(t, h.machine.Headers.IsEquivocated(equivocatedRound))
}

func TestReconnectingRenewsTheControlAllowanceOnce(t *testing.T) {
	h, _, _ := startMember(t)
	peer := h.ids[honestIndex]
	var pingCounts [3]int
	for index := range pingCounts {
		h.deliver(core.PeerConnected{Peer: peer})
		for connection := h.machine.Peers.Get(peer); h.machine.Peers.IsOpen(connection); pingCounts[index]++ {
			h.receive(peer, &wire.Ping{})
		}
		h.run(time.Millisecond, h.answerHonestly)
		h.deliver(core.PeerDisconnected{Peer: peer})
	}
	require.InEpsilon(t, pingCounts[0], pingCounts[1], 0.1)
	require.Less(t, pingCounts[2], pingCounts[0]/10)
}
