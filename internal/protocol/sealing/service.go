package sealing

import (
	"bytes"
	"math"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/overlay"
	"github.com/cobalt-relay/colonnade/internal/protocol/rounds"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// Service is the sealing component.
type Service struct {
	context   *core.Context
	scheduler *upload.Scheduler
	overlay   *overlay.Overlay
	table     *rounds.Table

	// collections is ordered by last use.
	collections []*collection
	// seenNonces holds the nonces of the latest attestation requests.
	seenNonces []uint64
	verifier   verifier
	keys       *tagKeys
	missing    missingSeals
	backlog    backlog
	// isReadingFor holds the peers, connected or not, whose SealRequest has an unfinished job.
	isReadingFor map[identity.NodeID]bool
	// hasUnsentReply holds the connected non-members whose Seals wait for the uplink.
	hasUnsentReply map[identity.NodeID]bool
	// sealer is nil unless the node is a publisher.
	sealer *sealer
}

// NewService returns the component.
func NewService(context *core.Context, scheduler *upload.Scheduler, overlay *overlay.Overlay, table *rounds.Table, membership Membership) *Service {
	s := &Service{
		context: context, scheduler: scheduler, overlay: overlay, table: table, missing: newMissingSeals(),
		isReadingFor: map[identity.NodeID]bool{}, hasUnsentReply: map[identity.NodeID]bool{},
	}
	if context.Config.IsPublisher {
		s.sealer = &sealer{Service: s, membership: membership, heights: chainHeights{}}
	}
	return s
}

// HandleEvent implements core.Component.
func (s *Service) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.MessageReceived:
		s.handleMessage(event)
	case core.PeerDisconnected:
		delete(s.hasUnsentReply, event.Peer)
	case core.Started:
		s.backlog.isScanning = true
		s.scanRounds(store.Range{First: 1, Last: math.MaxUint64}, s.inspectStoredRound, func() { s.backlog.isScanning = false })
	case core.StoreChanged:
		s.scanRounds(event.Rounds, s.inspectChangedRound, func() {})
	case core.HeaderVerified:
		s.observeHeader(event.Header)
	case core.RoundReleased:
		s.handleRelease(event.Header)
	case core.BatchCommitted:
		s.handleCommit(event.Batch)
	case core.RoundSampled:
		if event.Header.Term.IsSealing() {
			s.awaitSeal(event.Header.ID)
		}
	}
	if s.sealer != nil {
		s.sealer.handleEvent(event)
	}
}

func (s *Service) observeHeader(header *round.Header) {
	if header.Term.IsSealing() && s.isRecent(header.Number) {
		s.ensureCollection(header.ID).header = header
	}
}

func (s *Service) handleRelease(header *round.Header) {
	s.observeHeader(header)
	if c := s.findCollection(header.ID); c != nil {
		c.isOwn = true
		s.awaitSeal(header.ID)
	}
}

func (s *Service) handleMessage(event core.MessageReceived) {
	switch event.Message.(type) {
	case *wire.HeaderPush, *wire.Attestations, *wire.AttestationRequest, *wire.Seals, *wire.SealRequest:
	default:
		return
	}
	peer := s.context.Peers.Get(event.Peer)
	if _, isRequest := event.Message.(*wire.SealRequest); peer.Record == nil && !isRequest {
		return
	}
	switch message := event.Message.(type) {
	case *wire.HeaderPush:
		// HeaderVerified, which starts the collection, is delivered before this timer.
		s.context.After(0, func() { s.addHeaderSender(peer, message.Header) })
	case *wire.Attestations:
		s.handleAttestations(peer, message)
	case *wire.AttestationRequest:
		s.handleAttestationRequest(peer, message)
	case *wire.Seals:
		s.handleSeals(peer, message)
	case *wire.SealRequest:
		s.handleSealRequest(peer, message)
	}
}

func (s *Service) addHeaderSender(peer *core.Peer, encoded []byte) {
	for _, c := range slices.Backward(s.collections) {
		if c.header != nil && bytes.Equal(c.header.Encode(), encoded) {
			if len(c.headerSenders) < maxHeaderSenders && !slices.Contains(c.headerSenders, peer) {
				c.headerSenders = append(c.headerSenders, peer)
			}
			return
		}
	}
}

func (s *Service) handleCommit(batch store.Batch) {
	header := batch.Header
	if len(batch.Seal) > 0 {
		s.missing.removeRound(header.ID)
		s.refillFromBacklog()
		return
	}
	if !header.Term.IsSealing() || batch.Verdict != nil || s.findSeal(header.ID) != nil {
		return
	}
	// A publisher stores its own round without a notice, so the sampling is the first sign of that.
	if len(batch.Columns) > 0 || header.RowCount() == 0 || s.sealer != nil && batch.Sampling != nil {
		s.attestRound(header.ID)
	}
	if !s.context.ActiveRounds[header.ID] && header.Number >= s.context.GetFirstNewRound() {
		s.prefetchSeal(header.ID, purposeBackfill)
	}
}

// isUsable reports whether peer, which may be nil, is a connected member.
func (s *Service) isUsable(peer *core.Peer) bool {
	return peer != nil && peer.Record != nil && s.context.Peers.IsOpen(peer)
}

func (s *Service) isResponsive(peer *core.Peer) bool { return s.isUsable(peer) && !peer.IsSuspect }

// choosePeer returns the first responsive one of peers, from a random index on, for which
// isEligible is true. It returns nil if there is none. A nil isEligible accepts all.
func (s *Service) choosePeer(peers []*core.Peer, isEligible func(*core.Peer) bool) *core.Peer {
	if len(peers) == 0 {
		return nil
	}
	start := s.context.Random.IntN(len(peers))
	for offset := range peers {
		if peer := peers[(start+offset)%len(peers)]; s.isResponsive(peer) && (isEligible == nil || isEligible(peer)) {
			return peer
		}
	}
	return nil
}

func (s *Service) isFullCustody() bool {
	return s.context.Custody.GetCurrentCount() == round.ColumnCount
}

// isSuspended reports whether the registry key is choosing the last round of a publisher key.
// A round that was sealed meanwhile could be revoked after its acceptance.
func (s *Service) isSuspended() bool { return s.context.Config.Network.IsSuspended }
