package retention

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// A round's number is the time at which it was decided. Each node replaces the last after a window.
func TestMarksNeverOverstateAnAgeAcrossGenerationsOfNodes(t *testing.T) {
	for _, window := range []time.Duration{4 * time.Second, 997 * time.Second, 18 * 24 * time.Hour} {
		random, step := rand.New(rand.NewPCG(1, 2)), getStepDuration(window)
		var now time.Duration
		var inherited checkpoint.Marks
		for range 4 {
			node := state{Window: window}
			node.Ages.addMarks(inherited)
			for node.Uptime < window+2*step {
				node.Ages.addRound(round.Number(now), 0)
				elapsed := time.Duration(random.Int64N(int64(step)))
				node.advanceUptime(elapsed)
				now, inherited = now+elapsed, node.Ages.getMarks()
				for index, number := range inherited.ListRounds() {
					require.GreaterOrEqual(t, now-time.Duration(number), window*time.Duration(index+1)/checkpoint.MarkCount)
				}
			}
			require.Less(t, now-time.Duration(inherited.GetExpirableRound()), window+3*step)
		}
	}
}

func TestLongPauseAgesEveryRound(t *testing.T) {
	node := state{Window: time.Minute}
	node.Ages.addRound(7, 0)
	node.advanceUptime(time.Hour)
	require.EqualValues(t, 7, node.Ages.getMarks().GetExpirableRound())
}

// A round's number is the time at which it was decided. One of five voters at a time is down, and then adopts the others' ages.
func TestAgesSurviveManyRestartsWithoutLossOrGain(t *testing.T) {
	const window, voterCount, quorum, latency = 18 * 24 * time.Hour, 5, 3, 100 * time.Millisecond
	random, step := rand.New(rand.NewPCG(3, 4)), getStepDuration(window)
	voters := make([]measurement, voterCount)
	for index := range voters {
		voters[index] = measurement{step: step, phase: time.Duration(random.Int64N(int64(step)))}
	}
	for now := time.Duration(0); now < 3*window; {
		elapsed, stopped := time.Duration(random.Int64N(int64(step))), random.IntN(voterCount)
		var reports []*measurement
		for index := range voters {
			if index != stopped {
				voters[index].ages.addRound(round.Number(now), 0)
				voters[index].advance(elapsed)
			}
			reports = append(reports, new(voters[index]))
			voters[index].advance(latency)
		}
		now += elapsed + latency
		voters[stopped] = combineMeasurements(reports, quorum)
		marks := voters[stopped].ages.getMarks()
		for index, number := range marks.ListRounds() {
			require.GreaterOrEqual(t, now-time.Duration(number), window*time.Duration(index+1)/checkpoint.MarkCount)
		}
		require.Less(t, now-time.Duration(marks.GetExpirableRound()), window+4*step)
	}
}
