package retention_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/longtest"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// preloadWindow returns a network whose stores are those of an earlier release, which has pruned prunedCount rounds.
func preloadWindow(t *testing.T, retentionRounds, prunedCount int) *scenario {
	network := protocoltest.NewNetwork(t, 4, 1, func(o *engine.Options) { o.Parameters.RetentionRounds = uint64(retentionRounds) })
	network.PreloadAll(prunedCount+retentionRounds, 0)
	for _, node := range network.Nodes {
		require.NoError(t, node.Store.PruneBefore(round.Number(prunedCount+1)))
	}
	return startScenario(t, network)
}

func TestUpgradedNetworkKeepsPruningAtTheSamePace(t *testing.T) {
	s := preloadWindow(t, 4*windowRounds, 5)
	s.signer.WaitForTerm()
	s.run(2 * time.Second)
	require.EqualValues(t, 6, s.signer.Checkpoint.Retention.Floor, "the first floor covers the pruned rounds")
	s.runRounds(2 * windowRounds)
	s.requirePruned(maxDelay, s.Nodes...)
}

func TestUpgradeWithFastClocksPrunesNothingEarly(t *testing.T) {
	s := preloadWindow(t, windowRounds, 0)
	s.setClocks(year)
	s.runRounds(windowRounds)
	s.requirePruned(maxDelay, s.Nodes...)
}

func TestUpgradeCountsBackdatedRoundsFromTheirStorage(t *testing.T) {
	s := preloadWindow(t, windowRounds, 0)
	for number := range s.releaseTimes {
		s.releaseTimes[number] = 0
	}
	for _, node := range s.Nodes {
		stored := fmt.Sprintf(`{"Steps":[{"First":1,"StoredAt":%q,"Uptime":0}]}`, engine.StartTime.Format(time.RFC3339))
		require.NoError(t, node.Store.WriteState("round-ages", []byte(stored)))
	}
	s.runRounds(2 * windowRounds)
	s.requirePruned(maxDelay, s.Nodes...)
}

func TestDefaultWindowIsExceededByLessThanAThirtieth(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	s := preloadWindow(t, 129_600, 100)
	for number := range s.releaseTimes {
		if number%64 != 1 {
			delete(s.releaseTimes, number)
		}
	}
	for s.Now() < s.window/20 {
		s.releaseRound(0)
		s.run(s.window / 1000)
	}
	s.requirePruned(s.window/30, s.Nodes...)
}
