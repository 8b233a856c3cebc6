package reader

import (
	"context"
	"fmt"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// After interpolationStepCount steps of a search, every second one bisects, which bounds their number.
const interpolationStepCount = 3

// addIndex reads into bundle the cells of last's index that prove bundle.Reference. It returns ErrUnknown unless the index lists that.
func (r *Reader) addIndex(ctx context.Context, bundle *certificate.Bundle, last *round.Header) error {
	s := &indexSearch{reader: r, header: last, reference: bundle.Reference, cells: map[int][]byte{}}
	directory, err := s.readDirectory(ctx)
	if err != nil {
		return err
	} else if directory == nil {
		cells, err := r.ReadIndexCells(ctx, last)
		if err != nil {
			return err
		}
		return wrapUnknown(bundle.AddIndex(r.host.Codec, last, cells))
	}
	entryNumber, err := s.searchRecords(ctx, *directory)
	if err == nil && entryNumber < 0 {
		entryNumber, err = s.scanRecords(ctx, *directory)
	}
	if err != nil {
		return err
	}
	cells, err := s.readCells(ctx, directory.Directory, directory.GetRecordExtent(entryNumber))
	if err != nil {
		return err
	}
	return wrapUnknown(bundle.AddRecord(r.host.Codec, last, cells, entryNumber))
}

func wrapUnknown(err error) error {
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnknown, err)
	}
	return nil
}

// indexSearch finds the record of reference in the index of header.
type indexSearch struct {
	reader    *Reader
	header    *round.Header
	reference round.Reference
	// cells has those that were read, by certificate.GetCellNumber.
	cells map[int][]byte
}

// recordRange is the entry numbers from first to before end, whose offsets ascend. guess is the next to be read.
type recordRange struct{ first, end, guess int }

// readCells returns the cells of certificate.ListCells for extents, each followed by its proof.
func (s *indexSearch) readCells(ctx context.Context, extents ...round.Extent) (cells [][]byte, _ error) {
	positions := certificate.ListCells(s.header, extents...)
	unread := slices.DeleteFunc(slices.Clone(positions), func(cell round.Chunk) bool { return s.cells[certificate.GetCellNumber(cell)] != nil })
	read, err := s.reader.readIndexCells(ctx, s.header, unread)
	if err != nil {
		return nil, err
	}
	for index, cell := range unread {
		s.cells[certificate.GetCellNumber(cell)] = read[index]
	}
	for _, cell := range positions {
		cells = append(cells, s.cells[certificate.GetCellNumber(cell)])
	}
	return cells, nil
}

// getPayload requires that the cells of extent were read.
func (s *indexSearch) getPayload(extent round.Extent) (payload []byte) {
	for _, cell := range certificate.ListCells(s.header, extent) {
		payload = round.AppendPayload(payload, s.cells[certificate.GetCellNumber(cell)][:round.CellBytes])
	}
	return payload[extent.Offset%round.CellPayloadBytes:][:extent.Length]
}

// readDirectory returns nil if the index is small, or has no valid directory.
func (s *indexSearch) readDirectory(ctx context.Context) (*round.IndexDirectory, error) {
	for extent := s.header.GetIndexStart(round.IndexPrefixBytes); s.header.IndexBytes > smallIndexBytes; {
		extent = s.header.GetIndexStart(alignToCells(extent).End() - extent.Offset)
		if _, err := s.readCells(ctx, extent); err != nil {
			return nil, err
		}
		start := s.getPayload(extent)
		if layout, err := s.header.DecodeIndexLayout(start); err == nil && layout.Directory.Length > extent.Length {
			extent = layout.Directory
		} else if directory, err := s.header.DecodeIndexDirectory(start); err == nil {
			return &directory, nil
		} else {
			break
		}
	}
	return nil, nil
}

// alignToCells returns the cells that overlap extent.
func alignToCells(extent round.Extent) round.Extent {
	offset, end := extent.Offset-extent.Offset%round.CellPayloadBytes, extent.End()+round.CellPayloadBytes-1
	return round.Extent{Offset: offset, Length: end - end%round.CellPayloadBytes - offset}
}

// getSortKey orders the records of a namespace. An entry that starts in an earlier round is the first.
func (s *indexSearch) getSortKey(reference round.Reference) int {
	if reference.Round != s.header.ID {
		return -1
	}
	return reference.Offset
}

// searchRecords returns the entry number of s.reference, or -1. A reference
// names no namespace, so each step reads one record of every namespace that may still have it.
func (s *indexSearch) searchRecords(ctx context.Context, directory round.IndexDirectory) (int, error) {
	var ranges []recordRange
	for _, namespace := range directory.Namespaces {
		first, end := directory.FindRecords(namespace)
		guess := first + int(int64(end-first)*int64(max(0, s.getSortKey(s.reference)))/int64(max(1, s.header.DataBytes)))
		if first < end && (directory.IsGrouped() || len(ranges) == 0) {
			ranges = append(ranges, recordRange{first, end, min(guess, end-1)})
		}
	}
	for step := 1; len(ranges) > 0; step++ {
		extents := make([]round.Extent, len(ranges))
		for index, open := range ranges {
			extents[index] = directory.GetRecordExtent(open.guess)
		}
		if _, err := s.readCells(ctx, extents...); err != nil {
			return 0, err
		}
		for index := range ranges {
			open := &ranges[index]
			if entryNumber := s.narrowRange(directory, open); entryNumber >= 0 {
				return entryNumber, nil
			} else if step >= interpolationStepCount && step%2 == 1 {
				open.guess = (open.first + open.end) / 2
			}
		}
		ranges = slices.DeleteFunc(ranges, func(open recordRange) bool { return open.first >= open.end })
	}
	return -1, nil
}

// narrowRange returns the entry number of s.reference if the cells of open.guess have it. Otherwise
// it returns -1, removes their records from open, and extrapolates the next guess from them.
func (s *indexSearch) narrowRange(directory round.IndexDirectory, open *recordRange) int {
	cells, recordsOffset := alignToCells(directory.GetRecordExtent(open.guess)), directory.Directory.End()
	first := max(open.first, (cells.Offset-recordsOffset+round.IndexRecordBytes-1)/round.IndexRecordBytes)
	end := min(open.end, (cells.End()-recordsOffset)/round.IndexRecordBytes)
	records := s.getPayload(round.Extent{Offset: directory.GetRecordExtent(first).Offset, Length: (end - first) * round.IndexRecordBytes})
	entries, err := s.header.DecodeIndexRecords(directory, first, records)
	if index := slices.IndexFunc(entries, func(entry round.IndexEntry) bool { return entry.Reference == s.reference }); index >= 0 {
		return first + index
	} else if err != nil {
		open.end = open.first
		return -1
	}
	last := entries[len(entries)-1].Reference
	target, lowest, highest := s.getSortKey(s.reference), s.getSortKey(entries[0].Reference), s.getSortKey(last)
	switch {
	case target < lowest:
		open.end = first
	case target > highest:
		open.first = end
	default:
		open.end = open.first
	}
	spannedBytes := max(1, int64(highest-lowest)+min(last.Length, int64(s.header.DataBytes)))
	open.guess = max(open.first, min(first+int(int64(target-lowest)*int64(len(entries))/spannedBytes), open.end-1))
	return -1
}

// scanRecords is searchRecords from all records. Only they prove an absence, because a publisher can sign them in any order.
func (s *indexSearch) scanRecords(ctx context.Context, directory round.IndexDirectory) (int, error) {
	extent := round.Extent{Offset: directory.Directory.End(), Length: directory.EntryCount * round.IndexRecordBytes}
	records, err := s.reader.ReadPayload(ctx, s.header, extent)
	if err != nil {
		return 0, err
	}
	for entryNumber := range directory.EntryCount {
		entries, _ := s.header.DecodeIndexRecords(directory, entryNumber, records[entryNumber*round.IndexRecordBytes:][:round.IndexRecordBytes])
		if len(entries) > 0 && entries[0].Reference == s.reference {
			return entryNumber, nil
		}
	}
	return 0, wrapUnknown(certificate.NewNotIndexedError(s.header, s.reference))
}
