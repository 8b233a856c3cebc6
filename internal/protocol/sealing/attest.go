package sealing

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// maxSeenNonces exceeds the number of requests that publishers send in recentRoundCount intervals.
const maxSeenNonces = 2048

// attestRound sends this node's attestation for the stored custody columns of a collected round,
// or adopts the round's seal if that is stored. Between two requests, a node sends at most one
// attestation for a part of its custody.
func (s *Service) attestRound(id round.ID) {
	c := s.findCollection(id)
	if c == nil || c.seal != nil {
		return
	}
	config, advertised, mayBePartial := s.context.Config, s.table.GetAdvertisedColumns(id.Number), c.own == nil
	keys, storedID := s.getTagKeys(), c.storedID
	tagKey := keys.own
	var attestation *seal.Attestation
	var stored *seal.Seal
	s.context.RunFunction(core.QueueVerify, func(resources core.Resources) {
		stored = readSeal(resources.Store, id)
		_, variant, _ := store.FindVariant(resources.Store, storedID)
		columns := variant.Columns.Intersect(advertised)
		if tagKey == nil {
			tagKey = seal.DeriveMemberTagKey(config.NetworkID, config.PrivateKey, keys.publisherKey)
		}
		if tagKey != nil && !columns.IsEmpty() && (mayBePartial || columns == advertised) {
			attestation = new(seal.SignAttestation(config.PrivateKey, tagKey, config.NetworkID, id, columns))
		}
	}, func() {
		keys.own = tagKey
		switch {
		case c.seal != nil:
		case stored != nil:
			s.spreadSeal(c, stored)
		case attestation != nil && !s.isSuspended():
			c.own = &receivedAttestation{encoded: attestation[:], signer: config.NodeID}
			c.own.columns = c.own.getShort().GetColumns()
			s.sendOwnAttestation(c)
		}
	})
}

func (s *Service) handleAttestationRequest(peer *core.Peer, message *wire.AttestationRequest) {
	request, err := seal.DecodeRequest(message.Request)
	if err == nil && (slices.Contains(s.seenNonces, request.Nonce) || !s.isRecent(request.ChainHeight)) {
		return
	}
	if err == nil && !slices.ContainsFunc(request.Rounds, func(id round.ID) bool {
		if request.IsRecount {
			id = getRecountID(id)
		}
		return !s.isRepeatDropped(s.findCollection(id))
	}) {
		return
	}
	if err := seal.VerifyRequest(s.context.Config.Parameters, message.Request); err != nil {
		s.context.RejectInput(peer.ID, err)
		return
	}
	s.answerRequest(peer, request)
	for _, subscriber := range s.overlay.ListSubscribers() {
		if subscriber.WantsHeaders && subscriber.Peer != peer && s.isUsable(subscriber.Peer) {
			s.context.Send(subscriber.Peer.ID, message)
		}
	}
}

// isRepeatDropped reports whether this node is too short of CPU time to attest the round of c, which may be nil, again.
// Too many members depend on a full-custody node for it to drop a request.
func (s *Service) isRepeatDropped(c *collection) bool {
	return c != nil && c.answeredAt > 0 && s.context.Now-c.answeredAt < s.context.Config.GetVerdictTimeout() &&
		s.context.Load.IsStarved() && !s.isFullCustody()
}

// answerRequest starts new paths for the rounds of request. requester is nil if this node signed it.
func (s *Service) answerRequest(requester *core.Peer, request seal.Request) {
	s.seenNonces = core.AppendBounded(s.seenNonces, maxSeenNonces, request.Nonce)
	ensureCollection := s.ensureCollection
	if request.IsRecount {
		ensureCollection = s.ensureRecount
	}
	for _, id := range request.Rounds {
		c := ensureCollection(id)
		if c.seal != nil {
			s.sendSeals(requester, c.seal[:])
			continue
		}
		c.requester = requester
		clear(c.invalidTagCounts)
		if requester != nil {
			// The requester may lack what this node has forwarded before.
			c.signed, c.count = map[identity.NodeID]round.ColumnSet{}, signerCount{}
			s.addRecipient(c, requester)
		}
		if !s.isRepeatDropped(c) {
			c.own, c.answeredAt = nil, s.context.Now
			s.attestRound(c.id)
		}
	}
}
