package checker

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
)

// This file decides where a history may lack records of what happened.

const reasonEndedProcess = "a process may have ended before it wrote its record"

// mayLackRecords reports whether a real process may have ended before it reported what it did in period.
func (m *model) mayLackRecords(node *nodeModel, period span) bool {
	return !m.isSimulated() && (m.hasFailedHost(node, period) || slices.ContainsFunc(node.faults, func(fault history.Fault) bool {
		// A pause delays a record, and a kill may follow it.
		isInterruption := slices.Contains([]scenario.Action{
			scenario.ActionKill, scenario.ActionPowerLoss, scenario.ActionStop, scenario.ActionPause,
		}, fault.Action)
		return isInterruption && fault.At <= period.end && period.start <= fault.End.Add(clockTolerance)
	}))
}

// hasFailedHost reports whether the node's host may have been down within a round of period.
// The time of such a failure is only that of the host's last record, so the node may have run on.
func (m *model) hasFailedHost(node *nodeModel, period span) bool {
	return !node.isReachable(span{period.start.Add(-m.roundTime), period.end.Add(m.roundTime)}) &&
		slices.ContainsFunc(node.faults, func(fault history.Fault) bool { return fault.Cause == history.CauseHostFailure })
}

// skipWithoutCommits skips rule for a round, and returns true, if the history may lack some of its commits by until.
func (c *checker) skipWithoutCommits(rule string, released *roundModel, until history.Time) bool {
	switch {
	case len(c.Commits) == 0:
		c.skipRule(rule, "the history has no commit", released.Round)
	case slices.ContainsFunc(c.nodes, func(node *nodeModel) bool { return c.hasFailedHost(node, span{released.At, until}) }):
		c.skipRule(rule, "a failed host may have lost records", released.Round)
	default:
		return false
	}
	return true
}

// checkCommitRecords fails a run that accepted data without any commit. Histories from before seals have none.
func (c *checker) checkCommitRecords() {
	if len(c.Commits) == 0 && slices.ContainsFunc(c.roundList, func(released *roundModel) bool {
		return released.Term.IsSealing() && released.RowCount > 0 && released.firstAcceptedAt != maxTime
	}) {
		c.addViolation(promiseNone, nil, 0, c.end, "a round with data was accepted, but no node recorded a commit")
	}
}
