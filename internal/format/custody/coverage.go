package custody

import (
	"math"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// Coverage is the number of custodians of each column.
type Coverage [round.ColumnCount]int

// Add adds delta custodians to each of columns.
func (c *Coverage) Add(columns round.ColumnSet, delta int) {
	for column := range columns.All() {
		c[column] += delta
	}
}

// GetMinimum returns the custodian count of the thinnest column.
func (c *Coverage) GetMinimum() int { return slices.Min(c[:]) }

// SelectCandidate returns the index of the candidate that best covers the
// thinnest columns, the first of equals. Each further custodian halves a column's
// weight. candidates must not be empty.
func (c *Coverage) SelectCandidate(candidates []round.ColumnSet) int {
	var weights [round.ColumnCount]float64
	minimum := c.GetMinimum()
	for column, count := range c {
		weights[column] = math.Ldexp(1, minimum-count)
	}
	bestIndex, bestScore := 0, -1.0
	for index, columns := range candidates {
		score := 0.0
		for column := range columns.All() {
			score += weights[column]
		}
		if score > bestScore {
			bestIndex, bestScore = index, score
		}
	}
	return bestIndex
}
