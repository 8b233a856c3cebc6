package report

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/link/access"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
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
	acceptedAt map[round.ID]history.Time
	// linkChanges begins with the node's first rates, at time 0.
	linkChanges    []history.LinkChange
	custodyChanges []history.Fault
}

type builder struct {
	*Report
	history *history.History
	nodes   []nodeState
	// releases holds the first variant of each live round.
	releases     []history.Release
	supersededAt map[round.Hash]history.Time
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
	if fault.GroupCount > 0 && fault.Error == "" {
		n.custodyChanges = append(n.custodyChanges, fault)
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
		state := nodeState{Node: &b.history.Nodes[index], acceptedAt: map[round.ID]history.Time{}}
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
		b.nodes[acceptance.Node].acceptedAt[round.ID{Number: acceptance.Round, Hash: acceptance.HeaderHash}] = acceptance.At
	}
	for _, release := range b.history.Releases {
		if release.Round > b.PreloadedRounds && release.Variant == 0 && !release.IsInterrupted {
			b.releases = append(b.releases, release)
		}
	}
}

// findAcceptance also takes an acceptance that was recorded without its header hash.
func (n *nodeState) findAcceptance(release history.Release) (history.Time, bool) {
	at := cmp.Or(n.acceptedAt[release.GetID()], n.acceptedAt[round.ID{Number: release.Round}])
	return at, at != 0
}

// getWait returns the node's wait for a round, and whether it counts: the node
// was live from the release until it accepted, or for a whole round interval.
func (b *builder) getWait(node *nodeState, release history.Release) (Seconds, bool) {
	wait, end := Seconds(math.Inf(1)), release.At.Add(b.Interval)
	if acceptedAt, ok := node.findAcceptance(release); ok {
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
	var all waitSet
	groups := map[string]*waitSet{}
	for _, release := range b.releases {
		summary := b.summarizeRound(release, &all, groups)
		b.Rounds = append(b.Rounds, summary)
		if summary.IsAvailable {
			b.NotAcceptedCount += summary.NotAcceptedCount
			b.WorstRoundP99Seconds = max(b.WorstRoundP99Seconds, summary.AcceptSeconds.P99)
		}
	}
	b.AcceptSeconds, b.Floors = all.summarizeWaits()
	withinCount, _ := slices.BinarySearch(all.waits, Seconds(b.Interval.Seconds()))
	b.WithinIntervalShare = divide(float64(withinCount), float64(len(all.waits)))
	b.Goodput = divide(float64(all.timelyRowCount), float64(len(all.waits)*b.RowCount))
	for percent := range 101 {
		b.Percentiles = append(b.Percentiles, getPercentile(all.waits, percent))
	}
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		if waits, floors := groups[name].summarizeWaits(); waits.Count < len(all.waits) {
			b.Groups = append(b.Groups, Group{Name: name, AcceptSeconds: waits, Floors: floors})
		}
	}
}

// summarizeRound also adds the waits to all and to groups, if the round is available.
func (b *builder) summarizeRound(release history.Release, all *waitSet, groups map[string]*waitSet) Round {
	summary := Round{Number: release.Round, Behavior: release.Behavior, RowCount: b.CountRows(&release), IsSuperseded: b.supersededAt[release.HeaderHash] != 0}
	summary.IsAvailable = isAvailable(release) && !summary.IsSuperseded
	networkFloor := b.getNetworkFloor(release)
	var waits waitSet
	for index := range b.nodes {
		node := &b.nodes[index]
		wait, isCounted := b.getWait(node, release)
		if !isCounted {
			continue
		}
		floor := max(networkFloor, node.getDownloadTime(b.getDownloadBits(node, release), release.At))
		waits.addWait(wait, floor)
		if _, ok := node.findAcceptance(release); !ok {
			summary.NotAcceptedCount++
		}
		if !summary.IsAvailable {
			continue
		}
		all.addWait(wait, floor)
		if wait < Seconds(b.Interval.Seconds()) {
			all.timelyRowCount += summary.RowCount
		}
		names := append(node.listGroups(), node.listLinkGroups(release.At, floor)...)
		if node.isUndisturbed() {
			names = append(names, groupUndisturbed)
		}
		for _, name := range names {
			ensureEntry(groups, name).addWait(wait, floor)
		}
	}
	summary.AcceptSeconds, summary.Floors = waits.summarizeWaits()
	return summary
}

// listGroups names the node's class and NAT, and the events that hit it.
func (n *nodeState) listGroups() []string {
	names := []string{"class " + n.Class}
	if n.NAT != access.NATNone {
		names = append(names, "nat "+string(n.NAT))
	}
	for _, cause := range n.causes {
		names = append(names, "event "+cause)
	}
	return names
}

// ensureEntry returns the entry for name, which it first adds if there is none.
func ensureEntry[T any](entries map[string]*T, name string) *T {
	if entries[name] == nil {
		entries[name] = new(T)
	}
	return entries[name]
}

// divide returns 0 for a zero denominator, which JSON could not represent otherwise.
func divide(numerator, denominator float64) float64 {
	if denominator == 0 {
		return 0
	}
	return numerator / denominator
}
