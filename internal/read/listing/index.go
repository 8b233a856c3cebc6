package listing

import (
	"context"
	"errors"
	"slices"
	"unsafe"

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
}

// indexPart is the result of such a read. It is immutable.
type indexPart struct {
	// references is nil if the read ends before the index does, and is not of whole records.
	references map[string][]round.Reference
	// start is then what was read.
	start []byte
}

func (p indexPart) countBytes() int {
	byteCount := cap(p.start)
	for namespace, references := range p.references {
		byteCount += len(namespace) + (1+cap(references))*int(unsafe.Sizeof(round.Reference{}))
	}
	return byteCount
}

// readIndexPart reads extent, which holds the entries that decode returns. If that is nil, the part only has the bytes.
func (p *pass) readIndexPart(ctx context.Context, header *round.Header, extent round.Extent, decode func([]byte) []round.IndexEntry) (indexPart, error) {
	load := func(ctx context.Context) (indexPart, error) {
		var encoded []byte
		err := p.Source.ConfirmAbsence(ctx, func() (err error) {
			encoded, err = p.Source.ReadPayload(ctx, header, extent)
			return err
		})
		if errors.Is(err, reader.ErrAbsent) {
			return indexPart{}, absentIndexError{err}
		} else if err != nil || decode == nil {
			return indexPart{start: encoded}, err
		}
		part := indexPart{references: map[string][]round.Reference{}}
		for _, entry := range decode(encoded) {
			part.references[entry.Namespace] = append(part.references[entry.Namespace], entry.Reference)
		}
		return part, nil
	}
	if p.shared == nil {
		return load(ctx)
	}
	return p.shared.indexes.Get(ctx, indexKey{header.Hash, extent}, load)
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
		part, err := p.readIndexPart(ctx, header, header.GetIndexStart(byteCount), nil)
		if err != nil {
			return err
		}
		if !round.IsCompactIndex(part.start) {
			counted.recordBytes = header.IndexBytes
			return nil
		}
		if layout, err := header.DecodeIndexLayout(part.start); err == nil && layout.Directory.Length > byteCount {
			byteCount = layout.Directory.Length
			continue
		}
		// A malformed directory proves no entry; see round.Header.ListIndexEntries.
		if directory, err := header.DecodeIndexDirectory(part.start); err == nil {
			first, end := directory.FindRecords(p.Namespace)
			counted.directory, counted.recordBytes = &directory, (end-first)*round.IndexRecordBytes
		}
		return nil
	}
	if header.IndexBytes == 0 {
		return nil
	}
	return p.readRecords(ctx, counted)
}

// readRecords sets the references of counted to the namespace's submissions that end in it, and count.
func (p *pass) readRecords(ctx context.Context, counted *countedRound) error {
	header := counted.header
	extent, decode := header.GetIndexExtent(), header.ListIndexEntries
	if directory := counted.directory; directory != nil {
		first, _ := directory.FindRecords(p.Namespace)
		extent = round.Extent{Offset: directory.GetRecordExtent(first).Offset, Length: counted.recordBytes}
		decode = func(records []byte) []round.IndexEntry {
			return header.ListIndexRecords(*directory, first, records)
		}
	}
	part, err := p.readIndexPart(ctx, header, extent, decode)
	if err != nil {
		return err
	}
	references := part.references[p.Namespace]
	for position, reference := range slices.Backward(references) {
		if isCounted, err := p.countsSubmission(ctx, reference, header.ID); err != nil {
			return err
		} else if !isCounted {
			references = slices.Concat(references[:position], references[position+1:])
		}
	}
	counted.references = references
	return nil
}
