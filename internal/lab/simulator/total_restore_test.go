package simulator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// listDelaysOfTotalRestore uses preloaded rounds, with which all nodes start without a record on a chain that has rounds.
func listDelaysOfTotalRestore(t *testing.T, uplinkMbit float64) []string {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	return listDelays(t, resolvePlan(t, fmt.Sprintf(`
members = 256
rounds = 1
scale = 8
preloaded_rounds = 2
class = [{ name = "member", link = "dsl" }]
link.dsl = { uplink_mbit = %g, downlink_mbit = 25, queue = "300ms", jitter = "2ms", loss = 0.001 }
`, uplinkMbit)), HostLayout{})
}

func TestRestoreOfAllNodesOnSlowUplinksMissesNoDeadline(t *testing.T) {
	require.Empty(t, listDelaysOfTotalRestore(t, 4))
}

func TestRestoreOfAllNodesOnSlowerUplinksMissesNoDeadline(t *testing.T) {
	delays := listDelaysOfTotalRestore(t, 2.5)
	knownbug.ExpectFailure(t, "P262", func(t testing.TB) { require.Empty(t, delays) })
}
