package archive

import (
	"cmp"
	"math"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// endlessRound is the last round of the hole that follows all segments.
const endlessRound round.Number = math.MaxInt64 + 1

// roundRange includes both rounds. It is empty if first exceeds last.
type roundRange struct{ first, last round.Number }

func (r roundRange) isEmpty() bool { return r.first > r.last }

func containsRound(ranges []roundRange, number round.Number) bool {
	return slices.ContainsFunc(ranges, func(r roundRange) bool { return r.first <= number && number <= r.last })
}

// mergeRanges returns the rounds of ranges in ascending, separate ranges. It modifies its argument.
func mergeRanges(ranges []roundRange) (merged []roundRange) {
	ranges = slices.DeleteFunc(ranges, roundRange.isEmpty)
	slices.SortFunc(ranges, func(a, b roundRange) int { return cmp.Compare(a.first, b.first) })
	for _, next := range ranges {
		if last := len(merged) - 1; last >= 0 && next.first <= merged[last].last+1 {
			merged[last].last = max(merged[last].last, next.last)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// subtractRanges returns the rounds of whole that are in none of removed, in ascending order.
func subtractRanges(whole roundRange, removed ...[]roundRange) (rest []roundRange) {
	for _, next := range mergeRanges(slices.Concat(removed...)) {
		if next.first > whole.first {
			rest = append(rest, roundRange{whole.first, min(whole.last, next.first-1)})
		}
		whole.first = max(whole.first, next.last+1)
	}
	return slices.DeleteFunc(append(rest, whole), roundRange.isEmpty)
}

// removeRounds returns the rounds of ranges that are not in removed, in ascending order.
func removeRounds(ranges, removed []roundRange) []roundRange {
	all := roundRange{0, endlessRound}
	return subtractRanges(all, subtractRanges(all, ranges), removed)
}
