package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func TestMeanRowCount(t *testing.T) {
	var sizes roundSizes
	addRounds := func(roundCount, rowCount int) float64 {
		for range roundCount {
			sizes.recordRound(sizes.newest+1, rowCount)
		}
		mean, _ := sizes.getMeanRowCount()
		return mean
	}
	require.Zero(t, addRounds(3, 0))
	require.InDelta(t, 48, addRounds(2, 48), 0, "a new network's empty rounds do not count")
	require.InDelta(t, 24, addRounds(2, 0), 0)
	require.InDelta(t, 8, addRounds(forecastRoundCount, 8), 0)
	sizes.recordRound(round.Number(4), 48)
	require.InDelta(t, 4, addRounds(forecastRoundCount/2, 0), 0, "a backfilled header replaces no newer one")
	addRounds(forecastRoundCount, 0)
	require.InDelta(t, 1, addRounds(1, forecastRoundCount), 0, "later empty rounds count")
}
