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
	const rounds = "members = 24\nrounds = 3\npreloaded_rounds = 16\nwarm_up = \"60s\"\n"
	hosts := HostLayout{Count: 4, DedicatedCount: 3, ComputerOptions: netmodel.ComputerOptions{CoreCount: 1, Slowdown: 4}}
	require.Empty(t, listDelays(t, resolvePlan(t, rounds), hosts))
	expectDelays(t, "P707", listDelays(t, resolvePlan(t, rounds+`event = [{ action = "wipe_disk", round = 1, offset = "6s", count = 6 }]`), hosts))
}
