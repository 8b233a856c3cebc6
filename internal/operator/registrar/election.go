package registrar

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
)

// listConsentingCommittees returns the acting committee, and the registry's if a later term may have named it.
func (s *memberScan) listConsentingCommittees() []*membership.Committee {
	granted, registered := s.checkpoints.grantedTerm, s.registry.GetCommittee()
	if registered != nil && granted.Committee == registered.Hash && !s.isCommitteeReplaced(granted) {
		return []*membership.Committee{s.acting, registered}
	}
	return s.addForgottenSuccessor([]*membership.Committee{s.acting})
}

// addForgottenSuccessor adds the registry's committee unless half of each of committees has answered
// from intact disks. The others may have forgotten that it took over.
func (s *memberScan) addForgottenSuccessor(committees []*membership.Committee) []*membership.Committee {
	registered := s.registry.GetCommittee()
	if registered != nil && slices.ContainsFunc(committees, func(committee *membership.Committee) bool { return !s.isHalfIntact(committee) }) {
		return append(committees, registered)
	}
	return committees
}

func (s *memberScan) isHalfIntact(committee *membership.Committee) bool {
	return committee == nil || membership.IntersectsEveryQuorum(s.countIntactVoters(committee), s.checkpoints.proof.CountPossibleSigners(committee, s.directory))
}

// findWeakCommittee returns a consenting committee of which under half has answered from intact disks, or nil.
// Only other nodes may know its last commits.
func (s *memberScan) findWeakCommittee() *membership.Committee {
	for _, committee := range s.listConsentingCommittees() {
		if !s.isHalfIntact(committee) {
			return committee
		}
	}
	return nil
}

// checkLostVotes fails if the voters that answered may all have forgotten rounds that another member has.
func (s *memberScan) checkLostVotes() error {
	silentCount := len(slices.DeleteFunc(slices.Clone(s.registry.ListMembers()), func(member membership.Member) bool {
		return s.hasAnswered(member.NodeID)
	}))
	committee := s.findWeakCommittee()
	if silentCount == 0 || committee == nil {
		return nil
	}
	return fmt.Errorf("%s, so the %d members that did not answer or were not asked may have acknowledged rounds after round %d; "+
		"to keep those, start all nodes and run 'colonnade network launch' first; to give them up for good, add --base-round %s",
		s.describeAnswers(committee), silentCount, s.getNewestRound(), formatBaseRound(s.getNewestRound()))
}

// chooseRotatedSeats returns the seats that a new registry key must sign, or nil for those of the registry. No term
// can name a committee of the old key, so the acting one stays while the registry's has a lower margin.
func (s *memberScan) chooseRotatedSeats() []identity.NodeID {
	if s.acting == nil {
		return nil
	}
	seats := slices.DeleteFunc(slices.Clone(s.acting.Seats), func(id identity.NodeID) bool { return !s.registry.HasMember(id) })
	margin := s.getQuorumStatus(&membership.Committee{Seats: seats}).ElectionMargin
	if s.checkSeats(seats) != nil || margin <= s.getQuorumStatus(s.registry.GetCommittee()).ElectionMargin {
		return nil
	}
	return seats
}

// checkElection fails unless the voters that have answered can elect a publisher after an update.
func (s *memberScan) checkElection(rotatesRegistryKey bool) error {
	if s.acting == nil {
		return nil
	}
	var answered []*membership.Record
	for id := range s.newestHeaders {
		answered = append(answered, s.directory.GetRecord(id))
	}
	status := s.getQuorumStatus(s.acting)
	consent := assessment{directory: s.directory, liveness: liveness{live: membership.NewDirectory(answered)}}.
		countConsent(s.acting, NewStakes(s.registry.ListMembers()))
	if consent.isSufficient() {
		if rotatesRegistryKey && s.chooseRotatedSeats() != nil || !rotatesRegistryKey && status.ElectionMargin >= 0 {
			return nil
		}
		if status = s.getQuorumStatus(s.registry.GetCommittee()); status.ElectionMargin >= 0 {
			return nil
		}
	} else {
		status.LiveCount = consent.liveCount
	}
	return fmt.Errorf("%d of the %d voters answered, and an election needs %d", status.LiveCount, status.VoterCount, status.ElectionQuorum)
}

// confirmElection asks the operator if the update would end a term that no election can follow.
func (u *updater) confirmElection(ctx context.Context, members *memberScan) error {
	for startedAt := time.Now(); ctx.Err() == nil; time.Sleep(pollInterval) {
		err := members.checkElection(u.RotatesRegistryKey)
		if err == nil {
			break
		}
		if time.Since(startedAt) > members.scaleWaitTimeout(slowMemberTimeout) {
			return u.confirmHazard("Every update ends the publisher's term, but only %v. Publishing stops until more answer; %s.",
				err, members.chooseRemedy("if they are gone for good, add --replace-committee"))
		}
		members.pollMembers(ctx, members.acting.ListVoters(members.directory), 0)
		members.pollMembers(ctx, u.registry.GetCommittee().ListVoters(members.directory), 0)
	}
	return ctx.Err()
}
