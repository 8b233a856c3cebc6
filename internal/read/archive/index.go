package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"unsafe"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
)

// indexPartRecordCount is the number of records in each part of a large index.
const indexPartRecordCount = 512

// roundIndex is a round's index, verified against its signed header. It is immutable. Of a large, grouped
// index the cache keeps only parts, so that the readers of many rounds do not verify theirs again and again.
type roundIndex struct {
	// entries are the results of round.Header.ListAllIndexRecords. They are nil if parts replace them.
	entries   []storedEntry
	isGrouped bool
	// directory, bitmap and parts are set for a large, grouped index.
	directory round.IndexDirectory
	bitmap    []byte
	parts     []indexPart
	// isBitmapDamaged is set if the entries that the segment claims to have do not fill the round's data exactly.
	isBitmapDamaged bool
}

// indexPart locates and authenticates indexPartRecordCount consecutive records.
type indexPart struct {
	digest round.Hash
	// offsets has the Offset of each reference, in ascending order.
	offsets []uint32
	// start is the state before the first record.
	start dataLocator
}

type storedEntry struct {
	round.IndexEntry
	// entryNumber is that of its record, if the index is grouped.
	entryNumber int
	// offset is that of the entry's bytes in the segment, or 0 if it lacks them. It is not verified.
	offset int64
}

// dataLocator assigns a round's data in a segment to its entries, in their order.
type dataLocator struct {
	entryNumber int
	// bitNumber is that of the next valid record in the bitmap, and data what the earlier ones have left.
	bitNumber int
	data      span
	isDamaged bool
}

type indexKey struct {
	segment round.Hash
	number  round.Number
}

type partKey struct {
	indexKey
	partNumber int
}

func countEntryBytes(entries []storedEntry) int {
	return len(entries) * int(unsafe.Sizeof(storedEntry{}))
}

func (i *roundIndex) countBytes() int {
	return countEntryBytes(i.entries) + i.directory.Directory.Length + len(i.bitmap) + len(i.parts)*(int(unsafe.Sizeof(indexPart{}))+4*indexPartRecordCount)
}

func hasBit(bitmap []byte, index int) bool {
	return index/8 < len(bitmap) && bitmap[index/8]>>(index%8)&1 == 1
}

// locateEntries advances l past records.
func (l *dataLocator) locateEntries(records []round.IndexEntry, bitmap []byte) []storedEntry {
	entries := make([]storedEntry, len(records))
	for index, record := range records {
		entries[index] = storedEntry{IndexEntry: record, entryNumber: l.entryNumber}
		if l.entryNumber++; record.Reference.IsZero() {
			continue
		}
		if length := record.Reference.Length; hasBit(bitmap, l.bitNumber) && length <= l.data.length {
			entries[index].offset, l.data = l.data.offset, span{l.data.offset + length, l.data.length - length}
		} else if hasBit(bitmap, l.bitNumber) {
			l.isDamaged = true
		}
		l.bitNumber++
	}
	return entries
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

// readCellsOf returns the unverified cells of certificate.ListCells for extents of a round's index, which readIndex has verified.
func (a *Archive) readCellsOf(ctx context.Context, found location, extents ...round.Extent) (cells [][]byte, _ error) {
	cellBytes := int64(round.CellBytes + a.codec.ProofBytes())
	for _, position := range certificate.ListCells(found.header, extents...) {
		skippedCount := certificate.GetCellNumber(position) - found.header.DataBytes/round.CellPayloadBytes
		cell, err := a.blocks.readSpan(ctx, found.segment.segmentName, span{found.index.offset + int64(skippedCount)*cellBytes, cellBytes})
		if err != nil {
			return nil, err
		}
		cells = append(cells, cell)
	}
	return cells, nil
}

func (a *Archive) readIndex(ctx context.Context, s *segment, stored storedRound) (*roundIndex, error) {
	if stored.header.IndexBytes == 0 {
		return &roundIndex{}, nil
	}
	return a.indexes.Get(ctx, indexKey{s.hash, stored.header.Number}, func(ctx context.Context) (*roundIndex, error) {
		index, err := a.loadIndex(ctx, s, stored, a.blocks.readSpan)
		if err == nil && index.parts != nil {
			index.entries = nil
		}
		return index, err
	})
}

// loadIndex returns an index with its entries, whether or not it has parts.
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
	return newRoundIndex(stored, encoded, bitmap), nil
}

func newBitmapError(s *segment, number round.Number) error {
	return newInvalidError(s.segmentName, fmt.Errorf("the stored entries of round %d do not have the length of its data", number))
}

func newRoundIndex(stored storedRound, encoded, bitmap []byte) *roundIndex {
	records, locator := stored.header.ListAllIndexRecords(encoded), dataLocator{data: stored.data}
	index := &roundIndex{isGrouped: round.IsGroupedIndex(encoded), entries: make([]storedEntry, 0, len(records))}
	hasParts := index.isGrouped && len(records) > indexPartRecordCount
	if hasParts {
		layout, _ := stored.header.DecodeIndexLayout(encoded) // An index with records has a valid directory.
		index.directory, _ = stored.header.DecodeIndexDirectory(bytes.Clone(encoded[:layout.Directory.Length]))
		index.bitmap, encoded = bytes.Clone(bitmap), encoded[layout.Directory.Length:]
	}
	for chunk := range slices.Chunk(records, indexPartRecordCount) {
		if hasParts {
			part := indexPart{digest: sha256.Sum256(encoded[len(index.entries)*round.IndexRecordBytes:][:len(chunk)*round.IndexRecordBytes]), start: locator}
			part.offsets = make([]uint32, len(chunk))
			for position, record := range chunk {
				part.offsets[position] = uint32(record.Reference.Offset)
			}
			slices.Sort(part.offsets)
			index.parts = append(index.parts, part)
		}
		index.entries = append(index.entries, locator.locateEntries(chunk, bitmap)...)
	}
	index.isBitmapDamaged = locator.isDamaged || locator.data.length > 0
	return index
}

// readPart returns the entries of index.parts[partNumber]. Its digest replaces the proofs of its cells.
func (a *Archive) readPart(ctx context.Context, found location, index *roundIndex, partNumber int) ([]storedEntry, error) {
	s, header, part := found.segment, found.header, index.parts[partNumber]
	return a.indexParts.Get(ctx, partKey{indexKey{s.hash, header.Number}, partNumber}, func(ctx context.Context) ([]storedEntry, error) {
		first := part.start.entryNumber
		extent := round.Extent{Offset: index.directory.GetRecordExtent(first).Offset, Length: len(part.offsets) * round.IndexRecordBytes}
		cells, err := a.readCellsOf(ctx, found, extent)
		if err != nil {
			return nil, err
		}
		var payload []byte
		for _, cell := range cells {
			payload = round.AppendPayload(payload, cell[:round.CellBytes])
		}
		if payload = payload[extent.Offset%round.CellPayloadBytes:][:extent.Length]; sha256.Sum256(payload) != part.digest {
			return nil, newInvalidError(s.segmentName, fmt.Errorf("the records of round %d from entry %d on have changed since their verification", header.Number, first))
		}
		return part.start.locateEntries(header.ListIndexRecords(index.directory, first, payload), index.bitmap), nil
	})
}

// findEntry returns the last entry of index with reference, or nil.
func (a *Archive) findEntry(ctx context.Context, found location, index *roundIndex, reference round.Reference) (*storedEntry, error) {
	for partNumber, part := range slices.Backward(index.parts) {
		if _, hasOffset := slices.BinarySearch(part.offsets, uint32(reference.Offset)); hasOffset {
			entries, err := a.readPart(ctx, found, index, partNumber)
			if entry := findLastEntry(entries, reference); entry != nil || err != nil {
				return entry, err
			}
		}
	}
	return findLastEntry(index.entries, reference), nil
}

// addIndex completes bundle from the index of last, which must list its reference.
func (a *Archive) addIndex(ctx context.Context, bundle *certificate.Bundle, last location) error {
	index, err := a.readIndex(ctx, last.segment, last.storedRound)
	if err != nil {
		return err
	}
	entry, err := a.findEntry(ctx, last, index, bundle.Reference)
	var cells [][]byte
	var invalid error
	switch {
	case err != nil:
	case entry != nil && index.parts != nil:
		if cells, err = a.readCellsOf(ctx, last, index.directory.Directory, index.directory.GetRecordExtent(entry.entryNumber)); err == nil {
			invalid = bundle.AddRecord(a.codec, last.header, cells, entry.entryNumber)
		}
	default:
		if cells, _, err = a.readCells(ctx, last.segment, last.storedRound, a.blocks.readSpan); err == nil {
			invalid = bundle.AddIndex(a.codec, last.header, cells)
		}
	}
	if invalid != nil {
		return newInvalidError(last.segment.segmentName, invalid)
	}
	return err
}

func findLastEntry(entries []storedEntry, reference round.Reference) *storedEntry {
	for position := len(entries) - 1; position >= 0; position-- {
		if entry := &entries[position]; entry.Reference.Offset == reference.Offset && entry.Reference == reference {
			return entry
		}
	}
	return nil
}

// readRecords returns references of query.Namespace in index, and the count of those after them. Of an index
// with parts, they are the first query.Limit after query.After, and otherwise all.
func (a *Archive) readRecords(ctx context.Context, found location, index *roundIndex, query listing.Query) (references []round.Reference, unreadCount int, _ error) {
	for _, entry := range index.entries {
		if entry.Namespace == query.Namespace {
			references = append(references, entry.Reference)
		}
	}
	next, end := index.directory.FindRecords(query.Namespace)
	if after := query.After; after.NextRound == found.header.Number && after.RemainingCount > 0 {
		next = max(next, end-after.RemainingCount)
	}
	for next < end && len(references) < query.Limit {
		entries, err := a.readPart(ctx, found, index, next/indexPartRecordCount)
		if err != nil {
			return nil, 0, err
		}
		entries = entries[next%indexPartRecordCount:]
		for _, entry := range entries[:min(len(entries), end-next, query.Limit-len(references))] {
			references, next = append(references, entry.Reference), next+1
		}
	}
	return references, end - next, nil
}
