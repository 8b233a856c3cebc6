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
func ListIndexCells(header *round.Header) []round.Chunk {
	return ListCells(header, header.GetIndexExtent())
}

// ListCells returns each cell that overlaps one of extents once. They must be ascending.
func ListCells(header *round.Header, extents ...round.Extent) (cells []round.Chunk) {
	cell := 0
	for _, extent := range extents {
		for cell = max(cell, extent.Offset/round.CellPayloadBytes); extent.Length > 0 && cell*round.CellPayloadBytes < extent.End(); cell++ {
			rows := round.RowRange{First: cell / round.DataColumnCount, Count: 1}
			cells = append(cells, round.Chunk{Round: header.ID, Column: cell % round.DataColumnCount, Rows: rows})
		}
	}
	return cells
}

// GetCellNumber returns the position in payload order of a result of ListCells.
func GetCellNumber(cell round.Chunk) int { return cell.Rows.First*round.DataColumnCount + cell.Column }

// joinCells returns the payload of cells from the start of header's index on. The first cell must hold that start.
func joinCells(header *round.Header, cells [][]byte) (payload []byte) {
	for _, cell := range cells {
		payload = round.AppendPayload(payload, cell[:min(len(cell), round.CellBytes)])
	}
	return payload[min(len(payload), header.DataBytes%round.CellPayloadBytes):]
}

// verifyCells checks cells, each followed by its proof, against the positions.
func verifyCells(codec commitment.Codec, header *round.Header, positions []round.Chunk, cells [][]byte) error {
	if len(cells) != len(positions) {
		return fmt.Errorf("the index of round %d has %d cells, expected %d", header.Number, len(cells), len(positions))
	}
	if len(cells) == 0 {
		return nil
	}
	for index := range positions {
		positions[index].Data = cells[index]
	}
	_, err := codec.Verify(header, positions)
	return err
}

// findEntry returns the index in entries, which are of header's index, of the one with reference.
func findEntry(header *round.Header, entries []round.IndexEntry, reference round.Reference) (int, error) {
	index := slices.IndexFunc(entries, func(entry round.IndexEntry) bool { return entry.Reference == reference })
	if index < 0 || entries[index].Namespace == round.ReservedNamespace {
		return 0, NewNotIndexedError(header, reference)
	}
	return index, nil
}

// NewNotIndexedError wraps ErrNotIndexed for a reference that the index of header lacks.
func NewNotIndexedError(header *round.Header, reference round.Reference) error {
	return fmt.Errorf("%w: the index of round %d has no entry of %d bytes with SHA-256 %s at offset %d of round %d",
		ErrNotIndexed, header.Number, reference.Length, reference.Digest, reference.Offset, reference.Round.Number)
}

// VerifyIndex checks all cells of ListIndexCells for header, and returns the bytes of its index.
func VerifyIndex(codec commitment.Codec, header *round.Header, cells [][]byte) ([]byte, error) {
	if err := verifyCells(codec, header, ListIndexCells(header), cells); err != nil {
		return nil, err
	}
	return joinCells(header, cells)[:header.IndexBytes], nil
}

// AddIndex completes a bundle from all cells of ListIndexCells for last, its last round. Of a compact index, it keeps
// only those that prove the entry. The error wraps ErrNotIndexed if that index does not list b.Reference.
func (b *Bundle) AddIndex(codec commitment.Codec, last *round.Header, cells [][]byte) error {
	index, err := VerifyIndex(codec, last, cells)
	if err != nil {
		return err
	}
	entries, err := last.DecodeIndex(index)
	if err != nil {
		return err
	}
	entryNumber, err := findEntry(last, entries, b.Reference)
	if err != nil {
		return err
	}
	b.Version, b.IndexCells, b.Namespace = versionWithIndex, cells, entries[entryNumber].Namespace
	if layout, err := last.DecodeIndexLayout(index); err == nil {
		b.Version, b.IndexCells, b.EntryNumber = versionWithRecord, nil, entryNumber
		for _, cell := range ListCells(last, layout.Directory, layout.GetRecordExtent(entryNumber)) {
			b.IndexCells = append(b.IndexCells, cells[GetCellNumber(cell)-last.DataBytes/round.CellPayloadBytes])
		}
	}
	return nil
}

// AddRecord is AddIndex from the cells that hold the directory of a compact index and one record.
func (b *Bundle) AddRecord(codec commitment.Codec, last *round.Header, cells [][]byte, entryNumber int) error {
	payload := joinCells(last, cells)
	layout, err := last.DecodeIndexLayout(payload) // The cells of the directory are verified below, and include these bytes.
	if err != nil {
		return err
	}
	if entryNumber < 0 || entryNumber >= layout.EntryCount {
		return fmt.Errorf("entry_number is %d, but the index of round %d has %d entries", entryNumber, last.Number, layout.EntryCount)
	}
	record := layout.GetRecordExtent(entryNumber)
	positions := ListCells(last, layout.Directory, record)
	if err := verifyCells(codec, last, positions, cells); err != nil {
		return err
	}
	// The record ends in the last cell.
	recordEnd := len(payload) - ((GetCellNumber(positions[len(positions)-1])+1)*round.CellPayloadBytes - record.End())
	directory, err := last.DecodeIndexDirectory(payload)
	if err != nil {
		return err
	}
	entries, err := last.DecodeIndexRecords(directory, entryNumber, payload[recordEnd-record.Length:recordEnd])
	if err == nil {
		_, err = findEntry(last, entries, b.Reference)
	}
	if err == nil {
		b.Version, b.IndexCells, b.EntryNumber, b.Namespace = versionWithRecord, cells, entryNumber, entries[0].Namespace
	}
	return err
}
