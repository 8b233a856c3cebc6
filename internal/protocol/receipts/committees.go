package receipts

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// listCommittees returns the committees whose receipts count for any round. A header can name every
// committee that was ever signed, and one colluding voter can forge the evidence of an early, small one.
// So a node trusts only the committee of its registry, and the acting one, which may be a predecessor.
func (s *Service) listCommittees() []*membership.Committee {
	committees := []*membership.Committee{s.membership.GetRegistry().GetCommittee(), s.getActingCommittee()}
	committees = slices.DeleteFunc(committees, func(committee *membership.Committee) bool { return committee == nil })
	return slices.CompactFunc(committees, func(a, b *membership.Committee) bool { return a.Hash == b.Hash })
}

// isSeated reports whether node id has a seat in one of listCommittees.
func (s *Service) isSeated(id identity.NodeID) bool {
	return slices.ContainsFunc(s.listCommittees(), func(committee *membership.Committee) bool { return committee.HasSeat(id) })
}

// getActingCommittee returns the committee that has committed a checkpoint in the newest known term,
// or nil. Honest voters grant no term to an older committee than the one that they have served.
func (s *Service) getActingCommittee() *membership.Committee {
	proof, newest := s.context.Proof, s.context.NewestHeader
	if proof == nil || newest == nil || proof.Checkpoint.Term.Compare(newest.Term) < 0 {
		return nil
	}
	return proof.Committee
}

// findCommittee returns the one of listCommittees that has hash, or nil.
func (s *Service) findCommittee(hash round.Hash) *membership.Committee {
	for _, committee := range s.listCommittees() {
		if committee.Hash == hash {
			return committee
		}
	}
	return nil
}

// isCommitteeOf reports whether a certificate of header, which is by the committee that its term names, counts.
func (s *Service) isCommitteeOf(header *round.Header) bool {
	// The checkpoint says nothing about later rounds: its committee may have been succeeded.
	decided := s.context.Proof.GetCheckpoint()
	return s.findCommittee(header.Term.Committee) != nil ||
		decided != nil && header.Number <= decided.Round.Number && decided.IsActing(header.Term.Committee, header.Number)
}

// requestCheckpointFor asks for a newer checkpoint if the evidence for header may be by a committee that only that names.
func (s *Service) requestCheckpointFor(header *round.Header) {
	newest := s.context.NewestHeader
	if newest != nil && !newest.Term.IsZero() && s.getActingCommittee() == nil && (!s.isCommitteeOf(header) || !s.isCommitteeOf(newest)) {
		s.RequestProof(identity.NodeID{})
	}
}

// hasTooFewVoterColumns reports whether this node's own directory shows that no receipts can cover 64 columns.
// Such a network has no certificates either, and its members rely on the seal.
//
// It needs the records of a quorum, so a peer that withholds records cannot make a large committee seem small.
// A committee that could be elected and has the columns overrules that, or a publisher could keep its small predecessor acting.
func (s *Service) hasTooFewVoterColumns() bool {
	hasTooFew := false
	for _, committee := range s.listCommittees() {
		known := committee.GetQuorumStatus(s.context.Directory, func(*membership.Record) bool { return true })
		if known.ColumnCount < round.DataColumnCount {
			hasTooFew = hasTooFew || known.Margin >= 0
		} else if known.ElectionMargin >= 0 {
			return false
		}
	}
	return hasTooFew && !s.membership.IsDirectoryBehind()
}
