package round

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// A compact index has a directory, and then one record for each entry, in payload order. All
// records have the same size, so the directory and one record prove an entry. Integers are big-endian.
//
//	directory:    00, 02, the directory's size (2), the size of the metadata that ends the round's data (4),
//	              the namespace count (1), each namespace after its length (1), and continuations
//	continuation: the round number (8), header hash (32), offset (4) and length (8) of an entry that starts in an earlier round
//	record:       the number of the namespace (1), offset (4), length (4) and digest (32)
//
// A record with length 0 has the number of its continuation in place of the offset.
// No index of the first format starts with 00, which would be an empty namespace.
const (
	// IndexPrefixBytes is the size of a directory without namespaces and continuations.
	IndexPrefixBytes = 9
	// IndexRecordBytes is what each entry adds to a compact index.
	IndexRecordBytes = 1 + 4 + 4 + 32
	// ContinuationBytes is what an entry adds besides, if it starts in an earlier round.
	ContinuationBytes = 8 + 32 + 4 + 8

	compactIndexVersion = 2
)

// IsCompactIndex reports whether start, the first bytes of an index, has the compact format.
func IsCompactIndex(start []byte) bool { return len(start) > 0 && start[0] == 0 }

// EncodeIndex returns the compact index of round number. entries may have up to 255 namespaces.
func EncodeIndex(number Number, entries []IndexEntry, metadataBytes int) []byte {
	var namespaces []string
	var continuations []byte
	records := make([]byte, 0, len(entries)*IndexRecordBytes)
	for _, entry := range entries {
		namespaceIndex := slices.Index(namespaces, entry.Namespace)
		if namespaceIndex < 0 {
			namespaceIndex, namespaces = len(namespaces), append(namespaces, entry.Namespace)
		}
		reference := entry.Reference
		offset, length := reference.Offset, reference.Length
		if reference.Round.Number < number {
			offset, length = len(continuations)/ContinuationBytes, 0
			continuations = append(binary.BigEndian.AppendUint64(continuations, reference.Round.Number), reference.Round.Hash[:]...)
			continuations = binary.BigEndian.AppendUint32(continuations, uint32(reference.Offset))
			continuations = binary.BigEndian.AppendUint64(continuations, uint64(reference.Length))
		}
		records = binary.BigEndian.AppendUint32(append(records, byte(namespaceIndex)), uint32(offset))
		records = append(binary.BigEndian.AppendUint32(records, uint32(length)), reference.Digest[:]...)
	}
	directory := append(binary.BigEndian.AppendUint32([]byte{0, compactIndexVersion, 0, 0}, uint32(metadataBytes)), byte(len(namespaces)))
	for _, namespace := range namespaces {
		directory = append(append(directory, byte(len(namespace))), namespace...)
	}
	binary.BigEndian.PutUint16(directory[2:], uint16(len(directory)+len(continuations)))
	return slices.Concat(directory, continuations, records)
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
	if len(start) < IndexPrefixBytes || !IsCompactIndex(start) || start[1] != compactIndexVersion {
		return IndexLayout{}, fmt.Errorf("the index of round %d is not of version %d", h.Number, compactIndexVersion)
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

// DecodeIndexRecords parses the payload at IndexLayout.Directory, and any whole records of h's index.
func (h *Header) DecodeIndexRecords(directory, records []byte) ([]IndexEntry, error) {
	namespaces, continuations := make([]string, directory[IndexPrefixBytes-1]), directory[IndexPrefixBytes:]
	for index := range namespaces {
		if len(continuations) == 0 || len(continuations) <= int(continuations[0]) {
			return nil, fmt.Errorf("namespace %d of the index of round %d is truncated", index, h.Number)
		}
		end := 1 + int(continuations[0])
		namespaces[index], continuations = string(continuations[1:end]), continuations[end:]
	}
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
		if int(record[0]) >= len(namespaces) || length <= 0 || offset > RowCountLimit*RowPayloadBytes || !isRoundValid {
			return nil, fmt.Errorf("entry %d of the index of round %d is invalid", len(entries), h.Number)
		}
		entries = append(entries, IndexEntry{namespaces[record[0]], Reference{Round: id, Offset: int(offset), Length: length, Digest: Hash(record[9:])}})
	}
	return entries, nil
}

func (h *Header) decodeCompactIndex(index []byte) ([]IndexEntry, error) {
	if len(index) != h.IndexBytes {
		return nil, fmt.Errorf("the index of round %d has %d bytes, expected %d", h.Number, len(index), h.IndexBytes)
	}
	layout, err := h.DecodeIndexLayout(index)
	if err != nil {
		return nil, err
	}
	return h.DecodeIndexRecords(index[:layout.Directory.Length], index[layout.Directory.Length:])
}
