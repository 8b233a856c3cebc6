package checkpoint_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

// Each restart of a publisher in a crash loop gives up one round.
func TestRoundAfterManyUnexpiredGapsCountsAtOnce(t *testing.T) {
	parameters := round.Parameters{RetentionRounds: 129_600}
	contents := checkpoint.Contents{FirstRound: 1}
	contents.Retention.Floor = 1
	for len(contents.Gaps) < checkpoint.MaxGapCount/2 {
		number := contents.Round.Number + 2
		require.True(t, contents.CanAddRound(parameters, number))
		contents = contents.AddRound(round.ID{Number: number})
	}
	delayedRoundCount := round.Number(0)
	for delayedRoundCount < parameters.RetentionRounds && !contents.CanAddRound(parameters, contents.Round.Number+2+delayedRoundCount) {
		delayedRoundCount++
	}
	knownbug.ExpectFailure(t, "H723", func(t testing.TB) { require.Zero(t, delayedRoundCount) })
}

// The rounds of this history span 16 minutes, so a retry can still ask for the durability of each.
func TestDurabilityOfARecentRoundSurvivesManyChanges(t *testing.T) {
	require.True(t, addRounds("FF"+strings.Repeat("RF", 4)).IsFull(2, 2))
	isFull := addRounds("FF"+strings.Repeat("RF", 40)).IsFull(2, 2)
	knownbug.ExpectFailure(t, "P724", func(t testing.TB) { require.True(t, isFull, "round 2 had full durability") })
}
