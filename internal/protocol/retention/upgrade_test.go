package retention_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// storageStep is an element of the storage times of earlier releases. Only 0.5.0 sets Uptime.
type storageStep struct {
	First    round.Number
	StoredAt time.Time
	Uptime   time.Duration `json:",omitempty"`
}

func writeStorageTimes(t *testing.T, node *engine.Node, uptime time.Duration, steps ...storageStep) {
	encoded, err := json.Marshal(map[string]any{"Steps": steps, "Uptime": uptime})
	require.NoError(t, err)
	require.NoError(t, node.Store.WriteState("round-ages", encoded))
}

// preloadWindow returns a network whose stores are those of release 0.5.0, which has pruned prunedCount rounds.
func preloadWindow(t *testing.T, retentionRounds, prunedCount int) *scenario {
	network := protocoltest.NewNetwork(t, 4, 1, func(o *engine.Options) { o.Parameters.RetentionRounds = uint64(retentionRounds) })
	network.PreloadAll(prunedCount+retentionRounds, 0)
	var steps []storageStep
	startedAt := network.Headers[0].ReleasedAt
	for index := 0; index < len(network.Headers); index += max(1, retentionRounds/256) {
		header := network.Headers[index]
		steps = append(steps, storageStep{header.Number, header.ReleasedAt, header.ReleasedAt.Sub(startedAt)})
	}
	for _, node := range network.Nodes {
		writeStorageTimes(t, node, engine.StartTime.Sub(startedAt), steps...)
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

// preloadLaggingVoters returns an upgraded network of 5 voters, of which one is still down. Most have pruned 5 rounds
// if prunerCount is 2 or more. The other running ones were down for a window before the upgrade.
func preloadLaggingVoters(t *testing.T, prunerCount int, storedCount int) *scenario {
	network := protocoltest.NewNetwork(t, 4, 1, func(o *engine.Options) { o.Parameters.RetentionRounds = 2 * windowRounds })
	network.PreloadAll(storedCount, 0)
	for _, node := range append([]*engine.Node{network.Publisher}, network.Members[:prunerCount]...) {
		require.NoError(t, node.Store.PruneBefore(6))
	}
	network.Members[3].Kill()
	s := startScenario(t, network)
	s.signer.WaitForTerm()
	return s
}

func TestFirstFloorCoversTheRoundsThatMostVotersHavePruned(t *testing.T) {
	s := preloadLaggingVoters(t, 2, 2*windowRounds+5)
	require.True(t, s.RunUntil(4*interval, func() bool { return s.signer.Checkpoint.Retention.Floor > 0 }))
	require.EqualValues(t, 6, s.signer.Checkpoint.Retention.Floor)
}

func TestFirstFloorKeepsRoundsThatWerePrunedEarlyOrByFewVoters(t *testing.T) {
	for prunerCount, storedCount := range map[int]int{1: 2*windowRounds + 5, 2: windowRounds} {
		s := preloadLaggingVoters(t, prunerCount, storedCount)
		require.True(t, s.RunUntil(8*interval, func() bool { return s.signer.Checkpoint.Retention.Floor > 0 }))
		require.EqualValues(t, 1, s.signer.Checkpoint.Retention.Floor)
	}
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
// release. That holds roundCount rounds, all released half a window ago, whose numbers differ by numberStep.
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
	writeStorageTimes(t, voter, window, storageStep{1, engine.StartTime, window / 2})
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
	require.Zero(t, getUpgradedMarks(t, 2*windowRounds, 1, year/2).GetExpirableRound())
}

func TestUpgradeWithoutUptimesKeepsTheStoredRoundsForAWindow(t *testing.T) {
	s := preloadWindow(t, windowRounds, 0)
	for number := range s.releaseTimes {
		s.releaseTimes[number] = 0
	}
	for _, node := range s.Nodes {
		writeStorageTimes(t, node, 0, storageStep{First: windowRounds, StoredAt: engine.StartTime.Add(-year)})
	}
	s.runRounds(2 * windowRounds)
	s.requirePruned(maxDelay, s.Nodes...)
}

// The voters stayed up, and may have stored the rounds after a step only just now.
func TestUpgradeDatesNoRoundByTheStepOfAnEarlierOne(t *testing.T) {
	s := preloadWindow(t, windowRounds, 0)
	writeStorageTimes(t, s.Members[0], 2*window, storageStep{First: 3, StoredAt: engine.StartTime.Add(-2 * window)})
	s.Run(time.Second)
	marks := s.requestMarks(s.Members[0])
	require.EqualValues(t, 3, marks.GetExpirableRound())
	require.EqualValues(t, 3, marks[checkpoint.MarkCount/4])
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
