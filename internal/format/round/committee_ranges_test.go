package round_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func TestAppendKeepsEveryStatementOfCommitteeRanges(t *testing.T) {
	first, second := round.Hash{1}, round.Hash{2}
	known := round.CommitteeRanges{{first, 3, 5}}
	extended := known.Append(round.CommitteeRanges{{second, 1, 4}, {first, 1, 6}, {second, 2, 8}, {second, 10, 11}}...)
	require.Equal(t, round.CommitteeRanges{{first, 3, 6}, {second, 7, 8}, {second, 10, 11}}, extended)
	require.Equal(t, round.CommitteeRanges{{first, 3, 5}}, known)
	require.Equal(t, round.CommitteeRanges{{first, 6, 6}, {second, 7, 8}}, extended.Clip(6, 9))
	for number, expected := range map[round.Number]round.Hash{2: {}, 3: first, 6: first, 7: second, 9: {}, 11: second, 12: {}} {
		committee, isFound := extended.FindCommittee(number)
		require.Equal(t, expected, committee, number)
		require.Equal(t, expected != round.Hash{}, isFound, number)
	}
}

func TestCommitteeRangesHaveOneEncoding(t *testing.T) {
	first, second := round.Hash{1}, round.Hash{2}
	valid := round.CommitteeRanges{{first, 1, 1}, {second, 2, 5}, {second, 7, 9}}
	decoded, err := round.DecodeCommitteeRanges(valid.Encode())
	require.NoError(t, err)
	require.Equal(t, valid, decoded)
	for name, encoded := range map[string][]byte{
		"truncated":   valid.Encode()[1:],
		"round 0":     round.CommitteeRanges{{first, 0, 1}}.Encode(),
		"empty":       round.CommitteeRanges{{first, 2, 1}}.Encode(),
		"overflowing": round.CommitteeRanges{{first, 2, 1 << 63}}.Encode(),
		"overlapping": round.CommitteeRanges{{first, 1, 2}, {second, 2, 3}}.Encode(),
		"adjacent":    round.CommitteeRanges{{first, 1, 2}, {first, 3, 3}}.Encode(),
	} {
		_, err := round.DecodeCommitteeRanges(encoded)
		require.Error(t, err, name)
	}
}
