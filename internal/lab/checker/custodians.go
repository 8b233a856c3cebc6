package checker

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
)

// fraction counts the custodians of one column, and those of them that meet a condition.
type fraction struct{ matching, total int }

func (f fraction) isMajority() bool    { return 2*f.matching > f.total }
func (f fraction) isAtLeastHalf() bool { return 2*f.matching >= f.total }

// custodianCounts holds the custodians of each column: the ordinary members, and all nodes.
type custodianCounts struct {
	ordinary, all [round.ColumnCount]fraction
}

// addNode counts a node as a custodian of custody, which meets the condition for matching.
func (c *custodianCounts) addNode(node *nodeModel, custody, matching round.ColumnSet) {
	isOrdinary := node.Role == scenario.RoleMember && custody.Len() < round.ColumnCount
	for column := range custody.All() {
		increment := 0
		if matching.Has(column) {
			increment = 1
		}
		c.all[column] = fraction{c.all[column].matching + increment, c.all[column].total + 1}
		if isOrdinary {
			c.ordinary[column] = fraction{c.ordinary[column].matching + increment, c.ordinary[column].total + 1}
		}
	}
}

func (c *custodianCounts) hasUncoveredColumn() bool {
	return slices.Contains(c.ordinary[:], fraction{})
}

// countSealableColumns counts the columns that a matching custodian keeps if any half is lost.
func (c *custodianCounts) countSealableColumns(isDurabilityReduced bool) (count int) {
	for column, all := range c.all {
		if all.isMajority() && (isDurabilityReduced || c.ordinary[column].isMajority()) {
			count++
		}
	}
	return count
}

// hasHalfOfEachColumn reports whether the matching custodians meet the condition of promise 5.
// Half of the ordinary ones suffice, unless the round's durability is reduced.
func (c *custodianCounts) hasHalfOfEachColumn(isDurabilityReduced bool) bool {
	coveredCount, hasOrdinaryHalves, hasOverallHalves := 0, true, true
	for column, ordinary := range c.ordinary {
		coveredCount += min(1, ordinary.total)
		hasOrdinaryHalves = hasOrdinaryHalves && ordinary.isAtLeastHalf()
		hasOverallHalves = hasOverallHalves && c.all[column].isAtLeastHalf()
	}
	return hasOverallHalves || hasOrdinaryHalves && coveredCount >= round.DataColumnCount && !isDurabilityReduced
}
