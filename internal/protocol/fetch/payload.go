package fetch

import (
	"fmt"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// DecodePayload returns the bytes of part from a complete request with ModeDecode for
// the rows of part. Columns must be the data columns of part if that is within one
// row, and all data columns otherwise. It may run outside the event loop.
func (r *Request) DecodePayload(codec commitment.Codec, part round.Extent) ([]byte, error) {
	missing := r.Columns.Subtract(r.Obtained)
	payload := make([]byte, 0, r.Rows.Count*r.Columns.Len()*round.CellPayloadBytes)
	skippedBytes := part.Offset % round.RowPayloadBytes
	columns := r.Obtained.List()
	if missing.IsEmpty() {
		columns = r.Columns.List()
		skippedBytes -= columns[0] * round.CellPayloadBytes
	}
	known := make([]commitment.VerifiedChunk, len(columns))
	for stripe := range r.Chunks[columns[0]] {
		for index, column := range columns {
			known[index] = r.Chunks[column][stripe]
		}
		if missing.IsEmpty() {
			payload = appendCells(payload, known)
			continue
		}
		rows, err := codec.DecodeRows(known)
		if err != nil {
			return nil, fmt.Errorf("decode round %d: %w", r.Header.Number, err)
		}
		for _, row := range rows {
			payload = round.AppendPayload(payload, row)
		}
	}
	return payload[skippedBytes:][:part.Length], nil
}

// appendCells appends the payload of data columns, row by row.
func appendCells(payload []byte, columns []commitment.VerifiedChunk) []byte {
	for row := range columns[0].Chunk().Rows.Count {
		for _, column := range columns {
			cell, _ := column.Chunk().GetCell(row)
			payload = round.AppendPayload(payload, cell)
		}
	}
	return payload
}
