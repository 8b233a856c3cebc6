package round

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
)

const (
	// DefaultNamespace holds what is published with the operator's token.
	DefaultNamespace = "default"
	// ReservedNamespace holds the publishers' own records in an index of the first format, as its last
	// entry. CheckNamespace refuses it, so nobody else can publish into it or list it.
	ReservedNamespace = ".publisher"
	// VouchedRoundCount is the number of bits in Header.CertifiedAncestors.
	VouchedRoundCount = 64
)

// ErrInvalidNamespace is wrapped by every error of CheckNamespace.
var ErrInvalidNamespace = errors.New("invalid namespace")

var namespacePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// CheckNamespace returns nil if name can be a namespace.
func CheckNamespace(name string) error {
	if !namespacePattern.MatchString(name) {
		return fmt.Errorf("%w: name is %.80q, expected 1 to 64 ASCII letters, digits, '.', '_' or '-', starting with a letter or digit", ErrInvalidNamespace, name)
	}
	return nil
}

// IndexEntry describes a submission in the index of the round in which it ends.
// The index is part of the payload, so the header commits to all its entries.
//
// Publishers write the compact format of EncodeIndex. An index of the first format is its entries in payload
// order. Each is encoded as the length of the namespace (1 byte), the namespace, and the reference. If the
// submission also starts in the round, the reference's header hash is encoded as zero.
type IndexEntry struct {
	Namespace string
	Reference Reference
}

// AppendEncoding appends the entry to an index of the first format.
func (e IndexEntry) AppendEncoding(index []byte) []byte {
	return append(append(append(index, byte(len(e.Namespace))), e.Namespace...), e.Reference.Encode()...)
}

// GetIndexExtent returns the part of the payload that holds the index.
func (h *Header) GetIndexExtent() Extent { return Extent{Offset: h.DataBytes, Length: h.IndexBytes} }

// DecodeIndex parses the payload at GetIndexExtent, in any format. A namespace's entries are in payload order.
func (h *Header) DecodeIndex(index []byte) (entries []IndexEntry, err error) {
	if IsCompactIndex(index) {
		return h.decodeCompactIndex(index)
	}
	for len(index) > 0 {
		referenceOffset := 1 + int(index[0])
		if len(index) < referenceOffset+ReferenceBytes {
			return nil, fmt.Errorf("entry %d of the index of round %d is truncated", len(entries), h.Number)
		}
		reference, err := DecodeReference(index[referenceOffset : referenceOffset+ReferenceBytes])
		if err != nil || reference.Round.Number > h.Number {
			return nil, fmt.Errorf("entry %d of the index of round %d has an invalid reference", len(entries), h.Number)
		}
		if reference.Round.Number == h.Number {
			reference.Round = h.ID
		}
		entries = append(entries, IndexEntry{Namespace: string(index[1:referenceOffset]), Reference: reference})
		index = index[referenceOffset+ReferenceBytes:]
	}
	return entries, nil
}

// ListIndexEntries returns the entries of an index that lists have, which is the same for all readers whatever the publisher has signed.
// Those are the valid records of a compact index with a valid directory, or all entries of a valid index of the first format.
func (h *Header) ListIndexEntries(index []byte) []IndexEntry {
	return slices.DeleteFunc(h.ListAllIndexRecords(index), func(entry IndexEntry) bool { return entry.Reference.IsZero() })
}

// ListAllIndexRecords is ListIndexEntries that also has the invalid records of a grouped index, as in ListIndexRecords.
func (h *Header) ListAllIndexRecords(index []byte) []IndexEntry {
	if !IsCompactIndex(index) {
		entries, _ := h.DecodeIndex(index)
		return entries
	}
	directory, err := h.DecodeIndexDirectory(index)
	if err != nil || len(index) != h.IndexBytes {
		return nil
	}
	return h.ListIndexRecords(directory, 0, index[directory.Directory.Length:])
}
