package checker

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
)

const (
	outcomeBackfilling  = "backfilling"
	outcomeUnknownRound = "unknown_round"
	outcomeExpired      = "expired"
	// refetchFactor allows for the duplicates of retried and hedged requests.
	refetchFactor = 2
)

// checkCustody verifies promise 3.
func (c *checker) checkCustody() {
	for _, node := range c.nodes {
		if node.isHonest() {
			c.checkStatuses(node)
			c.checkReads(node)
		}
	}
	for _, backfill := range c.Backfills {
		if node := c.nodes[backfill.Node]; node.isHonest() {
			c.checkBackfillSize(node, backfill)
		}
	}
}

func (c *checker) checkStatuses(node *nodeModel) {
	previousCount, knownAt := 0, minTime
	for _, status := range node.statuses {
		if status.AdvertisedColumns == nil && status.IsCustodyProvisional && node.findLastDamage(status.End) >= knownAt {
			c.checkUnknownCustody(node, status)
			continue
		}
		knownAt = status.At
		advertised, isValid := parseColumns(status.AdvertisedColumns)
		if status.NodeID != node.NodeID || !isValid || advertised != node.getColumns(advertised.Len()) {
			c.addViolation(promiseCustody, node, 0, status.At, "advertises columns %v as node %v, expected a custody set of node %v",
				status.AdvertisedColumns, status.NodeID, node.NodeID)
			continue
		}
		expectedCount := max(status.RequiredGroupCount, node.getRequiredCount(span{c.getWindowStart(status.End), status.At}))
		if previousCount < node.OfferedGroupCount && c.isLaunchOfferPending(node, status) {
			expectedCount = max(status.RequiredGroupCount, minGroupCount, node.getStakeGroupCount(c.Run.StakePerGroup))
		}
		if node.findLastCustodyChange(c.getWindowStart(status.End)) == minTime {
			expectedCount = max(expectedCount, previousCount)
		}
		// A restored snapshot looks intact, so only peers know of a later rise.
		lostAt := node.findLastFault(status.End, scenario.ActionRestoreDisk)
		isRecovering := status.At.Sub(lostAt) < c.getLivenessLimit() ||
			!node.isReachable(span{status.At.Add(-c.roundTime), status.At})
		if lostAt != minTime && isRecovering && status.IsCustodyProvisional {
			expectedCount = status.RequiredGroupCount
		} else {
			previousCount = advertised.Len()
		}
		if advertised.Len() < expectedCount {
			c.addViolation(promiseCustody, node, 0, status.At, "advertises %d columns, expected at least %d", advertised.Len(), expectedCount)
		}
	}
}

// isLaunchOfferPending reports whether the node may still await the members that must store its configured count.
// If some have not started, that wait lasts until the first round is sealed.
func (c *checker) isLaunchOfferPending(node *nodeModel, status history.Status) bool {
	isAfterLaunch := slices.ContainsFunc(c.Releases, func(release history.Release) bool { return status.At.Sub(release.At) >= c.getLivenessLimit() })
	return !isAfterLaunch && node.findLastCustodyChange(status.End) == minTime
}

// checkUnknownCustody verifies that a node with a new disk states a set within the liveness limit,
// if three quarters of the nodes can answer its record check.
func (c *checker) checkUnknownCustody(node *nodeModel, status history.Status) {
	window, healthyCount := span{status.At.Add(-c.getLivenessLimit()), status.At}, 0
	for _, other := range c.nodes {
		if other.isHonest() && other.isHealthy(window) {
			healthyCount++
		}
	}
	hasRun := slices.ContainsFunc(c.roundList, func(released *roundModel) bool { return !released.isPreloaded && released.At <= window.start })
	if hasRun && 4*healthyCount >= 3*len(c.nodes) && node.isHealthy(window) && node.isRegistered(window) &&
		node.findLastDamage(status.End) < window.start {
		c.addViolation(promiseCustody, node, 0, status.At, "states no custody set after %v among healthy nodes", c.getLivenessLimit())
	}
}

type columnKey struct {
	round.ID
	column int
}

func (c *checker) checkReads(node *nodeModel) {
	firstRefusalTimes := map[columnKey]history.Time{}
	for _, read := range node.reads {
		released, isUnique := c.findRound(read.Round, read.HeaderHash, read.End)
		key := columnKey{round.ID{Number: read.Round, Hash: read.HeaderHash}, read.Column}
		if read.Outcome == history.OutcomeOK {
			delete(firstRefusalTimes, key)
			continue
		}
		if read.Round > 0 && (read.Outcome == outcomeUnknownRound || read.Outcome == outcomeExpired && (released == nil || c.isRetained(released, read.End))) {
			c.addViolation(promiseCustody, node, read.Round, read.At, "answered %s, which nothing can prove for this round", read.Outcome)
			continue
		}
		if released == nil || read.At < released.At || !c.isRetained(released, read.End) || node.isPublisher() && released.Behavior.IsRestricting() ||
			!c.getAdvertisedColumns(node, released, read.At).Has(read.Column) {
			continue
		}
		if read.Outcome == outcomeBackfilling {
			if firstRefusalTimes[key] <= max(0, node.findLastDamage(read.End)) {
				firstRefusalTimes[key] = read.End
			}
			if isUnique {
				c.checkBackfilling(node, released, read, firstRefusalTimes[key])
			}
		} else if !c.isFailureAllowed(node, read) {
			c.addViolation(promiseCustody, node, read.Round, read.At, "outcome for advertised column %d over %s is %q after %v, expected the column or backfilling (error %q)",
				read.Column, read.Protocol, read.Outcome, read.End.Sub(read.At), read.Error)
		}
	}
}

// isFailureAllowed reports whether a fault explains an outcome other than the column and "backfilling".
func (c *checker) isFailureAllowed(node *nodeModel, read history.Read) bool {
	if read.Outcome != history.OutcomeTimeout && read.Outcome != history.OutcomeUnreachable {
		return false
	}
	// The simulator knows the state of its connections and checks these outcomes itself.
	period := span{read.At, read.End}
	return c.isSimulated() || node.stopped.hasOverlap(period) || read.Protocol == scenario.ProtocolPeer && node.partitioned.hasOverlap(period)
}

// checkBackfilling verifies that a refusal, the first of which ended at firstRefusalAt, is truthful and temporary.
func (c *checker) checkBackfilling(node *nodeModel, released *roundModel, read history.Read, firstRefusalAt history.Time) {
	if stored, _ := node.getStoredColumns(released, read.HeaderHash, span{read.At, read.End}); stored.Has(read.Column) {
		c.addViolation(promiseCustody, node, read.Round, read.At, "answered backfilling for column %d, which it had served or accepted with an intact disk", read.Column)
		return
	}
	start := max(released.At, node.findLastDiskLoss(read.End))
	if !c.getPinnedColumns(node, released).Has(read.Column) {
		start = max(start, node.findLastCustodyChange(read.End))
	}
	if node.findLastFault(read.End, scenario.ActionFlipBits) >= released.At {
		start = max(start, firstRefusalAt) // The node may have learned of the damage from that read.
	}
	if deadline, isMissed := c.findMissedDeadline(node, released, read.HeaderHash, span{start, read.At}); isMissed {
		c.addViolation(promiseCustody, node, read.Round, read.At, "answered backfilling for column %d %v after the deadline for a fetchable round",
			read.Column, read.At.Sub(deadline))
	}
}

// checkBackfillSize verifies that a restart with an intact disk downloads no stored column.
func (c *checker) checkBackfillSize(node *nodeModel, backfill history.Backfill) {
	startedAt := node.findLastFault(backfill.At, scenario.ActionStart)
	if startedAt == minTime || node.findLastDamage(backfill.End) != minTime {
		return
	}
	stoppedAt := node.findLastFault(backfill.At, scenario.ActionKill, scenario.ActionPowerLoss, scenario.ActionStop)
	var columnCount int
	for _, released := range c.roundList {
		if released.At > backfill.End {
			continue
		}
		stored, reached := node.getStoredColumns(released, round.Hash{}, span{stoppedAt, backfill.End})
		// The later time includes a rise that the node learned of during the backfill.
		advertised := c.getAdvertisedColumns(node, released, backfill.End.Add(c.getLivenessLimit()))
		columnCount += advertised.Subtract(stored).Len() + advertised.Len()*(len(released.variants)-1)
		if reached < stageSampled {
			columnCount += sampleCount
		}
		if released.isRestricted() {
			columnCount += round.DataColumnCount // The node may rebuild the round.
		}
	}
	if limit := int64(columnCount) * c.getColumnBytes(c.Run.RowCount); backfill.MissingBytes > limit || backfill.FetchedBytes > refetchFactor*limit {
		c.addViolation(promiseCustody, node, 0, backfill.At, "after a restart with an intact disk it reported %d bytes missing and fetched %d, but lacked at most %d",
			backfill.MissingBytes, backfill.FetchedBytes, limit)
	}
}
