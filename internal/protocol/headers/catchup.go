package headers

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

const catchUpPeriod = 250 * time.Millisecond

// The catch-up ends with replies of catchUpReplyCount members that have caught
// up; or of as many in any state, catchUpSettleTime after the first, as when the
// whole network starts; or catchUpTimeout after any reply.
const (
	catchUpReplyCount = 3
	catchUpSettleTime = 500 * time.Millisecond
	catchUpTimeout    = 3 * time.Second
)

type catchUp struct {
	isStoreRead bool
	// isPeerCaughtUp has an entry for each member that replied.
	isPeerCaughtUp map[identity.NodeID]bool
	firstReplyAt   time.Duration
}

// countRequiredReplies returns catchUpReplyCount, or fewer in a smaller network.
func (s *Syncer) countRequiredReplies() int {
	directory := s.context.Directory
	otherCount := len(directory.ListRecords())
	if directory.GetRecord(s.context.Config.NodeID) != nil {
		otherCount--
	}
	return max(1, min(catchUpReplyCount, otherCount))
}

func (s *Syncer) continueCatchUp() {
	s.finishCatchUpIfReady()
	if s.catchUp != nil {
		s.pollNewMembers()
		s.dialMembers(s.countRequiredReplies())
		s.context.After(catchUpPeriod, s.continueCatchUp)
	}
}

// dialMembers dials random members while fewer than count respond.
func (s *Syncer) dialMembers(count int) {
	for _, peer := range s.context.Peers.List() {
		if peer.Record != nil && !peer.IsSuspect {
			count--
		}
	}
	records := s.context.Directory.ListRecords()
	for range min(count, len(records)) {
		if s.context.Peers.HasDialCapacity() {
			s.context.Peers.Connect(records[s.context.Random.IntN(len(records))])
		}
	}
}

// pollNewMembers asks members that have not replied, up to twice the quorum.
func (s *Syncer) pollNewMembers() {
	limit := 2*s.countRequiredReplies() - len(s.catchUp.isPeerCaughtUp) - len(s.requests)
	hasReplied := func(id identity.NodeID) bool {
		_, isListed := s.catchUp.isPeerCaughtUp[id]
		return isListed
	}
	for _, peer := range s.chooseMembers(limit, hasReplied) {
		s.sendRequest(peer, 0, 1, func(reply *wire.HeadersReply) { s.countReply(peer, reply) })
	}
}

func (s *Syncer) countReply(peer identity.NodeID, reply *wire.HeadersReply) {
	// A reply that names a round without its header proves nothing.
	if s.catchUp == nil || reply == nil || reply.NewestRound > s.context.NewestRound {
		return
	}
	if len(s.catchUp.isPeerCaughtUp) == 0 {
		s.catchUp.firstReplyAt = s.context.Now
	}
	s.catchUp.isPeerCaughtUp[peer] = !reply.IsCatchingUp
	// The reply's HeaderVerified notices are delivered first.
	s.context.After(0, s.finishCatchUpIfReady)
}

func (s *Syncer) finishCatchUpIfReady() {
	state := s.catchUp
	if state == nil || !state.isStoreRead || len(state.isPeerCaughtUp) == 0 {
		return
	}
	caughtUpCount := 0
	for _, isCaughtUp := range state.isPeerCaughtUp {
		if isCaughtUp {
			caughtUpCount++
		}
	}
	required, elapsed := s.countRequiredReplies(), s.context.Now-state.firstReplyAt
	if caughtUpCount >= required || len(state.isPeerCaughtUp) >= required && elapsed >= catchUpSettleTime || elapsed >= catchUpTimeout {
		s.context.Notify(CaughtUp{NewestHeader: s.context.NewestHeader})
		s.catchUp = nil
	}
}
