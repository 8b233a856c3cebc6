package membership_test

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
)

// newDirectoryOfCounts returns a directory whose member i has groupCounts[i] columns, or no record if that is 0.
func newDirectoryOfCounts(groupCounts []int) *membership.Directory {
	var records []*membership.Record
	for index, count := range groupCounts {
		if count > 0 {
			records = append(records, membership.NewRecord(binary.BigEndian.AppendUint32(make([]byte, 28), uint32(index)), nil, 0, custody.NewHistory(count)))
		}
	}
	return membership.NewDirectory(records)
}

func TestCustodySketchShowsExactlyTheUnknownRisesOrNothing(t *testing.T) {
	random, completeCounts := rand.New(rand.NewPCG(1, 2)), map[int]int{}
	const trialCount = 10
	for _, changeCount := range []int{0, 1, 12, 150, 200} {
		size := membership.SmallSketch
		if changeCount == 200 {
			size = membership.LargeSketch
		}
		for range trialCount {
			ownCounts, otherCounts := slices.Repeat([]int{8}, 200), slices.Repeat([]int{8}, 200)
			var expected, actual []int
			for _, index := range random.Perm(len(ownCounts))[:changeCount] {
				ownCounts[index], otherCounts[index] = 16*random.IntN(9), 16*random.IntN(9)
				if rise := otherCounts[index] - ownCounts[index]; rise > 0 {
					expected = append(expected, rise)
				}
			}
			own, other := newDirectoryOfCounts(ownCounts), newDirectoryOfCounts(otherCounts)
			_, isEqual := own.ListUnknownCustody(other.GetCustodyDigest(), nil)
			require.Equal(t, slices.Equal(ownCounts, otherCounts), isEqual)
			unknown, isComplete := own.ListUnknownCustody(other.GetCustodyDigest(), other.GetCustodySketch(size))
			for _, entry := range unknown {
				actual = append(actual, own.CountUnknownColumns(entry))
			}
			if isComplete {
				completeCounts[changeCount]++
				require.ElementsMatch(t, expected, actual)
			}
		}
	}
	require.Equal(t, map[int]int{0: trialCount, 1: trialCount, 12: trialCount, 200: trialCount}, completeCounts)
}

// An entry that is in only one of its three cells would be removed and added again without end.
func TestForgedCustodySketchShowsNothing(t *testing.T) {
	forged := newDirectoryOfCounts([]int{8}).GetCustodySketch(membership.SmallSketch)
	clear(forged[len(forged)/3:])
	_, isComplete := newDirectoryOfCounts(nil).ListUnknownCustody(1, forged)
	require.False(t, isComplete)
}
