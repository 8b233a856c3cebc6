package scenario

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	defaultDowntime = 2 * time.Second
	// startAllowance separates a node's start from its next fault.
	startAllowance = 2 * time.Second
	forever        = time.Duration(math.MaxInt64)
)

// interval is the half-open range [start, end).
type interval struct{ start, end time.Duration }

// timeline expands events into faults and tracks when each node is down, so
// that no event selects a node that another event has taken down.
type timeline struct {
	plan   *Plan
	faults []Fault
	// outages has the times at which each node does not run, and partitions those at which it is cut off.
	outages, partitions [][]interval
	sides               map[string]int
}

func newTimeline(plan *Plan) *timeline {
	return &timeline{plan: plan, outages: make([][]interval, len(plan.Nodes)), partitions: make([][]interval, len(plan.Nodes)), sides: map[string]int{}}
}

// addEvents resolves joins first, since a node that joins is down until then,
// and the other events in the order of their times.
func (t *timeline) addEvents(events []Event, lastRelease time.Duration) {
	type occurrence struct {
		*Event
		index  int
		at     time.Duration
		random *rand.Rand
	}
	var joins, others []occurrence
	for index := range events {
		event := &events[index]
		at := time.Duration(event.Round-1)*t.plan.Interval + event.Offset.Duration
		if time.Duration(event.Round-1)*t.plan.Interval > lastRelease {
			t.skipEvent(event, index, at, "its round is after the last one")
			continue
		}
		list, random := &others, t.plan.NewRandom("event", index)
		if event.Action == EventJoin {
			list = &joins
		}
		*list = append(*list, occurrence{event, index, at, random})
		for at += event.Every.Duration; event.Every.Duration > 0 && at <= lastRelease; at += event.Every.Duration {
			*list = append(*list, occurrence{event, index, at, random})
		}
	}
	slices.SortStableFunc(others, func(a, b occurrence) int { return cmp.Compare(a.at, b.at) })
	for _, next := range append(joins, others...) {
		t.addOccurrence(next.Event, next.index, next.at, next.random)
	}
}

func (t *timeline) skipEvent(event *Event, index int, at time.Duration, format string, arguments ...any) {
	t.plan.SkippedEvents = append(t.plan.SkippedEvents, SkippedEvent{
		Index: index, Action: event.Action, Seconds: at.Seconds(), Reason: fmt.Sprintf(format, arguments...),
	})
}

func (t *timeline) addOccurrence(event *Event, index int, at time.Duration, random *rand.Rand) {
	steps := event.listSteps()
	t.addTrigger(event, steps, at)
	span := interval{at + steps[0].At, at + event.Spread.Duration + steps[len(steps)-1].getLatestTime() + 1}
	if event.Action == EventJoin {
		span.start = -forever
	} else if steps[0].Trigger != nil {
		// A signal such as a grant follows a start at once.
		span.start = min(span.start+startAllowance, span.end-1)
	}
	nodes, requestedCount, upCount := t.selectNodes(event.Target, span, random)
	switch {
	case upCount < requestedCount:
		t.skipEvent(event, index, at, "it hit %d of %d nodes, because other events occupy the rest", len(nodes), requestedCount)
	case len(nodes) == 0:
		t.skipEvent(event, index, at, "no node matches its target and can be spared")
	}
	lateCount := 0
	addNodes := func(startAt time.Duration, nodes []int) {
		t.addSteps(event, steps, startAt, nodes)
		if startAt >= t.plan.End {
			lateCount += len(nodes)
		}
	}
	if event.Spread.Duration == 0 {
		addNodes(at, nodes)
	} else {
		for _, node := range nodes {
			addNodes(at+time.Duration(random.Int64N(int64(event.Spread.Duration))), []int{node})
		}
	}
	if lateCount > 0 {
		t.skipEvent(event, index, at, "the run ends before it hits %d of its %d nodes", lateCount, len(nodes))
	}
}

// addTrigger makes the steps of the occurrence at a time wait for the event's
// signal. A step before the occurrence cannot wait.
func (t *timeline) addTrigger(event *Event, steps []Fault, at time.Duration) {
	if event.Trigger == "" {
		return
	}
	trigger := &Trigger{
		Signal: event.Trigger, Round: t.plan.PreloadedRounds + 1 + uint64(max(0, at)/t.plan.Interval),
		ArmedAt: at, Timeout: cmp.Or(event.TriggerTimeout.Duration, t.plan.Interval),
	}
	for index := range steps {
		if step := &steps[index]; step.At >= 0 {
			step.At, step.Trigger = step.At+event.After.Duration, trigger
		}
	}
}

func (f Fault) getLatestTime() time.Duration {
	if f.Trigger == nil {
		return f.At
	}
	return f.At + f.Trigger.Timeout
}

// listSteps returns the faults of one occurrence, with times relative to it.
func (e *Event) listSteps() []Fault {
	duration := e.Duration.Duration
	undo := func(do Fault, action Action) []Fault {
		if duration == 0 {
			return []Fault{do}
		}
		return []Fault{do, {At: duration, Action: action}}
	}
	restart := func(steps ...Fault) []Fault {
		return append(steps, Fault{At: cmp.Or(duration, defaultDowntime), Action: ActionStart})
	}
	kill, stop := Fault{Action: ActionKill}, Fault{Action: ActionStop}
	switch e.Action {
	case EventKill:
		return undo(kill, ActionStart)
	case EventLeave:
		if e.Method == methodRegistry {
			return []Fault{stop, {Action: ActionUnregister}}
		}
		return []Fault{stop}
	case EventJoin:
		if e.Method == methodRegistry {
			return []Fault{{Action: ActionRegister}, {At: defaultDowntime, Action: ActionStart}}
		}
		return []Fault{{Action: ActionStart}}
	case EventPause:
		return undo(Fault{Action: ActionPause}, ActionResume)
	case EventRestart:
		return restart(stop)
	case EventPowerLoss:
		return restart(Fault{Action: ActionPowerLoss})
	case EventWipeDisk:
		return restart(kill, Fault{Action: ActionWipeDisk})
	case EventOldDisk:
		return restart(Fault{At: -e.Age.Duration, Action: ActionSnapshotDisk}, kill, Fault{Action: ActionRestoreDisk})
	case EventAddressChange:
		return restart(kill, Fault{Action: ActionChangeAddress})
	case EventBitFlip:
		return []Fault{{Action: ActionFlipBits, BitCount: max(1, e.BitCount)}}
	case EventFullDisk:
		return undo(Fault{Action: ActionFillDisk}, ActionFreeDisk)
	case EventSlowDisk:
		return undo(Fault{Action: ActionSlowDisk, Delay: e.Delay.Duration}, ActionSlowDisk)
	case EventSlowLink:
		steps := undo(Fault{Action: ActionSlowLink}, ActionSlowLink)
		steps[len(steps)-1].RateFactor, steps[0].RateFactor = 1, e.RateFactor
		return steps
	case EventPartition:
		return undo(Fault{Action: ActionPartition}, ActionHeal)
	case EventClockError:
		return undo(Fault{Action: ActionSetClock, ClockError: e.ClockError.Duration}, ActionSetClock)
	}
	switch e.Method {
	case methodConfig:
		return restart(stop, Fault{Action: ActionConfigureGroups, GroupCount: e.GroupCount})
	case methodStake:
		return []Fault{{Action: ActionSetStake, GroupCount: e.GroupCount}}
	default:
		return []Fault{{Action: ActionOfferGroups, GroupCount: e.GroupCount}}
	}
}

func (t *timeline) addSteps(event *Event, steps []Fault, at time.Duration, nodes []int) {
	if len(nodes) == 0 {
		return
	}
	outage := interval{forever, forever}
	for _, step := range steps {
		step.At, step.Cause, step.Nodes = max(at+step.At, -t.plan.WarmUp), event.Action, nodes
		if step.Action == ActionPartition {
			step.Side = t.getSide(event.Side, nodes[0])
		}
		t.faults = append(t.faults, step)
		switch step.Action {
		case ActionKill, ActionPowerLoss, ActionStop, ActionPause, ActionPartition:
			outage.start = step.At
		case ActionStart, ActionResume, ActionHeal:
			outage.end = step.getLatestTime() + startAllowance
		}
	}
	if event.Action == EventJoin {
		outage.start = -forever
	}
	for _, node := range nodes {
		t.plan.Nodes[node].IsAbsent = t.plan.Nodes[node].IsAbsent || event.Action == EventJoin
		if steps[0].Action == ActionRegister {
			t.plan.Nodes[node].IsUnregistered = true
		}
		if event.Action == EventPartition {
			t.partitions[node] = append(t.partitions[node], outage)
		} else {
			t.outages[node] = append(t.outages[node], outage)
		}
	}
}

// getSide returns Fault.Side, which is derived from the first node that a side had.
func (t *timeline) getSide(name string, firstNode int) int {
	if name == "" || t.sides[name] == 0 {
		t.sides[name] = firstNode + 1
	}
	return t.sides[name]
}

// listFaults returns the faults up to the end of the run, in order.
func (t *timeline) listFaults() []Fault {
	slices.SortStableFunc(t.faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	return slices.DeleteFunc(t.faults, func(fault Fault) bool { return fault.At >= t.plan.End })
}

func (i interval) overlaps(other interval) bool { return i.start < other.end && other.start < i.end }

func (t *timeline) isUp(node int, span interval) bool {
	return !slices.ContainsFunc(t.outages[node], span.overlaps) && !slices.ContainsFunc(t.partitions[node], span.overlaps)
}

func (t *timeline) isSelectable(target Target, node int, span interval) bool {
	if !target.IsPartitioned {
		return t.isUp(node, span)
	}
	return !slices.ContainsFunc(t.outages[node], span.overlaps) && slices.ContainsFunc(t.partitions[node], span.overlaps)
}

func (target Target) matches(node *Node) bool {
	if len(target.Columns) > 0 && !slices.ContainsFunc(target.Columns, node.Columns.Has) {
		return false
	}
	return node.Class == target.Class || target.Class == "" && node.Role == RoleMember
}

// selectNodes draws the nodes of target among those that are up during span. A
// share refers to all matching nodes, up or not. It also returns how many nodes
// target asks for, and how many of the matching ones are up.
func (t *timeline) selectNodes(target Target, span interval, random *rand.Rand) (selected []int, requestedCount, upCount int) {
	var candidates []*Node
	matchCount := 0
	for index := range t.plan.Nodes {
		if node := &t.plan.Nodes[index]; target.matches(node) {
			matchCount++
			if t.isSelectable(target, index, span) {
				candidates = append(candidates, node)
			}
		}
	}
	random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	if len(target.Near) > 0 {
		center := Position{target.Near[0], target.Near[1]}
		slices.SortStableFunc(candidates, func(a, b *Node) int {
			return cmp.Compare(center.getDistance(a.Position), center.getDistance(b.Position))
		})
	}
	limit := cmp.Or(countShare(target.Share, target.Count, matchCount), matchCount)
	spareCounts := t.countSpareCustodians(target, span)
	for _, node := range candidates {
		if len(selected) < limit && (node.Role != RoleMember || target.IsPartitioned || spareCounts.take(node.Columns)) {
			selected = append(selected, node.Index)
		}
	}
	slices.Sort(selected)
	return selected, min(limit, matchCount), len(candidates)
}

// custodianCounts has one count per column.
type custodianCounts [round.ColumnCount]int

// take decrements the counts of columns, unless one of them is already 0 or less.
func (c *custodianCounts) take(columns round.ColumnSet) bool {
	for column := range columns.All() {
		if c[column] <= 0 {
			return false
		}
	}
	for column := range columns.All() {
		c[column]--
	}
	return true
}

// countSpareCustodians returns how many member custodians each column can lose.
func (t *timeline) countSpareCustodians(target Target, span interval) *custodianCounts {
	var totalCounts, spareCounts custodianCounts
	for index := range t.plan.Nodes {
		node := &t.plan.Nodes[index]
		if node.Role != RoleMember {
			continue
		}
		isUp := t.isUp(index, span)
		for column := range node.Columns.All() {
			totalCounts[column]++
			if isUp {
				spareCounts[column]++
			}
		}
	}
	for column, totalCount := range totalCounts {
		spareCounts[column] -= max(target.KeepCount, int(math.Ceil(target.KeepShare*float64(totalCount))))
	}
	return &spareCounts
}
