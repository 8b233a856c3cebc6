package summary

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

var parent = checkpoint.Span{First: 1, Last: MaxSpanCount, Level: 1, Round: round.ID{Number: 40}}

func listRounds(count int) (spans []checkpoint.Span) {
	for number := round.Number(1); len(spans) < count; number++ {
		spans = append(spans, checkpoint.Span{First: number, Last: number, Round: round.ID{Number: number, Hash: round.Hash{byte(number)}}})
	}
	return spans
}

func TestEncodingIsStable(t *testing.T) {
	require.EqualValues(t, 0xba7816bf, ComputeTag("abc"))
	encoded := Encode(listRounds(2), []Contents{{Tags: []Tag{7, 0x01020304}}, {Tags: []Tag{7}, IsUnknown: true}})
	require.Equal(t, []byte{1, 0, 74, 1, 0, 0, 0, 0, 1}, encoded[:9])
	require.Equal(t, []byte{2, 0, 0, 0, 7, 3, 1, 2, 3, 4, 1}, encoded[3+74:])
}

func TestSummaryOfManyNamespacesFitsARowAndOmitsNone(t *testing.T) {
	for _, tagCount := range []int{maxTagCount, maxTagCount + 1} {
		spans, contents := listRounds(MaxSpanCount), make([]Contents, MaxSpanCount)
		for tag := range tagCount {
			contents[tag%MaxSpanCount].Tags = append(contents[tag%MaxSpanCount].Tags, Tag(tag))
		}
		encoded := Encode(spans, contents)
		require.Less(t, len(encoded), round.RowPayloadBytes*2/3)
		decoded, err := Decode(parent, encoded)
		require.NoError(t, err)
		require.Equal(t, tagCount > maxTagCount, decoded.GetContents().IsUnknown)
		for tag := range tagCount {
			expected := spans
			if tagCount <= maxTagCount {
				expected = spans[tag%MaxSpanCount:][:1]
			}
			require.Equal(t, expected, decoded.SelectSpans(Tag(tag)))
		}
	}
}

func TestInvalidSummaryIsRefused(t *testing.T) {
	valid := Encode(listRounds(1), []Contents{{Tags: []Tag{1, 2}}})
	for name, encoded := range map[string][]byte{
		"truncated":      valid[:len(valid)-1],
		"unsorted":       append(valid[:len(valid):len(valid)], 0, 0, 0, 2, 1),
		"beyond parent":  Encode([]checkpoint.Span{{First: 33, Last: 33, Round: round.ID{Number: 33}}}, make([]Contents, 1)),
		"parent's level": Encode([]checkpoint.Span{{First: 1, Last: 2, Level: 1, Round: round.ID{Number: 2}}}, make([]Contents, 1)),
		"later version":  append([]byte{formatVersion + 1}, valid[1:]...),
	} {
		_, err := Decode(parent, encoded)
		require.Error(t, err, name)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(Encode(listRounds(9), []Contents{8: {Tags: []Tag{1, 2}}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := Decode(parent, encoded); err == nil {
			for _, tag := range decoded.GetContents().Tags {
				require.Subset(t, decoded.Spans, decoded.SelectSpans(tag))
			}
		}
	})
}
