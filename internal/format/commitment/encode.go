package commitment

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// assembleBatchColumns is the number of columns that AssembleColumns verifies
// in one batch.
const assembleBatchColumns = 4

// EncodeRows encodes rows, as round.PackRows returns them, on all cores.
func (c Codec) EncodeRows(rows [][]byte) ([]EncodedRow, error) {
	encoded := make([]EncodedRow, len(rows))
	err := runParallel(len(rows), func(index int) (err error) {
		encoded[index], err = c.EncodeRow(rows[index])
		if err != nil {
			return fmt.Errorf("encode row %d: %w", index, err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return encoded, nil
}

// EncodeBatch encodes rows on the calling goroutine and verifies every cell, so
// that an error of the encoder is found before a header is signed.
func (c Codec) EncodeBatch(rows [][]byte) (encoded []EncodedRow, err error) {
	encoded = make([]EncodedRow, len(rows))
	for index, row := range rows {
		encoded[index], err = c.EncodeRow(row)
		if err != nil {
			return nil, fmt.Errorf("encode row %d: %w", index, err)
		}
		encoded[index].isVerified = true
	}
	chunks := make([]round.Chunk, round.ColumnCount)
	for column := range chunks {
		chunks[column] = assembleColumn(round.ID{}, encoded, column)
	}
	if _, err := c.Verify(&round.Header{Commitments: ListCommitments(encoded)}, chunks); err != nil {
		return nil, fmt.Errorf("verify %d encoded rows: %w", len(rows), err)
	}
	return encoded, nil
}

// ListCommitments returns the commitments of rows, for round.SignHeader.
func ListCommitments(rows []EncodedRow) [][]byte {
	commitments := make([][]byte, len(rows))
	for index := range rows {
		commitments[index] = rows[index].Commitment
	}
	return commitments
}

// AssembleColumns returns the round.ColumnCount whole columns of rows, indexed
// by column, after verifying them against header on all cores, unless
// EncodeBatch has. A round without rows has no chunks, so the result is then nil.
func (c Codec) AssembleColumns(header *round.Header, rows []EncodedRow) ([]VerifiedChunk, error) {
	if len(rows) != header.RowCount() {
		return nil, fmt.Errorf("%w: %d rows, but round %d has %d", ErrMismatch, len(rows), header.Number, header.RowCount())
	}
	if len(rows) == 0 {
		return nil, nil
	}
	isVerified := slices.EqualFunc(rows, header.Commitments, func(row EncodedRow, signed []byte) bool {
		return row.isVerified && bytes.Equal(row.Commitment, signed)
	})
	columns := make([]VerifiedChunk, round.ColumnCount)
	err := runParallel(round.ColumnCount/assembleBatchColumns, func(batch int) error {
		firstColumn := batch * assembleBatchColumns
		chunks := make([]round.Chunk, assembleBatchColumns)
		for index := range chunks {
			chunks[index] = assembleColumn(header.ID, rows, firstColumn+index)
			columns[firstColumn+index] = VerifiedChunk{chunks[index]}
		}
		if isVerified {
			return nil
		}
		verified, err := c.Verify(header, chunks)
		copy(columns[firstColumn:], verified)
		return err
	})
	if err != nil {
		return nil, err
	}
	return columns, nil
}

func assembleColumn(id round.ID, rows []EncodedRow, column int) round.Chunk {
	data := make([]byte, 0, len(rows)*len(rows[0].Cells[column]))
	for index := range rows {
		data = append(data, rows[index].Cells[column]...)
	}
	return round.Chunk{Round: id, Column: column, Rows: round.RowRange{Count: len(rows)}, Data: data}
}

// runParallel calls run for each index in [0, count) on up to GOMAXPROCS
// goroutines. A goroutine stops at its first error.
func runParallel(count int, run func(index int) error) error {
	var nextIndex atomic.Int64
	var group sync.WaitGroup
	workerErrors := make([]error, min(count, runtime.GOMAXPROCS(0)))
	for worker := range workerErrors {
		group.Go(func() {
			for workerErrors[worker] == nil {
				index := int(nextIndex.Add(1)) - 1
				if index >= count {
					return
				}
				workerErrors[worker] = run(index)
			}
		})
	}
	group.Wait()
	for _, err := range workerErrors {
		if err != nil {
			return err
		}
	}
	return nil
}
