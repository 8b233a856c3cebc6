package publishing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

// Members need 5 ms for each event. That suffices for a round every 4 s, but not for ten empty rounds a second.
func TestSubmissionIsAcknowledgedWhileMembersLackCPUTime(t *testing.T) {
	t.Parallel()
	publishUnderLoad := func(interval time.Duration) (isAcknowledged bool, undecidedCount uint64) {
		network := protocoltest.NewNetwork(t, 8, 1, func(options *engine.Options) { options.Parameters.Interval = interval })
		network.Run(time.Millisecond)
		h := newHost(t, network, network.Publisher)
		h.waitForTerm()
		h.waitForAcknowledgement()
		for _, member := range network.Members {
			member.Costs.Step = 5 * time.Millisecond
		}
		network.Run(10 * time.Second)
		reference := h.startSubmission(2)
		isAcknowledged = network.RunUntil(20*time.Second, func() bool { return reference.Length > 0 })
		return isAcknowledged, h.Machine.GetChainHeight() - h.committed.Round.Number
	}
	isAcknowledged, _ := publishUnderLoad(4 * time.Second)
	require.True(t, isAcknowledged)
	isAcknowledged, undecidedCount := publishUnderLoad(100 * time.Millisecond)
	knownbug.ExpectFailure(t, "H710", func(t testing.TB) {
		require.True(t, isAcknowledged, "no acknowledgement in 20 s, and %d undecided rounds", undecidedCount)
	})
}
