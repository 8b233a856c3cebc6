package gossip

import (
	"bytes"
	"context"
	"errors"
	"slices"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/net/transport"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// maxRoundLag is how far a message may be behind the newest verified round.
	// It keeps a replay of old rounds out of the mesh without consulting a clock.
	maxRoundLag = 16
	// maxBatchColumnCount bounds one verification, and so the delay of its first column.
	maxBatchColumnCount = 8
)

// verification is a column that waits for a verifier.
type verification struct {
	header *round.Header
	chunk  round.Chunk
	result chan commitment.VerifiedChunk
}

// dropClientMessages removes a non-member's messages from rpc. The router would
// keep the ID of each for seenTTL, valid or not, without a limit on their count.
func (s *Service) dropClientMessages(sender peer.ID, rpc *pubsub.RPC) error {
	nodeID, err := transport.GetNodeID(sender)
	if err == nil && !s.options.IsMember(nodeID) {
		rpc.Publish = nil
	}
	return err
}

// validateMessage decides whether gossipsub forwards a message, and passes a
// valid one to the driver.
func (s *Service) validateMessage(ctx context.Context, column int, sender peer.ID, message *pubsub.Message) pubsub.ValidationResult {
	if sender == s.network.GetHost().ID() {
		return pubsub.ValidationAccept // encodeMessage took only verified chunks.
	}
	encodedHeader, data, err := splitMessage(message.Data)
	if err != nil {
		return s.rejectMessage(sender, err)
	}
	header, isRecent, err := s.verifyHeader(encodedHeader)
	if err != nil && !errors.Is(err, round.ErrUnverifiable) {
		return s.rejectMessage(sender, err)
	}
	if !isRecent {
		return pubsub.ValidationIgnore
	}
	pending := verification{header: header, chunk: newColumnChunk(header, column, data), result: make(chan commitment.VerifiedChunk, 1)}
	select {
	case s.verifications <- pending:
	case <-ctx.Done():
		return pubsub.ValidationIgnore
	}
	verified := <-pending.result
	if verified.IsZero() {
		return s.rejectMessage(sender, commitment.ErrMismatch)
	}
	s.network.Deliver(core.ColumnGossiped{Header: header, Column: verified}, len(data))
	return pubsub.ValidationAccept
}

// rejectMessage disconnects the sender: an honest peer verifies before it forwards.
func (s *Service) rejectMessage(sender peer.ID, reason error) pubsub.ValidationResult {
	if nodeID, err := transport.GetNodeID(sender); err == nil {
		s.options.Logger.Warn("peer gossiped an invalid column", "peer", nodeID, "error", reason)
		s.network.Perform(core.Disconnect{Peer: nodeID, Reason: reason.Error()})
	}
	return pubsub.ValidationReject
}

// SetParameters applies a configuration update.
func (s *Service) SetParameters(parameters round.Parameters) {
	s.headerMutex.Lock()
	defer s.headerMutex.Unlock()
	s.options.Parameters, s.newestHeader = parameters, nil
}

// verifyHeader returns the same *Header for all columns of the newest round, so
// that its signature is checked once.
func (s *Service) verifyHeader(encoded []byte) (header *round.Header, isRecent bool, err error) {
	s.headerMutex.Lock()
	defer s.headerMutex.Unlock()
	if s.newestHeader != nil && bytes.Equal(encoded, s.newestHeader.Encode()) {
		return s.newestHeader, true, nil
	}
	header, err = s.options.Parameters.VerifyLiveHeader(slices.Clone(encoded))
	if err != nil {
		return nil, false, err
	}
	if s.newestHeader == nil || header.Number > s.newestHeader.Number {
		s.newestHeader = header
	}
	return header, s.newestHeader.Number-header.Number <= maxRoundLag, nil
}

// runVerifier verifies the columns that are waiting in one batch per header.
func (s *Service) runVerifier() {
	for {
		select {
		case <-s.context.Done():
			return
		case first := <-s.verifications:
			s.verifyColumns(s.collectWaiting(first))
		}
	}
}

func (s *Service) collectWaiting(first verification) []verification {
	waiting := []verification{first}
	for len(waiting) < maxBatchColumnCount {
		select {
		case next := <-s.verifications:
			waiting = append(waiting, next)
		default:
			return waiting
		}
	}
	return waiting
}

func (s *Service) verifyColumns(waiting []verification) {
	byRound := map[round.ID][]verification{}
	for _, pending := range waiting {
		byRound[pending.header.ID] = append(byRound[pending.header.ID], pending)
	}
	for _, batch := range byRound {
		chunks := make([]round.Chunk, len(batch))
		for index, pending := range batch {
			chunks[index] = pending.chunk
		}
		for index, verified := range s.options.Codec.VerifyEach(batch[0].header, chunks) {
			batch[index].result <- verified
		}
	}
}
