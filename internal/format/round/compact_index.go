package round

import (
	"encoding/binary"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

// A compact index has a directory, and then one record for each entry. All records have the same size, so the directory
// and one record prove an entry. Those of a namespace are adjacent and in payload order, so a reader can skip the others.
// Integers are big-endian.
//
//	directory:    00, 03, the directory's size (2), the size of the metadata that ends the round's data (4),
//	              the namespace count (1), the namespaces, and continuations
//	namespace:    the length of the name (1), the name, and the count of its records (3)
//	continuation: the round number (8), header hash (32), offset (4) and length (8) of an entry that starts in an earlier round
//	record:       the number of the namespace (1), offset (4), length (4) and digest (32)
//
// A record with length 0 has the number of its continuation in place of the offset.
// No index of the first format starts with 00, which would be an empty namespace.
// Version 2, which is only decoded, has no counts, and all records in payload order.
const (
	// IndexPrefixBytes is the size of a directory without namespaces and continuations.
	IndexPrefixBytes = 9
	// IndexNamespaceBytes is what each namespace adds to a compact index, besides its name.
	IndexNamespaceBytes = 1 + recordCountBytes
	// IndexRecordBytes is what each entry adds to a compact index.
	IndexRecordBytes = 1 + 4 + 4 + 32
	// ContinuationBytes is what an entry adds besides, if it starts in an earlier round.
	ContinuationBytes = 8 + 32 + 4 + 8
	// IndexStartBytes is a first read of an index that usually includes its directory.
	IndexStartBytes = 2 * CellPayloadBytes

	ungroupedIndexVersion = 2
	compactIndexVersion   = 3
	recordCountBytes      = 3
)

// IsCompactIndex reports whether start, the first bytes of an index, has the compact format.
func IsCompactIndex(start []byte) bool { return len(start) > 0 && start[0] == 0 }

// IsGroupedIndex reports whether start, the first bytes of an index, has the version that groups the records by namespace.
func IsGroupedIndex(start []byte) bool {
	return len(start) > 1 && IsCompactIndex(start) && start[1] == compactIndexVersion
}

// GetIndexStart returns the extent of the first byteCount bytes of the index, or of all if it is shorter.
func (h *Header) GetIndexStart(byteCount int) Extent {
	return Extent{Offset: h.DataBytes, Length: min(h.IndexBytes, byteCount)}
}

// EncodeIndex returns the compact index of round number. entries is in payload order, and may have up to 255 namespaces.
func EncodeIndex(number Number, entries []IndexEntry, metadataBytes int) []byte {
	var namespaces []string
	var continuations []byte
	var groups [][]byte
	for _, entry := range entries {
		namespaceIndex := slices.Index(namespaces, entry.Namespace)
		if namespaceIndex < 0 {
			namespaceIndex, namespaces, groups = len(namespaces), append(namespaces, entry.Namespace), append(groups, nil)
		}
		reference := entry.Reference
		offset, length := reference.Offset, reference.Length
		if reference.Round.Number < number {
			offset, length = len(continuations)/ContinuationBytes, 0
			continuations = append(binary.BigEndian.AppendUint64(continuations, reference.Round.Number), reference.Round.Hash[:]...)
			continuations = binary.BigEndian.AppendUint32(continuations, uint32(reference.Offset))
			continuations = binary.BigEndian.AppendUint64(continuations, uint64(reference.Length))
		}
		records := binary.BigEndian.AppendUint32(append(groups[namespaceIndex], byte(namespaceIndex)), uint32(offset))
		groups[namespaceIndex] = append(binary.BigEndian.AppendUint32(records, uint32(length)), reference.Digest[:]...)
	}
	directory := append(binary.BigEndian.AppendUint32([]byte{0, compactIndexVersion, 0, 0}, uint32(metadataBytes)), byte(len(namespaces)))
	for index, namespace := range namespaces {
		count := len(groups[index]) / IndexRecordBytes
		directory = append(append(directory, byte(len(namespace))), namespace...)
		directory = append(directory, byte(count>>16), byte(count>>8), byte(count))
	}
	binary.BigEndian.PutUint16(directory[2:], uint16(len(directory)+len(continuations)))
	return slices.Concat(directory, continuations, slices.Concat(groups...))
}

// IndexLayout locates the parts of a compact index in its round's payload.
type IndexLayout struct {
	Directory Extent
	// Metadata has length 0 if the round has none.
	Metadata   Extent
	EntryCount int
}

// DecodeIndexLayout parses the first IndexPrefixBytes of h's compact index. start may be longer.
func (h *Header) DecodeIndexLayout(start []byte) (IndexLayout, error) {
	if len(start) < IndexPrefixBytes || !IsCompactIndex(start) || start[1] != ungroupedIndexVersion && start[1] != compactIndexVersion {
		return IndexLayout{}, fmt.Errorf("the index of round %d is not of version %d or %d", h.Number, ungroupedIndexVersion, compactIndexVersion)
	}
	directoryBytes, metadataBytes := int(binary.BigEndian.Uint16(start[2:])), int64(binary.BigEndian.Uint32(start[4:]))
	recordBytes := h.IndexBytes - directoryBytes
	if directoryBytes < IndexPrefixBytes || recordBytes < 0 || recordBytes%IndexRecordBytes != 0 || metadataBytes > int64(h.DataBytes) {
		return IndexLayout{}, fmt.Errorf("a directory of %d bytes and metadata of %d bytes do not fit round %d", directoryBytes, metadataBytes, h.Number)
	}
	return IndexLayout{
		Directory:  Extent{Offset: h.DataBytes, Length: directoryBytes},
		Metadata:   Extent{Offset: h.DataBytes - int(metadataBytes), Length: int(metadataBytes)},
		EntryCount: recordBytes / IndexRecordBytes,
	}, nil
}

// GetRecordExtent returns the position of a record. entryNumber counts from 0, and must be below EntryCount.
func (l IndexLayout) GetRecordExtent(entryNumber int) Extent {
	return Extent{Offset: l.Directory.End() + entryNumber*IndexRecordBytes, Length: IndexRecordBytes}
}

// IndexDirectory is the decoded directory of a compact index.
type IndexDirectory struct {
	IndexLayout
	Namespaces []string

	// recordCounts has an element for each namespace, or is nil in version 2.
	recordCounts  []int
	continuations []byte
}

// DecodeIndexDirectory parses start, the first bytes of h's compact index, which it retains. They must include the directory.
func (h *Header) DecodeIndexDirectory(start []byte) (IndexDirectory, error) {
	layout, err := h.DecodeIndexLayout(start)
	if err != nil {
		return IndexDirectory{}, err
	}
	if len(start) < layout.Directory.Length {
		return IndexDirectory{}, fmt.Errorf("the directory of round %d has %d bytes, expected %d", h.Number, len(start), layout.Directory.Length)
	}
	directory, input, totalCount := IndexDirectory{IndexLayout: layout}, cryptobyte.String(start[IndexPrefixBytes:layout.Directory.Length]), 0
	isGrouped := IsGroupedIndex(start)
	for index := range int(start[IndexPrefixBytes-1]) {
		var name cryptobyte.String
		var count uint32
		if !input.ReadUint8LengthPrefixed(&name) || isGrouped && !input.ReadUint24(&count) {
			return IndexDirectory{}, fmt.Errorf("namespace %d of the index of round %d is truncated", index, h.Number)
		}
		if isGrouped && slices.Contains(directory.Namespaces, string(name)) {
			return IndexDirectory{}, fmt.Errorf("namespace %d of the index of round %d is a duplicate", index, h.Number)
		}
		if directory.Namespaces = append(directory.Namespaces, string(name)); isGrouped {
			directory.recordCounts, totalCount = append(directory.recordCounts, int(count)), totalCount+int(count)
		}
	}
	if isGrouped && totalCount != layout.EntryCount {
		return IndexDirectory{}, fmt.Errorf("the directory of round %d counts %d records, expected %d", h.Number, totalCount, layout.EntryCount)
	}
	directory.continuations = input
	return directory, nil
}

// IsGrouped is IsGroupedIndex for a directory with a namespace.
func (d IndexDirectory) IsGrouped() bool { return d.recordCounts != nil }

// findNamespace returns the namespace to which a grouped directory assigns entryNumber, which must be below EntryCount.
func (d IndexDirectory) findNamespace(entryNumber int) string {
	index := 0
	for ; entryNumber >= d.recordCounts[index]; index++ {
		entryNumber -= d.recordCounts[index]
	}
	return d.Namespaces[index]
}

// FindRecords returns the entry numbers from first to before end that include all records of namespace.
func (d IndexDirectory) FindRecords(namespace string) (first, end int) {
	index := slices.Index(d.Namespaces, namespace)
	switch {
	case index < 0:
		return 0, 0
	case d.recordCounts == nil:
		return 0, d.EntryCount
	}
	for _, count := range d.recordCounts[:index] {
		first += count
	}
	return first, first + d.recordCounts[index]
}

// DecodeIndexRecords parses whole records of h's index, from entry number firstNumber on.
func (h *Header) DecodeIndexRecords(directory IndexDirectory, firstNumber int, records []byte) ([]IndexEntry, error) {
	namespaces, continuations := directory.Namespaces, directory.continuations
	// groupIndex is the namespace that the counts assign to the entry numbers before groupEnd.
	groupIndex, groupEnd := -1, 0
	entries := make([]IndexEntry, 0, len(records)/IndexRecordBytes)
	for record := range slices.Chunk(records, IndexRecordBytes) {
		offset, length := binary.BigEndian.Uint32(record[1:]), int64(binary.BigEndian.Uint32(record[5:]))
		id := h.ID
		if length == 0 && int64(offset) < int64(len(continuations)/ContinuationBytes) {
			fields := continuations[int(offset)*ContinuationBytes:]
			id = ID{Number: binary.BigEndian.Uint64(fields), Hash: Hash(fields[8:40])}
			offset, length = binary.BigEndian.Uint32(fields[40:]), int64(binary.BigEndian.Uint64(fields[44:]))
		}
		isRoundValid := id == h.ID || id.Number > 0 && id.Number < h.Number
		for ; groupEnd <= firstNumber+len(entries) && groupIndex+1 < len(directory.recordCounts); groupIndex++ {
			groupEnd += directory.recordCounts[groupIndex+1]
		}
		isNamespaceValid := int(record[0]) < len(namespaces) && (directory.recordCounts == nil || int(record[0]) == groupIndex)
		if !isNamespaceValid || length <= 0 || offset > RowCountLimit*RowPayloadBytes || !isRoundValid {
			return nil, fmt.Errorf("entry %d of the index of round %d is invalid", firstNumber+len(entries), h.Number)
		}
		entries = append(entries, IndexEntry{namespaces[record[0]], Reference{Round: id, Offset: int(offset), Length: length, Digest: Hash(record[9:])}})
	}
	return entries, nil
}

// ListIndexRecords is DecodeIndexRecords that tolerates invalid records. In a grouped index they get
// the zero Reference, so that each entry's position follows from the directory. Otherwise they are left out.
func (h *Header) ListIndexRecords(directory IndexDirectory, firstNumber int, records []byte) []IndexEntry {
	entries, err := h.DecodeIndexRecords(directory, firstNumber, records)
	for offset := 0; err != nil && offset < len(records); offset += IndexRecordBytes {
		entryNumber := firstNumber + offset/IndexRecordBytes
		valid, _ := h.DecodeIndexRecords(directory, entryNumber, records[offset:][:IndexRecordBytes])
		if valid == nil && directory.IsGrouped() {
			valid = []IndexEntry{{Namespace: directory.findNamespace(entryNumber)}}
		}
		entries = append(entries, valid...)
	}
	return entries
}

func (h *Header) decodeCompactIndex(index []byte) ([]IndexEntry, error) {
	if len(index) != h.IndexBytes {
		return nil, fmt.Errorf("the index of round %d has %d bytes, expected %d", h.Number, len(index), h.IndexBytes)
	}
	directory, err := h.DecodeIndexDirectory(index)
	if err != nil {
		return nil, err
	}
	return h.DecodeIndexRecords(directory, 0, index[directory.Directory.Length:])
}
