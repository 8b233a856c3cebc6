// Package summary defines the namespace index, with which a reader skips the rounds that have no entry of its namespace.
//
// The index is a forest of checkpoint.Span, whose roots the checkpoint lists. An inner node is a summary: it divides its
// span into smaller ones, and says in which of them each namespace occurs. The leaves are the counted rounds that have
// an index of their own. A summary is the start of a later round's payload, and its parent names that round by its hash.
// So it is stored, verified and retained like published data, and the checkpoint commits to all of it.
//
// The index only saves work. A reader follows the headers through the rounds that no root covers, or whose summary it cannot read.
//
// A summary is encoded, with big-endian integers, as: the version (1 byte), the size of the spans (2), checkpoint.AppendSpans,
// the mask of the spans that may have any namespace, and for each Tag in ascending order the tag (4) and the mask of the spans
// that have it. A mask has as many bytes as the spans need, and its lowest bit is the first span's.
package summary

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sort"
	"unsafe"

	"golang.org/x/crypto/cryptobyte"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
)

const (
	// MaxSpanCount bounds the spans of a summary.
	MaxSpanCount = 32
	// maxTagCount keeps a summary at about half a row. One with more tags lists none, and selects all its spans.
	maxTagCount = 8192

	formatVersion = 1
	tagBytes      = 4
)

// Tag stands for a namespace. Two namespaces with one tag only cost each other needless reads.
type Tag uint32

// ComputeTag returns the first four bytes of the SHA-256 of namespace.
func ComputeTag(namespace string) Tag {
	digest := sha256.Sum256([]byte(namespace))
	return Tag(binary.BigEndian.Uint32(digest[:]))
}

// Contents describes the namespaces of the entries in a span.
type Contents struct {
	Tags []Tag
	// IsUnknown is set if the span may have other namespaces too.
	IsUnknown bool
}

// Encode returns the summary of 1 to MaxSpanCount ascending spans. contents has one element for each.
func Encode(spans []checkpoint.Span, contents []Contents) []byte {
	var unknown, occupied uint32
	masks := map[Tag]uint32{}
	for index, part := range contents {
		for _, tag := range part.Tags {
			masks[tag], occupied = masks[tag]|1<<index, occupied|1<<index
		}
		if part.IsUnknown {
			unknown |= 1 << index
		}
	}
	if len(masks) > maxTagCount {
		masks, unknown = nil, unknown|occupied
	}
	encodedSpans := checkpoint.AppendSpans(nil, spans)
	encoded := append(binary.BigEndian.AppendUint16([]byte{formatVersion}, uint16(len(encodedSpans))), encodedSpans...)
	appendMask := func(mask uint32) {
		encoded = append(encoded, binary.BigEndian.AppendUint32(nil, mask)[4-countMaskBytes(spans):]...)
	}
	appendMask(unknown)
	for _, tag := range slices.Sorted(maps.Keys(masks)) {
		encoded = binary.BigEndian.AppendUint32(encoded, uint32(tag))
		appendMask(masks[tag])
	}
	return encoded
}

func countMaskBytes(spans []checkpoint.Span) int { return (len(spans) + 7) / 8 }

func decodeInteger(encoded []byte) (value uint32) {
	for _, next := range encoded {
		value = value<<8 | uint32(next)
	}
	return value
}

// Summary is a decoded summary. It is immutable.
type Summary struct {
	// Spans is ascending. The summarized rounds outside them have no entry.
	Spans []checkpoint.Span

	unknown uint32
	// records has each tag with its mask.
	records []byte
}

// Decode parses encoded, the payload at the summary extent of parent, which it retains.
func Decode(parent checkpoint.Span, encoded []byte) (*Summary, error) {
	var version uint8
	var encodedSpans cryptobyte.String
	var unknown []byte
	input := cryptobyte.String(encoded)
	if !input.ReadUint8(&version) || version != formatVersion || !input.ReadUint16LengthPrefixed(&encodedSpans) {
		return nil, fmt.Errorf("round %d does not start with a summary of version %d", parent.Round.Number, formatVersion)
	}
	spans, ok := checkpoint.DecodeSpans(encodedSpans)
	isOutside := func(span checkpoint.Span) bool {
		return span.First < parent.First || span.Last > parent.Last || span.Level >= parent.Level || span.Round.Number >= parent.Round.Number
	}
	if !ok || len(spans) == 0 || len(spans) > MaxSpanCount || slices.ContainsFunc(spans, isOutside) || !input.ReadBytes(&unknown, countMaskBytes(spans)) {
		return nil, fmt.Errorf("the summary in round %d has invalid spans", parent.Round.Number)
	}
	s := &Summary{Spans: spans, unknown: decodeInteger(unknown), records: input}
	isSorted := len(s.records)%s.countRecordBytes() == 0
	for index := 1; isSorted && index < s.countTags(); index++ {
		isSorted = s.getTag(index-1) < s.getTag(index)
	}
	if !isSorted {
		return nil, fmt.Errorf("the tags of the summary in round %d are truncated or out of order", parent.Round.Number)
	}
	return s, nil
}

// CountBytes returns about the memory of s, which may be nil.
func (s *Summary) CountBytes() int {
	if s == nil {
		return 0
	}
	return cap(s.records) + 2*cap(s.Spans)*int(unsafe.Sizeof(checkpoint.Span{})) // The records retain the encoded spans.
}

func (s *Summary) countRecordBytes() int { return tagBytes + countMaskBytes(s.Spans) }
func (s *Summary) countTags() int        { return len(s.records) / s.countRecordBytes() }

func (s *Summary) getRecord(index int) []byte {
	return s.records[index*s.countRecordBytes():][:s.countRecordBytes()]
}

func (s *Summary) getTag(index int) Tag { return Tag(decodeInteger(s.getRecord(index)[:tagBytes])) }

// getMask returns the spans that may have an entry of the namespace with tag.
func (s *Summary) getMask(tag Tag) uint32 {
	if index := sort.Search(s.countTags(), func(index int) bool { return s.getTag(index) >= tag }); index < s.countTags() && s.getTag(index) == tag {
		return s.unknown | decodeInteger(s.getRecord(index)[tagBytes:])
	}
	return s.unknown
}

// Includes reports whether SelectSpans returns s.Spans[index] for every namespace of contents.
func (s *Summary) Includes(index int, contents Contents) bool {
	isOmitted := func(tag Tag) bool { return s.getMask(tag)>>index&1 == 0 }
	return s.unknown>>index&1 == 1 || !contents.IsUnknown && !slices.ContainsFunc(contents.Tags, isOmitted)
}

// SelectSpans returns the spans that may have an entry of the namespace with tag.
func (s *Summary) SelectSpans(tag Tag) (selected []checkpoint.Span) {
	mask := s.getMask(tag)
	for index, span := range s.Spans {
		if mask>>index&1 == 1 {
			selected = append(selected, span)
		}
	}
	return selected
}

// GetContents returns the contents of all spans together.
func (s *Summary) GetContents() Contents {
	contents := Contents{Tags: make([]Tag, s.countTags()), IsUnknown: s.unknown != 0}
	for index := range contents.Tags {
		contents.Tags[index] = s.getTag(index)
	}
	return contents
}
