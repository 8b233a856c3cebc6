package simulator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
)

// At this scale a member's link has 1.04 Mbit/s. Partitioned members also learn
// the later variant of an equivocated round first.
func TestCombinedFaultsOnSlowLinksKeepThePromises(t *testing.T) {
	t.Parallel()
	file, err := scenario.Load("../../../scenarios/combined-faults.toml")
	require.NoError(t, err)
	plan, err := file.Resolve(scenario.Overrides{Scale: 24})
	require.NoError(t, err)
	result, err := Run(t.Context(), plan, Options{WorkerCount: 1})
	require.NoError(t, err)
	require.Empty(t, result.Report.Violations)
}
