package witness

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/round"
)

func TestPollNeedsEveryWitnessOfEnoughColumnsToRecoverTheRound(t *testing.T) {
	var missing missingCounts
	var tooFew round.ColumnSet
	for column := range missing {
		missing[column] = 2
		if column < round.DataColumnCount-1 {
			tooFew.Add(column)
		}
	}
	enough := tooFew.Union(round.NewColumnSet(round.ColumnCount - 1))
	require.True(t, missing.addWitness(enough))
	require.True(t, missing.addWitness(tooFew))
	require.False(t, missing.addWitness(tooFew))
	require.False(t, missing.isSatisfied())
	require.True(t, missing.addWitness(enough))
	require.True(t, missing.isSatisfied())
}
