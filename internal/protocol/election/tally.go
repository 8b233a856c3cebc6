package election

import (
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
)

// reply is what counts of a voter's answer.
type reply struct {
	recoveryNonce                                      uint64
	isLeased, isRestarted, isStoreFailing, mayBeCopied bool
	mayLackRevocations                                 bool
}

type replies map[identity.NodeID]reply

// electorate decides which seats are voters, and which of those are awaited.
type electorate struct {
	directory         *membership.Directory
	registry          *membership.Registry
	isLaunchConfirmed bool
}

// isAwaited reports whether a seat of committee may know rounds and has not left the registry.
// A missing record does not show that it never started: the directory may have been wiped too.
func (e electorate) isAwaited(committee *knownCommittee, id identity.NodeID) bool {
	return e.directory.GetRecord(id) != nil ||
		!e.isLaunchConfirmed && (e.registry.HasMember(id) || e.registry.GetHead().Version < committee.Version)
}

// tally counts the replies of one committee.
type tally struct {
	voterCount, replyCount int
	// supportCount counts the replies without a lease or a failing store, and intactCount those of
	// voters that are not recovering.
	supportCount, intactCount int
	// runningCount counts the intact voters that have not just restarted.
	runningCount int
	// silentCount counts the voters that are awaited and have not replied.
	silentCount int
	// registeredCount counts the replies of voters that have a record and can write, and
	// unstartedCount the voters without one.
	registeredCount, unstartedCount int
}

func (r replies) countVotes(committee *knownCommittee, voters electorate) (t tally) {
	doubtfulCount := 0
	for _, id := range committee.Seats {
		record := voters.directory.GetRecord(id)
		if !record.CanVote() {
			continue
		}
		t.voterCount++
		answer, hasReplied := r[id]
		t.replyCount += countIf(hasReplied)
		t.supportCount += countIf(hasReplied && !answer.isLeased && !answer.isStoreFailing)
		t.intactCount += countIf(hasReplied && answer.recoveryNonce == 0)
		t.runningCount += countIf(hasReplied && answer.recoveryNonce == 0 && !answer.isRestarted)
		t.silentCount += countIf(!hasReplied && voters.isAwaited(committee, id))
		t.registeredCount += countIf(hasReplied && record != nil && !answer.isStoreFailing)
		t.unstartedCount += countIf(record == nil)
		doubtfulCount += countIf(answer.mayBeCopied && answer.recoveryNonce == 0)
	}
	// After an upgrade every vote may be a copy, so they count once no silent voter can know more, or by the operator's word.
	if t.silentCount > 0 && !voters.isLaunchConfirmed {
		t.intactCount -= doubtfulCount
	}
	return t
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

func (t tally) canElect() bool { return t.supportCount >= membership.GetElectionQuorum(t.voterCount) }

// hasConsent reports whether an outgoing committee is left without a quorum for
// any earlier term. Half is enough only if the others have left the registry, because
// two halves could consent to different successors.
func (t tally) hasConsent() bool {
	return t.canElect() || 2*t.supportCount >= t.voterCount && t.supportCount == t.replyCount && t.silentCount == 0
}

// hasAllHistory reports whether the replies show every term and certified round
// that any voter still knows.
func (t tally) hasAllHistory() bool { return t.isHalfIntact() || t.silentCount == 0 }

// isHalfIntact reports whether the intact voters intersect every quorum.
func (t tally) isHalfIntact() bool {
	return membership.IntersectsEveryQuorum(t.intactCount, t.voterCount)
}

// dependsOnDisks reports whether hasAllHistory rests on voters that have just
// restarted. A volume that was rolled back looks intact.
func (t tally) dependsOnDisks() bool { return 2*t.runningCount < t.voterCount && t.silentCount > 0 }

// getMargin returns how many of the registered voters that replied may fail before no election succeeds.
func (t tally) getMargin() int { return t.registeredCount - membership.GetElectionQuorum(t.voterCount) }

// canReplace reports whether a new committee with these votes has enough voters to spare.
func (t tally) canReplace(incumbent tally) bool {
	if t.getMargin() >= incumbent.getMargin() || t.registeredCount == t.voterCount {
		return true
	}
	return t.unstartedCount == 0 && t.getMargin()*marginRatio >= t.voterCount
}
