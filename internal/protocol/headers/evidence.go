package headers

import (
	"maps"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

const (
	// Evidence goes to evidenceFanout random members at once, which reaches nearly
	// every node, and to the other connected members at 1/evidenceLinkRatio of the
	// uplink. Sent to all at once, it overflows every router's queue.
	evidenceFanout    = 6
	evidenceLinkRatio = 32
	// maxQueuedEvidence bounds the messages that wait for that share.
	maxQueuedEvidence = 8192
	// maxEvidenceRequests bounds the requests in progress when one more is sent
	// for missed evidence.
	maxEvidenceRequests = 8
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
	delay := evidenceLinkRatio * upload.GetTransferTime(wire.GetFrameBytes(next.message), s.context.Link.GetUplink())
	s.context.After(delay, func() {
		s.context.Send(next.peer, next.message)
		s.evidenceQueue = s.evidenceQueue[1:]
		s.scheduleEvidence()
	})
}

// announceEquivocatedRounds tells a random member which retained rounds are
// equivocated, in case it was down or cut off when the evidence spread. If
// they do not fit in a message, it names the newest and a random choice of the rest.
func (s *Syncer) announceEquivocatedRounds() {
	floor := s.GetFloorRound()
	maps.DeleteFunc(s.isEquivocated, func(number round.Number, _ bool) bool { return number < floor })
	if len(s.isEquivocated) == 0 {
		return
	}
	numbers := s.ListEquivocatedRounds()
	slices.Reverse(numbers)
	if len(numbers) > wire.MaxEquivocatedRounds {
		older := numbers[wire.MaxEquivocatedRounds/2:]
		s.context.Random.Shuffle(len(older), func(i, j int) { older[i], older[j] = older[j], older[i] })
		numbers = numbers[:wire.MaxEquivocatedRounds]
	}
	for _, peer := range s.chooseMembers(1, nil) {
		s.context.Send(peer, &wire.EquivocatedRounds{Rounds: numbers})
	}
}

func (s *Syncer) handleEquivocatedRounds(peer identity.NodeID, message *wire.EquivocatedRounds) {
	if s.context.Directory.GetRecord(peer) == nil {
		return
	}
	for _, number := range message.Rounds {
		if !s.isEquivocated[number] && number >= s.GetFloorRound() && number <= s.context.NewestRound && len(s.requests) < maxEvidenceRequests {
			s.sendRequest(peer, number, 1, func(*wire.HeadersReply) {})
		}
	}
}

func (s *Syncer) reportEquivocation(conflict EquivocationDetected) {
	if !s.recorder.reported[conflict.Second.ID] || !s.isEquivocated[conflict.Second.Number] {
		s.recorder.reported[conflict.Second.ID] = true
		s.isEquivocated[conflict.Second.Number] = true
		s.context.Notify(conflict)
	}
}

func (s *Syncer) spreadEvidence(conflict EquivocationDetected) {
	if len(s.recorder.reported) >= maxReportedVariants {
		clear(s.recorder.reported)
	}
	s.recorder.reported[conflict.First.ID], s.recorder.reported[conflict.Second.ID] = true, true
	s.recordHeader(conflict.First)
	s.recordHeader(conflict.Second)
	s.sendEvidence(&wire.EquivocationEvidence{FirstHeader: conflict.First.Encode(), SecondHeader: conflict.Second.Encode()})
}

func (s *Syncer) handleEvidence(peer identity.NodeID, evidence *wire.EquivocationEvidence) {
	for _, encoded := range [][]byte{evidence.FirstHeader, evidence.SecondHeader} {
		header, err := round.DecodeHeader(encoded)
		if err == nil && (s.recorder.reported[header.ID] || s.recorder.known[header.ID] || header.Number < s.GetFloorRound()) {
			continue
		}
		header, err = s.context.Config.VerifyLiveHeader(encoded)
		if err != nil {
			s.context.RejectInput(peer, err)
			return
		}
		s.context.ObserveHeader(header)
	}
}

// IsEquivocated reports whether a round number is known to have several headers of one term.
func (s *Syncer) IsEquivocated(number round.Number) bool { return s.isEquivocated[number] }

// ListEquivocatedRounds returns the numbers for which IsEquivocated holds, in ascending order.
func (s *Syncer) ListEquivocatedRounds() []round.Number {
	return slices.Sorted(maps.Keys(s.isEquivocated))
}
