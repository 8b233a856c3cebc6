package checker

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
)

// checkRun reports what invalidates a run without violating a numbered promise.
func (c *checker) checkRun() {
	for _, process := range c.Processes {
		if process.State == history.ProcessCrashed {
			c.addViolation(promiseNone, c.nodes[process.Node], 0, process.At, "crashed: %s", process.Error)
		}
	}
	for _, fault := range c.Faults {
		if fault.Error != "" {
			c.addViolation(promiseNone, c.nodes[fault.Node], 0, fault.At, "fault %s failed: %s", fault.Action, fault.Error)
		}
	}
	for _, ban := range c.Bans {
		if node := c.nodes[ban.Node]; node.isHonest() && ban.Peer >= 0 && c.nodes[ban.Peer].isHonest() {
			c.addViolation(promiseNone, node, 0, ban.At, "banned the honest node %s: %s", c.nodes[ban.Peer].Name, ban.Reason)
		}
	}
	for _, status := range c.Statuses {
		c.checkAnswered(c.nodes[status.Node], status.Request, "GET /v1/node")
	}
	for _, verdict := range c.Verdicts {
		if released, _ := c.findRound(verdict.Round, verdict.HeaderHash, verdict.End); released == nil || c.isRetained(released, verdict.End) {
			c.checkAnswered(c.nodes[verdict.Node], verdict.Request, "GET /v1/rounds/{number}")
		}
	}
	c.checkTraffic()
	c.checkCommitRecords()
}

func (c *checker) checkAnswered(node *nodeModel, request history.Request, route string) {
	if node.isHonest() && request.Outcome != history.OutcomeOK && !node.stopped.hasOverlap(span{request.At, request.End}) {
		c.addViolation(promiseNone, node, 0, request.At, "%s failed while the node was running: %s %s", route, request.Outcome, request.Error)
	}
}

// checkTraffic fails a run in which the rules would hold vacuously.
func (c *checker) checkTraffic() {
	firstLiveIndex := slices.IndexFunc(c.roundList, func(released *roundModel) bool { return !released.isPreloaded })
	if firstLiveIndex < 0 || len(c.Acceptances) == 0 {
		if c.isAcceptanceImpossible(firstLiveIndex) {
			c.skipRule("all rules about accepted rounds", "the faults allowed no acceptance")
		} else {
			c.addViolation(promiseNone, nil, 0, c.end, "insufficient traffic: no live round was released and accepted")
		}
		return
	}
	period := span{c.roundList[firstLiveIndex].At, c.end}
	if count := len(c.roundList) - firstLiveIndex; count < c.Run.LiveRoundCount && len(c.Terms) <= 1 && c.nodes[c.roundList[firstLiveIndex].Node].isHealthy(period) {
		c.addViolation(promiseNone, nil, 0, c.end, "insufficient traffic: %d live rounds were released, expected %d", count, c.Run.LiveRoundCount)
	}
	if c.isSimulated() {
		return // The simulator inspects the nodes' state and sends no probes.
	}
	if !slices.ContainsFunc(c.Recoveries, func(recovery history.Recovery) bool {
		return recovery.Outcome == history.OutcomeOK || c.isRecoveryPromised(recovery)
	}) {
		c.addViolation(promiseNone, nil, 0, c.end, "insufficient traffic: no recovery of an accepted round was attempted")
	}
	for _, node := range c.nodes {
		isIncomplete := len(node.statuses) == 0 || len(node.verdicts) == 0 || len(node.reads) == 0 && !node.isPublisher()
		if isIncomplete && node.isHonest() && !node.stopped.hasOverlap(period) {
			c.addViolation(promiseNone, node, 0, c.end, "insufficient traffic: %d statuses, %d verdicts and %d reads, expected at least 1 of each",
				len(node.statuses), len(node.verdicts), len(node.reads))
		}
	}
}

// isAcceptanceImpossible reports whether faults stopped every publisher, or too many honest custodians
// for a seal, for good before the first live round, at firstLiveIndex or -1, had to be accepted.
func (m *model) isAcceptanceImpossible(firstLiveIndex int) bool {
	deadline := m.Run.FirstReleaseAt.Add(m.getLivenessLimit())
	if firstLiveIndex >= 0 {
		deadline = m.roundList[firstLiveIndex].At.Add(m.getLivenessLimit())
	}
	var counts custodianCounts
	hasPublisher := false
	for _, node := range m.nodes {
		isLost := slices.ContainsFunc(node.stopped, func(stopped span) bool {
			return stopped.start < deadline && stopped.end == maxTime
		})
		hasPublisher = hasPublisher || node.isPublisher() && !isLost
		var attestable round.ColumnSet
		if node.isHonest() && !isLost {
			attestable = round.AllColumns()
		}
		if node.hasJoined(m.end) && node.isRegistered(span{m.end, m.end}) {
			counts.addNode(node, node.getColumns(node.GroupCount), attestable)
		}
	}
	return !hasPublisher ||
		firstLiveIndex >= 0 && counts.countSealableColumns(true) < round.DataColumnCount
}
