package sealing

import (
	"cmp"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// maxResendCount bounds the further paths that a node tries for its attestation without a request.
const maxResendCount = 2

type receivedAttestation struct {
	*seal.Attestation
	signer, sender identity.NodeID
	// columns are those of the attestation that the signer advertises.
	columns round.ColumnSet
}

func (c *collection) isNew(attestation receivedAttestation) bool {
	return !c.signed[attestation.signer].Contains(attestation.columns)
}

func (s *Service) handleAttestations(peer *core.Peer, message *wire.Attestations) {
	c := s.findCollection(round.ID{Number: message.Round, Hash: round.Hash(message.HeaderHash)})
	if c == nil {
		return
	}
	s.addRecipient(c, peer)
	if c.seal != nil {
		return
	}
	directory := s.context.Directory
	maxQueuedCount := (1 + maxResendCount) * len(directory.ListRecords())
	for encoded := range slices.Chunk(message.Attestations, seal.AttestationBytes) {
		received := receivedAttestation{Attestation: (*seal.Attestation)(encoded), sender: peer.ID}
		received.signer = received.GetSigner()
		if record := directory.GetRecord(received.signer); record != nil {
			received.columns = received.GetColumns().Intersect(record.GetColumns(c.id.Number))
		}
		if len(c.unverified) < maxQueuedCount && c.isNew(received) {
			c.unverified = append(c.unverified, received)
		}
	}
	s.scheduleVerification()
}

// addVerified counts and forwards those of the valid attestations that are new. c has no seal.
func (s *Service) addVerified(c *collection, attestations []receivedAttestation) {
	var encoded []byte
	for _, attestation := range attestations {
		if !c.isNew(attestation) {
			continue
		}
		previous := c.signed[attestation.signer]
		c.count.addSigner(attestation.signer, attestation.columns.Subtract(previous))
		c.signed[attestation.signer], c.count.changedAt = previous.Union(attestation.columns), s.context.Now
		encoded = append(encoded, attestation.Attestation[:]...)
	}
	if len(encoded) == 0 {
		return
	}
	// Without a parent, the publisher's request recovers the attestations.
	if c.parent = s.chooseParent(c); c.parent != nil {
		s.sendAttestations(c.parent, c.id, encoded)
	}
	if s.sealer != nil {
		s.sealer.sealIfHeld(c)
	}
}

func (s *Service) sendAttestations(peer *core.Peer, id round.ID, encoded []byte) {
	s.context.Send(peer.ID, &wire.Attestations{Round: id.Number, HeaderHash: id.Hash[:], Attestations: encoded})
}

// chooseParent returns the next hop toward a publisher, or nil. It prefers peers that have
// sent something since the round began, because an earlier failure may still be unnoticed.
func (s *Service) chooseParent(c *collection) *core.Peer {
	for _, peer := range []*core.Peer{c.requester, s.overlay.GetPublisher(), c.parent} {
		if s.isResponsive(peer) {
			return peer
		}
	}
	if s.sealer != nil {
		return nil
	}
	hubs := s.overlay.ListFullCustody()
	// Between hubs that cannot reach the publisher, only the header's path has no cycle.
	if !s.isFullCustody() {
		sender := s.choosePeer(hubs, func(hub *core.Peer) bool { return slices.Contains(c.headerSenders, hub) })
		active := s.choosePeer(hubs, func(hub *core.Peer) bool { return hub.HeardAt >= c.startedAt })
		if hub := cmp.Or(sender, active); hub != nil {
			return hub
		}
	}
	if index := slices.IndexFunc(c.headerSenders, s.isResponsive); index >= 0 {
		return c.headerSenders[index]
	}
	return s.choosePeer(hubs, nil)
}

// resendAttestation gives this node's attestation for an overdue round a further path, through peer.
func (s *Service) resendAttestation(id round.ID, peer *core.Peer) {
	c := s.findCollection(id)
	if c == nil || c.own == nil || c.parent == peer || c.resendCount == maxResendCount || s.sealer != nil {
		return
	}
	c.resendCount++
	s.sendAttestations(peer, id, c.own[:])
}
