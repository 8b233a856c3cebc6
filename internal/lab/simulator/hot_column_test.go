package simulator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

func TestCrowdThatArrivesWithARoundDoesNotDelayItsCustodians(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	file := loadLinkScenario(t, "hot-column")
	file.RoundCount = 1
	result, err := Run(t.Context(), resolveFile(t, file, scenario.Overrides{}), Options{WorkerCount: 1})
	require.NoError(t, err)
	require.Zero(t, result.Report.NotAcceptedCount)
	knownbug.ExpectFailure(t, "P726", func(t testing.TB) { require.Less(t, float64(result.Report.WorstRoundP99Seconds), 1.5) })
}
