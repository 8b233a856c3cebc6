package fetch

import (
	"fmt"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// DecodePayload returns the bytes of part from a request with ModeDecode. It fails unless the request is for
// the rows of part, and has obtained the data columns of part or any 64 columns. It may run outside the event loop.
func (r *Request) DecodePayload(codec commitment.Codec, part round.Extent) ([]byte, error) {
	hasDataCells := r.Obtained.Contains(part.GetColumns())
	if r.Rows != part.GetRows() || !hasDataCells && r.Obtained.Len() < round.DataColumnCount {
		return nil, fmt.Errorf("decode round %d: rows %d+%d of columns %v do not cover bytes %d+%d",
			r.Header.Number, r.Rows.First, r.Rows.Count, r.Obtained.List(), part.Offset, part.Length)
	}
	if hasDataCells {
		return r.joinCells(part), nil
	}
	payload, columns := make([]byte, 0, r.Rows.Count*round.RowPayloadBytes), r.Obtained.List()
	known := make([]commitment.VerifiedChunk, len(columns))
	for stripe := range r.Chunks[columns[0]] {
		for index, column := range columns {
			known[index] = r.Chunks[column][stripe]
		}
		rows, err := codec.DecodeRows(known)
		if err != nil {
			return nil, fmt.Errorf("decode round %d: %w", r.Header.Number, err)
		}
		for _, row := range rows {
			payload = round.AppendPayload(payload, row)
		}
	}
	return payload[part.Offset%round.RowPayloadBytes:][:part.Length], nil
}

// joinCells returns the bytes of part from the data cells that overlap it.
func (r *Request) joinCells(part round.Extent) []byte {
	payload, stripe := make([]byte, 0, part.Length+2*round.CellPayloadBytes), 0
	for index := part.Offset / round.CellPayloadBytes; index*round.CellPayloadBytes < part.End(); index++ {
		row, chunks := index/round.DataColumnCount, r.Chunks[index%round.DataColumnCount]
		if rows := chunks[stripe].Chunk().Rows; row == rows.First+rows.Count {
			stripe++
		}
		chunk := chunks[stripe].Chunk()
		cell, _ := chunk.GetCell(row - chunk.Rows.First)
		payload = round.AppendPayload(payload, cell)
	}
	return payload[part.Offset%round.CellPayloadBytes:][:part.Length]
}
