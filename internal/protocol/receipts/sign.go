package receipts

import (
	"sort"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/retention"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// offerReceipt sends a voter's receipt for a recent round, once a commit has completed its custody.
func (s *Service) offerReceipt(batch store.Batch) {
	if len(batch.Columns) == 0 || s.context.Config.IsPublisher {
		return
	}
	e, publisher := s.findExchange(batch.Header.ID), s.context.GetPublisher()
	if e == nil || e.header == nil || e.hasSigned || e.set != nil || publisher == nil || !s.hasSeat() {
		return
	}
	s.signReceipt(core.QueueVerify, e.id, s.context.Custody.GetCount(e.id.Number), func(receipt *wire.StorageReceipt) {
		if receipt != nil && !e.hasSigned && s.context.Peers.Get(publisher.NodeID) != nil {
			e.hasSigned = true
			s.context.Send(publisher.NodeID, receipt)
		}
	})
}

func (s *Service) hasSeat() bool {
	return s.HasGrantedSeat != nil && s.HasGrantedSeat() || s.membership.GetRegistry().GetCommittee().HasSeat(s.context.Config.NodeID)
}

// handleReceiptRequest signs for as much of the custody as is stored, so that a rise's backfill delays nothing.
// The publisher repeats a dropped request.
func (s *Service) handleReceiptRequest(peer *core.Peer, id round.ID) {
	if !peer.Record.IsPublisher || s.signingCount == maxExchangeCount {
		return
	}
	s.signingCount++
	s.signReceipt(core.QueueRead, id, custody.MinGroupCount, func(receipt *wire.StorageReceipt) {
		if s.signingCount--; receipt != nil && s.context.Peers.IsOpen(peer) {
			s.context.Send(peer.ID, receipt)
		}
	})
}

// signReceipt calls onFinished with the receipt for the largest stored custody set
// of round id, or with nil if that has fewer than minCount columns or the round is not admitted.
func (s *Service) signReceipt(queue core.Queue, id round.ID, minCount int, onFinished func(*wire.StorageReceipt)) {
	config, advertisedCount := s.context.Config, s.context.Custody.GetCount(id.Number)
	admission := retention.GetAdmission(s.context)
	var message *wire.StorageReceipt
	s.context.RunFunction(queue, func(resources core.Resources) {
		_, variant, _ := store.FindVariant(resources.Store, id)
		groupCount := countStoredGroups(config.NodeID, variant.Columns, advertisedCount)
		if groupCount >= max(minCount, custody.MinGroupCount) && admission.AllowsReceipt(resources.Store, id) {
			receipt := seal.SignStorageReceipt(config.PrivateKey, config.NetworkID, id, groupCount)
			message = &wire.StorageReceipt{Round: id.Number, HeaderHash: id.Hash[:], Receipt: receipt[:]}
		}
	}, func() { onFinished(message) })
}

// countStoredGroups returns the highest count, up to maxCount, whose custody set of node id is within stored.
func countStoredGroups(id identity.NodeID, stored round.ColumnSet, maxCount int) int {
	if stored.Contains(custody.GetColumns(id, maxCount)) {
		return maxCount
	}
	return sort.Search(maxCount, func(count int) bool { return !stored.Contains(custody.GetColumns(id, count+1)) })
}
