package audit

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/coverage"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
)

const (
	// liveLifetime is how long a member counts as live after its last message, if it is not connected.
	liveLifetime = 90 * time.Second
	// probeAge is the age of the evidence on a member at which it may be dialed again.
	probeAge = liveLifetime / 2
	// watchDuration is how long probes continue after a CoverageRequested.
	watchDuration = time.Minute
	// A probe costs dialBytes, so a node that nobody watches probes only the members
	// that it reports as down, and less often.
	watchedProbePeriod, unwatchedProbePeriod = time.Second, 5 * time.Second
)

// CoverageRequested is an event that makes the auditor refresh its knowledge of
// which members are up, because an operator reads it.
type CoverageRequested struct{ core.EventMarker }

// isRecentlyHeard stays true for a banned member, whose silence is this node's doing.
func (a *Auditor) isRecentlyHeard(id identity.NodeID) bool {
	heardAt, isKnown := a.heardAt[id]
	return isKnown && a.context.Now-heardAt < liveLifetime || a.context.Peers.IsBanned(id)
}

// probeMembers dials one member for each probe period since the last probe.
func (a *Auditor) probeMembers() {
	isWatched, period := a.context.Now < a.watchedUntil, unwatchedProbePeriod
	if isWatched {
		period = watchedProbePeriod
	}
	probeCount := min(a.context.Now-a.probedAt, unwatchedProbePeriod) / period
	if probeCount == 0 {
		return
	}
	a.probedAt = a.context.Now
	if !isWatched && (len(a.listDownMembers()) == 0 || len(a.ListProblems()) == 0) {
		return
	}
	for range probeCount {
		if record := a.selectProbeTarget(isWatched); record != nil {
			a.context.Peers.Connect(record)
		}
	}
}

// listDownMembers returns the members whose latest dial or check failed, by node ID.
func (a *Auditor) listDownMembers() (down []identity.NodeID) {
	for id, known := range a.entries {
		if known.isDown {
			down = append(down, id)
		}
	}
	slices.SortFunc(down, identity.NodeID.Compare)
	return down
}

// selectProbeTarget returns the unconnected member with the oldest evidence, or
// nil. The random offset spreads all nodes' probes evenly over unknown members.
func (a *Auditor) selectProbeTarget(isWatched bool) (selected *membership.Record) {
	peers, records := a.context.Peers, a.context.Directory.ListRecords()
	offset, selectedAt := a.random.IntN(max(1, len(records))), max(1, a.context.Now-probeAge)
	considerMember := func(id identity.NodeID) {
		evidenceAt := max(cmp.Or(a.entries[id], &entry{}).checkedAt, a.heardAt[id])
		if evidenceAt < selectedAt && peers.Get(id) == nil && !peers.IsDialing(id) && peers.IsReachable(id) {
			selected, selectedAt = a.context.Directory.GetRecord(id), evidenceAt
		}
	}
	if !isWatched {
		for _, id := range a.listDownMembers() {
			considerMember(id)
		}
	}
	for index := 0; isWatched && index < len(records) && selectedAt > 0; index++ {
		considerMember(records[(offset+index)%len(records)].NodeID)
	}
	return selected
}

// isUnregistered reports whether the registry lacks this node. Members refuse such
// nodes beyond a limit, so a failed dial does not show that a member is down.
func (a *Auditor) isUnregistered() bool {
	return a.registry != nil && !a.registry.HasMember(a.context.Config.NodeID)
}

// ListProblems implements health.Reporter.
func (a *Auditor) ListProblems() (problems []health.Problem) {
	if !a.context.Peers.HasResponsiveMember() {
		return nil // An isolated node cannot tell who is down.
	}
	if a.isUnregistered() {
		return nil
	}
	downCount, contactedCount := 0, len(a.heardAt)
	for id, known := range a.entries {
		if _, wasHeard := a.heardAt[id]; !wasHeard {
			contactedCount++
		}
		if known.isDown && a.getFinding(id).IsDown() {
			downCount++
		}
	}
	if downCount > 1 && 3*downCount >= contactedCount {
		problems = append(problems, health.MembersDown.NewProblem("%d of the %d members that this node has contacted are down.", downCount, contactedCount))
	}
	// A node that has just started lacks the records of voters that are up.
	if a.registry == nil || downCount == 0 && a.context.Now < probeAge {
		return problems
	}
	risks := a.recentMargins.getValue(a.context, a.GetMargins).Risks
	if len(risks) == 0 {
		return problems
	}
	if downCount > 0 && a.context.NewestRound > 0 && risks[0].IsLost() {
		if margin := a.recentConfirmedMargin.getValue(a.context, a.countConfirmedMargin); margin < 0 {
			problems = append(problems, health.DataLost.NewProblem("Only %d columns have a working custodian, and recovering a round needs %d.",
				round.DataColumnCount+margin, round.DataColumnCount))
		}
	}
	return append(problems, combineRisks(risks))
}

// countConfirmedMargin returns the number of columns beyond 64 that have a custodian whose failure is not confirmed.
func (a *Auditor) countConfirmedMargin() int {
	return a.takeSnapshot(a.getConfirmedFinding).GetPresumedMargin().ColumnCount
}

func combineRisks(risks []coverage.Risk) health.Problem {
	var messages, remedies []string
	for _, risk := range risks {
		messages = append(messages, risk.Message)
		if !slices.Contains(remedies, risk.Remedy) {
			remedies = append(remedies, risk.Remedy)
		}
	}
	return health.QuorumAtRisk.NewProblem("%s", strings.Join(messages, " ")).WithRemedy("%s", strings.Join(remedies, " "))
}
