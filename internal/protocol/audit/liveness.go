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
	// probeAge is the age of the evidence on a member at which a watched node may dial it again.
	probeAge = liveLifetime / 2
	// watchDuration is how long probes continue after a CoverageRequested.
	watchDuration = time.Minute
	// A probe costs dialBytes, so a node that nobody watches probes only the members
	// that it reports as down, and less often.
	watchedProbePeriod, recheckInterval = time.Second, 5 * time.Second
	// Members fail and return together. So each one that returns causes rechecksPerReturn dials to
	// others that count as down, which clears the failures of an outage as fast as the link allows.
	rechecksPerReturn = 3
)

// CoverageRequested is an event that makes the auditor refresh its knowledge of
// which members are up, because an operator reads it.
type CoverageRequested struct{ core.EventMarker }

// isRecentlyHeard stays true for a banned member, whose silence is this node's doing.
func (a *Auditor) isRecentlyHeard(id identity.NodeID) bool {
	heardAt, isKnown := a.heardAt[id]
	return isKnown && a.context.Now-heardAt < liveLifetime || a.context.Peers.IsBanned(id)
}

// probeMembers dials one member for each watchedProbePeriod since the last probe, if an operator watches.
func (a *Auditor) probeMembers() {
	probeCount := min(a.context.Now-a.probedAt, recheckInterval) / watchedProbePeriod
	if probeCount == 0 || a.context.Now >= a.watchedUntil {
		return
	}
	a.probedAt = a.context.Now
	records := a.context.Directory.ListRecords()
	for range probeCount {
		// The random offset spreads all nodes' probes evenly over unknown members.
		offset := a.random.IntN(max(1, len(records)))
		a.dialOldest(probeAge, len(records), func(index int) identity.NodeID { return records[(offset+index)%len(records)].NodeID })
	}
}

// recheckPeriodically dials a member that counts as down in each recheckInterval, while a problem is reported.
func (a *Auditor) recheckPeriodically() {
	if a.context.Now-a.recheckedAt >= recheckInterval {
		a.recheckedAt = a.context.Now
		a.recheckDownMember()
	}
}

// recheckDownMember reports whether it has dialed a member that counts as down.
func (a *Auditor) recheckDownMember() bool {
	down := a.listDownMembers()
	return len(down) > 0 && len(a.ListProblems()) > 0 && a.dialOldest(recheckInterval, len(down), func(index int) identity.NodeID { return down[index] })
}

// recordReturn follows the connection of a member that counted as down.
func (a *Auditor) recordReturn() {
	a.recentMargins.expireWithin(a.context, watchedProbePeriod)
	a.recentConfirmedMargin.expireWithin(a.context, watchedProbePeriod)
	a.recentCoverage.expireWithin(a.context, recheckInterval)
	a.dueRecheckCount += rechecksPerReturn
	a.startDueRechecks()
}

// startDueRechecks starts the dials that returned members have caused, as far as the link and the processor allow.
func (a *Auditor) startDueRechecks() {
	peers := a.context.Peers
	for a.dueRecheckCount > 0 && a.context.IsBetweenRounds() && peers.HasSpareDialCapacity() && peers.TrySpendDial() {
		if a.dueRecheckCount--; !a.recheckDownMember() {
			a.dueRecheckCount = 0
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

// dialOldest dials the unconnected member with the oldest evidence among the first count results
// of getMember, if that evidence is older than minAge. It reports whether there is one.
func (a *Auditor) dialOldest(minAge time.Duration, count int, getMember func(index int) identity.NodeID) bool {
	var selected *membership.Record
	peers, selectedAt := a.context.Peers, max(1, a.context.Now-minAge)
	for index := 0; index < count && selectedAt > 0; index++ {
		id := getMember(index)
		evidenceAt := max(cmp.Or(a.entries[id], &entry{}).checkedAt, a.heardAt[id])
		if evidenceAt < selectedAt && peers.Get(id) == nil && !peers.IsDialing(id) && peers.IsReachable(id) {
			selected, selectedAt = a.context.Directory.GetRecord(id), evidenceAt
		}
	}
	if selected != nil {
		peers.Connect(selected)
	}
	return selected != nil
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
	combined := combineRisks(risks)
	if !a.context.Config.IsPublisher { // The commands need the registry key.
		combined = combined.WithRemedy("Tell the cooperative, whose 'colonnade audit' shows what to do.")
	}
	return append(problems, combined)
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
