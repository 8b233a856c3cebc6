package commitment

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// ChecksumBytes is the size of the checksum that ends a checksummed column.
const ChecksumBytes = 8

// ErrChecksum reports a checksummed column that fails its checksum.
var ErrChecksum = errors.New("column fails its checksum")

// CheckColumn returns nil only if chunks are all rows of one column of header,
// in row order.
func CheckColumn(header *round.Header, chunks []VerifiedChunk) error {
	nextRow := 0
	for index, verified := range chunks {
		chunk := verified.chunk
		if chunk.Round != header.ID || chunk.Column != chunks[0].chunk.Column || chunk.Rows.First != nextRow {
			return fmt.Errorf("chunks[%d] does not continue a column of round %d at row %d", index, header.Number, nextRow)
		}
		nextRow = chunk.Rows.End()
	}
	if nextRow != header.RowCount() {
		return fmt.Errorf("chunks cover %d rows, round %d has %d", nextRow, header.Number, header.RowCount())
	}
	return nil
}

// JoinColumn returns the whole column that chunks form. chunks is not empty and
// passes CheckColumn. A single chunk is not copied.
func JoinColumn(chunks []VerifiedChunk) VerifiedChunk {
	whole := chunks[0]
	if len(chunks) > 1 {
		rowBytes := len(whole.chunk.Data) / whole.chunk.Rows.Count
		whole.chunk.Rows.Count = chunks[len(chunks)-1].chunk.Rows.End()
		if wholeBytes := whole.chunk.Rows.Count * rowBytes; areAdjacent(chunks) {
			whole.chunk.Data = whole.chunk.Data[:wholeBytes]
		} else {
			whole.chunk.Data = appendChunkData(make([]byte, 0, wholeBytes), chunks)
		}
	}
	return whole
}

// areAdjacent reports whether the chunks' data are consecutive slices of one array.
func areAdjacent(chunks []VerifiedChunk) bool {
	remainder := chunks[0].chunk.Data[:cap(chunks[0].chunk.Data)]
	for _, verified := range chunks {
		data := verified.chunk.Data
		if len(remainder) < len(data) || &remainder[0] != &data[0] {
			return false
		}
		remainder = remainder[len(data):]
	}
	return true
}

// NewEmptyColumn returns a column of a round without rows.
func NewEmptyColumn(id round.ID, column int) VerifiedChunk {
	return VerifiedChunk{round.Chunk{Round: id, Column: column}}
}

// AppendChecksummedColumn appends a column's data and a checksum that binds the data
// to its round number, header hash, column index and row count. chunks is not
// empty and passes CheckColumn.
//
// The checksum detects accidents, not forgery: checksummed columns are for the
// node's own disk, never for the network.
func AppendChecksummedColumn(buffer []byte, chunks []VerifiedChunk) []byte {
	start := len(buffer)
	buffer = appendChunkData(buffer, chunks)
	whole := chunks[0].chunk
	whole.Rows.Count, whole.Data = chunks[len(chunks)-1].chunk.Rows.End(), buffer[start:]
	return binary.BigEndian.AppendUint64(buffer, computeChecksum(whole))
}

// DecodeChecksummedColumn is the inverse of AppendChecksummedColumn. It retains checksummed, and
// returns ErrChecksum unless checksummed was made for exactly these arguments.
func DecodeChecksummedColumn(id round.ID, column, rowCount int, checksummed []byte) (VerifiedChunk, error) {
	dataBytes := len(checksummed) - ChecksumBytes
	if dataBytes < 0 {
		return VerifiedChunk{}, ErrChecksum
	}
	whole := round.Chunk{Round: id, Column: column, Rows: round.RowRange{Count: rowCount}, Data: checksummed[:dataBytes:dataBytes]}
	if computeChecksum(whole) != binary.BigEndian.Uint64(checksummed[dataBytes:]) {
		return VerifiedChunk{}, ErrChecksum
	}
	return VerifiedChunk{whole}, nil
}

func appendChunkData(buffer []byte, chunks []VerifiedChunk) []byte {
	for _, verified := range chunks {
		buffer = append(buffer, verified.chunk.Data...)
	}
	return buffer
}

func computeChecksum(whole round.Chunk) uint64 {
	prefix := binary.BigEndian.AppendUint64(make([]byte, 0, 56), whole.Round.Number)
	prefix = append(prefix, whole.Round.Hash[:]...)
	prefix = binary.BigEndian.AppendUint64(prefix, uint64(whole.Column))
	prefix = binary.BigEndian.AppendUint64(prefix, uint64(whole.Rows.Count))
	digest := xxhash.New()
	// Digest.Write never fails.
	_, _ = digest.Write(prefix)
	_, _ = digest.Write(whole.Data)
	return digest.Sum64()
}
