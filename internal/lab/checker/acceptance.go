package checker

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
)

const statusAccepted = "accepted"

const (
	// maxComparedGroupCount is the largest custody count whose draws are compared
	// with other draws. Two such draws are equal with a probability below 1e-11.
	maxComparedGroupCount = 32
	// minComparedNodeCount is the number of independent draws among which three
	// quarters share a column with a probability below 1e-9.
	minComparedNodeCount = 16
)

// checkAcceptance verifies promise 1.
func (c *checker) checkAcceptance() {
	for _, acceptance := range slices.Concat(c.Samplings, c.Acceptances) {
		node := c.nodes[acceptance.Node]
		released, _ := c.findRound(acceptance.Round, acceptance.HeaderHash, acceptance.At)
		if released == nil || acceptance.HeaderHash != (round.Hash{}) && released.findVariant(acceptance.HeaderHash) == nil {
			c.addViolation(promiseAcceptance, node, acceptance.Round, acceptance.At,
				"sampled or accepted a round that was never released")
		} else if node.isHonest() {
			c.checkPreconditions(node, released, acceptance.At, c.getPinnedColumns(node, released))
		}
	}
	c.checkEquivocationOrder()
	c.checkSealOrder()
	draws := map[*roundModel][]round.ColumnSet{}
	for _, node := range c.nodes {
		if !node.isHonest() {
			continue
		}
		accepted := c.checkVerdicts(node)
		for _, released := range c.roundList {
			if len(released.variants) > 1 {
				c.skipRule("sampling and acceptance deadlines", "the publisher equivocated", released.Round)
			} else {
				c.checkSamplingDeadline(node, released)
				c.checkSealDeadline(node, released)
			}
			verdict, isAccepted := accepted[released]
			if samples, isValid := parseColumns(verdict.SampledColumns); isAccepted && isValid && len(verdict.CustodyColumns) <= maxComparedGroupCount {
				draws[released] = append(draws[released], samples)
				parent, _ := c.findRound(released.Round-1, released.ParentHash, released.At)
				if previous, _ := parseColumns(accepted[parent].SampledColumns); previous == samples && !samples.IsEmpty() {
					c.addViolation(promiseAcceptance, node, released.Round, verdict.At, "sampled columns %v equal those of the previous round", samples.List())
				}
			}
		}
	}
	for _, released := range c.roundList {
		c.checkDrawIndependence(released, draws[released])
	}
}

// checkEquivocationOrder verifies that no node accepts a round after it has
// reported two headers for it, unless its disk has lost them.
func (c *checker) checkEquivocationOrder() {
	type nodeRound struct {
		node   int
		number round.Number
	}
	reportTimes := map[nodeRound][]history.Time{}
	for _, report := range c.Equivocations {
		key := nodeRound{report.Node, report.Round}
		reportTimes[key] = append(reportTimes[key], report.At)
	}
	for _, acceptance := range c.Acceptances {
		node := c.nodes[acceptance.Node]
		for _, reportedAt := range reportTimes[nodeRound{acceptance.Node, acceptance.Round}] {
			released, _ := c.findRound(acceptance.Round, acceptance.HeaderHash, acceptance.At)
			if node.isHonest() && released != nil && len(released.variants) > 1 && released.At < reportedAt && reportedAt < acceptance.At && node.findLastDamage(acceptance.At) < reportedAt {
				c.addViolation(promiseAcceptance, node, acceptance.Round, acceptance.At, "accepted %v after it reported equivocation", acceptance.At.Sub(reportedAt))
			}
		}
	}
}

// checkVerdicts returns the node's last "accepted" verdict of each round.
func (c *checker) checkVerdicts(node *nodeModel) map[*roundModel]history.Verdict {
	accepted := map[*roundModel]history.Verdict{}
	firstRequestTimes := map[*roundModel]history.Time{}
	for _, verdict := range node.verdicts {
		released, isUnique := c.findRound(verdict.Round, verdict.HeaderHash, verdict.End)
		switch {
		case !slices.Contains([]string{statusAccepted, "pending", "unavailable"}, verdict.Status):
			c.addViolation(promiseAcceptance, node, verdict.Round, verdict.At, "status is %q, expected pending, accepted or unavailable", verdict.Status)
		case verdict.Status == statusAccepted && (released == nil || released.findVariant(verdict.HeaderHash) == nil):
			c.addViolation(promiseAcceptance, node, verdict.Round, verdict.At, "accepted header %v, which was never released", verdict.HeaderHash)
		case verdict.Status == statusAccepted:
			c.checkVerdictColumns(node, released, verdict)
			c.checkVerdictSeal(node, released, verdict)
			if previous, isKnown := accepted[released]; isKnown {
				c.checkVerdictUnchanged(node, released, previous, verdict)
			}
			accepted[released] = verdict
		case isUnique && c.isRetained(released, verdict.End):
			// A request starts the sampling of an old round only in the process that received it.
			if firstRequestTimes[released] <= max(0, node.findLastFault(verdict.End, scenario.ActionStart), node.findLastDamage(verdict.End)) {
				firstRequestTimes[released] = verdict.End
			}
			c.checkOpenVerdict(node, released, verdict, firstRequestTimes[released])
		}
	}
	return accepted
}

func (c *checker) checkVerdictColumns(node *nodeModel, released *roundModel, verdict history.Verdict) {
	custody, isCustodyValid := parseColumns(verdict.CustodyColumns)
	expected := c.getPinnedColumns(node, released)
	if !isCustodyValid || custody != node.getColumns(custody.Len()) || !custody.Contains(expected) {
		c.addViolation(promiseAcceptance, node, verdict.Round, verdict.At, "accepted with custody columns %v, expected %v or the set of a higher count",
			verdict.CustodyColumns, expected.List())
		return
	}
	samples, areSamplesValid := parseColumns(verdict.SampledColumns)
	if count := min(sampleCount, round.ColumnCount-custody.Len()); !areSamplesValid || samples.Len() != count || !samples.Intersect(custody).IsEmpty() {
		c.addViolation(promiseAcceptance, node, verdict.Round, verdict.At, "accepted with sampled columns %v, expected %d distinct columns outside its custody",
			verdict.SampledColumns, count)
	}
	c.checkPreconditions(node, released, verdict.End, custody.Union(samples))
}

// checkPreconditions verifies that a node that had accepted by a time could have received and stored columns.
func (c *checker) checkPreconditions(node *nodeModel, released *roundModel, at history.Time, columns round.ColumnSet) {
	if node.isPublisher() {
		return
	}
	if withheld := columns.Subtract(released.getObtainableColumns(at)); !withheld.IsEmpty() {
		c.addViolation(promiseAcceptance, node, released.Round, at,
			"sampled although columns %v had not left the publisher", withheld.List())
	}
	if filledAt := node.findLastFault(at, scenario.ActionFillDisk); filledAt > node.findLastFault(at, scenario.ActionFreeDisk) && filledAt < released.At {
		c.addViolation(promiseAcceptance, node, released.Round, at, "sampled although every write since the release failed")
	}
}

func (c *checker) checkVerdictUnchanged(node *nodeModel, released *roundModel, previous, verdict history.Verdict) {
	isSameInput := previous.HeaderHash == verdict.HeaderHash && len(previous.CustodyColumns) == len(verdict.CustodyColumns)
	before, _ := parseColumns(previous.SampledColumns)
	after, _ := parseColumns(verdict.SampledColumns)
	switch {
	case isSameInput && before != after:
		c.addViolation(promiseAcceptance, node, verdict.Round, verdict.At, "sampled columns changed from %v to %v", previous.SampledColumns, verdict.SampledColumns)
	case node.findLastDamage(verdict.End) >= released.At:
	case !isSameInput || previous.AcceptedAt != verdict.AcceptedAt:
		c.addViolation(promiseAcceptance, node, verdict.Round, verdict.At,
			"verdict changed from header %v, %d custody columns and accepted_at %d to %v, %d and %d", previous.HeaderHash,
			len(previous.CustodyColumns), previous.AcceptedAt, verdict.HeaderHash, len(verdict.CustodyColumns), verdict.AcceptedAt)
	}
}

// checkOpenVerdict verifies a "pending" or "unavailable", of which the first ended at firstRequestAt.
func (c *checker) checkOpenVerdict(node *nodeModel, released *roundModel, verdict history.Verdict, firstRequestAt history.Time) {
	addViolation := func(format string) {
		c.addViolation(promiseAcceptance, node, verdict.Round, verdict.At, format, verdict.Status)
	}
	switch _, reached := node.getStoredColumns(released, round.Hash{}, span{verdict.At, verdict.End}); {
	case reached == stageAccepted:
		addViolation("status is %q after it was accepted, with an intact disk")
		return
	case len(released.variants) > 1:
		return
	case verdict.SampledAt != 0:
		if verdict.Status != "pending" {
			addViolation("status of a sampled round is %q, expected pending")
		}
		return
	case reached == stageSampled:
		addViolation("status is %q without sampled_at after it was sampled, with an intact disk")
		return
	}
	if deadline, isMissed := c.findMissedDeadline(node, released, round.Hash{}, span{max(firstRequestAt, released.At), verdict.At}); isMissed {
		c.addViolation(promiseAcceptance, node, verdict.Round, verdict.At, "status is %q %v after the deadline for a fetchable round", verdict.Status, verdict.At.Sub(deadline))
	}
}

// checkSamplingDeadline covers the rounds from the node's join on, which need no request.
func (c *checker) checkSamplingDeadline(node *nodeModel, released *roundModel) {
	// Before seals, a publisher had a verdict only on the rounds whose certificate it saw.
	isExempt := node.isPublisher() && !released.Term.IsSealing()
	if released.isPreloaded || isExempt || !node.hasJoined(released.At-1) {
		return
	}
	period := span{released.At, min(node.getSamplingTime(released), c.end)}
	for _, fault := range node.faults {
		// A node with an empty disk joins again.
		if node.findLastFault(released.At, scenario.ActionStart) < fault.At && c.isDiskEmptyAfter(node, fault) {
			period.end = min(period.end, fault.At)
		}
	}
	if deadline, isMissed := c.findMissedDeadline(node, released, round.Hash{}, period); isMissed {
		c.addViolation(promiseAcceptance, node, released.Round, deadline,
			"not sampled %v after the release, although the node was healthy and the round fetchable", deadline.Sub(released.At))
	}
}

// isDiskEmptyAfter reports whether fault is a wipe, or ends a process before it could write anything to an empty disk.
func (m *model) isDiskEmptyAfter(node *nodeModel, fault history.Fault) bool {
	switch fault.Action {
	case scenario.ActionKill, scenario.ActionPowerLoss, scenario.ActionStop:
	default:
		return fault.Action == scenario.ActionWipeDisk
	}
	wipedAt, writeTime := node.findLastFault(fault.At, scenario.ActionWipeDisk), storageTime
	if m.isSimulated() {
		writeTime = simulatedWriteTime
	}
	startedAt := node.findLastFault(fault.At, scenario.ActionStart)
	hasStartedEmpty := (node.IsAbsent || wipedAt != minTime) && startedAt > wipedAt
	return hasStartedEmpty && !slices.ContainsFunc(node.faults, func(earlier history.Fault) bool {
		write := span{earlier.End + 1, earlier.End.Add(writeTime)}
		return wipedAt <= earlier.End && write.end < fault.At && node.canStore(write)
	})
}

// checkDrawIndependence detects a draw that does not depend on the node's secret.
func (c *checker) checkDrawIndependence(released *roundModel, draws []round.ColumnSet) {
	// Under withholding, only the nodes with certain draws accept.
	if len(draws) < minComparedNodeCount || released.isRestricted() {
		return
	}
	var nodeCounts [round.ColumnCount]int
	for _, draw := range draws {
		for column := range draw.All() {
			nodeCounts[column]++
		}
	}
	if count := slices.Max(nodeCounts[:]); 4*count > 3*len(draws) {
		c.addViolation(promiseAcceptance, nil, released.Round, released.At, "%d of %d nodes sampled column %d, so the draw is predictable",
			count, len(draws), slices.Index(nodeCounts[:], count))
	}
}
