package receipts

import (
	"maps"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// minRequestPeriod is the least time between a publisher's requests to the voters for one round.
const minRequestPeriod = time.Second

// collectedReceipts is a publisher's part of an exchange. It is cleared when the set is formed.
type collectedReceipts struct {
	// receipts are verified, and columns holds the columns of each.
	receipts map[identity.NodeID]seal.SignedReceipt
	columns  map[identity.NodeID]round.ColumnSet
	// groupCounts holds each voter's highest count in a receipt, which may still be unverified.
	groupCounts map[identity.NodeID]int
	// nextRequestAt is the earliest time of the next request to the voters, or of a hub's to the publisher.
	nextRequestAt time.Duration
}

// receiptJob verifies one receipt.
type receiptJob struct {
	networkID round.Hash
	id        round.ID
	signed    seal.SignedReceipt
	columns   round.ColumnSet
	isValid   bool
}

func (*receiptJob) GetQueue() core.Queue { return core.QueueVerify }

// CountSignatures implements core.SignatureJob.
func (*receiptJob) CountSignatures() int { return 1 }

func (j *receiptJob) Run(core.Resources) {
	j.columns, j.isValid = j.signed.Receipt.Verify(j.signed.Signer, j.networkID, j.id)
}

func (s *Service) handleReceipt(peer *core.Peer, message *wire.StorageReceipt) {
	e := s.findExchange(getRoundID(message))
	if e == nil || e.set != nil || !s.context.Config.IsPublisher || !s.isSeated(peer.ID) {
		return
	}
	c, signed := &e.collected, seal.SignedReceipt{Signer: peer.Record, Receipt: seal.StorageReceipt(message.Receipt)}
	if c.groupCounts == nil {
		c.receipts, c.columns = map[identity.NodeID]seal.SignedReceipt{}, map[identity.NodeID]round.ColumnSet{}
		c.groupCounts = map[identity.NodeID]int{}
	}
	if signed.Receipt.GetGroupCount() <= c.groupCounts[peer.ID] {
		return
	}
	c.groupCounts[peer.ID] = signed.Receipt.GetGroupCount()
	job := &receiptJob{networkID: s.context.Config.NetworkID, id: e.id, signed: signed}
	s.context.StartJob(job, func() {
		if !job.isValid {
			s.context.Peers.Ban(peer.ID, "storage receipt is invalid")
		} else if c.receipts != nil && job.columns.Contains(c.columns[peer.ID]) {
			c.receipts[peer.ID], c.columns[peer.ID] = signed, job.columns
			s.formSet(e)
		}
	})
}

// formSet spreads the collected receipts if they suffice for any committee that members trust.
func (s *Service) formSet(e *exchange) {
	for _, committee := range s.listCommittees() {
		s.formSetOf(e, committee)
	}
}

func (s *Service) formSetOf(e *exchange, committee *membership.Committee) {
	c, directory := &e.collected, s.context.Directory
	quorum := membership.GetQuorum(len(committee.ListVoters(directory)))
	if len(c.receipts) < quorum {
		return
	}
	receipts := maps.Clone(c.receipts)
	var columns round.ColumnSet
	for id, signed := range c.columns {
		if record := directory.GetRecord(id); record != nil && record.CanVote() && committee.HasSeat(id) {
			columns = columns.Union(signed)
		} else {
			delete(receipts, id)
		}
	}
	if len(receipts) >= quorum && columns.Len() >= round.DataColumnCount {
		s.spreadSet(e, wire.NewReceiptSet(e.id, committee.Hash, seal.NewReceiptSet(committee, s.context.Config.NetworkID, e.id, receipts)))
	}
}

// collectIfUncertified starts a publisher's or a hub's exchange for an old round that requester awaits,
// unless the round is unknown or has a certificate that members take instead.
func (s *Service) collectIfUncertified(requester *core.Peer, id round.ID) {
	if s.readCounts[requester.ID] == maxAttemptCount {
		return
	}
	s.readCounts[requester.ID]++
	var header *round.Header
	var variant store.Variant
	s.context.RunFunction(core.QueueRead, func(resources core.Resources) {
		header, _ = resources.Store.ReadHeader(id) // The requester repeats its request.
		_, variant, _ = store.FindVariant(resources.Store, id)
	}, func() {
		if s.readCounts[requester.ID]--; s.readCounts[requester.ID] == 0 {
			delete(s.readCounts, requester.ID)
		}
		if header != nil && (!variant.IsCertified || !s.isCommitteeOf(header)) && s.context.Peers.IsOpen(requester) {
			e := s.ensureExchange(id)
			s.addRequester(e, requester)
			s.collectSet(e)
		}
	})
}

// isHub reports whether this node is a full-custody node other than a publisher.
func (s *Service) isHub() bool {
	return !s.context.Config.IsPublisher && s.context.Custody.GetCurrentCount() == round.ColumnCount
}

// collectSet seeks the set of e for requesters to which it is overdue. A hub asks the last leader for it.
func (s *Service) collectSet(e *exchange) {
	if s.context.Config.IsPublisher {
		s.requestReceipts(e)
		return
	}
	now, record := s.context.Now, s.context.GetPublisher()
	if e.set != nil || len(e.unverified) > 0 || now < e.collected.nextRequestAt || record == nil {
		return
	}
	// The requests of all members must stay within the publisher's rate limit for this hub.
	if len(s.relayTimes) == maxAttemptCount && now-s.relayTimes[0] < minRequestPeriod {
		return
	}
	if publisher := s.context.Peers.Get(record.NodeID); publisher != nil {
		e.collected.nextRequestAt, s.relayTimes = now+minRequestPeriod, core.AppendBounded(s.relayTimes, maxAttemptCount, now)
		s.requestSet(e, publisher, true)
	}
}

// requestReceipts asks the connected voters that may add a receipt or columns.
func (s *Service) requestReceipts(e *exchange) {
	// A change of the directory or the committee may have made the receipts suffice.
	if s.formSet(e); e.set != nil || s.context.Now < e.collected.nextRequestAt {
		return
	}
	e.collected.nextRequestAt = s.context.Now + max(minRequestPeriod, s.context.SamplingTime/2)
	request := &wire.StorageReceiptRequest{Round: e.id.Number, HeaderHash: e.id.Hash[:]}
	for _, peer := range s.context.Peers.List() {
		if record := peer.Record; record != nil && record.CanVote() && s.isSeated(peer.ID) &&
			e.collected.groupCounts[peer.ID] < record.Custody.GetCount(e.id.Number) {
			s.context.Send(peer.ID, request)
		}
	}
}
