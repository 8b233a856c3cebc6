package checkpoint_test

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func TestRetentionHasOneEncoding(t *testing.T) {
	for _, test := range []struct {
		numbers []uint64
		isValid bool
	}{
		{[]uint64{1}, true},
		{[]uint64{0, 9, 9, 2}, true},
		{[]uint64{0}, false},
		{[]uint64{1, 9, 0}, false},
		{[]uint64{1, 2, 9}, false},
		{[]uint64{1, 1 << 63}, false},
	} {
		encoded := []byte{2, 0, 0, byte(8 * len(test.numbers))}
		for _, number := range test.numbers {
			encoded = binary.BigEndian.AppendUint64(encoded, number)
		}
		sections, err := checkpoint.DecodeSections(encoded)
		if require.Equal(t, test.isValid, err == nil, "%v", test.numbers); test.isValid {
			require.Equal(t, encoded, sections.EncodeSections())
		}
	}
}

func TestOnlyGapsBelowTheFloorCanBeDeleted(t *testing.T) {
	earlier := countRounds(1, 3, 5, 10*file.RetentionRounds)
	earlier.Retention.Floor = 3
	pruned := earlier.PruneGaps()
	require.EqualValues(t, 3, pruned.FirstRound)
	require.True(t, pruned.Extends(file.Parameters, earlier))
	require.True(t, earlier.Extends(file.Parameters, pruned), "the deletion may never have been committed")
	pruned.FirstRound, pruned.Gaps = 5, pruned.Gaps[1:]
	require.False(t, pruned.Extends(file.Parameters, earlier))
}

func TestTruncationKeepsTheLastRoundAboveTheFloor(t *testing.T) {
	contents := countRounds(1, 2, 3, 4)
	contents.Retention = checkpoint.Retention{Floor: 4, Marks: checkpoint.Marks{4, 3, 1}}
	require.Equal(t, checkpoint.Retention{Floor: 2, Marks: checkpoint.Marks{2, 2, 1}}, contents.Truncate(getID(2)).Retention)
}

func TestGapExpiresWithTheRoundThatClosesIt(t *testing.T) {
	for retentionRounds, graceRounds := range map[uint64]uint64{4: 4, 1000: 64, 129_600: 2025} {
		parameters, closing := round.Parameters{RetentionRounds: retentionRounds}, 20+graceRounds
		contents := checkpoint.Contents{Round: round.ID{Number: closing - 1}, Gaps: []checkpoint.Gap{{Previous: round.ID{Number: 9}, Last: 20}}}
		require.True(t, contents.IsInClosedGap(parameters, 10), "no floor is committed")
		require.EqualValues(t, 21, contents.GetNextFloor(parameters, 20))

		contents.Retention.Floor = 5
		require.False(t, contents.IsInClosedGap(parameters, 10))
		require.EqualValues(t, 10, contents.GetNextFloor(parameters, closing), "no proof decides the closing round")

		contents.Round.Number = closing
		for number, isClosed := range map[round.Number]bool{9: false, 10: true, 20: true, 21: false} {
			require.Equal(t, isClosed, contents.IsInClosedGap(parameters, number), "round %d", number)
		}
		for expirable, floor := range map[round.Number]round.Number{0: 5, 8: 9, 10: 10, closing - 1: 10, closing: closing + 1} {
			require.Equal(t, floor, contents.GetNextFloor(parameters, expirable), "expirable round %d", expirable)
		}
	}
}
