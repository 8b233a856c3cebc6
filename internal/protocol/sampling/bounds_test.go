package sampling

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// These tests measure the bounds of docs/promises.md. A publisher that keeps a
// round unrecoverable lets at most releasedCount columns be stored.
const (
	releasedCount = round.DataColumnCount - 1
	memberCount   = 6000
)

func getFirstColumns() round.ColumnSet {
	return round.NewColumnSet(round.AllColumns().List()[:releasedCount]...)
}

func getCustody(index int) round.ColumnSet {
	return custody.GetColumns(identity.NodeID(newHash(-index)), custody.MinGroupCount)
}

func getLogBinomial(n, k int) (sum float64) {
	for index := range k {
		sum += math.Log(float64(n-index) / float64(index+1))
	}
	return sum
}

func TestAcceptanceRatesOfAFixedSetOfColumns(t *testing.T) {
	const trialCount = 200_000
	released, key := getFirstColumns(), newKey(1)
	var custodyRate, sampleRate float64
	for index := range trialCount {
		if released.Contains(getCustody(index)) {
			custodyRate += 1.0 / trialCount
		}
		if released.Contains(DrawColumns(key, newHash(index), round.NewColumnSet(0, 1, 2, 3, 4, 5, 6, 7))) {
			sampleRate += 1.0 / trialCount
		}
	}
	require.InEpsilon(t, 1.45e-3, sampleRate, 0.2)
	require.InEpsilon(t, 3.9e-6, custodyRate*sampleRate, 0.2)
	t.Logf("%.2e with the custody inside the set, %.2e for a random member", sampleRate, custodyRate*sampleRate)
}

// A publisher that answers every sample convinces each member whose custody lies
// within its columns. Simulated annealing searches for the best columns.
func TestPublisherThatStarvesCustodiansConvincesUnder105Members(t *testing.T) {
	const stepCount, bound = 100_000, 105
	custodySets := make([]round.ColumnSet, memberCount)
	for index := range custodySets {
		custodySets[index] = getCustody(index)
	}
	random, order := rand.New(rand.NewPCG(1, 1)), round.AllColumns().List()
	currentCount, bestCount := 0, 0
	for step := range stepCount {
		inside, outside := random.IntN(releasedCount), releasedCount+random.IntN(round.ColumnCount-releasedCount)
		order[inside], order[outside] = order[outside], order[inside]
		released, count := round.NewColumnSet(order[:releasedCount]...), 0
		for _, columns := range custodySets {
			if released.Contains(columns) {
				count++
			}
		}
		if temperature := 1.2 - 0.8*float64(step)/stepCount; float64(currentCount-count) <= temperature*random.ExpFloat64() {
			currentCount, bestCount = count, max(bestCount, count)
		} else {
			order[inside], order[outside] = order[outside], order[inside]
		}
	}
	t.Logf("the search convinced %d members", bestCount)
	require.Greater(t, bestCount, memberCount/100)
	require.Less(t, bestCount, bound)

	// The union bound over all choices of columns, times the tail of the binomial distribution.
	logRate := getLogBinomial(releasedCount, custody.MinGroupCount) - getLogBinomial(round.ColumnCount, custody.MinGroupCount)
	var probability float64
	for count := bound; count <= memberCount; count++ {
		probability += math.Exp(getLogBinomial(round.ColumnCount, releasedCount) + getLogBinomial(memberCount, count) +
			float64(count)*logRate + float64(memberCount-count)*math.Log1p(-math.Exp(logRate)))
	}
	t.Logf("%d or more have a probability below %.1e", bound, probability)
	require.Less(t, probability, 2e-11)
}
