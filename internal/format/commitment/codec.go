package commitment

import (
	"errors"
	"fmt"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// ErrMismatch reports a chunk that does not match its header.
var ErrMismatch = errors.New("chunk does not match the commitment")

// Codec produces VerifiedChunk values with a Scheme. It is safe for concurrent use.
type Codec struct{ Scheme }

// CheckShape reports whether chunk's round, indexes and size fit header.
func (c Codec) CheckShape(header *round.Header, chunk round.Chunk) error {
	rows := chunk.Rows
	if chunk.Round != header.ID || uint(chunk.Column) >= round.ColumnCount ||
		rows.First < 0 || rows.Count <= 0 || rows.Count > header.RowCount()-rows.First ||
		len(chunk.Data) != rows.Count*(round.CellBytes+c.ProofBytes()) {
		return fmt.Errorf("%w: column %d, rows %d+%d and %d bytes do not fit round %d",
			ErrMismatch, chunk.Column, rows.First, rows.Count, len(chunk.Data), header.Number)
	}
	return nil
}

// Verify checks all chunks in one batch and fails if any does not match header.
func (c Codec) Verify(header *round.Header, chunks []round.Chunk) ([]VerifiedChunk, error) {
	verified := make([]VerifiedChunk, len(chunks))
	for index, chunk := range chunks {
		if err := c.CheckShape(header, chunk); err != nil {
			return nil, err
		}
		verified[index] = VerifiedChunk{chunk}
	}
	if err := c.VerifyBatch(header, chunks); err != nil {
		return nil, fmt.Errorf("%w: round %d: %w", ErrMismatch, header.Number, err)
	}
	return verified, nil
}

// VerifyEach returns one entry per chunk: the verified chunk, or the zero value
// for a chunk that does not match. It bisects a failed batch, so one bad chunk
// among n costs at most 2*log2(n) further batches.
func (c Codec) VerifyEach(header *round.Header, chunks []round.Chunk) []VerifiedChunk {
	verified, err := c.Verify(header, chunks)
	if err == nil {
		return verified
	}
	if len(chunks) <= 1 {
		return make([]VerifiedChunk, len(chunks))
	}
	middle := len(chunks) / 2
	return append(c.VerifyEach(header, chunks[:middle]), c.VerifyEach(header, chunks[middle:])...)
}

// Rebuild recovers the missing columns of one stripe and verifies them. known
// holds round.DataColumnCount or more distinct columns over the same rows.
func (c Codec) Rebuild(header *round.Header, known []VerifiedChunk, missing round.ColumnSet) ([]VerifiedChunk, error) {
	chunks, err := unwrapStripe(known)
	if err != nil {
		return nil, err
	}
	recovered, err := c.RecoverStripe(chunks, missing)
	if err != nil {
		return nil, fmt.Errorf("recover round %d: %w", header.Number, err)
	}
	rebuilt := make([]round.Chunk, len(recovered))
	for index, column := range missing.List() {
		rebuilt[index] = round.Chunk{Round: header.ID, Column: column, Rows: chunks[0].Rows, Data: recovered[index]}
	}
	return c.Verify(header, rebuilt)
}

// DecodeRows returns the rows that known covers, each of round.RowBytes. known
// is as in Rebuild.
func (c Codec) DecodeRows(known []VerifiedChunk) ([][]byte, error) {
	chunks, err := unwrapStripe(known)
	if err != nil {
		return nil, err
	}
	return c.RecoverRows(chunks)
}

func unwrapStripe(known []VerifiedChunk) ([]round.Chunk, error) {
	var columns round.ColumnSet
	chunks := make([]round.Chunk, len(known))
	for index, verified := range known {
		chunk := verified.chunk
		if verified.IsZero() || chunk.Round != known[0].chunk.Round || chunk.Rows != known[0].chunk.Rows || columns.Has(chunk.Column) {
			return nil, fmt.Errorf("known[%d] is not a distinct column of the same stripe", index)
		}
		columns.Add(chunk.Column)
		chunks[index] = chunk
	}
	if len(known) < round.DataColumnCount {
		return nil, fmt.Errorf("stripe has %d columns, need %d", len(known), round.DataColumnCount)
	}
	return chunks, nil
}
