package headers

import (
	"cmp"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// overdueFanout members are compared with while a round is overdue.
const overdueFanout = 2

// sendHead sends the head of the chain to peers. Members compare their heads on each connection, periodically,
// and after a comparison has shown a newer one. The member that is behind fetches the header, or the floor's proof.
func (s *Syncer) sendHead(peers ...identity.NodeID) {
	head := &wire.ChainHead{Floor: s.context.Proof.GetCheckpoint().GetFloor()}
	if newest := s.context.NewestHeader; newest != nil {
		head.Term, head.Round = newest.Term.Encode(), newest.Number
	}
	for _, peer := range peers {
		s.context.Send(peer, head)
	}
}

func (s *Syncer) handleHead(peer *core.Peer, head *wire.ChainHead) {
	if peer.Record == nil {
		return
	}
	order := cmp.Compare(head.Round, 0)
	if own := s.context.NewestHeader; own != nil {
		order = cmp.Or(round.DecodeTerm(head.Term).Compare(own.Term), cmp.Compare(head.Round, own.Number))
	}
	// Each of two members can be ahead in one respect, so only one of them may reply.
	if order < 0 || order == 0 && max(1, head.Floor) < s.context.Proof.GetCheckpoint().GetFloor() {
		s.sendHead(peer.ID)
	} else if order > 0 && !s.hasRequest(peer.ID) {
		s.requestNewestHeader(peer.ID)
	}
}

// requestNewestHeader asks peer for its newest header. If that is new here, the trees
// have missed this node, and probably its neighbors too.
func (s *Syncer) requestNewestHeader(peer identity.NodeID) {
	s.sendRequest(peer, 0, 1, func(*wire.HeadersReply) {
		// The reply's HeaderVerified notice has yet to update newestHeader.
		if s.IsCaughtUp() && s.context.NewestHeader.IsNewerThan(s.newestHeader) {
			s.sendHead(s.chooseMembers(relayFanout, nil)...)
		}
	})
}

// reloadNewestHeader observes the store's newest header if that was unreadable at the start, since no peer may know it.
func (s *Syncer) reloadNewestHeader() {
	var stored *round.Header
	s.context.RunFunction(core.QueueRead, func(resources core.Resources) { stored = resources.Store.GetNewestHeader() }, func() {
		// A publisher stores a round before its release, and must not reveal it.
		if stored.IsNewerThan(s.context.NewestHeader) && (s.ownTerm.IsZero() || stored.Term.Compare(s.ownTerm) > 0) {
			s.context.ObserveHeader(stored)
		}
	})
}

// compareHeads runs the periodic comparison. A publisher may have released a round
// that nobody else has, so it compares as often as a member whose round is overdue.
func (s *Syncer) compareHeads() {
	now, interval := s.context.Now, s.context.Config.GetBackgroundInterval()
	isOverdue := now-s.context.NewestRoundSeenAt > interval+interval/16
	period, count := interval, 1
	// The header may be among the unread packets of an overloaded node.
	if isOverdue && !s.context.Load.IsOverloaded() || s.context.Config.IsPublisher {
		period, count = interval/4, overdueFanout
	}
	if !s.IsCaughtUp() || now-s.comparedAt < period {
		return
	}
	s.dialMembers(count)
	for _, id := range s.chooseMembers(count, nil) {
		s.comparedAt = now
		// Members ignore the head of a node without a record.
		if s.context.Directory.GetRecord(s.context.Config.NodeID) == nil {
			s.requestNewestHeader(id)
		} else {
			s.sendHead(id)
		}
	}
}
