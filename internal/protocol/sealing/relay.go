package sealing

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// A node sends its own attestation over pathCount paths at once. A relay forwards over one.
	pathCount = 2
	// maxResendCount bounds the further paths that a node tries for its attestation without a request.
	maxResendCount = 2
)

type receivedAttestation struct {
	// encoded is a seal.Attestation or a seal.ShortAttestation.
	encoded []byte
	signer  identity.NodeID
	// record is the signer's. It and sender are nil for this node's own attestation.
	record *membership.Record
	sender *core.Peer
	// columns are those of the attestation that the signer advertises, and isWhole is set if they are all of those.
	columns round.ColumnSet
	isWhole bool
}

func newReceivedAttestation(encoded []byte, signer *membership.Record, sender *core.Peer, number round.Number) receivedAttestation {
	advertised := signer.GetColumns(number)
	columns := (*seal.ShortAttestation)(encoded).GetColumns().Intersect(advertised)
	return receivedAttestation{
		encoded: encoded, signer: signer.NodeID, record: signer, sender: sender, columns: columns, isWhole: columns == advertised,
	}
}

func (a *receivedAttestation) getShort() *seal.ShortAttestation {
	return (*seal.ShortAttestation)(a.encoded)
}

func (a *receivedAttestation) hasSignature() bool { return len(a.encoded) == seal.AttestationBytes }

// isNew reports whether attestation adds columns. A relay takes only the first for a part of a custody,
// which is all that an honest signer sends between two requests.
func (s *Service) isNew(c *collection, attestation receivedAttestation) bool {
	signed := c.signed[attestation.signer]
	return !signed.Contains(attestation.columns) && (attestation.isWhole || signed.IsEmpty() || s.sealer != nil || attestation.sender == nil)
}

// getMaxAttestationCount bounds what a relay forwards of one round: two attestations of
// each member, and as many again that were under way at the last request.
func (s *Service) getMaxAttestationCount() int { return 4 * len(s.context.Directory.ListRecords()) }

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
	queueAttestation := func(queue *[]receivedAttestation, encoded []byte, signer *membership.Record) {
		if signer == nil || len(*queue) >= s.getMaxAttestationCount() {
			return
		}
		if received := newReceivedAttestation(encoded, signer, peer, c.id.Number); s.isNew(c, received) {
			*queue = append(*queue, received)
		}
	}
	for encoded := range slices.Chunk(message.Attestations, seal.AttestationBytes) {
		queueAttestation(&c.unverified, encoded, directory.GetRecord((*seal.Attestation)(encoded).GetSigner()))
	}
	if s.context.Config.HasPublisherKey() {
		c.unverifiedShort = slices.Grow(c.unverifiedShort, len(message.ShortAttestations)/seal.ShortAttestationBytes)
		for encoded := range slices.Chunk(message.ShortAttestations, seal.ShortAttestationBytes) {
			queueAttestation(&c.unverifiedShort, encoded, directory.FindRecordByPrefix((*seal.ShortAttestation)(encoded).GetSignerPrefix()))
		}
	}
	s.scheduleVerification()
}

// addVerified counts the valid attestations, which it reorders. It returns the new ones, or nil if they complete the seal. c has no seal.
func (s *Service) addVerified(c *collection, attestations []receivedAttestation) []receivedAttestation {
	added := attestations[:0]
	for _, attestation := range attestations {
		if id := attestation.signer; s.isNew(c, attestation) {
			previous := c.signed[id]
			c.count.addSigner(id, attestation.columns.Subtract(previous))
			c.signed[id], c.count.changedAt = previous.Union(attestation.columns), s.context.Now
			added = append(added, attestation)
		}
	}
	if len(added) > 0 && s.sealer != nil {
		if s.sealer.sealIfHeld(c); c.seal != nil {
			return nil
		}
	}
	return added
}

// forwardAttestations sends the verified attestations of all rounds on. Without a parent, the publisher's request recovers them.
func (s *Service) forwardAttestations() {
	for _, c := range s.collections {
		if len(c.unsent) > 0 {
			if parents := s.listParents(c); len(parents) > 0 {
				s.sendAttestations(parents[0], c.id, c.unsent)
			}
			c.unsent = nil
		}
	}
}

// sendAttestations sends a publisher the short forms, and any other peer those attestations that have signatures.
func (s *Service) sendAttestations(peer *core.Peer, id round.ID, attestations []receivedAttestation) {
	for part := range slices.Chunk(attestations, wire.MaxAttestationCount) {
		message := &wire.Attestations{Round: id.Number, HeaderHash: id.Hash[:]}
		for _, attestation := range part {
			if peer.Record.IsPublisher {
				message.ShortAttestations = append(message.ShortAttestations, attestation.getShort()[:]...)
			} else if attestation.hasSignature() {
				message.Attestations = append(message.Attestations, attestation.encoded...)
			}
		}
		if len(message.Attestations)+len(message.ShortAttestations) > 0 {
			s.context.Send(peer.ID, message)
		}
	}
}

// listParents returns up to pathCount next hops toward a publisher, the best first. The order in which peers
// pushed the header is that of their paths' delays, and the first senders form a tree whose root is the publisher.
func (s *Service) listParents(c *collection) (parents []*core.Peer) {
	for _, peer := range []*core.Peer{c.requester, s.overlay.GetPublisher()} {
		if s.isResponsive(peer) {
			return []*core.Peer{peer}
		}
	}
	if s.sealer != nil {
		return nil
	}
	for _, peer := range c.headerSenders {
		if len(parents) < pathCount && s.isResponsive(peer) {
			parents = append(parents, peer)
		}
	}
	// With few hubs the tree is deep, and each member on a path adds the queue of its downlink.
	if !slices.ContainsFunc(parents, func(parent *core.Peer) bool { return parent.Record.IsFullCustody() }) {
		if hub := s.choosePeer(s.overlay.ListFullCustody(), nil); hub != nil {
			return append(parents[:min(len(parents), pathCount-1)], hub)
		}
	}
	return parents
}

// sendOwnAttestation counts and sends c.own.
func (s *Service) sendOwnAttestation(c *collection) {
	added := s.addVerified(c, []receivedAttestation{*c.own})
	if len(added) == 0 {
		return
	}
	c.parents = s.listParents(c)
	for _, parent := range c.parents {
		s.sendAttestations(parent, c.id, added)
	}
}

// resendAttestation gives this node's attestation for an overdue round a further path, through peer.
func (s *Service) resendAttestation(id round.ID, peer *core.Peer) {
	c := s.findCollection(id)
	if c == nil || c.own == nil || slices.Contains(c.parents, peer) || c.resendCount == maxResendCount || s.sealer != nil {
		return
	}
	c.resendCount++
	s.sendAttestations(peer, id, []receivedAttestation{*c.own})
}
