package checker

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
)

// A publisher awaits ordinary custodians that cover every column for half an interval, and at least minReductionDelay.
const minReductionDelay = 2500 * time.Millisecond

// checkSealOrder verifies that no node accepts a round of a sealing term before it has the seal.
func (c *checker) checkSealOrder() {
	type nodeRound struct {
		node     int
		released *roundModel
	}
	sealTimes := map[nodeRound]history.Time{}
	for _, seal := range slices.Backward(c.Seals) {
		released, _ := c.findRound(seal.Round, seal.HeaderHash, seal.At)
		sealTimes[nodeRound{seal.Node, released}] = seal.At
	}
	for _, acceptance := range c.Acceptances {
		node := c.nodes[acceptance.Node]
		released, _ := c.findRound(acceptance.Round, acceptance.HeaderHash, acceptance.At)
		sealedAt, isSealed := sealTimes[nodeRound{node.Index, released}]
		switch {
		case released == nil || !released.Term.IsSealing() || !node.isHonest() || isSealed && sealedAt <= acceptance.At:
		case c.mayLackRecords(node, span{released.At, acceptance.At}):
			c.skipRule("seal before acceptance", reasonEndedProcess, released.Round)
		default:
			c.addViolation(promiseAcceptance, node, released.Round, acceptance.At, "accepted without the seal")
		}
	}
}

// checkVerdictSeal verifies an "accepted" of the API, which may precede the node's own record of the seal.
func (c *checker) checkVerdictSeal(node *nodeModel, released *roundModel, verdict history.Verdict) {
	if !released.Term.IsSealing() || released.sealedAt <= verdict.End.Add(c.getClockError()) {
		return
	}
	period := span{released.At, verdict.End.Add(storageTime)}
	if slices.ContainsFunc(c.nodes, func(other *nodeModel) bool { return other.isPublisher() && c.mayLackRecords(other, period) }) {
		c.skipRule("seal before acceptance", reasonEndedProcess, released.Round)
	} else {
		c.addViolation(promiseAcceptance, node, released.Round, verdict.End, "status is accepted before any node has the seal")
	}
}

// checkSealEvidence verifies that, at a round's first acceptance, any half of
// each column's custodians had stored enough to rebuild it. A false seal leaves only checkReceiptEvidence.
func (c *checker) checkSealEvidence(released *roundModel) {
	if released.Behavior == scenario.ReleaseForge {
		return
	}
	if released.isReductionClaimed && !released.isDurabilityReduced {
		c.addViolation(promiseRecovery, nil, released.Round, released.sealedAt,
			"sealed with reduced durability, although every column has an ordinary custodian, and waiting could have helped")
	}
	if released.sealedAt != maxTime && released.supersededAt != maxTime {
		c.addViolation(promiseRecovery, nil, released.Round, max(released.sealedAt, released.supersededAt),
			"sealed, although a higher term superseded this round")
	}
	acceptedAt := released.firstAcceptedAt
	if !released.Term.IsSealing() || released.RowCount == 0 || acceptedAt == maxTime ||
		c.skipWithoutCommits("custodians' copies at the first acceptance", released, acceptedAt) {
		return
	}
	c.checkSealQuorum(released)
	var counts custodianCounts
	ownWrite := span{released.At.Add(-c.roundTime), released.At.Add(storageTime)}
	for _, node := range c.nodes {
		stored := node.listCommittedColumns(released, round.Hash{}, acceptedAt.Add(c.getClockError()))
		custody := c.getKnownCustody(node, released, acceptedAt)
		if node.Behavior == scenario.BehaviorSilent { // It attests nothing.
			stored = round.ColumnSet{}
		} else if !node.isHonest() || c.mayLackRecords(node, span{released.At, acceptedAt.Add(storageTime)}) {
			stored = round.AllColumns()
		}
		if node.Index == released.Node && c.hasStoredOwnRound(released, acceptedAt.Add(c.getClockError())) {
			stored = round.AllColumns()
		} else if node.Index == released.Node && node.diskFull.hasOverlap(ownWrite) {
			custody = round.ColumnSet{} // If its disk refused the round, it counts as down.
		}
		advertised := c.getAdvertisedColumns(node, released, acceptedAt.Add(c.getLivenessLimit()))
		// A node that was cut off need not know of a new stake, but its commits can show that it does.
		// The history has no commits of a dishonest node, which may attest all that it may advertise.
		if raised := node.getColumns(node.getHighestCount(acceptedAt)); stored.Contains(raised) {
			advertised = advertised.Union(raised)
		}
		counts.addNode(node, custody.Union(stored.Intersect(advertised)), stored)
	}
	if count := counts.countSealableColumns(released.isDurabilityReduced); count < round.DataColumnCount {
		c.addViolation(promiseRecovery, nil, released.Round, acceptedAt,
			"accepted while most custodians of only %d columns had stored them", count)
	}
}

// hasStoredOwnRound reports whether the publisher of released had stored it by until. Its sampling
// proves that in a history without own commits, because the store refuses a sampling without the columns.
func (m *model) hasStoredOwnRound(released *roundModel, until history.Time) bool {
	return m.nodes[released.Node].getSamplingTime(released) <= until ||
		slices.ContainsFunc(m.OwnCommits, func(commit history.Transition) bool {
			return commit.Node == released.Node && commit.At <= until && released.findVariant(commit.HeaderHash) != nil
		})
}

// checkSealQuorum verifies that most voters had stored a round at its first acceptance,
// unless a later round existed, whose receipts count for it.
func (c *checker) checkSealQuorum(released *roundModel) {
	until := released.firstAcceptedAt.Add(c.getClockError())
	if slices.ContainsFunc(c.rounds[released.Round+1], func(next *roundModel) bool { return next.At <= until }) {
		return
	}
	if voters, _, isKnown := c.countStoringVoters(released, until); isKnown && !voters.isMajority() {
		c.addViolation(promiseRecovery, nil, released.Round, released.firstAcceptedAt,
			"accepted while only %d of %d voters had stored it", voters.matching, voters.total)
	}
}

// getKnownCustody returns the node's columns that a publisher must know of by until. A join or
// a higher count takes the liveness limit, with the node and a quorum healthy, to become known.
func (m *model) getKnownCustody(node *nodeModel, released *roundModel, until history.Time) round.ColumnSet {
	if !node.isRegistered(span{released.At, until}) {
		return round.ColumnSet{}
	}
	groupCount := node.GroupCount
	if node.IsAbsent {
		groupCount = 0
	}
	pinned := m.getPinnedColumns(node, released)
	for end := released.At; groupCount < pinned.Len() && len(m.Terms) > 0 && end > m.Terms[0].At; end = end.Add(-m.roundTime) {
		spread := span{end.Add(-m.getLivenessLimit()), end}
		if node.isHonest() && node.isHealthy(spread) && node.isRegistered(span{spread.start, until}) &&
			m.countHealthyVoters(spread).isMajority() {
			groupCount = max(groupCount, node.getRequiredCount(span{spread.start, spread.start}))
		}
	}
	return pinned.Intersect(node.getColumns(groupCount))
}

// mayReduceDurability reports whether, as far as the publisher had to know, a column had no ordinary
// custodian, or the healthy nodes that had long stored the round were too few for full durability.
func (m *model) mayReduceDurability(released *roundModel) bool {
	var counts custodianCounts
	for _, node := range m.nodes {
		if node.getHighestCount(released.sealedAt) < round.ColumnCount {
			counts.addNode(node, m.getKnownCustody(node, released, released.sealedAt), round.ColumnSet{})
		}
	}
	wait := span{released.sealedAt.Add(-max(minReductionDelay, m.Run.Interval/2)), released.sealedAt}
	return counts.hasUncoveredColumn() ||
		wait.start > released.At && m.countHealthyHolders(released, wait).countSealableColumns(false) < round.DataColumnCount
}

// checkSealDeadline verifies that a node that has sampled a round accepts it once
// most custodians, a quorum and a publisher are within reach.
func (c *checker) checkSealDeadline(node *nodeModel, released *roundModel) {
	sampledAt, end := node.getSamplingTime(released), min(node.getAcceptanceTime(released), c.end)
	if sampledAt == maxTime || isForger(node, released) {
		return
	}
	// All nodes share the windows, so that canSeal is computed once for each.
	step := c.roundTime / 4
	first := released.At.Add(sampledAt.Sub(released.At).Truncate(step) + step)
	for start := first; start.Add(c.getLivenessLimit()) <= end; start = start.Add(step) {
		window := span{start, start.Add(c.getSealLimit(start))}
		if window.end > end || !released.isCurrent(window.end) || !c.isRetained(released, window.end) ||
			!node.isHealthy(window) || node.findLastDamage(window.end) >= released.At || !c.canSeal(released, window) {
			continue
		}
		if c.isContinuedByNewestTerm(released, window.end) {
			c.addViolation(promiseAcceptance, node, released.Round, window.end,
				"sampled but still pending after most custodians and a publisher were healthy for %v", window.end.Sub(start))
			return
		}
		c.skipRule("acceptance deadline", "no current term has released the round or a descendant", released.Round)
	}
}

// getSealLimit adds the time of a takeover to the liveness limit, unless a leader stays healthy from start on.
func (m *model) getSealLimit(start history.Time) time.Duration {
	if m.hasHealthyLeader(span{start, start.Add(m.getLivenessLimit())}) {
		return m.getLivenessLimit()
	}
	return m.getLivenessLimit() + takeoverRoundCount*m.roundTime
}

// canSeal reports whether, throughout period, a publisher and a quorum could work, and enough
// honest and healthy custodians and voters had stored the round.
func (m *model) canSeal(released *roundModel, period span) bool {
	if result, isKnown := released.sealable[period]; isKnown {
		return result
	}
	voters, _ := m.surveyVoters(period)
	released.sealable[period] = m.countHealthyHolders(released, period).countSealableColumns(true) >= round.DataColumnCount &&
		(m.canElect(period) || m.hasHealthyLeader(period) && voters.isMajority()) && m.canCoverWithReceipts(released, period)
	return released.sealable[period]
}

// countHealthyHolders counts the custodians that were honest and healthy, and stored the round, throughout period.
func (m *model) countHealthyHolders(released *roundModel, period span) *custodianCounts {
	var counts custodianCounts
	for _, node := range m.nodes {
		if !node.hasJoined(period.end) {
			continue
		}
		var stored round.ColumnSet
		if node.isHonest() && node.isHealthy(period) {
			stored, _ = node.getStoredColumns(released, round.Hash{}, period)
		}
		counts.addNode(node, node.getColumns(node.getHighestCount(period.end)), stored)
	}
	return &counts
}

// isContinuedByNewestTerm reports whether the term that lasts at end has released the round or,
// at least an interval earlier, an honest descendant. A run's last term may release nothing.
func (m *model) isContinuedByNewestTerm(released *roundModel, end history.Time) bool {
	if !m.hasHealthyLeader(span{end, end}) {
		return false
	}
	term := m.findNewestTerm(end).Term
	return released.Term == term || slices.ContainsFunc(m.roundList, func(later *roundModel) bool {
		return later.Term == term && later.Behavior == scenario.ReleaseHonest && !later.IsInterrupted &&
			later.At.Add(m.Run.Interval) <= end
	})
}

// getHighestCount bounds the custody count that the node can have advertised by until.
func (n *nodeModel) getHighestCount(until history.Time) int {
	groupCount := n.GroupCount
	for _, fault := range n.faults {
		if fault.At <= until {
			groupCount = max(groupCount, fault.GroupCount)
		}
	}
	return groupCount
}
