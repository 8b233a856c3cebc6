package election

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// reply is what counts of a voter's answer.
type reply struct {
	recoveryNonce                                      uint64
	isLeased, isRestarted, isStoreFailing, mayBeCopied bool
	mayLackRevocations                                 bool
	// hasForgotten is set if a proof has a later vote of the voter than the one that it reported.
	hasForgotten bool
	lastVote     voteSummary
	// recoveriesID is wire.VoterState.RecoveriesId in the reply to a claim.
	recoveriesID round.Hash
}

// voteSummary describes a vote or a proof. voterCount is the number of its term's seats that were voters then, or 0.
type voteSummary struct {
	position   checkpoint.Position
	voterCount int
}

type replies map[identity.NodeID]reply

// electorate decides which seats are voters, and which of those are awaited.
type electorate struct {
	directory         *membership.Directory
	registry          *membership.Registry
	isLaunchConfirmed bool
	// waived holds the silent voters whose knowledge the confirmed launch gives up.
	waived []identity.NodeID
	// proven describes the candidate's proof.
	proven voteSummary
	// continued is nil, or the committee in which a quorum elects: see Candidate.canContinue.
	continued *knownCommittee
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
	// earlierVoterCount is voterCount at the newest known vote. The seats that have become publishers since may have signed too.
	earlierVoterCount int
	// supportCount counts the replies without a lease or a failing store, and intactCount those of
	// voters that are not recovering, or have been since before a replacement seated them.
	supportCount, intactCount int
	// restartedCount counts the intact voters that have not voted since their start. Their volumes may have been rolled back.
	restartedCount int
	// silentCount counts the voters that are awaited and have not replied, and waivedCount those of them that a launch gives up.
	silentCount, waivedCount int
	// registeredCount counts the replies of voters that have a record and can write, and
	// unstartedCount the voters without one.
	registeredCount, unstartedCount int
	// electionQuorum is the supportCount that elects.
	electionQuorum int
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
		isIntact, isSilent := hasReplied && answer.recoveryNonce == 0 && !answer.hasForgotten, !hasReplied && voters.isAwaited(committee, id)
		isSeated := answer.recoveryNonce != 0 && slices.Contains(committee.seatedNonces, answer.recoveryNonce)
		t.intactCount += countIf(isIntact || isSeated)
		t.restartedCount += countIf((isIntact || isSeated) && answer.isRestarted)
		t.silentCount += countIf(isSilent)
		t.waivedCount += countIf(isSilent && slices.Contains(voters.waived, id))
		t.registeredCount += countIf(hasReplied && record != nil && !answer.isStoreFailing)
		t.unstartedCount += countIf(record == nil)
		doubtfulCount += countIf(answer.mayBeCopied && isIntact)
	}
	t.earlierVoterCount = r.countEarlierVoters(committee, voters.proven)
	if t.electionQuorum = membership.GetElectionQuorum(t.voterCount); committee == voters.continued {
		t.electionQuorum = membership.GetQuorum(t.voterCount)
	}
	// After an upgrade every vote may be a copy, so they count once no silent voter can know more, or by the operator's word.
	if t.silentCount > 0 && !voters.isLaunchConfirmed {
		t.intactCount -= doubtfulCount
	}
	return t
}

// countEarlierVoters returns the voter count of the newest vote or proof in a term of committee, or 0.
func (r replies) countEarlierVoters(committee *knownCommittee, proven voteSummary) int {
	var newest voteSummary
	addSummary := func(added voteSummary) {
		isNewer := added.position.IsNewerThan(newest.position) || added.position == newest.position && added.voterCount > newest.voterCount
		if isNewer && added.voterCount > 0 && added.position.Term.Committee == committee.Hash {
			newest = added
		}
	}
	addSummary(proven)
	for _, answer := range r {
		addSummary(answer.lastVote)
	}
	return min(newest.voterCount, len(committee.Seats))
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

func (t tally) canElect() bool { return t.supportCount >= t.electionQuorum }

// hasConsent reports whether an outgoing committee is left without a quorum for
// any earlier term. Half is enough only if the others have left the registry, because
// two halves could consent to different successors.
func (t tally) hasConsent() bool {
	return t.canElect() || 2*t.supportCount >= t.voterCount && t.supportCount == t.replyCount && t.silentCount == 0
}

// hasAllHistory reports whether the replies show every term and certified round that any
// voter still knows, even if the volume of one restarted voter was rolled back.
func (t tally) hasAllHistory() bool {
	return t.intersectsEveryQuorum(t.intactCount-min(1, t.restartedCount)) || t.silentCount == t.waivedCount
}

// isHalfIntact reports whether the intact voters intersect every quorum.
func (t tally) isHalfIntact() bool { return t.intersectsEveryQuorum(t.intactCount) }

func (t tally) intersectsEveryQuorum(count int) bool {
	return membership.IntersectsEveryQuorum(count, max(t.voterCount, t.earlierVoterCount))
}

// dependsOnDisks reports whether a quorum may consist of voters that have restarted, recover or are silent.
// Any number of volumes can be rolled back together, and look intact.
func (t tally) dependsOnDisks() bool {
	return !t.intersectsEveryQuorum(t.intactCount - t.restartedCount)
}

// getMargin returns how many of the registered voters that replied may fail before no election succeeds.
func (t tally) getMargin() int { return t.registeredCount - membership.GetElectionQuorum(t.voterCount) }

// canReplace reports whether a new committee with these votes has enough voters to spare.
func (t tally) canReplace(incumbent tally) bool {
	if t.getMargin() >= incumbent.getMargin() || t.registeredCount == t.voterCount {
		return true
	}
	return t.unstartedCount == 0 && t.getMargin()*marginRatio >= t.voterCount
}
