package checkpoint_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func newSpan(first, last round.Number) checkpoint.Span {
	return checkpoint.Span{First: first, Last: last, Level: 1, Round: round.ID{Number: last + 2, Hash: round.Hash{1}}, SummaryBytes: 300}
}

func TestBaseDropsTheSpansWhoseSummaryItGivesUp(t *testing.T) {
	contents := checkpoint.Contents{Round: round.ID{Number: 300}, FirstRound: 1, FirstSealedRound: 1}
	contents.Index = checkpoint.Index{newSpan(1, 100), newSpan(101, 200)}
	require.Equal(t, contents.Index, contents.Truncate(round.ID{Number: 202}).Index)
	require.Equal(t, contents.Index[:1], contents.Truncate(round.ID{Number: 201}).Index)
}

func TestFullIndexDropsItsOldestSpan(t *testing.T) {
	var index checkpoint.Index
	for number := round.Number(1); number <= checkpoint.MaxSpanCount+1; number++ {
		index = index.AddSpan(newSpan(number, number))
	}
	require.Equal(t, newSpan(2, 2), index[0])
	decoded, err := checkpoint.DecodeSections(checkpoint.Sections{Index: index}.EncodeSections())
	require.NoError(t, err)
	require.Equal(t, index, decoded.Index)
}

func FuzzDecodeSpans(f *testing.F) {
	f.Add(checkpoint.AppendSpans(nil, []checkpoint.Span{newSpan(1, 100), {First: 200, Last: 200, Round: round.ID{Number: 200}}}))
	f.Add(checkpoint.AppendSpans(nil, []checkpoint.Span{newSpan(1, 100), newSpan(100, 200)}))
	f.Add(checkpoint.AppendSpans(nil, []checkpoint.Span{newSpan(1<<63-2, 1<<63-1)}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		spans, ok := checkpoint.DecodeSpans(encoded)
		var previous round.Number
		for _, span := range spans {
			require.True(t, !ok || previous < span.First && span.First <= span.Last && span.Last <= span.Round.Number && span.Round.Number < 1<<63)
			previous = span.Last
		}
	})
}
