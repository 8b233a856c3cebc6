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

func TestVotersRefuseANewSpanOverOldRounds(t *testing.T) {
	const last = checkpoint.MaxSpanAge + 101
	old, recent := newSpan(1, 100), newSpan(101, 200)
	earlier := checkpoint.Contents{Round: round.ID{Number: last}, FirstRound: 1, FirstSealedRound: 1}
	earlier.Index = checkpoint.Index{old, recent}
	emptied := old
	emptied.SummaryBytes = 0
	for name, test := range map[string]struct {
		index     checkpoint.Index
		isAllowed bool
	}{
		"unchanged":          {earlier.Index, true},
		"dropped":            {nil, true},
		"recent merge":       {earlier.Index.AddSpan(newSpan(101, 300)), true},
		"old merge":          {earlier.Index.AddSpan(newSpan(1, 300)), false},
		"changed":            {checkpoint.Index{emptied, recent}, false},
		"in a future round":  {earlier.Index.AddSpan(newSpan(201, last)), false},
		"one round too long": {checkpoint.Index{newSpan(100, 200)}, false},
	} {
		next := earlier.AddRound(round.ID{Number: last + 1})
		next.Index = test.index
		require.Equal(t, test.isAllowed, next.Extends(round.Parameters{}, earlier), name)
	}
	require.Equal(t, checkpoint.Index{old}, earlier.Truncate(round.ID{Number: 201}).Index, "the summary of the second span is in round 202")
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
