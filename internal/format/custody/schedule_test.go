package custody

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const window = 12

var parameters = round.Parameters{Interval: time.Second, RetentionRounds: window}

func TestRiseAppliesToAllRoundsAndFallToLaterOnes(t *testing.T) {
	history := NewHistory(64).Lower(100, 32).Lower(200, 8)
	require.Equal(t, History{{0, 64}, {100, 32}, {200, 16}}, history.Raise(16))
	require.Equal(t, History{{0, 64}, {100, 32}}, history.Raise(32))
	require.Equal(t, NewHistory(128), history.Raise(128))
	require.Equal(t, History{{0, 64}, {100, 40}, {150, 32}, {200, 9}}, history.Merge(History{{0, 40}, {150, 9}}))
}

func TestValidateRejectsBrokenHistories(t *testing.T) {
	for _, history := range []History{nil, {{1, 8}}, {{0, 7}}, {{0, 129}}, {{0, 8}, {5, 9}}, {{0, 9}, {0, 8}}, {{0, 9}, {5, 9}}} {
		require.Error(t, history.Validate(), "%v", history)
	}
}

func TestFastRoundsDoNotShortenAHold(t *testing.T) {
	schedule := Schedule{}.Require(32).Require(8)
	for number := range round.Number(1000) {
		schedule = schedule.Advance(parameters, number+1, number, time.Unix(0, int64(number)))
	}
	require.Equal(t, NewHistory(32), schedule.History)
}

func TestHoldEndsByTheFloorWhateverTheNumberOfRounds(t *testing.T) {
	held, later := Schedule{}.Require(32).Require(8).Advance(parameters, 100, 90, time.Unix(0, 0)), time.Unix(1000, 0)
	require.Equal(t, NewHistory(32), held.Advance(parameters, 100+10*window, 100, later).History)
	require.Equal(t, History{{0, 32}, {104, 8}}, held.Advance(parameters, 102, 101, later).History)
}

func TestRewindMovesFallsAndHoldsToTheReusedNumbers(t *testing.T) {
	schedule := Schedule{History: History{{0, 100}, {3, 64}, {150, 48}, {195, 32}}, RequiredCount: 8, Holds: []Hold{{GroupCount: 32, StartRound: 200}}}
	require.True(t, schedule.Rewind(200).Equal(schedule))
	expected := Schedule{History: History{{0, 100}, {3, 64}, {7, 32}}, RequiredCount: 8, Holds: []Hold{{GroupCount: 32, StartRound: 5}}}
	require.Equal(t, expected, schedule.Rewind(5))
}

// TestScheduleKeepsTheCustodyPromise compares random sequences of changes, lost
// state and clock errors with the counts that were required and advertised.
func TestScheduleKeepsTheCustodyPromise(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		hasFaults := seed%2 == 1
		schedule := Schedule{}.Require(MinGroupCount)
		var required, advertised []int
		var clockError time.Duration
		for number := round.Number(1); number <= 150; number++ {
			highest := schedule.RequiredCount
			for random.IntN(8) == 0 {
				schedule = schedule.Require(MinGroupCount + random.IntN(round.ColumnCount-MinGroupCount+1))
				highest = max(highest, schedule.RequiredCount)
			}
			if hasFaults && random.IntN(30) == 0 {
				schedule = Schedule{}.Require(schedule.RequiredCount).Restore(schedule.History)
			}
			if hasFaults && random.IntN(10) == 0 {
				clockError = time.Duration(random.IntN(2000)-1000) * time.Hour
			}
			schedule = schedule.Advance(parameters, number, max(number, window)-window+1, time.Unix(int64(number), 0).Add(clockError))
			require.NoError(t, schedule.History.Validate(), "seed %d", seed)

			required, advertised = append(required, highest), append(advertised, 0)
			for index, previous := range advertised {
				advertised[index] = schedule.History.GetCount(round.Number(index + 1))
				if advertised[index] < previous {
					t.Fatalf("seed %d: the count of round %d fell from %d to %d", seed, index+1, previous, advertised[index])
				}
			}
			count := schedule.History.GetCount(number)
			require.GreaterOrEqual(t, count, slices.Max(required[max(0, len(required)-1-window):]), "seed %d", seed)
			if !hasFaults {
				require.LessOrEqual(t, count, slices.Max(required[max(0, len(required)-window-fallDelayRounds):]), "seed %d", seed)
			}
		}
	}
}
