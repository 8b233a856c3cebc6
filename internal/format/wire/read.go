package wire

import (
	"errors"
	"math"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// MaxRoundsPerRequest bounds round_count in a HeadersRequest or ColumnsRequest.
const MaxRoundsPerRequest = 64

const (
	hashBytes = len(round.Hash{})
	// maxRound keeps sums of round numbers and counts from overflowing.
	maxRound uint64 = math.MaxInt64
)

func init() {
	register[Chunk](packedChunkType)
	register[Chunk](1)
	register[HeadersRequest](2)
	register[HeadersReply](3)
	register[ColumnsRequest](4)
	register[ColumnsCancel](5)
	register[ColumnResult](6)
	register[Ping](7)
	register[Pong](8)
	register[CloseRequest](29)
}

func (*HeadersRequest) isControl() {}
func (*HeadersReply) isControl()   {}
func (*ColumnsRequest) isControl() {}
func (*ColumnsCancel) isControl()  {}
func (*CloseRequest) isControl()   {}
func (*ColumnResult) isControl()   {}
func (*Ping) isControl()           {}
func (*Pong) isControl()           {}

// NewChunk returns the message that carries verified.
func NewChunk(verified commitment.VerifiedChunk, requestID uint64) *Chunk {
	chunk := verified.Chunk()
	return &Chunk{
		RequestId: requestID, Round: chunk.Round.Number, HeaderHash: chunk.Round.Hash[:], Column: uint32(chunk.Column),
		FirstRow: uint32(chunk.Rows.First), RowCount: uint32(chunk.Rows.Count), Data: chunk.Data,
	}
}

// ToChunk returns the unverified chunk that m carries.
func (m *Chunk) ToChunk() round.Chunk {
	return round.Chunk{
		Round: round.ID{Number: m.Round, Hash: round.Hash(m.HeaderHash)}, Column: int(m.Column),
		Rows: round.RowRange{First: int(m.FirstRow), Count: int(m.RowCount)}, Data: m.Data,
	}
}

func checkRoundID(number uint64, hash []byte) error {
	return errors.Join(checkRange("round", number, 1, maxRound), checkLength("header_hash", hash, hashBytes))
}

func checkColumn(column uint32) error { return checkRange("column", column, 0, round.ColumnCount-1) }

// Validate implements Message.
func (m *Chunk) Validate() error {
	return errors.Join(checkRoundID(m.Round, m.HeaderHash), checkColumn(m.Column),
		checkRange("first_row", m.FirstRow, 0, round.RowCountLimit-1),
		checkRange("row_count", m.RowCount, 1, round.RowCountLimit))
}

// Validate implements Message.
func (m *HeadersRequest) Validate() error {
	return errors.Join(checkRange("first_round", m.FirstRound, 0, maxRound),
		checkRange("round_count", m.RoundCount, 0, MaxRoundsPerRequest))
}

// Validate implements Message.
func (m *HeadersReply) Validate() error {
	return checkRange("header count", len(m.Headers), 0, 4*MaxRoundsPerRequest)
}

// Validate implements Message.
func (m *ColumnsRequest) Validate() error {
	var hashError error
	if len(m.HeaderHash) > 0 {
		hashError = errors.Join(checkLength("header_hash", m.HeaderHash, hashBytes), checkRange("round_count", m.RoundCount, 1, 1))
	}
	return errors.Join(hashError, checkRange("request_id", m.RequestId, 1, math.MaxUint64),
		checkRange("first_round", m.FirstRound, 1, maxRound),
		checkRange("round_count", m.RoundCount, 1, MaxRoundsPerRequest),
		checkRange("column count", round.DecodeColumnSet(m.Columns).Len(), 1, round.ColumnCount),
		checkRange("first_row", m.FirstRow, 0, round.RowCountLimit-1),
		checkRange("row_count", m.RowCount, 0, round.RowCountLimit))
}

// Validate implements Message.
func (*ColumnsCancel) Validate() error { return nil }

// Validate implements Message.
func (*CloseRequest) Validate() error { return nil }

// Validate implements Message.
func (m *ColumnResult) Validate() error { return checkColumn(m.Column) }

// Validate implements Message.
func (*Ping) Validate() error { return nil }

// Validate implements Message.
func (*Pong) Validate() error { return nil }
