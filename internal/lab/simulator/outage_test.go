package simulator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

func TestCustodyAfterPartitionsKeepsThePromises(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, name := range []string{
		"wiped-custody-count", "deposed-publisher-side", "unobtainable-round", "late-rounds-after-partition",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result, err := RunText(t.Context(), readScenario(t, name))
			require.NoError(t, err)
			require.Empty(t, result.Report.Violations)
		})
	}
}
