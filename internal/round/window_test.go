package round_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/round"
)

func TestLongerWindowDoesNotReachPrunedRounds(t *testing.T) {
	parameters := round.Parameters{RetentionRounds: 1000}
	require.EqualValues(t, 1, parameters.GetFirstRetainedRound(600))
	parameters.EarlierConfigurations = []round.Configuration{{RetentionRounds: 100, EndRound: 500}}
	for newest, expected := range map[round.Number]round.Number{510: 411, 600: 465, 2000: 1001} {
		require.Equal(t, expected, parameters.GetFirstRetainedRound(newest))
	}
}
