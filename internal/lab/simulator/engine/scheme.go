package engine

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// roundOffsetCount is the number of offsets at which a round can start in
	// the payload pool, and columnOffsetBytes the distance between its columns.
	roundOffsetCount  = 1 << 24
	columnOffsetBytes = 4099
	payloadPoolBytes  = roundOffsetCount + round.ColumnCount*columnOffsetBytes + round.RowCountLimit*2*round.CellBytes
)

// getPayloadPool returns the random bytes of which every column is a slice.
var getPayloadPool = sync.OnceValue(func() []byte {
	pool := make([]byte, payloadPoolBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(pool) // ChaCha8.Read never fails.
	return pool
})

// meter accumulates the cost of the job that is running on a node.
type meter struct {
	cpuTime, diskTime time.Duration
	accessCount       int
	// queuedAccesses replaces diskTime on a hard disk, where each access waits for its turn.
	queuedAccesses []time.Duration
}

// modelScheme is a commitment.Scheme that charges a meter in place of computing.
// A column is the slice of the payload pool that the header hash and the column
// index select, so nodes share all payload bytes, and a chunk with other bytes
// or under another round, column or row fails verification. In a round that Encoder
// assembled, the cells of the data columns hold the true payload instead.
type modelScheme struct {
	costs *Costs
	meter *meter
	// payloads maps the round.ID of each assembled round to its *dataColumns.
	payloads *sync.Map
}

type dataColumns [round.DataColumnCount][]byte

func (e *Engine) newScheme(costs *Costs, charged *meter) modelScheme {
	return modelScheme{costs: costs, meter: charged, payloads: &e.payloads}
}

func (s modelScheme) getData(id round.ID, column int, rows round.RowRange) []byte {
	rowBytes := round.CellBytes + s.costs.ProofBytes
	if column < round.DataColumnCount {
		if stored, isAssembled := s.payloads.Load(id); isAssembled {
			data := stored.(*dataColumns)[column]
			return data[min(len(data), rows.First*rowBytes):min(len(data), rows.End()*rowBytes)]
		}
	}
	start := int(binary.LittleEndian.Uint32(id.Hash[:])%roundOffsetCount) + column*columnOffsetBytes
	return getPayloadPool()[start+rows.First*rowBytes : start+rows.End()*rowBytes]
}

func (s modelScheme) isValid(chunk round.Chunk) bool {
	// bytes.Equal returns at once for slices that share their first byte.
	return bytes.Equal(chunk.Data, s.getData(chunk.Round, chunk.Column, chunk.Rows))
}

func (modelScheme) Name() string      { return "model" }
func (s modelScheme) ProofBytes() int { return s.costs.ProofBytes }

// EncodeRow returns only the data cells, without proofs.
func (s modelScheme) EncodeRow(row []byte) (commitment.EncodedRow, error) {
	s.meter.cpuTime += s.costs.EncodeRow
	encoded := commitment.EncodedRow{Commitment: make([]byte, s.costs.CommitmentBytes)}
	for column := range len(row) / round.CellBytes {
		encoded.Cells[column] = row[column*round.CellBytes:][:round.CellBytes]
	}
	return encoded, nil
}

// addPayload must precede every other use of the round's columns.
func (s modelScheme) addPayload(id round.ID, rows []commitment.EncodedRow) {
	var columns dataColumns
	for column := range columns {
		columns[column] = bytes.Clone(s.getData(id, column, round.RowRange{Count: len(rows)}))
		for index := range rows {
			copy(columns[column][index*(round.CellBytes+s.costs.ProofBytes):], rows[index].Cells[column])
		}
	}
	s.payloads.Store(id, &columns)
}

// buildColumns returns the whole columns of header, or nil if it has no rows.
func (s modelScheme) buildColumns(header *round.Header) []commitment.VerifiedChunk {
	if header.RowCount() == 0 {
		return nil
	}
	chunks, rows := make([]round.Chunk, round.ColumnCount), round.RowRange{Count: header.RowCount()}
	for column := range chunks {
		chunks[column] = round.Chunk{Round: header.ID, Column: column, Rows: rows, Data: s.getData(header.ID, column, rows)}
	}
	return commitment.Codec{Scheme: s}.VerifyEach(header, chunks)
}

func (s modelScheme) RecoverRows(known []round.Chunk) ([][]byte, error) {
	rows := make([][]byte, known[0].Rows.Count)
	for column := range round.DataColumnCount {
		data := s.getData(known[0].Round, column, known[0].Rows)
		for index := range rows {
			rows[index] = append(rows[index], data[index*(round.CellBytes+s.costs.ProofBytes):][:round.CellBytes]...)
		}
	}
	return rows, nil
}

func (s modelScheme) VerifyBatch(_ *round.Header, chunks []round.Chunk) (err error) {
	var columns round.ColumnSet
	for _, chunk := range chunks {
		columns.Add(chunk.Column)
		s.meter.cpuTime += time.Duration(chunk.Rows.Count) * s.costs.VerifyCell
		if !s.isValid(chunk) {
			err = fmt.Errorf("column %d differs from the released bytes", chunk.Column)
		}
	}
	s.meter.cpuTime += s.costs.VerifyBatch + time.Duration(columns.Len())*s.costs.VerifyColumn
	return err
}

func (s modelScheme) RecoverStripe(known []round.Chunk, missing round.ColumnSet) ([][]byte, error) {
	s.meter.cpuTime += time.Duration(known[0].Rows.Count) * s.costs.GetRecoveryTime(missing.Len())
	recovered := make([][]byte, 0, missing.Len())
	for column := range missing.All() {
		recovered = append(recovered, s.getData(known[0].Round, column, known[0].Rows))
	}
	return recovered, nil
}
