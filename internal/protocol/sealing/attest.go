package sealing

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/custody"
	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/seal"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

// maxSeenNonces exceeds the number of requests that publishers send in recentRoundCount intervals.
const maxSeenNonces = 2048

// attestRound sends this node's attestation for a collected round if its custody columns
// are stored, or adopts the round's seal if that is.
func (s *Service) attestRound(id round.ID) {
	c := s.findCollection(id)
	if c == nil || c.seal != nil {
		return
	}
	config, groupCount := s.context.Config, s.context.Custody.GetCount(id.Number)
	var attestation *seal.Attestation
	var stored *seal.Seal
	s.context.RunFunction(core.QueueVerify, func(resources core.Resources) {
		if stored = readSeal(resources.Store, id); stored == nil {
			attestation = attestStoredCustody(resources.Store, config, id, groupCount)
		}
	}, func() {
		switch {
		case c.seal != nil:
		case stored != nil:
			s.spreadSeal(c, stored)
		case attestation != nil && !s.isSuspended():
			c.own = attestation
			s.addVerified(c, []receivedAttestation{{Attestation: attestation, signer: config.NodeID}})
		}
	})
}

// attestStoredCustody returns the attestation for the advertised count, or else for the count from
// before a rise. It returns nil if the columns of neither are stored.
func attestStoredCustody(source store.Store, config *core.Config, id round.ID, advertisedCount int) *seal.Attestation {
	_, variant, _ := store.FindVariant(source, id)
	for _, count := range []int{advertisedCount, min(advertisedCount, variant.PinnedGroupCount)} {
		if count > 0 && variant.Columns.Contains(custody.GetColumns(config.NodeID, count)) {
			return new(seal.SignAttestation(config.PrivateKey, config.NetworkID, id, count))
		}
	}
	return nil
}

func (s *Service) handleAttestationRequest(peer *core.Peer, message *wire.AttestationRequest) {
	request, err := seal.DecodeRequest(message.Request)
	if err == nil && (slices.Contains(s.seenNonces, request.Nonce) || !s.isRecent(request.ChainHeight)) {
		return
	}
	if err := seal.VerifyRequest(s.context.Config.Parameters, message.Request); err != nil {
		s.context.RejectInput(peer.ID, err)
		return
	}
	if s.sealer != nil {
		s.sealer.deferToOtherPublisher()
	}
	s.answerRequest(peer, request)
	for _, subscriber := range s.overlay.ListSubscribers() {
		if subscriber.WantsHeaders && subscriber.Peer != peer && s.isUsable(subscriber.Peer) {
			s.context.Send(subscriber.Peer.ID, message)
		}
	}
}

// answerRequest starts new paths for the rounds of request. requester is nil if this node signed it.
func (s *Service) answerRequest(requester *core.Peer, request seal.Request) {
	s.seenNonces = core.AppendBounded(s.seenNonces, maxSeenNonces, request.Nonce)
	for _, id := range request.Rounds {
		c := s.ensureCollection(id)
		if c.seal != nil {
			s.sendSeals(requester, c.seal[:])
			continue
		}
		c.requester = requester
		if requester != nil {
			// The requester may lack what this node has forwarded before.
			c.groupCounts, c.count = map[identity.NodeID]int{}, signerCount{}
			s.addRecipient(c, requester)
		}
		s.attestRound(id)
	}
}
