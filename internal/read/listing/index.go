package listing

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

// absentIndexError wraps the reader.ErrAbsent of the read of an index.
type absentIndexError struct{ error }

func (e absentIndexError) Unwrap() error { return e.error }

// indexKey names one read of a round's index.
type indexKey struct {
	header round.Hash
	extent round.Extent
	// isStart is set if the result ends with the directory of a compact index, should extent have more.
	isStart bool
}

// readIndexPart reads extent through the cache of a Catalog. Callers share the result.
func (p *pass) readIndexPart(ctx context.Context, header *round.Header, extent round.Extent, isStart bool) ([]byte, error) {
	load := func(ctx context.Context) (encoded []byte, _ error) {
		err := p.Source.ConfirmAbsence(ctx, func() (err error) {
			encoded, err = p.Source.ReadPayload(ctx, header, extent)
			return err
		})
		if errors.Is(err, reader.ErrAbsent) {
			return nil, absentIndexError{err}
		} else if err != nil || !isStart {
			return encoded, err
		}
		if layout, err := header.DecodeIndexLayout(encoded); err == nil {
			encoded = bytes.Clone(encoded[:min(len(encoded), layout.Directory.Length)])
		}
		return encoded, nil
	}
	if p.shared == nil {
		return load(ctx)
	}
	return p.shared.indexes.Get(ctx, indexKey{header.Hash, extent, isStart}, load)
}

// readIndexRange reads extent, which lies within records. A Catalog reads
// the aligned blocks of records that overlap extent, so that neighboring pages share them.
func (p *pass) readIndexRange(ctx context.Context, header *round.Header, extent, records round.Extent) ([]byte, error) {
	if p.shared == nil {
		return p.readIndexPart(ctx, header, extent, false)
	}
	ctx, blockBytes := reader.WithTotalBytes(ctx, records.Length), p.shared.blockBytes
	extents := []round.Extent{records}
	if records.Length > blockBytes {
		extents = nil
		for start := extent.Offset - extent.Offset%blockBytes; start < extent.End(); start += blockBytes {
			offset := max(start, records.Offset)
			extents = append(extents, round.Extent{Offset: offset, Length: min(start+blockBytes, records.End()) - offset})
		}
	}
	blocks, failures, waits := make([][]byte, len(extents)), make([]error, len(extents)), make([]func(), len(extents))
	for index, block := range extents {
		waits[index] = p.Source.StartTask(func() { blocks[index], failures[index] = p.readIndexPart(ctx, header, block, false) })
	}
	for _, wait := range waits {
		wait()
	}
	if err := cmp.Or(failures...); err != nil {
		return nil, err
	}
	return slices.Concat(blocks...)[extent.Offset-extents[0].Offset:][:extent.Length], nil
}

// readIndexStart sets the header of counted, and then its references if the index is small, or else what readRecords needs.
func (p *pass) readIndexStart(ctx context.Context, counted *countedRound) (err error) {
	if counted.header == nil {
		if counted.header, err = p.findHeader(ctx, counted.ID, nil); err != nil {
			return err
		}
	}
	header := counted.header
	for byteCount := round.IndexStartBytes; byteCount < header.IndexBytes; {
		start, err := p.readIndexPart(ctx, header, header.GetIndexStart(byteCount), true)
		if err != nil {
			return err
		}
		if layout, err := header.DecodeIndexLayout(start); err == nil && layout.Directory.Length > byteCount {
			byteCount = layout.Directory.Length
			continue
		}
		// A malformed directory proves no entry; see round.Header.ListIndexEntries.
		directory, err := header.DecodeIndexDirectory(start)
		switch first, end := directory.FindRecords(p.Namespace); {
		case err == nil && directory.IsGrouped():
			counted.directory, counted.unreadCount = &directory, end-first
		case !round.IsCompactIndex(start) || first < end:
			counted.recordBytes = header.IndexBytes
		}
		return nil
	}
	if header.IndexBytes == 0 {
		return nil
	}
	return p.readRecords(ctx, counted)
}

// planRecords selects the records that the next readRecords reads of a grouped index: all, or those that a page still needs.
func (p *pass) planRecords(counted *countedRound) {
	if counted.directory == nil {
		return
	}
	count := counted.unreadCount
	if p.builder != nil {
		if next := p.builder.page.Next; next.NextRound == counted.Number && next.RemainingCount > 0 {
			counted.unreadCount = min(counted.unreadCount, next.RemainingCount)
		}
		count = min(counted.unreadCount, max(0, p.builder.countFreeEntries()-p.countPlannedEntries()))
	}
	counted.recordBytes = count * round.IndexRecordBytes
}

// readRecords sets the references of counted from its planned records, or from the whole index if it has no directory.
func (p *pass) readRecords(ctx context.Context, counted *countedRound) error {
	header := counted.header
	var entries []round.IndexEntry
	isGrouped := true
	if directory := counted.directory; directory != nil {
		first, end := directory.FindRecords(p.Namespace)
		records := round.Extent{Offset: directory.GetRecordExtent(first).Offset, Length: (end - first) * round.IndexRecordBytes}
		next := end - counted.unreadCount
		encoded, err := p.readIndexRange(ctx, header, round.Extent{Offset: directory.GetRecordExtent(next).Offset, Length: counted.recordBytes}, records)
		if err != nil {
			return err
		}
		entries = header.ListIndexRecords(*directory, next, encoded)
		counted.unreadCount -= len(entries)
	} else {
		index, err := p.readIndexRange(ctx, header, header.GetIndexExtent(), header.GetIndexExtent())
		if err != nil {
			return err
		}
		entries, isGrouped = header.ListAllIndexRecords(index), round.IsGroupedIndex(index)
	}
	var references []round.Reference
	for _, entry := range entries {
		if entry.Namespace == p.Namespace {
			references = append(references, entry.Reference)
		}
	}
	references, err := SelectCounted(references, isGrouped, func(reference round.Reference) (bool, error) {
		return p.countsSubmission(ctx, reference, header.ID)
	})
	counted.references = references
	return err
}

// SelectCounted returns the records of a namespace in one round as a Cursor counts them, and does not modify references.
// An entry for which isCounted is false becomes the zero Reference in a grouped index, and is left out of any other.
func SelectCounted(references []round.Reference, isGrouped bool, isCounted func(round.Reference) (bool, error)) ([]round.Reference, error) {
	var replacement []round.Reference
	if isGrouped {
		replacement = make([]round.Reference, 1)
	}
	for position, reference := range slices.Backward(references) {
		if reference.IsZero() {
			continue
		}
		if isKept, err := isCounted(reference); err != nil {
			return nil, err
		} else if !isKept {
			references = slices.Concat(references[:position], replacement, references[position+1:])
		}
	}
	return references, nil
}

// ListEntries returns records, a result of SelectCounted, without the zero references. It does not modify records.
func ListEntries(records []round.Reference) []round.Reference {
	if !slices.ContainsFunc(records, round.Reference.IsZero) {
		return records
	}
	return slices.DeleteFunc(slices.Clone(records), round.Reference.IsZero)
}
