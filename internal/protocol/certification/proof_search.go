package certification

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// searchTimeout is how long a publisher waits for the silent sources of a proof.
const searchTimeout = 2 * time.Second

// ProofSearcher is the component that asks several nodes at once for a newer proof, and passes it to the ProofRetainer.
type ProofSearcher struct {
	context *core.Context
	proofs  *ProofRetainer
	request *wire.CheckpointRequest
	// pending holds the sources whose reply is not verified yet, and hasReplied those that sent one.
	pending    []identity.NodeID
	hasReplied map[identity.NodeID]bool
	timer      *core.Timer
	// waiters holds the callbacks of the open search.
	waiters []func()
}

// NewProofSearcher returns a searcher without an open search.
func NewProofSearcher(context *core.Context, proofs *ProofRetainer) *ProofSearcher {
	return &ProofSearcher{context: context, proofs: proofs}
}

// HandleEvent implements core.Component.
func (s *ProofSearcher) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.PeerConnected:
		if slices.Contains(s.pending, event.Peer) {
			s.sendRequest(event.Peer)
		}
	case core.MessageReceived:
		reply, isReply := event.Message.(*wire.CheckpointReply)
		if isReply && slices.Contains(s.pending, event.Peer) && reply.RequestId == s.request.RequestId {
			s.handleReply(event.Peer, reply.Proof)
		}
	}
}

// SearchProofs asks the other publishers, and a sample of the full-custody nodes and the holders
// of the newest round. It calls onFinished once all have answered, or after searchTimeout.
func (s *ProofSearcher) SearchProofs(onFinished func()) {
	context := s.context
	sample, _ := certificate.ListSources(context.Directory, context.GetChainHeight(), context.Random.Shuffle)
	sample = slices.DeleteFunc(sample, func(source *membership.Record) bool { return source.IsPublisher })
	sources := slices.DeleteFunc(slices.Concat(context.Directory.ListPublishers(), sample[:min(len(sample), maxSurveyReplies)]),
		func(source *membership.Record) bool { return source.NodeID == context.Config.NodeID })
	s.askSources(sources, context.Proof.GetCheckpoint().GetPosition(), searchTimeout, onFinished)
}

// askSources replaces any open search, whose callbacks then wait for this one.
func (s *ProofSearcher) askSources(sources []*membership.Record, known checkpoint.Position, timeout time.Duration, onFinished func()) {
	s.request = &wire.CheckpointRequest{RequestId: s.context.AllocateID(), KnownPosition: known.Encode()}
	s.pending, s.hasReplied, s.waiters = nil, map[identity.NodeID]bool{}, append(s.waiters, onFinished)
	for _, source := range sources {
		s.pending = append(s.pending, source.NodeID)
	}
	s.timer.Stop()
	s.timer = s.context.After(timeout, s.finishSearch)
	for _, source := range sources {
		if s.context.Peers.Get(source.NodeID) != nil {
			s.sendRequest(source.NodeID)
		} else {
			s.context.Peers.Connect(source)
		}
	}
}

func (s *ProofSearcher) sendRequest(source identity.NodeID) {
	if s.context.Peers.Get(source) != nil {
		s.context.Send(source, s.request)
	} else {
		s.removeSource(source)
	}
}

func (s *ProofSearcher) handleReply(source identity.NodeID, proof []byte) {
	if len(proof) == 0 {
		s.removeSource(source)
	} else if !s.hasReplied[source] {
		s.hasReplied[source] = true
		s.proofs.verifyAndStore(copySource{peer: source}, proof, core.QueueRead, func(*checkpoint.Checkpoint) { s.removeSource(source) }, func() {})
	}
}

func (s *ProofSearcher) removeSource(source identity.NodeID) {
	s.pending = slices.DeleteFunc(s.pending, func(id identity.NodeID) bool { return id == source })
	if len(s.pending) == 0 {
		s.finishSearch()
	}
}

func (s *ProofSearcher) finishSearch() {
	waiters := s.waiters
	s.pending, s.waiters = nil, nil
	for _, onFinished := range waiters {
		onFinished()
	}
}
