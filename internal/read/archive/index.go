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
	// references has the results of round.Header.ListAllIndexRecords by namespace.
	references map[string][]round.Reference
	isGrouped  bool
	entries    map[entryStart]storedEntry
	// isBitmapDamaged is set if the entries that the segment claims to have do not fill the round's data exactly.
	isBitmapDamaged bool
}

// storedEntry describes references[namespace][position].
type storedEntry struct {
	namespace string
	position  int
	// offset is that of the entry's bytes in the segment, or 0 if it lacks them. It is not verified.
	offset int64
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
	return len(i.entries) * int(unsafe.Sizeof(round.Reference{})+2*(unsafe.Sizeof(entryStart{})+unsafe.Sizeof(storedEntry{})))
}

func hasBit(bitmap []byte, index int) bool {
	return index/8 < len(bitmap) && bitmap[index/8]>>(index%8)&1 == 1
}

// readCells returns the unverified cells of a round's index, and the bitmap that follows them.
func (a *Archive) readCells(ctx context.Context, s *segment, stored storedRound, readSpan spanReader) (cells [][]byte, bitmap []byte, _ error) {
	record, err := readSpan(ctx, s.segmentName, stored.index)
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
		return a.loadIndex(ctx, s, stored, a.blocks.readSpan)
	})
}

func (a *Archive) loadIndex(ctx context.Context, s *segment, stored storedRound, readSpan spanReader) (*roundIndex, error) {
	h, err := a.readHistory(ctx, s.segmentName)
	if err != nil {
		return nil, err
	}
	cells, bitmap, err := a.readCells(ctx, s, stored, readSpan)
	if err != nil {
		return nil, err
	}
	var encoded []byte
	if _, err = h.versions[s.version].VerifyHeader(stored.header.Encode()); err == nil {
		encoded, err = certificate.VerifyIndex(a.codec, stored.header, cells)
	}
	if err != nil {
		return nil, newInvalidError(s.segmentName, fmt.Errorf("index of round %d: %w", stored.header.Number, err))
	}
	index := newRoundIndex(stored.header.ListAllIndexRecords(encoded), bitmap, stored.data)
	index.isGrouped = round.IsGroupedIndex(encoded)
	return index, nil
}

func newBitmapError(s *segment, number round.Number) error {
	return newInvalidError(s.segmentName, fmt.Errorf("the stored entries of round %d do not have the length of its data", number))
}

func newRoundIndex(entries []round.IndexEntry, bitmap []byte, data span) *roundIndex {
	index := &roundIndex{references: map[string][]round.Reference{}, entries: make(map[entryStart]storedEntry, len(entries))}
	number := -1 // The bitmap has no bits for invalid records.
	for _, entry := range entries {
		reference, own := entry.Reference, index.references[entry.Namespace]
		if index.references[entry.Namespace] = append(own, reference); reference.IsZero() {
			continue
		}
		number++
		stored := storedEntry{namespace: entry.Namespace, position: len(own)}
		if hasBit(bitmap, number) && reference.Length <= data.length {
			stored.offset, data = data.offset, span{data.offset + reference.Length, data.length - reference.Length}
		} else if hasBit(bitmap, number) {
			index.isBitmapDamaged = true
		}
		index.entries[entryStart{reference.Round.Number, reference.Offset}] = stored
	}
	index.isBitmapDamaged = index.isBitmapDamaged || data.length > 0
	return index
}
