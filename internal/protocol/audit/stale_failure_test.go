package audit_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// In a large cold start, the voters are too busy to answer many dials.
func TestOneFailedDialToEachOfManyVotersIsNoLastingRisk(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	network := protocoltest.NewNetwork(t, 240, 4)
	network.RunRounds(1, 0)
	observer, failedCount := network.Members[0], 0
	for _, member := range network.Members[1:] {
		if id := member.Machine.Config.NodeID; observer.Machine.Peers.Get(id) == nil {
			observer.Inject(core.DialFailed{Peer: id})
			failedCount++
		}
	}
	require.Greater(t, failedCount, 100)
	network.Run(time.Second)
	require.Contains(t, listProblemCodes(observer), health.QuorumAtRisk.Code)
	network.RunRounds(2, 0)
	require.NotContains(t, listProblemCodes(observer), health.QuorumAtRisk.Code)
}
