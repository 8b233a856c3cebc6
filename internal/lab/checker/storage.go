package checker

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
)

// This file has the rules about when columns reach the disks.

// listCommittedColumns returns the columns of a variant (of any, if hash is zero) that
// the node wrote by until, whatever became of them.
func (n *nodeModel) listCommittedColumns(released *roundModel, hash round.Hash, until history.Time) round.ColumnSet {
	var columns round.ColumnSet
	for _, held := range n.holdings[released] {
		if held.stage == stageStored && held.end <= until && (held.headerHash == hash || hash == round.Hash{}) {
			columns = columns.Union(held.columns)
		}
	}
	return columns
}

// checkCommitDeadline verifies that every live custodian had stored its columns by deadline.
func (c *checker) checkCommitDeadline(
	promise int, released *roundModel, hash round.Hash, deadline history.Time, cause string,
) {
	rule := "storage deadline after " + cause
	if released.RowCount == 0 || deadline == maxTime || !c.isRetained(released, deadline) || c.skipWithoutCommits(rule, released, deadline) {
		return
	}
	for _, node := range c.nodes {
		missing := c.getPinnedColumns(node, released).Subtract(node.listCommittedColumns(released, hash, deadline))
		switch {
		case missing.IsEmpty() || !c.isLiveCustodian(node, released, deadline):
		case deadline > c.end:
			c.skipRule(rule, "the run ended first", released.Round)
		default:
			c.addViolation(promise, node, released.Round, deadline, "had not stored %d of its columns %v after the release, "+
				"at the deadline after "+cause, missing.Len(), deadline.Sub(released.At).Round(time.Millisecond))
		}
	}
}

// hasStorageDeadline reports whether an acceptance proves that the custodians of one header can get their columns.
// Without a seal it does so only after an honest release.
func (r *roundModel) hasStorageDeadline() bool {
	return r.Behavior == scenario.ReleaseHonest || r.Term.IsSealing() && len(r.variants) == 1
}

// getStorageDeadline returns the time by which every live custodian must have its columns, or maxTime.
// The time starts again after an outage: see isOutage.
func (m *model) getStorageDeadline(released *roundModel) history.Time {
	if released.isPreloaded || !released.hasStorageDeadline() || released.firstAcceptedAt == maxTime {
		return maxTime
	}
	start, limit := released.firstAcceptedAt, m.storageRoundTime
	index, _ := slices.BinarySearch(m.faultTimes, start)
	for _, end := range m.faultTimes[index:] {
		// Between faults nodes only gain columns, so an outage just before one began by the one before.
		if m.isOutage(released, end-1) {
			start = end
		} else if end >= start.Add(limit) {
			return start.Add(limit)
		}
	}
	if m.isOutage(released, max(m.end, start)) {
		return maxTime
	}
	return start.Add(limit)
}

// isOutage reports whether the condition of promise 5 failed at a time, and too few columns were within reach.
func (m *model) isOutage(released *roundModel, at history.Time) bool {
	return !m.isFetchable(released, round.Hash{}, span{at, at}) && !m.hasHalfOfCustodians(released, span{at, at})
}

// checkMemberCopies verifies that a round would have survived the loss of the
// publishers and the full-custody nodes at a time at which claim was made about it.
func (c *checker) checkMemberCopies(promise int, released *roundModel, at history.Time, claim string) {
	if at == maxTime || released.isPreloaded || released.RowCount == 0 ||
		c.skipWithoutCommits("members' copies of a round that is "+claim, released, at) {
		return
	}
	var onMembers, onAny, covered round.ColumnSet
	for _, node := range c.nodes {
		columns := node.listCommittedColumns(released, round.Hash{}, at.Add(c.getClockError()))
		if promise == promiseRecovery && released.Term.IsSealing() && !node.isHonest() {
			columns = c.getAdvertisedColumns(node, released, at) // A seal trusts attestations. Such a signer counts as down.
		}
		if node.Role == scenario.RoleMember {
			onMembers = onMembers.Union(columns)
			if node.isHonest() && len(node.faults) == 0 && !node.IsAbsent {
				covered = covered.Union(node.getColumns(node.GroupCount))
			}
		}
		if !node.isPublisher() {
			onAny = onAny.Union(columns)
		}
	}
	if covered.Len() < round.DataColumnCount {
		onMembers = onAny
	}
	if onMembers.Len() < round.DataColumnCount {
		c.addViolation(promise, c.nodes[released.Node], released.Round, at,
			claim+" while members had stored %d columns", onMembers.Len())
	}
}
