package simulator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// With preloaded rounds, all nodes start without a record on a chain that has rounds.
func TestRestoreOfAllNodesOnSlowUplinksMissesNoDeadline(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	delays := listDelays(t, resolvePlan(t, `
members = 256
rounds = 1
scale = 8
preloaded_rounds = 2
class = [{ name = "member", link = "dsl" }]
link.dsl = { uplink_mbit = 4, downlink_mbit = 25, queue = "300ms", jitter = "2ms", loss = 0.001 }
`), HostLayout{})
	require.Empty(t, delays)
}
