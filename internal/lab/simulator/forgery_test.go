package simulator

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
)

func TestMembersThatSampleARoundWithAFalseSealStayPending(t *testing.T) {
	t.Parallel()
	plan := resolvePlan(t, `
members = 56
rounds = 2
scale = 8
scheme = "sha256"
release = [{ rounds = [1], behavior = "forge" }]
`)
	result, err := Run(t.Context(), plan, Options{})
	require.NoError(t, err)
	require.Empty(t, result.Report.Violations)
	recorded, forged := result.History, plan.Rounds[0].Number
	var misledCount int
	for _, sealed := range recorded.Seals {
		isSampling := func(other history.Transition) bool { return other.Node == sealed.Node && other.Round == forged }
		if sealed.Round == forged && sealed.Node != scenario.PublisherIndex && slices.ContainsFunc(recorded.Samplings, isSampling) {
			misledCount++
		}
	}
	require.Positive(t, misledCount)
	for _, acceptance := range recorded.Acceptances {
		require.NotEqual(t, forged, acceptance.Round, "node %d", acceptance.Node)
	}
}
