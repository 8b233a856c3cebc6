package reader

import (
	"bytes"
	"context"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
)

const (
	// maxIndexCellCount cells take 2.4 MB, and hold the records of about 50,000 entries.
	maxIndexCellCount = 1024
	// An index of up to smallIndexBytes is read at once, as a small read. A larger one is searched, and yields to a node's rounds.
	smallIndexBytes = 16 * round.CellPayloadBytes
	// parallelIndexRowCount bounds the rows of one index that a call reads at once.
	parallelIndexRowCount = 16
)

// indexCell is the read of a cell, followed by its proof. Its other fields are valid once finished is closed.
type indexCell struct {
	finished chan struct{}
	data     []byte
	err      error
	// isAbandoned is set if err concerns only the caller that started the read.
	isAbandoned bool
}

// ReadIndexCells returns the verified cells of certificate.ListIndexCells, each followed by its proof. Callers share them.
func (r *Reader) ReadIndexCells(ctx context.Context, header *round.Header) ([][]byte, error) {
	return r.readIndexCells(ctx, header, certificate.ListIndexCells(header))
}

// readIndexCells is ReadIndexCells for positions, which are in payload order.
func (r *Reader) readIndexCells(ctx context.Context, header *round.Header, positions []round.Chunk) ([][]byte, error) {
	// starts has the index in positions of the first cell of each row.
	var starts []int
	for index, cell := range positions {
		if index == 0 || cell.Rows != positions[index-1].Rows {
			starts = append(starts, index)
		}
	}
	cells, starts := make([][]byte, len(positions)), append(starts, len(positions))
	return cells, r.RunConcurrently(ctx, len(starts)-1, parallelIndexRowCount, func(ctx context.Context, index int) error {
		return r.readIndexRow(ctx, header, positions[starts[index]:starts[index+1]], cells[starts[index]:])
	})
}

// readIndexRow sets the elements of cells for positions, which are of one row. It downloads those that are neither cached nor being downloaded.
func (r *Reader) readIndexRow(ctx context.Context, header *round.Header, positions []round.Chunk, cells [][]byte) error {
	row, reads := positions[0].Rows.First, make([]*indexCell, len(positions))
	var own [round.DataColumnCount]*indexCell
	var columns round.ColumnSet
	for index, position := range positions {
		key, added := cellKey{header.Hash, certificate.GetCellNumber(position)}, &indexCell{finished: make(chan struct{})}
		if reads[index], _, _ = r.indexCells.PeekOrAdd(key, added); reads[index] != nil {
			r.indexCells.Get(key) // It marks the cell as used.
		} else {
			reads[index], own[position.Column] = added, added
			columns.Add(position.Column)
		}
	}
	if !columns.IsEmpty() {
		downloaded, err := r.downloadIndexCells(ctx, header, row, columns)
		for index, column := range columns.List() {
			if own[column].err, own[column].isAbandoned = err, ctx.Err() != nil; err == nil {
				own[column].data = downloaded[index]
			} else {
				r.indexCells.Remove(cellKey{header.Hash, row*round.DataColumnCount + column})
			}
			close(own[column].finished)
		}
	}
	for index, read := range reads {
		switch _, err := receiveValue(ctx, r, read.finished); {
		case err != nil:
			return err
		case read.err == nil:
			cells[index] = read.data
		case read.isAbandoned && ctx.Err() == nil:
			return r.readIndexRow(ctx, header, positions[index:], cells[index:])
		default:
			return read.err
		}
	}
	return nil
}

// downloadIndexCells returns cells of one row with their proofs, and rebuilds those that no custodian supplies.
// It counts as a row of a download, because it may need 64 cells.
func (r *Reader) downloadIndexCells(ctx context.Context, header *round.Header, row int, columns round.ColumnSet) (cells [][]byte, _ error) {
	request := &fetch.Request{Header: header, Columns: columns, Rows: round.RowRange{First: row, Count: 1}, Priority: fetch.PriorityRead}
	if header.IndexBytes <= smallIndexBytes {
		request.Priority = fetch.PriorityUrgent
	}
	if r.bufferedRows.TryAcquire(1) {
		defer r.bufferedRows.Release(1)
	} else if returnToken, err := r.takeFallbackToken(ctx, request.Priority); err != nil {
		return nil, err
	} else {
		defer returnToken()
	}
	if err := r.readOrDecode(ctx, request); err != nil {
		return nil, err
	}
	if missing := columns.Subtract(request.Obtained); !missing.IsEmpty() {
		rebuilt, err := r.host.Codec.Rebuild(header, slices.Concat(request.Chunks[:]...), missing)
		if err != nil {
			return nil, err
		}
		for index, column := range missing.List() {
			request.Chunks[column] = rebuilt[index : index+1]
		}
	}
	for column := range columns.All() {
		cells = append(cells, bytes.Clone(request.Chunks[column][0].Chunk().Data))
	}
	return cells, nil
}
