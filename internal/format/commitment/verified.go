package commitment

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// VerifiedChunk is a chunk that matches its header's commitments. Only this
// package constructs one, and the store and the send path take only this type.
type VerifiedChunk struct{ chunk round.Chunk }

// Chunk returns the chunk. The caller must not modify its Data.
func (v VerifiedChunk) Chunk() round.Chunk { return v.chunk }

// IsZero reports whether v is the zero value, which holds no chunk.
func (v VerifiedChunk) IsZero() bool { return v.chunk.Round.Number == 0 }

// CopyRows is Slice, but the result does not keep the other rows of v in memory.
func (v VerifiedChunk) CopyRows(rows round.RowRange) VerifiedChunk {
	if rows != v.chunk.Rows {
		v = v.Slice(rows)
		v.chunk.Data = slices.Clone(v.chunk.Data)
	}
	return v
}

// Slice returns the given rows of v without copying. rows must lie inside v.
func (v VerifiedChunk) Slice(rows round.RowRange) VerifiedChunk {
	if rows == v.chunk.Rows {
		return v
	}
	rowBytes := len(v.chunk.Data) / v.chunk.Rows.Count
	offset := (rows.First - v.chunk.Rows.First) * rowBytes
	v.chunk.Data = v.chunk.Data[offset : offset+rows.Count*rowBytes]
	v.chunk.Rows = rows
	return v
}
