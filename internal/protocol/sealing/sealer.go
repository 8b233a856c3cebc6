package sealing

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const tickPeriod = 100 * time.Millisecond

// Membership is what the package needs of the discovery component.
type Membership interface {
	GetRegistry() *membership.Registry
}

// sealer is the part of the Service that only publishers have. It seals only during a term,
// and then also the rounds of earlier terms from which that one continues.
type sealer struct {
	*Service
	membership Membership
	// term, quorum and heights are empty between terms.
	term     round.Term
	quorum   *voterQuorum
	heights  chainHeights
	requests requestState
	// nextRecountAt is the earliest time of the next request for recounts.
	nextRecountAt time.Duration
}

// signerCount is the tally of a collection. Only a publisher creates it.
type signerCount struct {
	tally     *seal.Tally
	directory *membership.Directory
	// excluded is the custodian that tally leaves out, or nil.
	excluded *membership.Record
	// changedAt is when the last new attestation was verified.
	changedAt time.Duration
	// While a seal would have reduced durability, a quorum was heard regularly from connectedSince to quorumHeardAt.
	connectedSince, quorumHeardAt time.Duration
}

func (c *signerCount) addSigner(signer identity.NodeID, columns round.ColumnSet) {
	if c.tally == nil {
		return
	}
	if record := c.directory.GetRecord(signer); record != nil {
		c.tally.AddSigner(record, columns)
	}
}

// getOutcome counts the signers of an unsealed collection against the directory. A publisher whose
// disk refused its own round counts as down for that round, as any custodian before its backfill does.
func (s *Service) getOutcome(c *collection) seal.Outcome {
	directory, ownID := s.context.Directory, s.context.Config.NodeID
	var excluded *membership.Record
	if c.isOwn && c.isWriteFailed && c.signed[ownID].IsEmpty() {
		excluded = directory.GetRecord(ownID)
	}
	if c.count.directory != directory || c.count.excluded != excluded {
		c.count.tally, c.count.directory, c.count.excluded = seal.NewTally(directory, c.id.Number), directory, excluded
		if excluded != nil {
			c.count.tally.RemoveCustodian(excluded)
		}
		for signer, columns := range c.signed {
			c.count.addSigner(signer, columns)
		}
	}
	return c.count.tally.GetOutcome()
}

func (s *sealer) handleEvent(event core.Event) {
	switch event := event.(type) {
	case core.Started:
		s.context.Every(tickPeriod, s.handleTick)
		s.context.Every(keyPassPeriod, s.startKeyPass)
	case core.TermStarted:
		s.term, s.heights = event.Term, chainHeights{}
		s.heights.addHeader(event.Parent)
		s.quorum = &voterQuorum{
			context: s.context, membership: s.membership, committee: event.Committee,
			receipts: map[identity.NodeID]*voterReceipt{},
		}
	case core.TermEnded:
		s.term, s.quorum, s.heights = round.Term{}, nil, chainHeights{}
	case core.RoundReleased:
		if s.quorum != nil && event.Header.Term == s.term {
			s.heights.addHeader(event.Header)
			s.quorum.addRound(event.Header.ID)
		}
	case core.MessageReceived:
		if receipt, isReceipt := event.Message.(*wire.Receipt); isReceipt && s.quorum != nil {
			s.handleReceipt(event.Peer, receipt)
		}
	case core.CommitFailed:
		for _, c := range s.collections {
			c.isWriteFailed = true
		}
	case core.RoundSealed:
		s.handleSealed(event.Header.ID)
	}
}

func (s *sealer) handleReceipt(sender identity.NodeID, receipt *wire.Receipt) {
	id := round.ID{Number: receipt.Round, Hash: round.Hash(receipt.HeaderHash)}
	s.quorum.addReceipt(sender, id, receipt)
	if c := s.findCollection(id); c != nil && c.seal == nil {
		s.sealIfHeld(c)
	}
}

func (s *sealer) handleTick() {
	for _, c := range s.collections {
		// A later change of the directory takes effect with the round's next request.
		if c.seal == nil && (s.isRecent(c.id.Number) || slices.Contains(s.requests.unsealed, c.id)) {
			s.sealIfHeld(c)
		}
	}
	if s.canSign() && s.isRequestDue() {
		s.requestAttestations()
	}
}

// isUnelected reports whether header, which may be nil, needs a seal but has a term without voters.
// Elected terms count from 1, so only a driver that signs rounds itself, as the lab's engine can, has one.
func isUnelected(header *round.Header) bool {
	return header != nil && header.Term.IsSealing() && header.Term.Counter == 0
}

func (s *sealer) canSign() bool {
	return (s.quorum != nil || isUnelected(s.context.NewestHeader)) && s.context.Config.HasPublisherKey() && !s.isSuspended()
}

// isProgressing reports whether attestations for c, which may be nil, are still arriving.
func (s *sealer) isProgressing(c *collection) bool {
	return c != nil && s.context.Now-c.count.changedAt < progressTimeout
}

// isSeeding reports whether the publisher may still be sending the first copy of round id.
// Few nodes could answer a request, and its copies would overflow the publisher's full uplink.
func (s *sealer) isSeeding(id round.ID) bool {
	header, c := s.context.NewestHeader, s.findCollection(id)
	if header == nil || header.ID != id || c == nil || !c.isOwn {
		return false
	}
	seedTime := min(s.overlay.GetSeedTime(header.RowCount()), s.context.Config.Interval/2)
	return s.context.Now-c.startedAt < seedTime+requestDelay
}

// checkFinality reports whether no election or key rotation can remove the round of c from
// the chain. unknown is then the result of voterQuorum.countUnknownCustody.
func (s *sealer) checkFinality(c *collection) (unknown unknownCustody, isFinal bool) {
	if isUnelected(c.header) {
		return unknown, true
	}
	if s.quorum == nil || !s.heights.hasHeader(c.header) {
		s.searchAncestry(c)
		return unknown, false
	}
	return s.quorum.countUnknownCustody(c.id.Number)
}

func (s *sealer) sealIfHeld(c *collection) {
	if c.isRecount() || !s.canSign() || !s.getOutcome(c).CanSeal() {
		return
	}
	unknown, isFinal := s.checkFinality(c)
	outcome := c.count.tally.WithUnknownCustodians(unknown.memberCount).GetOutcome()
	if !isFinal || !outcome.CanSeal() {
		return
	}
	if outcome.IsDurabilityReduced() && s.mayGainDurability(c, outcome) {
		if entry := s.missing.byID[c.id]; entry != nil {
			entry.requestedAt = 0 // It stays in the requests, so that other rounds do not evict its attestations.
		}
		return
	}
	config := s.context.Config
	signed := seal.Sign(config.Parameters, config.PublisherPrivateKey, c.id, outcome.IsDurabilityReduced())
	s.spreadSeal(c, &signed)
	s.table.AddSeals([]seal.Seal{signed})
}

// mayGainDurability reports whether ordinary members still get time to give the round
// of c full durability. Full-custody nodes attest first, and would otherwise decide.
func (s *sealer) mayGainDurability(c *collection, outcome seal.Outcome) bool {
	now, timeout := s.context.Now, s.context.Config.GetVerdictTimeout()
	if outcome.Covered == round.AllColumns() {
		// Silence says something about custodians only while most voters are heard.
		heardAt := now
		if s.quorum != nil {
			heardAt = s.quorum.getHeardTime()
		}
		if heardAt-c.count.quorumHeardAt > timeout/2 {
			c.count.connectedSince = heardAt
		}
		c.count.quorumHeardAt = heardAt
		return heardAt-max(c.count.changedAt, c.count.connectedSince) < timeout/2
	}
	isEarly := now-c.startedAt < max(requestDelay, timeout/3)
	return outcome.Covered.Len() >= round.DataColumnCount && (s.isProgressing(c) || isEarly)
}
