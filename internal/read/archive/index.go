package archive

import (
	"context"
	"fmt"
	"slices"
	"unsafe"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// roundIndex is a round's index, verified against its signed header. It is immutable.
type roundIndex struct {
	entries []round.IndexEntry
	// offsets has the position of each entry's bytes in the segment, or 0 if it lacks them. It is not verified.
	offsets []int64
	// positions finds an index of entries.
	positions map[entryStart]int
}

type entryStart struct {
	number round.Number
	offset int
}

type indexKey struct {
	segment round.Hash
	number  round.Number
}

func (i *roundIndex) countBytes() int {
	return len(i.entries) * (int(unsafe.Sizeof(round.IndexEntry{})) + 64)
}

func hasBit(bitmap []byte, index int) bool {
	return index/8 < len(bitmap) && bitmap[index/8]>>(index%8)&1 == 1
}

// readCells returns the unverified cells of a round's index, and the bitmap that follows them.
func (a *Archive) readCells(ctx context.Context, s *segment, stored storedRound) (cells [][]byte, bitmap []byte, _ error) {
	record, err := a.blocks.readSpan(ctx, s.segmentName, stored.index)
	if err != nil {
		return nil, nil, err
	}
	cellBytes := round.CellBytes + a.codec.ProofBytes()
	end := min(len(record), cellBytes*len(certificate.ListIndexCells(stored.header)))
	return slices.Collect(slices.Chunk(record[:end], cellBytes)), record[end:], nil
}

func (a *Archive) readIndex(ctx context.Context, s *segment, stored storedRound) (*roundIndex, error) {
	if stored.header.IndexBytes == 0 {
		return &roundIndex{}, nil
	}
	return a.indexes.Get(ctx, indexKey{s.hash, stored.header.Number}, func(ctx context.Context) (*roundIndex, error) {
		h, err := a.readHistory(ctx, s.segmentName)
		if err != nil {
			return nil, err
		}
		cells, bitmap, err := a.readCells(ctx, s, stored)
		if err != nil {
			return nil, err
		}
		var encoded []byte
		index := &roundIndex{}
		if _, err = h.versions[s.version].VerifyHeader(stored.header.Encode()); err == nil {
			encoded, err = certificate.VerifyIndex(a.codec, stored.header, cells)
		}
		if err == nil {
			index.entries, err = stored.header.DecodeIndex(encoded)
		}
		if err != nil {
			return nil, newInvalidError(s.segmentName, fmt.Errorf("index of round %d: %w", stored.header.Number, err))
		}
		index.offsets, index.positions = make([]int64, len(index.entries)), make(map[entryStart]int, len(index.entries))
		remaining := stored.data
		for position, entry := range index.entries {
			index.positions[entryStart{entry.Reference.Round.Number, entry.Reference.Offset}] = position
			if length := entry.Reference.Length; hasBit(bitmap, position) && length <= remaining.length {
				index.offsets[position], remaining = remaining.offset, span{remaining.offset + length, remaining.length - length}
			}
		}
		return index, nil
	})
}
