package assignment

import "github.com/cobalt-relay/colonnade/internal/format/round"

// GetReleaseIndex returns how many chunks of a round leave the publisher before
// one chunk. The first half of that order makes every stripe recoverable. It takes
// complementary halves of the columns from consecutive stripes, so with two or more
// stripes no column is complete, and no member can accept, before that half has left.
func GetReleaseIndex(hash round.Hash, stripeCount, column, stripe int) int {
	// An odd multiplier permutes the columns.
	position := (column*int(hash[0]|1) + int(hash[1])) % round.ColumnCount
	half := (position/round.DataColumnCount + stripe) % 2
	return (half*stripeCount+stripe)*round.DataColumnCount + position%round.DataColumnCount
}
