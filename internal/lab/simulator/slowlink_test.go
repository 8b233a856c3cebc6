package simulator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// At this scale a member's link has 1.04 Mbit/s. Partitioned members also learn
// the later variant of an equivocated round first.
func TestCombinedFaultsOnSlowLinksKeepThePromises(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	file, err := scenario.Load("../../../scenarios/combined-faults.toml")
	require.NoError(t, err)
	plan, err := file.Resolve(scenario.Overrides{Scale: 24})
	require.NoError(t, err)
	result, err := Run(t.Context(), plan, Options{WorkerCount: 1})
	require.NoError(t, err)
	require.Empty(t, result.Report.Violations)
}

// The household's upload keeps the queue of these 187 kbit/s full, and half of the member's packets are dropped.
func TestReadsAreAnsweredBehindAFullUplinkQueue(t *testing.T) {
	t.Parallel()
	result, err := RunText(t.Context(), `
scheme = "sha256"
members = 32
rounds = 4
scale = 8
preloaded_rounds = 2
full_custody = { count = 1 }
class = [{ name = "slow", share = 0.15, link = "slow" }]
clients = [{ protocol = "peer", count = 2, rate = 1 }]

[link.slow]
uplink_mbit = 1.5
downlink_mbit = 24
queue = "100ms"
cross_traffic = [{ kind = "tcp", direction = "up" }]
`)
	require.NoError(t, err)
	require.Empty(t, result.Report.Violations)
}
