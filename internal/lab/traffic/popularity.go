package traffic

import (
	"math"
	"math/rand/v2"
)

// DrawRank returns a rank in [0, count) whose probability is about proportional
// to (rank+1)^-skew. It inverts the continuous power law, so count may be large
// and skew may be 1 or less, unlike with rand.Zipf.
func DrawRank(random *rand.Rand, count int, skew float64) int {
	limit, exponent := float64(count+1), 1-skew
	value := math.Pow(limit, random.Float64())
	if math.Abs(exponent) > 1e-9 {
		value = math.Pow(1+random.Float64()*(math.Pow(limit, exponent)-1), 1/exponent)
	}
	return min(count, max(1, int(value))) - 1
}
