package checkpoint_test

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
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
