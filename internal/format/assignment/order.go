package assignment

import "github.com/cobalt-relay/colonnade/internal/format/round"

// getWave returns how many chunks of a column leave the publisher before that of stripe.
// The lower half of the columns sends its even stripes first, and the upper half its odd ones.
func getWave(stripeCount, column, stripe int) int {
	firstParity := column / round.DataColumnCount
	if stripe%2 == firstParity {
		return stripe / 2
	}
	return (stripeCount+1-firstParity)/2 + stripe/2
}

// GetReleaseIndex returns how many chunks of columns leave the publisher before the chunk of
// column and stripe. A round leaves in waves, each with one chunk of every column.
//
// The first half of a round makes every stripe recoverable. It takes complementary
// halves of the columns from consecutive stripes, so with two or more stripes no
// column is complete, and no member can accept, before that half has left.
// The order is the same in every round, so the plan of the trees can follow it.
func GetReleaseIndex(columns round.ColumnSet, stripeCount, column, stripe int) int {
	return getWave(stripeCount, column, stripe)*columns.Len() + columns.CountBelow(column)
}

// getWave returns the wave of the tree's chunk in a round of LaneCount stripes.
func (t Tree) getWave() int { return getWave(LaneCount, t.GetColumn(), int(t)%LaneCount) }

// GetReleaseShare returns the share of the trees whose first chunk precedes that of t.
func (t Tree) GetReleaseShare() float64 {
	return float64(t.getWave()*round.ColumnCount+t.GetColumn()) / TreeCount
}
