package certification

import (
	"errors"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// maxQueuedRequests bounds the unanswered requests of one peer. A peer
// above it is disconnected.
const maxQueuedRequests = 1024

// Server is the component that answers requests for certificates and for the proofs
// of checkpoints, one at a time for each peer.
type Server struct {
	context    *core.Context
	scheduler  *upload.Scheduler
	retainer   *CertificateRetainer
	proofs     *ProofRetainer
	committees *CommitteeRecorder
	// voter is nil on a publisher.
	voter *election.Voter
	// GetLeasedTerm is that of election.Candidate. It must be set.
	GetLeasedTerm func() round.Term
	// queues holds the unanswered requests. The first of each peer is in progress.
	queues map[identity.NodeID][]wire.Message
}

// NewServer returns a server that reports damage to retainer.
func NewServer(
	context *core.Context, scheduler *upload.Scheduler, retainer *CertificateRetainer, proofs *ProofRetainer, committees *CommitteeRecorder, voter *election.Voter,
) *Server {
	return &Server{
		context: context, scheduler: scheduler, retainer: retainer, proofs: proofs, committees: committees, voter: voter,
		queues: map[identity.NodeID][]wire.Message{},
	}
}

// HandleEvent implements core.Component.
func (s *Server) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.PeerDisconnected:
		delete(s.queues, event.Peer)
	case core.MessageReceived:
		switch event.Message.(type) {
		case *wire.CertificateRequest, *wire.CheckpointRequest:
			s.enqueueRequest(event.Peer, event.Message)
		}
	}
}

func (s *Server) enqueueRequest(peer identity.NodeID, request wire.Message) {
	s.queues[peer] = append(s.queues[peer], request)
	if count := len(s.queues[peer]); count == 1 {
		s.answerRequest(s.context.Peers.Get(peer), request)
	} else if count > maxQueuedRequests {
		s.context.Peers.Disconnect(peer, "certificate requests exceed the limit")
	}
}

func (s *Server) answerRequest(peer *core.Peer, request wire.Message) {
	switch request := request.(type) {
	case *wire.CertificateRequest:
		s.sendCertificate(peer, request)
	case *wire.CheckpointRequest:
		s.sendReply(peer, s.AnswerCheckpointRequest(request))
	}
}

// AnswerCheckpointRequest returns this node's reply to request.
func (s *Server) AnswerCheckpointRequest(request *wire.CheckpointRequest) *wire.CheckpointReply {
	reply := &wire.CheckpointReply{RequestId: request.RequestId, ConfigurationVersion: s.context.Config.GetConfigurationVersion()}
	if term := s.GetLeasedTerm(); !term.IsZero() {
		reply.HeldTerm = term.Encode()
	}
	// The known checkpoint of another committee may be newer only by the term that a retired one has granted.
	own, known := s.context.Proof.GetCheckpoint().GetPosition(), checkpoint.DecodePosition(request.KnownPosition)
	if own.IsNewerThan(known) || own.Term.Configuration == known.Term.Configuration && own.Term.Committee != known.Term.Committee {
		reply.Proof = s.proofs.encoded
	}
	if request.IncludesSigned {
		reply.CommitteeRanges = s.committees.GetRanges().Encode()
	}
	if s.voter != nil && (request.IncludesVote || request.IncludesSigned) {
		granted, _, _ := s.voter.GetReceiptTerm()
		signed := s.voter.GetNewestCheckpoint()
		reply.GrantedTerm, reply.IsVoteIntact, reply.SignedPosition = granted.Encode(), s.context.IsVoteIntact, signed.GetPosition().Encode()
		if reply.IsRestarted = s.voter.IsRestarted(); request.IncludesSigned {
			reply.SignedCheckpoint, reply.RecoveryNonce = signed.Encode(), s.voter.GetRecoveryNonce()
			s.context.Defer(s.voter.StoreRecoveryNonce)
		}
	}
	return reply
}

func (s *Server) sendReply(peer *core.Peer, reply wire.Control) {
	s.scheduler.Enqueue(&upload.Item{
		Peer: peer.ID, Class: upload.ClassClient, Message: reply, OnSent: func() { s.advanceQueue(peer) },
	})
}

func (s *Server) sendCertificate(peer *core.Peer, request *wire.CertificateRequest) {
	id, reply := round.ID{Number: request.Round, Hash: round.Hash(request.HeaderHash)}, &wire.CertificateReply{RequestId: request.RequestId}
	var err, headerErr error
	s.context.RunFunction(core.QueueRead, func(resources core.Resources) {
		reply.Certificate, err = resources.Store.ReadCertificate(id)
		if err != nil {
			_, headerErr = resources.Store.ReadHeader(id)
			reply.Seal, _ = resources.Store.ReadSeal(id) // The field is optional.
		}
	}, func() {
		if errors.Is(err, store.ErrDamaged) {
			s.retainer.startSearch(id, true)
		}
		if !s.context.Peers.IsOpen(peer) {
			return
		}
		reply.IsAbsent = errors.Is(err, store.ErrNotFound) && headerErr == nil && !s.retainer.isExpected(id)
		s.sendReply(peer, reply)
	})
}

func (s *Server) advanceQueue(peer *core.Peer) {
	if !s.context.Peers.IsOpen(peer) {
		return
	}
	remaining := s.queues[peer.ID][1:]
	if len(remaining) == 0 {
		delete(s.queues, peer.ID)
		return
	}
	s.queues[peer.ID] = remaining
	s.answerRequest(peer, remaining[0])
}
