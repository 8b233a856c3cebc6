package daemon

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMemberIsParallelOnlyWhileRoundsLoadOneCore(t *testing.T) {
	var policy processorPolicy
	var cpuTime time.Duration
	// countParallelSamples runs one interval, with the round's cost in its first second.
	countParallelSamples := func(roundCost time.Duration) (count int) {
		cpuTime += roundCost
		for range 12 {
			if policy.addSample(cpuTime) {
				count++
			}
		}
		return count
	}
	var counts []int
	for _, roundMilliseconds := range []time.Duration{200, 200, 700, 700, 200, 200, 200} {
		counts = append(counts, countParallelSamples(roundMilliseconds*time.Millisecond))
	}
	require.Equal(t, []int{0, 0, 12, 12, 12, 6, 0}, counts)
}
