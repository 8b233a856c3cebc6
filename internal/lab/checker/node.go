package checker

import (
	"math"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
)

const (
	minTime history.Time = math.MinInt64 / 4096
	maxTime history.Time = math.MaxInt64 / 4096

	minGroupCount = 8
	sampleCount   = 8
)

// span is a closed time interval.
type span struct{ start, end history.Time }

// spans holds the disjoint periods of one condition, in order.
type spans []span

// setState starts a period at fault.At or ends one at fault.End.
func (s *spans) setState(isActive bool, fault history.Fault) {
	isOpen := len(*s) > 0 && (*s)[len(*s)-1].end == maxTime
	if isActive && !isOpen {
		*s = append(*s, span{fault.At, maxTime})
	} else if !isActive && isOpen {
		(*s)[len(*s)-1].end = fault.End
	}
}

func (s spans) hasOverlap(period span) bool {
	return slices.ContainsFunc(s, func(other span) bool { return other.start <= period.end && period.start <= other.end })
}

// requirement is a period during which the required count is known to be at least groupCount.
type requirement struct {
	span
	groupCount int
}

// stage is how far a node has come with a round. All but stageServed must survive a power loss.
type stage int

const (
	stageServed stage = iota
	stageStored
	stageSampled
	stageAccepted
)

// holding is evidence that a node had stored columns of a round.
type holding struct {
	// span contains the time at which it had them. A reply may arrive after its sender's disk is lost.
	span
	columns round.ColumnSet
	// headerHash is zero if the evidence names no variant.
	headerHash round.Hash
	stage      stage
}

// nodeModel is what the history shows about one node.
type nodeModel struct {
	history.Node
	groups []uint8
	faults []history.Fault
	// stopped includes pauses.
	stopped, partitioned, diskFull, diskSlow, unregistered spans
	requirements                                           []requirement
	// statuses and verdicts have only the requests that succeeded.
	statuses []history.Status
	verdicts []history.Verdict
	reads    []history.Read
	// sampledAt and acceptedAt have the times by which each live round first reached those stages.
	sampledAt, acceptedAt map[*roundModel]history.Time
	holdings              map[*roundModel][]holding
}

// isHonest reports whether the promises bind the node.
func (n *nodeModel) isHonest() bool { return n.Behavior == scenario.BehaviorHonest }

func (n *nodeModel) isPublisher() bool { return n.Role == scenario.RolePublisher }

func (n *nodeModel) isVoter() bool { return n.HasSeat && !n.isPublisher() }

// hasJoined reports whether the node had run by a time.
func (n *nodeModel) hasJoined(at history.Time) bool { return !n.IsAbsent || n.stopped[0].end <= at }

// isRegistered reports whether the node was in the newest registry throughout period.
func (n *nodeModel) isRegistered(period span) bool { return !n.unregistered.hasOverlap(period) }

// getColumns returns the custody set for groupCount.
func (n *nodeModel) getColumns(groupCount int) (columns round.ColumnSet) {
	for _, group := range n.groups[:min(max(groupCount, 0), len(n.groups))] {
		columns.Add(int(group))
	}
	return columns
}

// addFaultPeriods derives the node's spans from its faults.
func (n *nodeModel) addFaultPeriods() {
	n.stopped.setState(n.IsAbsent, history.Fault{At: minTime})
	n.unregistered.setState(n.IsUnregistered, history.Fault{At: minTime})
	hasProcess := !n.IsAbsent
	for _, fault := range n.faults {
		switch fault.Action {
		case scenario.ActionKill, scenario.ActionPowerLoss, scenario.ActionStop, scenario.ActionStart:
			hasProcess = fault.Action == scenario.ActionStart && fault.Error == ""
			n.stopped.setState(!hasProcess, fault)
		case scenario.ActionPause, scenario.ActionResume:
			n.stopped.setState(!hasProcess || fault.Action == scenario.ActionPause || fault.Error != "", fault)
		case scenario.ActionPartition, scenario.ActionHeal:
			n.partitioned.setState(fault.Action == scenario.ActionPartition, fault)
		case scenario.ActionFillDisk, scenario.ActionFreeDisk:
			n.diskFull.setState(fault.Action == scenario.ActionFillDisk, fault)
		case scenario.ActionRegister, scenario.ActionUnregister:
			n.unregistered.setState(fault.Action == scenario.ActionUnregister, fault)
		case scenario.ActionSlowDisk:
			n.diskSlow.setState(fault.Delay > 0, fault)
		}
	}
}

// isReachable reports whether the node ran and was not partitioned throughout period.
func (n *nodeModel) isReachable(period span) bool {
	return !n.stopped.hasOverlap(period) && !n.partitioned.hasOverlap(period)
}

// isHealthy reports whether the node was reachable and had a working disk throughout period.
func (n *nodeModel) isHealthy(period span) bool {
	return !n.partitioned.hasOverlap(period) && n.canStore(period)
}

func (n *nodeModel) canStore(period span) bool {
	return !n.stopped.hasOverlap(period) && !n.diskFull.hasOverlap(period) && !n.diskSlow.hasOverlap(period)
}

// findLastFault returns the end of the last fault with one of actions that
// started by until, or minTime.
func (n *nodeModel) findLastFault(until history.Time, actions ...scenario.Action) history.Time {
	for _, fault := range slices.Backward(n.faults) {
		if fault.At <= until && slices.Contains(actions, fault.Action) {
			return fault.End
		}
	}
	return minTime
}

func (n *nodeModel) findLastDiskLoss(until history.Time) history.Time {
	return n.findLastFault(until, scenario.ActionWipeDisk, scenario.ActionRestoreDisk)
}

// findLastDamage is findLastDiskLoss that includes bit flips.
func (n *nodeModel) findLastDamage(until history.Time) history.Time {
	return max(n.findLastDiskLoss(until), n.findLastFault(until, scenario.ActionFlipBits))
}

// getStakeGroupCount returns the count that the node's first stake requires.
func (n *nodeModel) getStakeGroupCount(stakePerGroup uint64) int {
	return int(min(n.Stake/stakePerGroup, round.ColumnCount))
}

// addRequirements derives lower bounds on the required count from the faults and
// from the node's own statuses. A new stake binds the node only once it has been
// healthy for propagationTime.
func (n *nodeModel) addRequirements(stakePerGroup uint64, propagationTime time.Duration) {
	offer := requirement{span{minTime, maxTime}, n.OfferedGroupCount}
	stake := requirement{span{minTime, maxTime}, n.getStakeGroupCount(stakePerGroup)}
	for _, fault := range n.faults {
		current, start := &offer, fault.End
		switch fault.Action {
		case scenario.ActionOfferGroups, scenario.ActionConfigureGroups:
		case scenario.ActionSetStake:
			current, start = &stake, fault.End.Add(propagationTime)
			if !n.isHealthy(span{fault.At, start}) {
				start = maxTime
			}
		default:
			continue
		}
		isRequired := !fault.IsUnconfirmed && !n.lacksSpace(fault)
		if fault.Error == "" && (fault.GroupCount < current.groupCount || isRequired) {
			current.end = fault.At
			n.requirements = append(n.requirements, *current)
			*current = requirement{span{start, maxTime}, fault.GroupCount}
		}
	}
	n.requirements = append(n.requirements, offer, stake)
	for _, status := range n.statuses {
		if status.RequiredGroupCount > n.getRequiredCount(span{status.At, status.End}) {
			n.requirements = append(n.requirements, requirement{span{status.End, status.End}, status.RequiredGroupCount})
		}
	}
}

// lacksSpace reports whether the node started with a new count in its configuration and a full disk.
// It refuses a rise then.
func (n *nodeModel) lacksSpace(change history.Fault) bool {
	return change.Action == scenario.ActionConfigureGroups && slices.ContainsFunc(n.stopped, func(period span) bool {
		startup := span{period.end, period.end.Add(storageTime)}
		return period.start <= change.At && change.At <= period.end && n.diskFull.hasOverlap(startup)
	})
}

// getRequiredCount returns the highest count that was required at any time in period.
func (n *nodeModel) getRequiredCount(period span) int {
	groupCount := minGroupCount
	for _, required := range n.requirements {
		if required.start <= required.end && (spans{required.span}).hasOverlap(period) {
			groupCount = max(groupCount, required.groupCount)
		}
	}
	return min(groupCount, round.ColumnCount)
}

// findLastCustodyChange returns the time of the last change of the required count by until, or minTime.
func (n *nodeModel) findLastCustodyChange(until history.Time) history.Time {
	return n.findLastFault(until, scenario.ActionOfferGroups, scenario.ActionConfigureGroups, scenario.ActionSetStake)
}
