package registrar

import (
	"context"

	"github.com/cobalt-relay/colonnade/internal/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/network"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

// checkpointReports holds the verified checkpoints that members have reported.
type checkpointReports struct {
	// proof is the newest one, or nil.
	proof *checkpoint.Proof
	// grantedTerm is the highest term that a member has granted.
	grantedTerm round.Term
	// signed holds those that voters have signed. Any of them may have a proof elsewhere.
	signed []*checkpoint.Checkpoint
}

// pollCheckpoints records the newest proof of a member, and the newest checkpoint that it has signed.
func (s *memberScan) pollCheckpoints(ctx context.Context, record *membership.Record) error {
	s.mutex.Lock()
	known := s.checkpoints.proof.GetCheckpoint()
	s.mutex.Unlock()
	message, err := s.source.Request(ctx, record, func(requestID uint64) wire.Control {
		request := &wire.CheckpointRequest{RequestId: requestID, IncludesSigned: true}
		if known != nil {
			request.KnownTerm, request.KnownRound = known.Term.Encode(), known.Round.Number
		}
		return request
	})
	reply, _ := message.(*wire.CheckpointReply)
	var proof *checkpoint.Proof
	var signed *checkpoint.Checkpoint
	if err == nil && len(reply.GetProof()) > 0 {
		proof, err = checkpoint.VerifyProof(s.file, reply.Proof)
	}
	if err == nil && len(reply.GetSignedCheckpoint()) > 0 {
		signed, err = checkpoint.Verify(s.file, reply.SignedCheckpoint)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if proof.GetCheckpoint().IsNewerThan(s.checkpoints.proof.GetCheckpoint()) {
		s.checkpoints.proof = proof
	}
	if granted := round.DecodeTerm(reply.GetGrantedTerm()); granted.Compare(s.checkpoints.grantedTerm) > 0 {
		s.checkpoints.grantedTerm = granted
	}
	if signed != nil {
		s.checkpoints.signed = append(s.checkpoints.signed, signed)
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

// selectNewest returns the newest checkpoint that may be committed, or nil. Whoever stole
// the publisher key can sign any checkpoint, so it must keep the decisions that are proven.
func (r checkpointReports) selectNewest(file *network.File) *checkpoint.Checkpoint {
	proven := checkpoint.SelectNewest(checkpoint.GetBase(file), r.proof.GetCheckpoint())
	newest := proven
	for _, signed := range r.signed {
		if signed.IsNewerThan(newest) && (proven == nil || signed.Extends(file.Parameters, proven.Contents)) {
			newest = signed
		}
	}
	return newest
}

// encodeBase returns network.Change.BaseCheckpoint for the base header, which may be
// nil: the newest checkpoint without the rounds that base revokes.
func (r checkpointReports) encodeBase(
	file *network.File, base *round.Header, readHeader func(round.ID) (*round.Header, error),
) []byte {
	newest := r.selectNewest(file)
	if newest == nil || base == nil || newest.IsAbandonedBy(base) {
		return nil
	}
	ancestor := base.ID
	for count := 0; ancestor.Number > newest.Round.Number; count++ {
		header, err := readHeader(ancestor)
		// Headers that no checkpoint counts may be lost. Only an operator chooses a base of another branch.
		if err != nil || count == maxUncertifiedRounds {
			return newest.EncodeContents()
		}
		ancestor = header.GetParentID()
	}
	return newest.Truncate(ancestor).EncodeContents()
}
