package headers

import (
	"errors"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	pollTimeout  = 1500 * time.Millisecond
	rangeTimeout = 4 * time.Second
	// The columns of the newest urgentRoundCount rounds may be due within one interval.
	urgentRoundCount = 4
)

type request struct {
	id    uint64
	peer  identity.NodeID
	timer *core.Timer
	// onFinished receives the reply after its headers are observed, or nil.
	onFinished func(*wire.HeadersReply)
}

// FetchRange asks a random member for the headers of count rounds from first on, or
// several members for a few recent ones, and stores those that it gets. In a later step it calls
// onFinished with the most headers in one reply, when they are stored or have failed to be.
func (s *Syncer) FetchRange(first round.Number, count int, onFinished func(headerCount int)) {
	peerCount := 1
	if first+urgentRoundCount >= s.context.NewestRound {
		peerCount = parentFetchCount
	}
	peers := s.chooseMembers(peerCount, nil)
	if len(peers) == 0 {
		s.dialMembers(1)
		s.context.After(catchUpPeriod, func() { onFinished(0) })
		return
	}
	s.countMisses(first, count)
	// One silent member must not delay the next attempt.
	awaitedCount, headerCount := max(1, len(peers)-1), 0
	for _, peer := range peers {
		s.sendRequest(peer, first, count, func(reply *wire.HeadersReply) {
			if awaitedCount == 0 {
				return
			}
			awaitedCount, headerCount = awaitedCount-1, max(headerCount, len(reply.GetHeaders()))
			if awaitedCount == 0 || headerCount >= count {
				awaitedCount = 0
				s.context.After(0, func() { s.waitUntilRecorded(func() { onFinished(headerCount) }) })
			}
		})
	}
}

// chooseMembers returns up to count random connected members for which
// isExcluded, which may be nil, is false. Members that are suspect or have an
// unanswered request are left out. The publisher is drawn like any other member,
// because it alone has the headers that it released while it was cut off.
func (s *Syncer) chooseMembers(count int, isExcluded func(identity.NodeID) bool) []identity.NodeID {
	if count <= 0 {
		return nil
	}
	var members []identity.NodeID
	for _, peer := range s.context.Peers.List() {
		if peer.Record != nil && !peer.IsSuspect && !s.hasRequest(peer.ID) && (isExcluded == nil || !isExcluded(peer.ID)) {
			members = append(members, peer.ID)
		}
	}
	s.context.Random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	return members[:min(count, len(members))]
}

func (s *Syncer) hasRequest(peer identity.NodeID) bool {
	return slices.ContainsFunc(s.requests, func(r *request) bool { return r.peer == peer })
}

func (s *Syncer) sendRequest(peer identity.NodeID, first round.Number, count int, onFinished func(*wire.HeadersReply)) {
	sent := &request{id: s.context.AllocateID(), peer: peer, onFinished: onFinished}
	timeout := pollTimeout
	if count > 1 {
		timeout = rangeTimeout
	}
	sent.timer = s.context.After(timeout, func() {
		s.removeRequest(sent)
		onFinished(nil)
	})
	s.requests = append(s.requests, sent)
	s.context.Send(peer, &wire.HeadersRequest{RequestId: sent.id, FirstRound: first, RoundCount: uint32(count)})
}

func (s *Syncer) removeRequest(removed *request) {
	removed.timer.Stop()
	s.requests = slices.DeleteFunc(s.requests, func(other *request) bool { return other == removed })
}

func (s *Syncer) failRequests(peer identity.NodeID) {
	for _, failed := range slices.Clone(s.requests) {
		if failed.peer == peer {
			s.removeRequest(failed)
			failed.onFinished(nil)
		}
	}
}

func (s *Syncer) handleReply(peer identity.NodeID, reply *wire.HeadersReply) {
	index := slices.IndexFunc(s.requests, func(r *request) bool { return r.id == reply.RequestId && r.peer == peer })
	if index < 0 {
		return
	}
	answered := s.requests[index]
	s.removeRequest(answered)
	s.observeHeaders(peer, reply.Headers, func(_ []*round.Header, isValid bool) {
		if !isValid {
			reply = nil
		}
		answered.onFinished(reply)
	})
}

// StoreHeaders verifies headers that peer has sent in reply to another component. It calls onFinished
// with the valid ones, when they are stored or have failed to be.
func (s *Syncer) StoreHeaders(peer identity.NodeID, encoded [][]byte, onFinished func([]*round.Header)) {
	s.observeHeaders(peer, encoded, func(verified []*round.Header, _ bool) {
		s.context.After(0, func() { s.waitUntilRecorded(func() { onFinished(verified) }) })
	})
}

func (s *Syncer) observeHeaders(peer identity.NodeID, encoded [][]byte, onFinished func(verified []*round.Header, isValid bool)) {
	job := &verifyJob{parameters: s.context.Config.Parameters, encoded: encoded}
	s.context.StartJob(job, func() {
		if job.err != nil {
			s.context.RejectInput(peer, job.err)
			onFinished(nil, false)
			return
		}
		for _, header := range slices.Backward(job.headers) {
			s.context.ObserveHeader(header)
		}
		onFinished(job.headers, true)
	})
}

// verifyJob checks the signatures of a reply's headers. It skips those of a
// revoked key, which the peer may have stored before the revocation.
type verifyJob struct {
	parameters round.Parameters
	encoded    [][]byte
	headers    []*round.Header
	err        error
}

func (*verifyJob) GetQueue() core.Queue { return core.QueueRead }

// CountSignatures implements core.SignatureJob.
func (j *verifyJob) CountSignatures() int { return len(j.encoded) }

func (j *verifyJob) Run(core.Resources) {
	for _, encoded := range j.encoded {
		header, err := j.parameters.VerifyHeader(encoded)
		if err == nil {
			j.headers = append(j.headers, header)
		} else if !errors.Is(err, round.ErrRevokedKey) {
			j.err = err
			return
		}
	}
}
