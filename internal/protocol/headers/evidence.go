package headers

import (
	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

const (
	// Evidence goes to evidenceFanout random members at once, which reaches nearly
	// every node, and to the other connected members at 1/evidenceLinkRatio of the
	// uplink. Sent to all at once, it overflows every router's queue.
	evidenceFanout    = 6
	evidenceLinkRatio = 32
	// maxQueuedEvidence bounds the messages that wait for that share.
	maxQueuedEvidence = 8192
)

type queuedEvidence struct {
	peer    identity.NodeID
	message *wire.EquivocationEvidence
}

func (s *Syncer) sendEvidence(message *wire.EquivocationEvidence) {
	peers, wasIdle := s.context.Peers.List(), len(s.evidenceQueue) == 0
	sentCount := 0
	for _, index := range s.context.Random.Perm(len(peers)) {
		switch peer := peers[index]; {
		case peer.Record == nil:
		case sentCount < evidenceFanout:
			sentCount++
			s.context.Send(peer.ID, message)
		case len(s.evidenceQueue) < maxQueuedEvidence:
			s.evidenceQueue = append(s.evidenceQueue, queuedEvidence{peer.ID, message})
		}
	}
	if wasIdle {
		s.scheduleEvidence()
	}
}

// scheduleEvidence sends the queued evidence, one message at a time.
func (s *Syncer) scheduleEvidence() {
	if len(s.evidenceQueue) == 0 {
		s.evidenceQueue = nil
		return
	}
	next := s.evidenceQueue[0]
	delay := evidenceLinkRatio * upload.GetTransferTime(wire.GetFrameBytes(next.message), s.context.Config.UplinkBitsPerSecond)
	s.context.After(delay, func() {
		s.context.Send(next.peer, next.message)
		s.evidenceQueue = s.evidenceQueue[1:]
		s.scheduleEvidence()
	})
}
