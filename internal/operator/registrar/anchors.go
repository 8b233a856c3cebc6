package registrar

import (
	"cmp"
	"context"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/read/remote"
)

// maxAnchorCount bounds the anchors of one update.
const maxAnchorCount = 1024

// listAnchors returns the superseded headers of rounds first to last that members may have
// accepted, the newest first. One member has the seal of each, and another one stores it too.
func (s *memberScan) listAnchors(ctx context.Context, first, last round.Number) (anchors []round.ID) {
	holderCounts, isSealed := map[round.ID]int{}, map[round.ID]bool{}
	s.askMembers(ctx, s.listAnswered(), 0, func(ctx context.Context, member *membership.Record) {
		reported := s.readSuperseded(ctx, member, max(first, s.oldestRounds[member.NodeID]), last)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for id, hasSeal := range reported {
			holderCounts[id]++
			isSealed[id] = isSealed[id] || hasSeal
		}
	})
	for id, count := range holderCounts {
		if isSealed[id] && count > 1 && !s.file.IsAnchor[id] {
			anchors = append(anchors, id)
		}
	}
	slices.SortFunc(anchors, func(a, b round.ID) int {
		return cmp.Or(cmp.Compare(b.Number, a.Number), slices.Compare(a.Hash[:], b.Hash[:]))
	})
	return anchors
}

// readSuperseded maps each superseded header that member reports to whether it is sealed.
// It ends at the first request that fails.
func (s *memberScan) readSuperseded(ctx context.Context, member *membership.Record, first, last round.Number) map[round.ID]bool {
	isSealed := map[round.ID]bool{}
	for ; first <= last; first += wire.MaxInventoryRounds {
		requestContext, cancel := context.WithTimeout(ctx, slowMemberTimeout)
		reply, err := remote.RequestInventory(requestContext, s.source.Connect(member), first, int(min(last-first+1, wire.MaxInventoryRounds)))
		cancel()
		if err != nil {
			break
		}
		for _, id := range round.DecodeIDs(reply.GetUnsealedSuperseded()) {
			isSealed[id] = false
		}
		for _, id := range round.DecodeIDs(reply.GetSealedSuperseded()) {
			isSealed[id] = true
		}
	}
	return isSealed
}
