package protocol_test

import (
	"encoding/binary"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/commitment/commitmenttest"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

func getHashPrefix(header *round.Header) uint64 { return binary.LittleEndian.Uint64(header.Hash[:]) }

// answerHonestly returns the replies of a peer that holds every column of the
// rounds that the machine knows, and of all earlier ones. It pushes nothing.
func (h *harness) answerHonestly(send core.Send) []wire.Message {
	switch message := send.Message.(type) {
	case *wire.Ping:
		return []wire.Message{&wire.Pong{Nonce: message.Nonce}}
	case *wire.Subscribe:
		return []wire.Message{&wire.SubscribeReply{}}
	case *wire.HeadersRequest:
		return []wire.Message{h.answerHeadersRequest(message)}
	case *wire.ChainHead:
		if newest := h.getNewestKnownRound(); newest > message.Round {
			return []wire.Message{&wire.ChainHead{Term: h.rounds[newest-1].Header.Term.Encode(), Round: newest}}
		}
		return nil
	case *wire.ChunkControl:
		return h.answerControl(message)
	case *wire.ColumnsRequest:
		return h.answerColumnsRequest(message)
	case *wire.ReceiptSetRequest:
		return []wire.Message{h.signReceiptSet(round.ID{Number: message.Round, Hash: round.Hash(message.HeaderHash)})}
	default:
		return nil
	}
}

func (f *fixture) signReceiptSet(id round.ID) *wire.ReceiptSet {
	committee, receipts := f.registry.GetCommittee(), map[identity.NodeID]seal.SignedReceipt{}
	for index := fullIndex; index < firstClientIndex; index++ {
		receipts[f.ids[index]] = seal.SignedReceipt{
			Signer:  &membership.Record{PublicKey: identity.GetPublicKey(f.keys[index]), NodeID: f.ids[index]},
			Receipt: seal.SignStorageReceipt(f.keys[index], round.Hash{}, id, round.ColumnCount),
		}
	}
	return wire.NewReceiptSet(id, committee.Hash, seal.NewReceiptSet(committee, round.Hash{}, id, receipts))
}

func (h *harness) getNewestKnownRound() (newest round.Number) {
	for number := range h.knownRounds {
		newest = max(newest, number)
	}
	return newest
}

func (h *harness) answerHeadersRequest(request *wire.HeadersRequest) wire.Message {
	reply := &wire.HeadersReply{RequestId: request.RequestId, OldestRound: 1, NewestRound: h.getNewestKnownRound()}
	first, end := request.FirstRound, request.FirstRound+uint64(request.RoundCount)
	if first == 0 {
		first, end = max(1, reply.NewestRound), reply.NewestRound+1
	}
	for number := first; number < end && number <= reply.NewestRound; number++ {
		reply.Headers = append(reply.Headers, h.revealHeader(&h.rounds[number-1]))
	}
	return reply
}

func (h *harness) answerControl(control *wire.ChunkControl) []wire.Message {
	built := h.findRound(func(header *round.Header) bool { return getHashPrefix(header) == control.HashPrefix })
	requested := slices.Concat(control.Reserve, control.Request)
	if built == nil || len(requested)+len(control.Watch) == 0 {
		return nil
	}
	replies := []wire.Message{&wire.ChunkControl{Round: control.Round, HashPrefix: control.HashPrefix, Have: control.Watch}}
	for _, index := range requested {
		replies = append(replies, h.revealChunk(built, int(index%round.ColumnCount), int(index/round.ColumnCount), 0))
	}
	return replies
}

func (h *harness) answerColumnsRequest(request *wire.ColumnsRequest) (replies []wire.Message) {
	for number := request.FirstRound; number < request.FirstRound+uint64(request.RoundCount); number++ {
		built := h.findRound(func(header *round.Header) bool {
			return header.Number == number && (len(request.HeaderHash) == 0 || header.Hash == round.Hash(request.HeaderHash))
		})
		for column := range round.DecodeColumnSet(request.Columns).All() {
			replies = append(replies, h.listRequestedChunks(built, column, request)...)
			replies = append(replies, &wire.ColumnResult{
				RequestId: request.RequestId, Round: number, Column: uint32(column), Status: wire.ColumnStatus_COLUMN_STATUS_SERVED,
			})
		}
	}
	return replies
}

func (h *harness) listRequestedChunks(built *commitmenttest.Round, column int, request *wire.ColumnsRequest) (chunks []wire.Message) {
	for stripe := range h.parameters.CountStripes(built.Header.RowCount()) {
		if row := uint32(stripe * h.parameters.StripeRows); row >= request.FirstRow && (request.RowCount == 0 || row < request.FirstRow+request.RowCount) {
			chunks = append(chunks, h.revealChunk(built, column, stripe, request.RequestId))
		}
	}
	return chunks
}

// corruptChunk returns a chunk of the right size that does not match its commitment.
func corruptChunk(valid *wire.Chunk) *wire.Chunk {
	valid.Data = slices.Clone(valid.Data)
	valid.Data[round.FieldElementBytes-1] ^= 1
	return valid
}
