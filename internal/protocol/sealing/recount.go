package sealing

import (
	"crypto/sha256"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
)

// A recount collects the attestations of a round again, after a seal with reduced durability has ended its collection.
// It is a collection under another ID, which gets no seal.

const (
	recountDomain = "colonnade/recount/v1"
	// minRecountPeriod is the least time between two requests for recounts. A node forgets one after recountLifetime without a request.
	minRecountPeriod, recountLifetime = time.Second, time.Minute
)

func getRecountID(id round.ID) round.ID {
	return round.ID{Number: id.Number, Hash: sha256.Sum256(append([]byte(recountDomain), id.Hash[:]...))}
}

// ensureRecount returns the collection that recounts round id.
func (s *Service) ensureRecount(id round.ID) *collection {
	c := s.ensureCollection(getRecountID(id))
	c.storedID, c.startedAt = id, s.context.Now
	return c
}

func (c *collection) isRecount() bool { return c.storedID != c.id }

// RequestRecount asks all nodes for their attestations of the first rounds of ids, and returns how many those are.
// It asks for none without a term, or soon after its last request. The node must be a publisher.
func (s *Service) RequestRecount(ids []round.ID) (requestedCount int) {
	context := s.context
	if len(ids) == 0 || !s.sealer.canSign() || context.Now < s.sealer.nextRecountAt {
		return 0
	}
	s.sealer.nextRecountAt = context.Now + max(minRecountPeriod, context.Config.Interval/2, context.SamplingTime)
	ids = ids[:min(len(ids), s.sealer.getRequestRoundCount(1))]
	s.sealer.floodRequest(seal.Request{Nonce: context.Random.Uint64(), ChainHeight: context.GetChainHeight(), Rounds: ids, IsRecount: true})
	return len(ids)
}

// IsHeldByRecount reports whether the recount of round id would justify a seal with full durability.
func (s *Service) IsHeldByRecount(id round.ID) bool {
	c := s.findCollection(getRecountID(id))
	if c == nil || s.sealer.quorum == nil || s.getOutcome(c).IsDurabilityReduced() {
		return false
	}
	unknown, hasQuorum := s.sealer.quorum.countUnknownCustody(id.Number)
	return hasQuorum && !c.count.tally.WithUnknownCustodians(unknown.memberCount).GetOutcome().IsDurabilityReduced()
}

// CountUnknownColumns returns how many more columns the members advertise, by the directories that a quorum of the voters had
// after the release of round number, than this publisher knows. isKnown is false until such a quorum has sent receipts in this term.
func (s *Service) CountUnknownColumns(number round.Number) (columnCount int, isKnown bool) {
	if s.sealer.quorum == nil {
		return 0, false
	}
	unknown, hasQuorum := s.sealer.quorum.countUnknownCustody(number)
	return unknown.columnCount, hasQuorum
}
