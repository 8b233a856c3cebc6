package checkpoint

import (
	"encoding/binary"
	"math"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// MaxSpanCount bounds the spans of an Index. A further one displaces the oldest.
	MaxSpanCount = 256
	// MaxSpanLevel bounds the depth of the index.
	MaxSpanLevel = 8
)

// Span is a node of the namespace index; see package summary. It describes the rounds from First to Last.
type Span struct {
	First, Last round.Number
	// Level is 0 for a single round, and otherwise above the levels of the summary's spans.
	Level uint8
	// Round counts, and is Last or a later round. The summary is the first SummaryBytes of its payload.
	Round round.ID
	// SummaryBytes is 0 at level 0, and if none of the rounds has an entry.
	SummaryBytes int
}

// GetSummaryExtent returns the position of the summary in the payload of s.Round.
func (s Span) GetSummaryExtent() round.Extent { return round.Extent{Length: s.SummaryBytes} }

// AppendSpans appends ascending spans that do not overlap. Each is five unsigned varints and the hash of Round:
// First minus the Last before it (or 0), Last minus First, the number of Round minus Last, Level and SummaryBytes.
func AppendSpans(encoded []byte, spans []Span) []byte {
	var previous round.Number
	for _, span := range spans {
		for _, field := range []uint64{span.First - previous, span.Last - span.First, span.Round.Number - span.Last, uint64(span.Level), uint64(span.SummaryBytes)} {
			encoded = binary.AppendUvarint(encoded, field)
		}
		encoded, previous = append(encoded, span.Round.Hash[:]...), span.Last
	}
	return encoded
}

// DecodeSpans is the inverse of AppendSpans. ok is false if encoded is not a result of it, or has over MaxSpanCount spans.
func DecodeSpans(encoded []byte) (spans []Span, ok bool) {
	var previous round.Number
	for input := cryptobyte.String(encoded); !input.Empty(); previous = spans[len(spans)-1].Last {
		var fields [5]uint64
		for index := range fields {
			value, size := binary.Uvarint(input)
			if size <= 0 || value > math.MaxInt64 || !input.Skip(size) {
				return nil, false
			}
			fields[index] = value
		}
		span := Span{First: previous + fields[0], Level: uint8(fields[3]), SummaryBytes: int(fields[4] % round.RowPayloadBytes)}
		span.Last = span.First + fields[1]
		span.Round.Number = span.Last + fields[2]
		isRangeValid := previous < span.First && max(span.First, span.Last, span.Round.Number) <= math.MaxInt64
		isRound := span.First == span.Round.Number && span.SummaryBytes == 0
		if !isRangeValid || span.Level > MaxSpanLevel || span.Level == 0 && !isRound || len(spans) == MaxSpanCount || !input.CopyBytes(span.Round.Hash[:]) {
			return nil, false
		}
		spans = append(spans, span)
	}
	return spans, slices.Equal(AppendSpans(nil, spans), encoded)
}

// Index is the section with the roots of the namespace index, in ascending order, encoded by AppendSpans.
// It states nothing about the rounds outside them, so dropping a span only makes lists slower.
// Package protocol/indexing describes how the voters check a new one.
type Index []Span

// AddSpan returns i with span in place of the spans that end at or after its start.
func (i Index) AddSpan(span Span) Index {
	kept := i.selectSpans(func(root Span) bool { return root.Last < span.First })
	return append(kept[max(0, len(kept)+1-MaxSpanCount):], span)
}

// DropBefore returns i without the spans that end before round first.
func (i Index) DropBefore(first round.Number) Index {
	return i.selectSpans(func(root Span) bool { return root.Last >= first })
}

func (i Index) truncate(last round.Number) Index {
	return i.selectSpans(func(root Span) bool { return root.Round.Number <= last })
}

func (i Index) selectSpans(isKept func(Span) bool) (kept Index) {
	for _, span := range i {
		if isKept(span) {
			kept = append(kept, span)
		}
	}
	return kept
}

func (i *Index) marshal(builder *cryptobyte.Builder) { builder.AddBytes(AppendSpans(nil, *i)) }

func (i *Index) unmarshal(input *cryptobyte.String) (ok bool) {
	*i, ok = DecodeSpans(*input)
	return ok && input.Skip(len(*input))
}
