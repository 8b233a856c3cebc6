package certificate

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// ErrNotIndexed reports a reference that the index of its last round does not have.
var ErrNotIndexed = errors.New("the reference was never published")

// ListIndexCells returns the positions of the cells that hold header's index, in
// payload order. The chunks have one row and no Data.
func ListIndexCells(header *round.Header) (cells []round.Chunk) {
	extent := header.GetIndexExtent()
	for cell := extent.Offset / round.CellPayloadBytes; extent.Length > 0 && cell*round.CellPayloadBytes < extent.End(); cell++ {
		rows := round.RowRange{First: cell / round.DataColumnCount, Count: 1}
		cells = append(cells, round.Chunk{Round: header.ID, Column: cell % round.DataColumnCount, Rows: rows})
	}
	return cells
}

// VerifyIndexEntry returns the namespace under which header's index lists reference.
// cells holds each cell of ListIndexCells, followed by its proof.
func VerifyIndexEntry(codec commitment.Codec, header *round.Header, cells [][]byte, reference round.Reference) (string, error) {
	chunks := ListIndexCells(header)
	if len(cells) != len(chunks) {
		return "", fmt.Errorf("the index of round %d has %d cells, expected %d", header.Number, len(cells), len(chunks))
	}
	var payload []byte
	if len(chunks) > 0 {
		for index := range chunks {
			chunks[index].Data = cells[index]
		}
		if _, err := codec.Verify(header, chunks); err != nil {
			return "", err
		}
		for _, cell := range cells {
			payload = round.AppendPayload(payload, cell[:round.CellBytes])
		}
		payload = payload[header.DataBytes%round.CellPayloadBytes:][:header.IndexBytes]
	}
	entries, err := header.DecodeIndex(payload)
	if err != nil {
		return "", err
	}
	index := slices.IndexFunc(entries, func(entry round.IndexEntry) bool { return entry.Reference == reference })
	if index < 0 || entries[index].Namespace == round.ReservedNamespace {
		return "", fmt.Errorf("%w: the index of round %d has no entry of %d bytes with SHA-256 %s at offset %d of round %d",
			ErrNotIndexed, header.Number, reference.Length, reference.Digest, reference.Offset, reference.Round.Number)
	}
	return entries[index].Namespace, nil
}
