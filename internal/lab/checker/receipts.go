package checker

import (
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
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
		c.skipWithoutCommits("voters' copies at the first acceptance", released, acceptedAt) {
		return
	}
	voters, stored, isKnown := c.countStoringVoters(released, acceptedAt.Add(c.getClockError()))
	var advertised round.ColumnSet
	for _, node := range c.nodes {
		if node.isVoter() && !node.IsAbsent {
			advertised = advertised.Union(node.getColumns(node.GroupCount))
		}
	}
	if isKnown && advertised.Len() >= round.DataColumnCount && (!voters.isMajority() || stored.Len() < round.DataColumnCount) {
		c.addViolation(promiseRecovery, nil, released.Round, acceptedAt,
			"a member accepted while %d of %d voters had stored %d distinct columns", voters.matching, voters.total, stored.Len())
	}
}

// countStoringVoters returns the voters that may have stored columns of a round by until, and those
// columns. If the committee may have changed, it records the skipped rule, and isKnown is false.
func (c *checker) countStoringVoters(released *roundModel, until history.Time) (voters fraction, stored round.ColumnSet, isKnown bool) {
	for _, node := range c.nodes {
		if node.findLastFault(until, scenario.ActionRegister, scenario.ActionUnregister) != minTime {
			c.skipRule("voters' copies at the first acceptance", "the committee may have changed", released.Round)
			return fraction{}, round.ColumnSet{}, false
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
	}
	return voters, stored, true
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
