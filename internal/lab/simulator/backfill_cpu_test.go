package simulator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/lab/simulator/netmodel"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// The members share one core that their rounds keep busy.
func TestBackfillOnBusyCoresMissesNoDeadline(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const source = `
members = 24
rounds = 3
preloaded_rounds = 16
warm_up = "60s"
event = [{ action = "wipe_disk", round = 1, offset = "6s", count = 6 }]`
	require.Empty(t, listDelays(t, resolvePlan(t, source), HostLayout{}))
	hosts := HostLayout{Count: 4, DedicatedCount: 3, ComputerOptions: netmodel.ComputerOptions{CoreCount: 1, Slowdown: 4}}
	expectDelays(t, "P707", listDelays(t, resolvePlan(t, source), hosts))
}
