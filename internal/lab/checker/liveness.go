package checker

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
)

// backlogFactor is the ratio of the time allowed for a backlog to its time at the downlink's rate.
const backlogFactor = 2

// storageTime bounds the time between a release and the publisher's own write of the round.
const storageTime = time.Second

// simulatedWriteTime bounds the time between a simulated start and its first durable write.
const simulatedWriteTime = 100 * time.Millisecond

// isFetchable reports whether honest nodes that were reachable throughout period
// offered enough columns to rebuild a variant of the round.
func (m *model) isFetchable(released *roundModel, headerHash round.Hash, period span) bool {
	var columns round.ColumnSet
	for _, node := range m.nodes {
		if !node.isHonest() || !node.isReachable(period) {
			continue
		}
		if node.Index == released.Node {
			columns = columns.Union(getPublisherColumns(node, released, period))
		}
		if !node.isPublisher() || !released.Behavior.IsRestricting() {
			stored, _ := node.getStoredColumns(released, headerHash, period)
			columns = columns.Union(stored)
		}
		if columns.Len() >= round.DataColumnCount {
			return true
		}
	}
	return false
}

// getPublisherColumns returns the columns that the publisher gives to any node throughout period.
func getPublisherColumns(publisher *nodeModel, released *roundModel, period span) round.ColumnSet {
	switch {
	case publisher.findLastDamage(period.end) >= released.At.Add(-storageTime), !publisher.canStore(span{released.At.Add(-storageTime), released.At.Add(storageTime)}):
		return round.ColumnSet{}
	case !released.isRestricted():
		return round.AllColumns()
	case publisher.findLastFault(period.end, scenario.ActionStart) >= released.At:
		// The lab's restricted publisher sends nothing of this round after a restart.
		return round.ColumnSet{}
	case released.RevealAt != 0 && released.RevealAt <= period.start:
		return round.AllColumns()
	case len(released.Recipients) > 0:
		return round.ColumnSet{}
	}
	return round.NewColumnSet(released.Columns...)
}

// findMissedDeadline returns the end of the first window in period during which
// the node was healthy and the round was retained and fetchable. The window's
// length is the liveness limit plus the time for the node's backlog.
func (m *model) findMissedDeadline(node *nodeModel, released *roundModel, headerHash round.Hash, period span) (deadline history.Time, isMissed bool) {
	if period.end.Sub(period.start) < m.getLivenessLimit() {
		return 0, false
	}
	for start := period.start; ; start = start.Add(m.roundTime / 8) {
		window := span{start, start.Add(m.getLivenessLimit() + m.getBacklogTime(node, released, start))}
		if window.end > period.end || !released.isCurrent(window.end) || !m.isRetained(released, window.end) {
			return 0, false
		}
		if node.isHealthy(window) && m.isFetchable(released, headerHash, window) {
			return window.end, true
		}
	}
}

// getBacklogTime bounds the time to download the rounds that backfill, which
// takes the newest first, may order before released.
func (m *model) getBacklogTime(node *nodeModel, released *roundModel, at history.Time) time.Duration {
	hasBacklog := slices.ContainsFunc(node.faults, func(fault history.Fault) bool {
		return fault.Action != scenario.ActionSetClock && fault.At <= at && fault.End >= released.At
	})
	if !hasBacklog {
		return 0
	}
	roundCount := 0
	for _, other := range m.roundList {
		if other.Round >= released.Round && other.At <= at {
			roundCount++
		}
	}
	columnCount := m.getAdvertisedColumns(node, released, at.Add(m.getLivenessLimit())).Len() + sampleCount
	return backlogFactor * m.getTransferTime(roundCount*columnCount, node.DownlinkBitsPerSecond)
}

// visitLateRefusals calls visit for each "backfilling" after a round's deadline
// from a custodian that was healthy from the release on. deadlines has
// maxTime for a round without one.
func (m *model) visitLateRefusals(deadlines map[*roundModel]history.Time, visit func(*nodeModel, history.Read, history.Time)) {
	for _, node := range m.nodes {
		for _, read := range node.reads {
			released, isUnique := m.findRound(read.Round, read.HeaderHash, read.End)
			if !isUnique || !node.isHonest() || read.Outcome != outcomeBackfilling {
				continue
			}
			deadline := deadlines[released]
			if read.At > deadline && m.isRetained(released, read.End) && m.isLiveCustodian(node, released, read.End) &&
				m.getPinnedColumns(node, released).Has(read.Column) {
				visit(node, read, deadline)
			}
		}
	}
}

// isLiveCustodian reports whether the node was honest, healthy and undamaged from the round's release to until.
func (m *model) isLiveCustodian(node *nodeModel, released *roundModel, until history.Time) bool {
	return node.isHonest() && !node.isPublisher() && node.isHealthy(span{released.At, until}) && node.findLastDamage(until) < released.At
}
