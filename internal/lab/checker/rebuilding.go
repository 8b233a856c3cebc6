package checker

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
)

const (
	rebuildRoundCount = 2
	gatherRoundCount  = 1
)

// checkRebuilding verifies promise 4. Promise 5 sets an earlier deadline once a round is sealed.
func (c *checker) checkRebuilding() {
	deadlines := map[*roundModel]history.Time{}
	for _, released := range c.roundList {
		deadline := c.getRebuildDeadline(released)
		deadlines[released] = deadline
		if deadline <= c.end && c.isRetained(released, deadline) {
			c.checkAllColumnsStored(released, deadline)
		}
	}
	c.checkDecodableRounds()
	c.visitLateRefusals(deadlines, func(node *nodeModel, read history.Read, deadline history.Time) {
		c.addViolation(promiseRebuilding, node, read.Round, read.At, "custodian lacks column %d %v after the rebuild deadline", read.Column, read.At.Sub(deadline))
	})
}

// checkDecodableRounds applies the deadline from the exact arrival of a 64th column, which only a simulation records.
func (c *checker) checkDecodableRounds() {
	isChecked := map[round.Hash]bool{}
	for _, decodable := range c.Decodables {
		released, _ := c.findRound(decodable.Round, decodable.HeaderHash, decodable.At)
		deadline := decodable.At.Add(rebuildRoundCount * c.storageRoundTime)
		node, hash := c.nodes[decodable.Node], decodable.HeaderHash
		// Nobody need learn of a round that is off the chain, unless it was accepted.
		isRequired := released != nil && (decodable.At < released.supersededAt || released.firstAcceptedAt != maxTime)
		if isRequired && !isChecked[hash] && c.isLiveCustodian(node, released, deadline) {
			isChecked[hash] = true
			c.checkCommitDeadline(promiseRebuilding, released, hash, deadline, "a full-custody node had 64 columns")
		}
	}
}

// getRebuildDeadline returns the time by which all columns must be fetchable, or maxTime.
func (c *checker) getRebuildDeadline(released *roundModel) history.Time {
	deadline := maxTime
	if !released.isRestricted() || released.Behavior.IsStarving() || len(released.disclosures) < round.DataColumnCount {
		return deadline
	}
	publisher := c.nodes[released.Node]
	for _, node := range c.nodes {
		if c.getPinnedColumns(node, released).Len() < round.ColumnCount {
			continue
		}
		// A disclosure marks a column's first chunk. The other chunks follow at the slower link's rate.
		receivedAt := released.disclosures[round.DataColumnCount-1].At.Add(max(c.getTransferTime(round.DataColumnCount, node.DownlinkBitsPerSecond),
			c.getTransferTime(round.DataColumnCount*max(1, len(released.Recipients)), publisher.UplinkBitsPerSecond)))
		if !slices.Contains(released.Recipients, node.Index) {
			receivedAt = receivedAt.Add(gatherRoundCount * c.roundTime)
		}
		if !publisher.isReachable(span{released.At, receivedAt}) {
			receivedAt = maxTime
		}
		candidate := min(receivedAt, node.getSamplingTime(released)).Add(rebuildRoundCount * c.roundTime)
		if c.isLiveCustodian(node, released, candidate) && released.isCurrent(candidate) {
			deadline = min(deadline, candidate)
		}
	}
	return deadline
}

// checkAllColumnsStored requires, for each column with a live custodian, evidence
// that one of them stores it, so that a column that nobody asked for cannot pass.
func (c *checker) checkAllColumnsStored(released *roundModel, deadline history.Time) {
	var expected, stored round.ColumnSet
	for _, node := range c.nodes {
		pinned := c.getPinnedColumns(node, released)
		if !c.isLiveCustodian(node, released, c.end) {
			continue
		}
		if pinned.Len() == round.ColumnCount {
			if node.getSamplingTime(released) > deadline {
				c.addViolation(promiseRebuilding, node, released.Round, deadline, "full-custody node lacks columns %v after the release", deadline.Sub(released.At))
			}
			continue
		}
		columns, _ := node.getStoredColumns(released, round.Hash{}, span{c.end.Add(history.RequestTimeout), c.end})
		expected, stored = expected.Union(pinned), stored.Union(columns)
	}
	if missing := expected.Subtract(stored); !missing.IsEmpty() {
		c.addViolation(promiseRebuilding, nil, released.Round, deadline, "no member served or accepted columns %v", missing.List())
	}
}
