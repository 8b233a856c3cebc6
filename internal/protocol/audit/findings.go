package audit

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/coverage"
)

const (
	// passLifetime is how long a passed check counts. A member of a network of
	// 6,000 with full rounds checks all others in about a day.
	passLifetime   = 48 * time.Hour
	forgetInterval = time.Hour
	// clearingPassCount is the number of consecutive passes that clear a data failure.
	clearingPassCount = 3
	// recheckPeriod gives every third check to a custodian that has failed.
	recheckPeriod = 3
	// candidateCount is the number of records from which a custodian is selected.
	candidateCount = 64
	// confirmingFailureCount exceeds what one outage of this node's link adds to entry.failureCount:
	// the first failure during it, and that of a dial which spans its end.
	confirmingFailureCount = 3
)

// CustodianFailed is a notice that a custodian is up and failed a check, and had
// no such failure before.
type CustodianFailed struct {
	core.EventMarker
	NodeID  identity.NodeID
	Outcome coverage.Outcome
	Cell    coverage.Cell
}

// entry is what is known about one member.
type entry struct {
	// isDown is the result of the latest dial, ping or check.
	isDown bool
	// failureCount counts the failed dials and checks since isDown was set, without those
	// that no message of another member separates from the previous one.
	failureCount int
	// checkedAt is the time of the latest check or failed dial.
	checkedAt time.Duration
	// passedAt is 0 if no check has passed.
	passedAt time.Duration
	// failure is the latest data failure, at cell, or else OutcomeNone.
	failure   coverage.Outcome
	cell      coverage.Cell
	passCount int
}

func (e *entry) setDown(isDown bool) {
	if e.isDown = isDown; !isDown {
		e.failureCount = 0
	}
}

// GetCoverage returns the network's coverage as this node sees it.
func (a *Auditor) GetCoverage() coverage.Snapshot { return a.takeSnapshot(a.getFinding) }

func (a *Auditor) takeSnapshot(getFinding func(identity.NodeID) coverage.Finding) coverage.Snapshot {
	findings := make(map[identity.NodeID]coverage.Finding, len(a.entries))
	addFinding := func(id identity.NodeID) { findings[id] = getFinding(id) }
	addFinding(a.context.Config.NodeID)
	for id := range a.entries {
		addFinding(id)
	}
	for id, heardAt := range a.heardAt {
		if a.context.Now-heardAt < liveLifetime || a.context.Peers.IsBanned(id) {
			addFinding(id)
		}
	}
	for _, peer := range a.context.Peers.List() {
		addFinding(peer.ID)
	}
	return coverage.Snapshot{Directory: a.context.Directory, Committees: a.findCommittees(), Findings: findings}
}

// forgetRemovedMembers follows a change of the directory.
func (a *Auditor) forgetRemovedMembers() {
	for previous, next := range a.context.Directory.ListChanges(a.directory) {
		if next == nil {
			delete(a.entries, previous.NodeID)
			delete(a.heardAt, previous.NodeID)
		}
	}
	a.directory = a.context.Directory
}

// forgetOldEvidence keeps the state in proportion to the checks of passLifetime, however large the directory is.
func (a *Auditor) forgetOldEvidence() {
	oldest := a.context.Now - passLifetime
	maps.DeleteFunc(a.entries, func(_ identity.NodeID, known *entry) bool {
		return known.checkedAt < oldest && !known.isDown && !known.failure.IsDataFailure()
	})
	maps.DeleteFunc(a.heardAt, func(_ identity.NodeID, heardAt time.Duration) bool { return heardAt < oldest })
	a.forgottenAt = a.context.Now
}

func (a *Auditor) findCommittees() coverage.Committees {
	return coverage.FindCommittees(a.context.Config.Network, a.registry, a.context.NewestHeader, a.context.Proof, a.previousCommittee)
}

func (a *Auditor) getFinding(id identity.NodeID) coverage.Finding {
	if id == a.context.Config.NodeID {
		return a.getOwnFinding()
	}
	if a.hasConflict(id) {
		return coverage.Finding{Outcome: coverage.OutcomeUnreachable}
	}
	peer, known := a.context.Peers.Get(id), a.entries[id]
	finding := coverage.Finding{IsLive: peer != nil && !peer.IsSuspect || a.isRecentlyHeard(id) && (known == nil || !known.isDown)}
	if known == nil {
		return finding
	}
	finding.CheckedAt = a.context.Wall.Add(known.checkedAt - a.context.Now)
	switch {
	case known.failure.IsDataFailure():
		finding.Outcome, finding.Cell = known.failure, known.cell
	case known.isDown && !finding.IsLive:
		finding.Outcome = coverage.OutcomeUnreachable
	case known.passedAt > 0 && a.context.Now-known.passedAt < passLifetime:
		finding.Outcome = coverage.OutcomePassed
	}
	return finding
}

// getConfirmedFinding is getFinding, without the failures that an outage of this node's link can explain.
// A member with conflicting updates still serves its rounds, so it proves no loss either.
func (a *Auditor) getConfirmedFinding(id identity.NodeID) coverage.Finding {
	finding := a.getFinding(id)
	if finding.Outcome == coverage.OutcomeUnreachable && (a.hasConflict(id) || a.entries[id].failureCount < confirmingFailureCount) {
		return coverage.Finding{}
	}
	return finding
}

func (a *Auditor) hasHeardMemberSince(since time.Duration) bool {
	return slices.ContainsFunc(a.context.Peers.List(), func(peer *core.Peer) bool { return peer.Record != nil && peer.HeardAt > since })
}

// getOwnFinding takes backfill's inventory in place of a check.
func (a *Auditor) getOwnFinding() coverage.Finding {
	finding := coverage.Finding{IsLive: true}
	if status := a.backfiller.GetStatus(); status.MissingColumnCount == status.UnobtainableColumnCount {
		finding.Outcome = coverage.OutcomePassed
	}
	return finding
}

func (a *Auditor) recordConnection(id identity.NodeID) {
	if known := a.entries[id]; known != nil && known.isDown {
		known.setDown(false)
		a.recordReturn()
	}
}

// recordSuspects takes the other components' timeouts as evidence, so that a
// neighbor that dies does not count as live until its next check.
func (a *Auditor) recordSuspects() {
	for _, peer := range a.context.Peers.List() {
		if peer.Record != nil {
			a.heardAt[peer.ID] = peer.HeardAt
		}
		if known := a.entries[peer.ID]; known != nil {
			known.setDown(peer.IsSuspect)
		}
	}
}

func (a *Auditor) recordOutcome(id identity.NodeID, outcome coverage.Outcome, cell coverage.Cell) {
	isInconclusive := outcome == coverage.OutcomeUnreachable && (a.isUnregistered() || !a.context.Peers.HasResponsiveMember())
	if isInconclusive || a.context.Directory.GetRecord(id) == nil {
		return
	}
	known := a.entries[id]
	if known == nil {
		known = &entry{}
		a.entries[id] = known
	}
	if known.setDown(outcome == coverage.OutcomeUnreachable); known.isDown && a.hasHeardMemberSince(known.checkedAt) {
		known.failureCount++
	}
	known.checkedAt = a.context.Now
	switch {
	case outcome == coverage.OutcomePassed:
		known.passedAt = a.context.Now
		known.passCount++
		if known.passCount >= clearingPassCount {
			known.failure = coverage.OutcomeNone
		}
	case outcome.IsDataFailure():
		if !known.failure.IsDataFailure() {
			a.context.Notify(CustodianFailed{NodeID: id, Outcome: outcome, Cell: cell})
		}
		known.failure, known.cell, known.passCount = outcome, cmp.Or(cell, known.cell), 0
	default:
		known.passedAt = 0 // It may return with another disk.
	}
}

// selectCustodian returns the next custodian to check, or nil if there is none.
// Preferring the oldest check covers a directory without repeats.
func (a *Auditor) selectCustodian() (selected *membership.Record) {
	var selectedAt time.Duration
	a.selectionCount++
	if a.selectionCount%recheckPeriod == 0 {
		for id, known := range a.entries {
			if (known.isDown || known.failure.IsDataFailure()) &&
				(selected == nil || cmp.Or(cmp.Compare(known.checkedAt, selectedAt), id.Compare(selected.NodeID)) < 0) {
				selected, selectedAt = a.context.Directory.GetRecord(id), known.checkedAt
			}
		}
	}
	records := a.context.Directory.ListRecords()
	if selected != nil || len(records) == 0 {
		return selected
	}
	offset := a.random.IntN(len(records))
	for index := range min(candidateCount, len(records)) {
		candidate := records[(offset+index)%len(records)]
		var checkedAt time.Duration
		if known := a.entries[candidate.NodeID]; known != nil {
			checkedAt = known.checkedAt
		}
		if candidate.NodeID != a.context.Config.NodeID && (selected == nil || checkedAt < selectedAt) {
			selected, selectedAt = candidate, checkedAt
		}
	}
	return selected
}
