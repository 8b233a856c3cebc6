package g1

import (
	"math/rand/v2"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/stretchr/testify/require"
)

// drawEdgePoints returns pairs of edge elements. The formulas do not use the
// curve's constant, so they apply to any coordinates with y != 0.
func drawEdgePoints(random *rand.Rand, edges []fp.Element) []Point {
	points := make([]Point, laneCount)
	for lane := range points {
		for points[lane].Y.IsZero() {
			points[lane] = Point{X: edges[random.IntN(len(edges))], Y: edges[random.IntN(len(edges))]}
		}
	}
	return points
}

// Points of the curve are pseudorandom, so only these coordinates approach the bounds of the unreduced values.
func TestFormulasAgreeWithGnarkOnEdgeElements(t *testing.T) {
	edges := listEdgeElements()
	runBackends(t, func(t *testing.T) {
		random, w := rand.New(rand.NewPCG(7, 8)), new(workspace)
		for iteration := range 1000 {
			left, right := drawEdgePoints(random, edges), drawEdgePoints(random, edges)
			doublingCount, addedLanes := 1+iteration%3, lanes(random.Uint32())
			jacobian, block, actual := &w.jacobians[0], &w.sums[0], make([]Point, laneCount)
			block.setPoints(left)
			jacobian.setAffine(allLanes, &block.x, &block.y)
			block.setPoints(right)
			for range 2 {
				jacobian.double(allLanes, doublingCount)
				jacobian.addAffine(addedLanes, &block.x, &block.y)
			}
			block.setJacobian(jacobian, allLanes)
			block.store(actual)
			for lane := range laneCount {
				expected := new(bls12381.G1Jac).FromAffine(&left[lane])
				for range 2 {
					for range doublingCount {
						expected.DoubleAssign()
					}
					if addedLanes.has(lane) {
						expected.AddMixed(&right[lane])
					}
				}
				isExceptional := left[lane].X.IsZero() // Such a point has order 3.
				require.True(t, isExceptional || *new(Point).FromJacobian(expected) == actual[lane], "iteration %d, lane %d", iteration, lane)
			}

			w.sums[0].setPoints(left)
			w.addends[0].setPoints(right)
			w.additions.start(&w.sums[0], &w.addends[0])
			w.additions.finish()
			for lane := range laneCount {
				actual[lane].Add(&left[lane], &right[lane])
			}
			w.addends[0].setPoints(actual)
			// Comparing the vectors also checks that the sums are reduced.
			equal := w.sums[0].finite.selectEqual(&w.sums[0].x, &w.addends[0].x).selectEqual(&w.sums[0].y, &w.addends[0].y)
			for lane := range laneCount {
				require.True(t, left[lane].X == right[lane].X || equal.has(lane), "iteration %d, lane %d", iteration, lane)
			}
		}
	})
}
