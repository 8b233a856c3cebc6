package report

import (
	"maps"
	"math"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/round"
)

const (
	never            = history.Time(math.MaxInt64)
	groupUndisturbed = "undisturbed"
)

// outage is a time during which a node cannot be expected to accept.
type outage struct {
	start, end history.Time
	// endedBy is the action that ends the outage.
	endedBy scenario.Action
}

// endingActions maps each action that starts an outage to the one that ends it.
var endingActions = map[scenario.Action]scenario.Action{
	scenario.ActionKill: scenario.ActionStart, scenario.ActionPowerLoss: scenario.ActionStart, scenario.ActionStop: scenario.ActionStart,
	scenario.ActionPause: scenario.ActionResume, scenario.ActionPartition: scenario.ActionHeal, scenario.ActionFillDisk: scenario.ActionFreeDisk,
}

type nodeState struct {
	*history.Node
	outages []outage
	// causes lists the events that hit the node, each once.
	causes     []string
	acceptedAt map[round.Number]history.Time
}

type builder struct {
	*Report
	history *history.History
	nodes   []nodeState
	// releases holds the first variant of each live round.
	releases []history.Release
}

func (n *nodeState) isHonestMember() bool {
	return n.Role == scenario.RoleMember && n.Behavior == scenario.BehaviorHonest
}

func (n *nodeState) isUndisturbed() bool { return n.isHonestMember() && len(n.causes) == 0 }

// isLive reports whether no outage overlaps [start, end].
func (n *nodeState) isLive(start, end history.Time) bool {
	return !slices.ContainsFunc(n.outages, func(o outage) bool { return o.start <= end && start < o.end })
}

func (n *nodeState) addFault(fault history.Fault) {
	if cause := string(fault.Cause); !slices.Contains(n.causes, cause) {
		n.causes = append(n.causes, cause)
	}
	for index := range n.outages {
		if current := &n.outages[index]; current.end == never && current.endedBy == fault.Action {
			current.end = fault.End
		}
	}
	if endedBy, ok := endingActions[fault.Action]; ok {
		n.outages = append(n.outages, outage{fault.At, never, endedBy})
	}
}

func (b *builder) describeNodes() {
	for index := range b.history.Nodes {
		state := nodeState{Node: &b.history.Nodes[index], acceptedAt: map[round.Number]history.Time{}}
		if state.IsAbsent {
			state.outages, state.causes = []outage{{0, never, scenario.ActionStart}}, []string{string(scenario.EventJoin)}
		}
		switch state.Role {
		case scenario.RoleMember:
			b.MemberCount++
		case scenario.RoleFull:
			b.FullCustodyCount++
		}
		b.nodes = append(b.nodes, state)
	}
	for _, fault := range b.history.Faults {
		b.nodes[fault.Node].addFault(fault)
	}
	for _, acceptance := range slices.Backward(b.history.Acceptances) {
		b.nodes[acceptance.Node].acceptedAt[acceptance.Round] = acceptance.At
	}
	for _, release := range b.history.Releases {
		if release.Round > b.PreloadedRounds && release.Variant == 0 {
			b.releases = append(b.releases, release)
		}
	}
}

// getWait returns the node's wait for a round, and whether it counts: the node
// was live from the release until it accepted, or for a whole round interval.
func (b *builder) getWait(node *nodeState, release history.Release) (Seconds, bool) {
	wait, end := Seconds(math.Inf(1)), release.At.Add(b.Interval)
	if acceptedAt, ok := node.acceptedAt[release.Round]; ok {
		wait, end = Seconds(acceptedAt.Sub(release.At).Seconds()), min(end, acceptedAt)
	}
	if !node.isHonestMember() || !node.isLive(release.At, end) {
		return 0, false
	}
	// A member that failed later without accepting waited at least until then.
	if index := slices.IndexFunc(node.outages, func(o outage) bool { return o.start > end }); index >= 0 && wait.IsInfinite() {
		wait = Seconds(node.outages[index].start.Sub(release.At).Seconds())
	}
	return wait, true
}

func isAvailable(release history.Release) bool {
	return release.Behavior == scenario.ReleaseHonest || len(release.Columns) >= round.DataColumnCount
}

func (b *builder) addLatency() {
	var allWaits []Seconds
	groupWaits := map[string][]Seconds{}
	for _, release := range b.releases {
		summary := Round{Number: release.Round, Behavior: release.Behavior, IsAvailable: isAvailable(release)}
		var waits []Seconds
		for index := range b.nodes {
			node := &b.nodes[index]
			wait, isCounted := b.getWait(node, release)
			if !isCounted {
				continue
			}
			waits = append(waits, wait)
			if _, ok := node.acceptedAt[release.Round]; !ok {
				summary.NotAcceptedCount++
			}
			if summary.IsAvailable {
				node.addToGroups(groupWaits, wait)
			}
		}
		summary.AcceptSeconds = NewDistribution(waits)
		b.Rounds = append(b.Rounds, summary)
		if summary.IsAvailable {
			allWaits = append(allWaits, waits...)
			b.NotAcceptedCount += summary.NotAcceptedCount
			b.WorstRoundP99Seconds = max(b.WorstRoundP99Seconds, summary.AcceptSeconds.P99)
		}
	}
	b.AcceptSeconds = NewDistribution(allWaits)
	withinCount, _ := slices.BinarySearch(allWaits, Seconds(b.Interval.Seconds()))
	b.WithinIntervalShare = divide(float64(withinCount), float64(len(allWaits)))
	for percent := range 101 {
		b.Percentiles = append(b.Percentiles, getPercentile(allWaits, percent))
	}
	for _, name := range slices.Sorted(maps.Keys(groupWaits)) {
		if waits := groupWaits[name]; len(waits) < len(allWaits) {
			b.Groups = append(b.Groups, Group{Name: name, AcceptSeconds: NewDistribution(waits)})
		}
	}
}

func (n *nodeState) addToGroups(groupWaits map[string][]Seconds, wait Seconds) {
	groupWaits["class "+n.Class] = append(groupWaits["class "+n.Class], wait)
	if len(n.causes) == 0 {
		groupWaits[groupUndisturbed] = append(groupWaits[groupUndisturbed], wait)
	}
	for _, cause := range n.causes {
		groupWaits["event "+cause] = append(groupWaits["event "+cause], wait)
	}
}

// divide returns 0 for a zero denominator, which JSON could not represent otherwise.
func divide(numerator, denominator float64) float64 {
	if denominator == 0 {
		return 0
	}
	return numerator / denominator
}
