package checker

import (
	"cmp"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
)

func (m *model) addHoldings() {
	for _, commit := range m.Commits {
		m.addTransition(commit.Transition, stageStored, commit.Columns.ColumnSet)
	}
	for _, sampling := range m.Samplings {
		m.addTransition(sampling, stageSampled, round.ColumnSet{})
	}
	for _, acceptance := range m.Acceptances {
		m.addTransition(acceptance, stageAccepted, round.ColumnSet{})
	}
	for _, node := range m.nodes {
		for _, verdict := range node.verdicts {
			released, _ := m.findRound(verdict.Round, verdict.HeaderHash, verdict.End)
			if released != nil && verdict.Status == statusAccepted {
				columns, _ := parseColumns(verdict.CustodyColumns) // checkAcceptance reports an invalid list.
				node.addHolding(released, holding{span{verdict.At, verdict.End}, columns, verdict.HeaderHash, stageAccepted})
			} else if released != nil && verdict.SampledAt != 0 {
				columns := m.getPinnedColumns(node, released)
				node.addHolding(released, holding{span{verdict.At, verdict.End}, columns, verdict.HeaderHash, stageSampled})
			}
		}
		for _, read := range node.reads {
			released, isUnique := m.findRound(read.Round, read.HeaderHash, read.End)
			if isUnique && read.Outcome == history.OutcomeOK {
				columns := round.NewColumnSet(read.Column)
				node.addHolding(released, holding{span{read.At, read.End}, columns, read.HeaderHash, stageServed})
			}
		}
	}
}

// addTransition ignores columns from stageSampled on, which implies the node's custody.
func (m *model) addTransition(transition history.Transition, reached stage, columns round.ColumnSet) {
	m.end = max(m.end, transition.At)
	node := m.nodes[transition.Node]
	if released, _ := m.findRound(transition.Round, transition.HeaderHash, transition.At); released != nil {
		if reached >= stageSampled {
			columns = m.getPinnedColumns(node, released)
		}
		node.addHolding(released, holding{span{transition.At, transition.At}, columns, transition.HeaderHash, reached})
	}
}

func (n *nodeModel) addHolding(released *roundModel, held holding) {
	n.holdings[released] = append(n.holdings[released], held)
	if held.stage >= stageSampled {
		n.sampledAt[released] = min(held.end, n.getSamplingTime(released))
	}
	if held.stage < stageAccepted {
		return
	}
	n.acceptedAt[released] = min(held.end, n.getAcceptanceTime(released))
	if n.isHonest() {
		released.firstAcceptedAt = min(released.firstAcceptedAt, held.end)
		cmp.Or(released.findVariant(held.headerHash), released.variants[0]).isAccepted = true
	}
}

// getSamplingTime returns maxTime if the node never sampled the round.
func (n *nodeModel) getSamplingTime(released *roundModel) history.Time {
	return min(cmp.Or(n.sampledAt[released], maxTime), n.getAcceptanceTime(released))
}

// getAcceptanceTime returns maxTime if the node never accepted the round.
func (n *nodeModel) getAcceptanceTime(released *roundModel) history.Time {
	if released.isPreloaded && !n.IsAbsent {
		return released.At
	}
	return cmp.Or(n.acceptedAt[released], maxTime)
}

// getStoredColumns returns the columns of a variant (of the accepted one, if headerHash is zero) that the
// node had stored before period and that no fault could destroy until its end, and the stage that they prove.
func (n *nodeModel) getStoredColumns(
	released *roundModel, headerHash round.Hash, period span,
) (round.ColumnSet, stage) {
	columns, reached := round.ColumnSet{}, stageServed
	if n.findLastFault(period.end, scenario.ActionFlipBits) >= released.At {
		return columns, reached
	}
	lostAt, powerLostAt := n.findLastDiskLoss(period.end), n.findLastFault(period.end, scenario.ActionPowerLoss)
	if released.isPreloaded && !n.IsAbsent && lostAt == minTime {
		columns, reached = n.getColumns(n.GroupCount), stageAccepted
	}
	for _, held := range n.holdings[released] {
		isSameVariant := len(released.variants) == 1 || held.headerHash == headerHash ||
			headerHash == round.Hash{} && held.stage == stageAccepted
		isDurable := held.stage > stageServed || powerLostAt < held.start
		if isSameVariant && isDurable && lostAt < held.start && held.end <= period.start {
			columns, reached = columns.Union(held.columns), max(reached, held.stage)
		}
	}
	return columns, reached
}
