package checker

import (
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// checkReceiptEvidence verifies that, when the first honest member accepted a round, most voters had
// stored it and covered 64 columns. The seal suffices if the voters that ran from the start cover fewer.
func (c *checker) checkReceiptEvidence(released *roundModel) {
	acceptedAt := maxTime
	for _, node := range c.nodes {
		if node.isHonest() && !node.isPublisher() {
			acceptedAt = min(acceptedAt, node.getAcceptanceTime(released))
		}
	}
	if !released.Term.IsSealing() || released.RowCount == 0 || acceptedAt == maxTime ||
		c.skipWithoutCommits("voters' receipts at a member's acceptance", released, acceptedAt) {
		return
	}
	until := acceptedAt.Add(c.getClockError())
	var voters fraction
	var advertised, stored round.ColumnSet
	for _, node := range c.nodes {
		if node.findLastFault(until, scenario.ActionRegister, scenario.ActionUnregister) != minTime {
			c.skipRule("voters' receipts at a member's acceptance", "the committee may have changed", released.Round)
			return
		}
		if !node.isVoter() {
			continue
		}
		columns := node.listCommittedColumns(released, round.Hash{}, until)
		if !node.isHonest() || c.mayLackRecords(node, span{released.At, until.Add(storageTime)}) {
			columns = round.AllColumns()
		}
		if voters.total++; !columns.IsEmpty() {
			voters.matching, stored = voters.matching+1, stored.Union(columns)
		}
		if !node.IsAbsent {
			advertised = advertised.Union(node.getColumns(node.GroupCount))
		}
	}
	if advertised.Len() >= round.DataColumnCount && (!voters.isMajority() || stored.Len() < round.DataColumnCount) {
		c.addViolation(promiseRecovery, nil, released.Round, acceptedAt,
			"a member accepted while %d of %d voters had stored %d distinct columns", voters.matching, voters.total, stored.Len())
	}
}

// canCoverWithReceipts reports whether, throughout period, the honest and healthy voters
// store 64 columns of a round, or all voters together advertise fewer.
func (m *model) canCoverWithReceipts(released *roundModel, period span) bool {
	var advertised, stored round.ColumnSet
	for _, node := range m.nodes {
		if !node.isVoter() {
			continue
		}
		if node.hasJoined(period.end) {
			advertised = advertised.Union(node.getColumns(node.getHighestCount(period.end)))
		}
		if node.isHonest() && node.isHealthy(period) {
			columns, _ := node.getStoredColumns(released, round.Hash{}, period)
			stored = stored.Union(columns)
		}
	}
	return released.RowCount == 0 || advertised.Len() < round.DataColumnCount || stored.Len() >= round.DataColumnCount
}

// isForger reports whether node is a publisher, and released has a false seal, which that ignores.
func isForger(node *nodeModel, released *roundModel) bool {
	return released.Behavior == scenario.ReleaseForge && node.isPublisher()
}
