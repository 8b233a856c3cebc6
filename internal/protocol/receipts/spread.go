package receipts

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

type receivedSet struct {
	*wire.ReceiptSet
	sender identity.NodeID
}

// reply is a set that was queued for a requester.
type reply struct {
	peer   *core.Peer
	isSent bool
}

// partJob verifies a part of a set.
type partJob struct {
	networkID round.Hash
	id        round.ID
	part      seal.SetPart
	columns   round.ColumnSet
	isValid   bool
}

func (*partJob) GetQueue() core.Queue { return core.QueueVerify }

// CountOperations implements core.CryptographicJob.
func (j *partJob) CountOperations() core.Operations {
	return core.Operations{AggregatedSignatures: len(j.part.Signers)}
}

func (j *partJob) Run(core.Resources) { j.columns, j.isValid = j.part.Verify(j.networkID, j.id) }

func (s *Service) requestSet(e *exchange, peer *core.Peer, isOverdue bool) {
	e.isAsked[peer.ID] = true
	s.context.Send(peer.ID, &wire.ReceiptSetRequest{Round: e.id.Number, HeaderHash: e.id.Hash[:], IsOverdue: isOverdue})
}

func (s *Service) handleSet(peer *core.Peer, message *wire.ReceiptSet) {
	e := s.findExchange(getRoundID(message))
	if e == nil || e.set != nil || !e.isAsked[peer.ID] {
		return
	}
	delete(e.isAsked, peer.ID)
	if e.unverified = append(e.unverified, receivedSet{message, peer.ID}); len(e.unverified) == 1 {
		s.verifyNextSet(e)
	}
}

// listQuorum returns the parts of set, or nil unless they are from a quorum of a trusted committee.
// The sender may know other records or another committee, so nil proves nothing against it.
func (s *Service) listQuorum(set *wire.ReceiptSet) []seal.SetPart {
	committee := s.findCommittee(round.Hash(set.CommitteeHash))
	if committee == nil {
		return nil
	}
	parts, _ := set.ToSet().ListQuorum(committee, s.context.Directory)
	return parts
}

// verifyNextSet verifies the received sets in turn, until one is valid.
func (s *Service) verifyNextSet(e *exchange) {
	for ; len(e.unverified) > 0; e.unverified = e.unverified[1:] {
		if parts := s.listQuorum(e.unverified[0].ReceiptSet); parts != nil {
			s.verifySet(e, e.unverified[0], parts)
			return
		}
	}
}

func (s *Service) verifySet(e *exchange, received receivedSet, parts []seal.SetPart) {
	s.verifyParts(e.id, parts, func(isValid bool) {
		switch {
		case len(e.unverified) == 0 || e.unverified[0] != received:
		case isValid:
			s.spreadSet(e, received.ReceiptSet)
		default:
			s.context.Peers.Ban(received.sender, "receipt set has an invalid receipt or under 64 columns")
			e.unverified = e.unverified[1:]
			s.verifyNextSet(e)
		}
	})
}

// verifyParts tells onFinished whether parts, which is not empty, is valid for round id and covers 64 columns.
func (s *Service) verifyParts(id round.ID, parts []seal.SetPart, onFinished func(isValid bool)) {
	var columns round.ColumnSet
	runningCount, isValid := len(parts), true
	for _, part := range parts {
		job := &partJob{networkID: s.context.Config.NetworkID, id: id, part: part}
		s.context.StartJob(job, func() {
			columns, isValid = columns.Union(job.columns), isValid && job.isValid
			if runningCount--; runningCount == 0 {
				onFinished(isValid && columns.Len() >= round.DataColumnCount)
			}
		})
	}
}

// spreadSet ends an exchange with a valid set.
func (s *Service) spreadSet(e *exchange, set *wire.ReceiptSet) {
	requesters := e.requesters
	e.set, e.certificate, e.unverified, e.requesters, e.collected = set, nil, nil, nil, collectedReceipts{}
	// Hubs come first, because each has hundreds of requesters of its own.
	for _, isFullCustody := range []bool{true, false} {
		for _, peer := range requesters {
			if peer.Record != nil && peer.Record.IsFullCustody() == isFullCustody {
				s.sendSet(e, peer)
			}
		}
	}
	s.markVerified(e.id)
}

func (s *Service) handleSetRequest(peer *core.Peer, request *wire.ReceiptSetRequest) {
	id, mayCollect := getRoundID(request), request.IsOverdue && (s.context.Config.IsPublisher || s.isHub())
	e := s.findExchange(id)
	// A signer's removal, or a new committee, makes members refuse a set.
	if e != nil && e.set != nil && request.IsOverdue && s.listQuorum(e.set) == nil {
		e.set = nil
	}
	switch {
	case peer.Record == nil:
		s.sendSetToClient(e, peer)
	case e != nil:
		if !request.IsOverdue && s.context.Config.IsPublisher {
			e.isOnPath[peer.ID] = true
		}
		if s.addRequester(e, peer); mayCollect {
			s.collectSet(e)
		}
	case mayCollect:
		s.collectIfUncertified(peer, id)
	}
}

// addRequester sends the set of e to peer: now, or when it is known.
func (s *Service) addRequester(e *exchange, peer *core.Peer) {
	if e.set != nil {
		s.sendSet(e, peer)
	} else if index := slices.IndexFunc(e.requesters, func(other *core.Peer) bool { return other.ID == peer.ID }); index >= 0 {
		e.requesters[index] = peer
	} else {
		e.requesters = append(e.requesters, peer)
		s.askPaths(e)
	}
}

// sendSetToClient gives a non-member a client's share of the uplink, and one known set at a time. e may be nil.
func (s *Service) sendSetToClient(e *exchange, peer *core.Peer) {
	if e != nil && e.set != nil && !s.hasUnsentReply[peer.ID] {
		s.hasUnsentReply[peer.ID] = true
		s.scheduler.Enqueue(&upload.Item{
			Peer: peer.ID, Class: upload.ClassClient, Message: e.set, OnSent: func() { delete(s.hasUnsentReply, peer.ID) },
		})
	}
}

// sendSet queues at most one reply for a connection. Only the first for a peer precedes the chunks of a new round.
// That of a publisher for the root of a path even precedes the seeds, because a slow one is still sending the round's second half.
func (s *Service) sendSet(e *exchange, peer *core.Peer) {
	earlier, class := e.replies[peer.ID], upload.ClassRelay
	if !s.context.Peers.IsOpen(peer) || earlier != nil && earlier.peer == peer && !earlier.isSent {
		return
	}
	if earlier != nil || !s.isRecent(e.id.Number) {
		class = upload.ClassBulk
	} else if e.isOnPath[peer.ID] {
		class = upload.ClassReceipts
	}
	queued := &reply{peer: peer}
	e.replies[peer.ID] = queued
	s.scheduler.Enqueue(&upload.Item{Peer: peer.ID, Class: class, Message: e.set, OnSent: func() { queued.isSent = true }})
}
