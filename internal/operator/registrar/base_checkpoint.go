package registrar

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/read/remote"
)

var errConflictingCheckpoints = errors.New("members report conflicting checkpoints")

// checkpointReports holds the verified checkpoints that members have reported.
type checkpointReports struct {
	// proof is the newest one, or nil.
	proof *checkpoint.Proof
	// grantedTerm is the highest term that a member has granted.
	grantedTerm round.Term
	// signed holds the one that each member claims to have signed. Any of them may have a proof elsewhere.
	signed map[identity.NodeID]*checkpoint.Checkpoint
	// committeeHistories holds the committees that each member has recorded.
	committeeHistories map[identity.NodeID]round.CommitteeRanges
	// recoveryNonces holds the last that each recovering member has reported.
	recoveryNonces map[identity.NodeID]uint64
	// restarted holds the members that have reported an intact vote from before their start. Their volumes may have been rolled back.
	restarted []identity.NodeID
	// ownVoters is nil unless a thief of the registry key may have seated the committee of proof. It then holds the
	// voters of the operator's registry that have answered.
	ownVoters []identity.NodeID
}

// pollCheckpoints records the newest proof of a member, and the newest checkpoint that it has signed.
func (s *memberScan) pollCheckpoints(ctx context.Context, record *membership.Record) error {
	s.mutex.Lock()
	known := s.checkpoints.proof.GetCheckpoint()
	s.mutex.Unlock()
	reply, err := remote.RequestCheckpoint(ctx, s.source.Connect(record), known, true)
	var proof *checkpoint.Proof
	var signed *checkpoint.Checkpoint
	if err == nil && len(reply.GetProof()) > 0 {
		proof, err = checkpoint.VerifyProof(s.file, reply.Proof)
		err = ignoreReplaced(err)
	}
	if err == nil && len(reply.GetSignedCheckpoint()) > 0 {
		signed, err = checkpoint.Verify(s.file, reply.SignedCheckpoint)
		err = ignoreReplaced(err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if ranges, decodeError := round.DecodeCommitteeRanges(reply.GetCommitteeRanges()); reply != nil && decodeError == nil {
		s.checkpoints.committeeHistories[record.NodeID] = ranges
	}
	if nonce := reply.GetRecoveryNonce(); nonce != 0 {
		s.checkpoints.recoveryNonces[record.NodeID] = nonce
	}
	if id := record.NodeID; reply.GetIsRestarted() && reply.IsVoteIntact && !slices.Contains(s.checkpoints.restarted, id) {
		s.checkpoints.restarted = append(s.checkpoints.restarted, id)
	}
	if proof.Supersedes(s.file, s.checkpoints.proof) {
		s.checkpoints.proof = proof
	}
	if granted := round.DecodeTerm(reply.GetGrantedTerm()); granted.Compare(s.checkpoints.grantedTerm) > 0 {
		s.checkpoints.grantedTerm = granted
	}
	if signed != nil {
		s.checkpoints.signed[record.NodeID] = signed
	}
	return err
}

// listRecoveryNonces returns network.Change.RecoveryNonces for a replacement with these seats.
func (r checkpointReports) listRecoveryNonces(seats []identity.NodeID) (nonces []uint64) {
	for _, id := range seats {
		if nonce := r.recoveryNonces[id]; nonce != 0 {
			nonces = append(nonces, nonce)
		}
	}
	return nonces
}

// pollProofHolders looks for the proof of a signed token change. Only its holders may have it, and they may have no seat.
func (s *memberScan) pollProofHolders(ctx context.Context) {
	proven, isAsked := s.checkpoints.getProven(s.file), map[round.Number]bool{}
	for _, signed := range slices.Collect(maps.Values(s.checkpoints.signed)) {
		if number := signed.Round.Number; !isAsked[number%round.ColumnCount] && signed.IsNewerThan(proven) && (proven == nil || signed.Tokens != proven.Tokens) {
			isAsked[number%round.ColumnCount] = true
			sources, _ := certificate.ListSources(s.directory, number, rand.Shuffle)
			poll := reader.Poll{Nodes: sources, Concurrency: maxConcurrentPolls, RequestTimeout: pollTimeout}
			s.source.Poll(ctx, poll, func(ctx context.Context, holder *membership.Record) bool {
				_ = s.pollCheckpoints(ctx, holder) // Another holder may answer.
				s.mutex.Lock()
				defer s.mutex.Unlock()
				return !signed.IsNewerThan(s.checkpoints.proof.GetCheckpoint())
			})
			proven = s.checkpoints.getProven(s.file)
		}
	}
}

// ignoreReplaced excuses the checkpoint of a member that lacks the newest update.
func ignoreReplaced(err error) error {
	if errors.Is(err, checkpoint.ErrReplaced) {
		return nil
	}
	return err
}

// listCommittees returns those that may have certified tip or a later round: that of its
// term, and the registry's if a later term names another. certifying may be nil.
func (r checkpointReports) listCommittees(
	tip *round.Header, certifying, registered *membership.Committee,
) []*membership.Committee {
	if r.proof != nil && tip != nil && r.proof.Committee.Hash == tip.Term.Committee {
		certifying = r.proof.Committee
	}
	switch {
	case certifying == nil || certifying.Hash != tip.Term.Committee:
		return []*membership.Committee{registered}
	case r.grantedTerm.Compare(tip.Term) > 0 && r.grantedTerm.Committee != certifying.Hash:
		return []*membership.Committee{certifying, registered}
	default:
		return []*membership.Committee{certifying}
	}
}

// getProven returns the newest checkpoint that is known to be committed, or nil.
func (r checkpointReports) getProven(file *network.File) *checkpoint.Checkpoint {
	return checkpoint.SelectNewest(checkpoint.GetBase(file), r.proof.GetCheckpoint())
}

// replaceForgedProof returns r without the decisions of a committee that a thief may have seated after base, which can have expired
// or hidden earlier rounds. They become those of the newest checkpoint that reaches base, and that most of ownVoters have kept.
func (r checkpointReports) replaceForgedProof(parameters round.Parameters, base *round.Header) checkpointReports {
	proven := r.proof.GetCheckpoint()
	if proven == nil || proven.Term.Committee == base.Term.Committee {
		return r
	}
	var genuine *checkpoint.Checkpoint
	for _, id := range r.ownVoters {
		candidate := r.signed[id]
		if candidate == nil || candidate.Round.Number < base.Number || !candidate.IsNewerThan(genuine) {
			continue
		}
		keepers := slices.DeleteFunc(slices.Clone(r.ownVoters), func(voter identity.NodeID) bool {
			return r.signed[voter] == nil || !r.signed[voter].Extends(parameters, candidate.Contents)
		})
		if 2*len(keepers) > len(r.ownVoters) {
			genuine = candidate
		}
	}
	if genuine != nil && proven.IsNewerThan(genuine) {
		kept := *genuine
		kept.Tokens = proven.Tokens // Only the operator's token can change those.
		r.proof, r.signed = &checkpoint.Proof{Checkpoint: &kept}, nil
	}
	return r
}

// reportingCommittee is a committee that may have committed a checkpoint.
type reportingCommittee struct {
	voterCount int
	// intactVoters have answered from an intact disk.
	intactVoters []identity.NodeID
}

func (s *memberScan) listReportingCommittees() (committees []reportingCommittee) {
	for _, committee := range s.listConsentingCommittees() {
		voters := committee.ListVoters(s.directory)
		committees = append(committees, reportingCommittee{
			voterCount:   s.checkpoints.proof.CountPossibleSigners(committee, s.directory),
			intactVoters: slices.DeleteFunc(slices.Clone(voters), func(id identity.NodeID) bool { return !s.hasAnswered(id) || !s.isVoteIntact[id] }),
		})
	}
	return committees
}

// mayBeCommitted is false if, in each committee, an election quorum of intact voters reports neither
// candidate nor an extension. That tolerates as many lying voters as an election does.
func (r checkpointReports) mayBeCommitted(parameters round.Parameters, candidate *checkpoint.Checkpoint, committees []reportingCommittee) bool {
	return slices.ContainsFunc(committees, func(committee reportingCommittee) bool {
		denialCount := 0
		for _, id := range committee.intactVoters {
			if signed := r.signed[id]; signed == nil || !signed.Extends(parameters, candidate.Contents) {
				denialCount++
			}
		}
		return denialCount < membership.GetElectionQuorum(committee.voterCount)
	})
}

// listCandidates returns the signed checkpoints after proven, the most credible first.
func (r checkpointReports) listCandidates(
	parameters round.Parameters, proven *checkpoint.Checkpoint, base *round.Header, isVoter func(identity.NodeID) bool,
) (candidates []*checkpoint.Checkpoint) {
	weights := map[round.Hash]int{}
	for _, candidate := range r.signed {
		if _, isListed := weights[candidate.Hash]; isListed || !candidate.IsNewerThan(proven) {
			continue
		}
		candidates, weights[candidate.Hash] = append(candidates, candidate), 0
		// Of the terms before that of base, only the newest checkpoint may be committed.
		if candidate.Term.Compare(base.Term) < 0 {
			continue
		}
		// Later genuine ones never conflict, and the voters of a committed one report it or an extension.
		for id, signed := range r.signed {
			if signed.Term.Compare(base.Term) >= 0 && signed.Extends(parameters, candidate.Contents) {
				weights[candidate.Hash] += getReportWeight(isVoter(id), len(r.signed))
			}
		}
	}
	slices.SortFunc(candidates, func(a, b *checkpoint.Checkpoint) int {
		return cmp.Or(cmp.Compare(weights[b.Hash], weights[a.Hash]), b.Term.Compare(a.Term), cmp.Compare(b.Round.Number, a.Round.Number),
			slices.Compare(a.Hash[:], b.Hash[:]))
	})
	return candidates
}

// getReportWeight lets one voter outweigh all other members, whose reports only decide ties.
func getReportWeight(isVoter bool, reportCount int) int {
	if isVoter {
		return reportCount
	}
	return 1
}

// encodeBase returns network.Change.BaseCheckpoint for the base header, which may be nil: the
// decisions that may be committed, without the rounds that base revokes. Whoever stole the publisher key can sign
// any checkpoint, so one without a proof counts only as far as base, and only if it keeps the more credible decisions.
// It fails if two checkpoints conflict and either may be committed.
func (r checkpointReports) encodeBase(
	file *network.File, base *round.Header, isVoter func(identity.NodeID) bool, committees []reportingCommittee,
	readHeader func(round.ID) (*round.Header, error),
) ([]byte, error) {
	if base == nil {
		return encodeEmptyBase(r.getProven(file)), nil
	}
	r = r.replaceForgedProof(file.Parameters, base)
	proven := r.getProven(file)
	var selected *checkpoint.Contents
	if proven != nil && !proven.IsAbandonedBy(base) {
		selected = new(proven.Truncate(findAncestor(base, proven.Round, readHeader)))
		// Before the floor, revoked round numbers could make earlier decisions expire.
		if proven.Retention.Floor == 0 && proven.Round.Number > base.Number && len(proven.Gaps) < checkpoint.MaxGapCount {
			selected.FirstRound = min(selected.FirstRound, getFirstDescribedRound(file, base.Number))
		}
	}
	certain := selected
	var uncommitted []checkpoint.Contents
	for _, signed := range r.listCandidates(file.Parameters, proven, base, isVoter) {
		candidate := signed.Truncate(findAncestor(base, signed.Round, readHeader))
		// Nodes prune only by a proof, and the thief's floor would erase every round.
		// Its index could hide any entry from lists, and its continuations could change those of an archive.
		if candidate.Retention, candidate.Index, candidate.Continuations = (checkpoint.Retention{}), nil, nil; certain != nil {
			candidate.Retention, candidate.Index, candidate.Continuations = certain.Retention, certain.Index, certain.Continuations
		}
		// Only a proof shows that voters have the token log. The next publisher adds the later revocations that they have.
		if candidate.Tokens = (checkpoint.Tokens{}); proven != nil {
			candidate.Tokens = proven.Tokens
		}
		switch {
		case signed.IsAbandonedBy(base) || !isLinkedTo(base, signed.Contents, readHeader):
		case certain != nil && !candidate.Extends(file.Parameters, *certain):
		case !r.mayBeCommitted(file.Parameters, signed, committees):
			uncommitted = append(uncommitted, candidate)
		case selected == nil || candidate.Round != selected.Round && candidate.Extends(file.Parameters, *selected):
			selected = &candidate
		case !selected.Extends(file.Parameters, candidate) && !candidate.Extends(file.Parameters, *selected):
			return nil, newConflictingCheckpointsError(certain)
		}
	}
	for _, candidate := range uncommitted {
		isOutdated := selected != nil && candidate.Term.Compare(base.Term) < 0 && candidate.Term.Compare(selected.Term) < 0
		if selected == nil || !isOutdated && candidate.Round != selected.Round && candidate.Extends(file.Parameters, *selected) {
			selected = &candidate
		}
	}
	if selected == nil {
		return nil, nil
	}
	return selected.EncodeContents(), nil
}

// encodeEmptyBase returns a checkpoint without rounds that has the token log of proven, or nil if there is no log.
func encodeEmptyBase(proven *checkpoint.Checkpoint) []byte {
	if proven == nil || proven.Tokens.Length == 0 {
		return nil
	}
	return checkpoint.Contents{Term: proven.Term, FirstRound: 1, FirstSealedRound: 1, Sections: checkpoint.Sections{Tokens: proven.Tokens}}.EncodeContents()
}

// newConflictingCheckpointsError names the base at which no checkpoints conflict. proven may be nil.
func newConflictingCheckpointsError(proven *checkpoint.Contents) error {
	var lastRound round.Number
	if proven != nil {
		lastRound = proven.Round.Number
	}
	return fmt.Errorf("%w, and too few voters have answered to show which is committed; start more voters, "+
		"or give up the rounds without a proof with --rotate-publisher-key --base-round %s", errConflictingCheckpoints, formatBaseRound(lastRound))
}

// isLinkedTo reports whether the recent rounds that contents names by hash are ancestors of base. Readers follow those hashes.
func isLinkedTo(base *round.Header, contents checkpoint.Contents, readHeader func(round.ID) (*round.Header, error)) bool {
	isForeign := func(id round.ID) bool {
		return id.Number <= base.Number && id.Number+maxUncertifiedRounds >= base.Number && findAncestor(base, id, readHeader) != id
	}
	return !isForeign(contents.Round) && !slices.ContainsFunc(contents.Gaps, func(gap checkpoint.Gap) bool { return isForeign(gap.Previous) })
}

// getFirstDescribedRound returns the first round whose decision has not expired when newest is the newest.
func getFirstDescribedRound(file *network.File, newest round.Number) round.Number {
	return newest - min(newest, 2*file.GetMaxWindowRounds(newest)) + 1
}

// findAncestor returns the ancestor of base with the number of id, or base if id is higher.
// It returns id if the headers between both are too many or unreadable.
func findAncestor(base *round.Header, id round.ID, readHeader func(round.ID) (*round.Header, error)) round.ID {
	ancestor := base.ID
	for header, err := range round.IterateAncestors(base.ID, id.Number+1, readHeader) {
		// Headers that no checkpoint counts may be lost. Only an operator chooses a base of another branch.
		if err != nil || base.Number-header.Number == maxUncertifiedRounds {
			return id
		}
		ancestor = header.GetParentID()
	}
	return ancestor
}
