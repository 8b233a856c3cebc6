package retention_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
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

// The first releases pruned by the node's own clock.
func TestMemberThatPrunedEarlyBeforeTheUpgradeStoresTheRoundsAgain(t *testing.T) {
	s := preloadWindow(t, 4*windowRounds, 0)
	member, header := s.Members[0], s.Headers[2*windowRounds]
	require.NoError(t, member.Store.PruneBefore(3*windowRounds))
	s.signer.WaitForTerm()
	s.Run(2 * interval)
	require.Equal(t, getOldestRound(s.Members[1]), member.Machine.Headers.GetFloorRound())
	_, err := member.Store.ReadHeader(header.ID)
	require.NoError(t, err)
}

func TestUpgradeWithFastClocksPrunesNothingEarly(t *testing.T) {
	s := preloadWindow(t, windowRounds, 0)
	s.setClocks(year)
	s.runRounds(windowRounds)
	s.requirePruned(maxDelay, s.Nodes...)
}

// getUpgradedMarks returns the marks of a voter that starts with a fast clock on the store of an earlier
// release. That holds roundCount rounds, all released just now, whose numbers differ by numberStep.
// The last one's header is postdated by lastReleaseOffset.
func getUpgradedMarks(t *testing.T, roundCount int, numberStep uint64, lastReleaseOffset time.Duration) checkpoint.Marks {
	s := newScenario(t)
	voter := s.Members[0]
	for index := range uint64(roundCount) {
		releasedAt := engine.StartTime
		if index == uint64(roundCount-1) {
			releasedAt = releasedAt.Add(lastReleaseOffset)
		}
		built, err := s.BuildRound(round.ID{Number: index * numberStep, Hash: round.Hash{byte(index)}}, 0, releasedAt)
		require.NoError(t, err)
		batch := built.GetBatch(round.ColumnSet{})
		batch.Verdict = &store.Verdict{AcceptedAt: engine.StartTime}
		require.NoError(t, voter.Store.Commit(batch))
	}
	voter.ClockOffset = year
	s.Run(time.Second)
	return s.requestMarks(voter)
}

func TestUpgradeWithAFastClockTakesNoSkippedNumbersForTime(t *testing.T) {
	marks := getUpgradedMarks(t, 3, windowRounds, year/2)
	require.Positive(t, marks[0])
	require.Zero(t, marks.GetExpirableRound())
}

func TestUpgradeWithAFastClockTakesNoBurstOfRoundsForTime(t *testing.T) {
	require.Zero(t, getUpgradedMarks(t, 2*windowRounds, 1, 0).GetExpirableRound())
}

func TestUpgradeWithAFastClockTakesNoPostdatedBurstForTime(t *testing.T) {
	marks := getUpgradedMarks(t, 2*windowRounds, 1, year/2)
	knownbug.ExpectFailure(t, "S53", func(t testing.TB) { require.Zero(t, marks.GetExpirableRound()) })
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
