package sealing

import (
	"maps"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// readSeal returns a stored seal, or nil if it is missing or unreadable.
func readSeal(source store.Store, id round.ID) *seal.Seal {
	if encoded, err := source.ReadSeal(id); err == nil && len(encoded) == seal.Bytes {
		return (*seal.Seal)(encoded)
	}
	return nil
}

// sendSeals gives a non-member a client's share of the uplink, and one message at a time. Its next poll repeats a dropped one.
func (s *Service) sendSeals(peer *core.Peer, encoded []byte) {
	switch {
	case len(encoded) == 0:
	case s.isUsable(peer):
		s.context.Send(peer.ID, &wire.Seals{Seals: encoded})
	case peer.Record == nil && s.context.Peers.IsOpen(peer) && !s.hasUnsentReply[peer.ID]:
		s.hasUnsentReply[peer.ID] = true
		s.scheduler.Enqueue(&upload.Item{
			Peer: peer.ID, Class: upload.ClassClient, Message: &wire.Seals{Seals: encoded}, OnSent: func() { delete(s.hasUnsentReply, peer.ID) },
		})
	}
}

// addRecipient sends the seal of c to peer once: now, or when it is known.
func (s *Service) addRecipient(c *collection, peer *core.Peer) {
	if c.isRecipient[peer] {
		return
	}
	if peers := s.context.Peers; len(c.isRecipient) > 2*len(peers.List()) {
		maps.DeleteFunc(c.isRecipient, func(other *core.Peer, _ bool) bool { return !peers.IsOpen(other) })
		c.recipients = slices.DeleteFunc(c.recipients, func(other *core.Peer) bool { return !c.isRecipient[other] })
	}
	c.isRecipient[peer] = true
	if c.seal != nil {
		s.sendSeals(peer, c.seal[:])
	} else {
		c.recipients = append(c.recipients, peer)
	}
}

// spreadSeal ends a collection with a valid seal. It passes that to the peers that sent
// attestations or requests and, for a recent round, to the header subscribers.
func (s *Service) spreadSeal(c *collection, valid *seal.Seal) {
	if s.sealer != nil && c.header != nil {
		s.context.Notify(core.RoundSealed{Header: c.header, IsDurabilityReduced: valid.IsDurabilityReduced()})
	}
	c.seal, c.unsealedState = valid, unsealedState{}
	if s.isRecent(c.id.Number) {
		for _, subscriber := range s.overlay.ListSubscribers() {
			if subscriber.WantsHeaders {
				s.addRecipient(c, subscriber.Peer)
			}
		}
	}
	// Hubs come first, because each has hundreds of recipients of its own.
	for _, isFullCustody := range []bool{true, false} {
		for _, peer := range c.recipients {
			if peer.Record != nil && peer.Record.IsFullCustody() == isFullCustody {
				s.sendSeals(peer, valid[:])
			}
		}
	}
	c.recipients = nil
}

// handleSeals verifies and stores those seals that this node lacks, and ignores the others.
func (s *Service) handleSeals(peer *core.Peer, message *wire.Seals) {
	var valid []seal.Seal
	for encoded := range slices.Chunk(message.Seals, seal.Bytes) {
		received := seal.Seal(encoded)
		id := received.GetRound()
		c := s.findCollection(id)
		if c != nil && c.seal != nil || c == nil && s.missing.byID[id] == nil {
			continue
		}
		if err := received.Verify(s.context.Config.Parameters); err != nil {
			s.context.RejectInput(peer.ID, err)
			continue
		}
		valid = append(valid, received)
		if c != nil {
			c.isRecipient[peer], c.recipients = true, slices.DeleteFunc(c.recipients, func(other *core.Peer) bool { return other == peer })
			s.spreadSeal(c, &received)
		} else {
			s.resetBackoff(0)
		}
	}
	s.table.AddSeals(valid)
}

func (s *Service) handleSealRequest(peer *core.Peer, request *wire.SealRequest) {
	var known, stored []byte
	var others, unsealed []round.ID
	for _, id := range request.ListRounds() {
		c := s.findCollection(id)
		if c != nil && c.seal != nil {
			known = append(known, c.seal[:]...)
			continue
		}
		if c != nil && peer.Record != nil {
			s.addRecipient(c, peer)
		}
		// This node's own polls show that its store lacks the seal, and they continue until that changes.
		if entry := s.missing.byID[id]; entry == nil || entry.purpose != purposeVerdict || entry.pollCount == 0 {
			others = append(others, id)
		}
	}
	s.sendSeals(peer, known)
	// The requester repeats a dropped request with its next poll.
	if len(others) == 0 || s.isReadingFor[peer.ID] {
		return
	}
	s.isReadingFor[peer.ID] = true
	maySeal := s.sealer != nil && peer.Record != nil
	s.context.RunFunction(core.QueueRead, func(resources core.Resources) {
		for _, id := range others {
			if found := readSeal(resources.Store, id); found != nil {
				stored = append(stored, found[:]...)
			} else if maySeal && hasSealingHeader(resources.Store, id) {
				unsealed = append(unsealed, id)
			}
		}
	}, func() {
		delete(s.isReadingFor, peer.ID)
		s.sendSeals(peer, stored)
		// A publisher with a new disk samples no old round, so only its peers show which need a seal.
		for _, id := range unsealed {
			s.prefetchSeal(id, purposeRetry)
		}
	})
}

func hasSealingHeader(source store.Store, id round.ID) bool {
	header, err := source.ReadHeader(id)
	return err == nil && header.Term.IsSealing()
}
