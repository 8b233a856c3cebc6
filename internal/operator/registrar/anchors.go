package registrar

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

// maxAnchorCount bounds the anchors of one update.
const maxAnchorCount = 1024

// listAnchors returns the superseded headers of rounds first to last that members may have
// accepted, the newest first. One member has the seal of each, and another one stores it too.
func (s *memberScan) listAnchors(ctx context.Context, first, last round.Number) (anchors []round.ID) {
	holderCounts, isSealed := map[round.ID]int{}, map[round.ID]bool{}
	var group errgroup.Group
	group.SetLimit(maxConcurrentPolls)
	for member := range s.newestHeaders {
		group.Go(func() error {
			reported := s.readSuperseded(ctx, member, max(first, s.oldestRounds[member]), last)
			s.mutex.Lock()
			defer s.mutex.Unlock()
			for id, hasSeal := range reported {
				holderCounts[id]++
				isSealed[id] = isSealed[id] || hasSeal
			}
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.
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
func (s *memberScan) readSuperseded(ctx context.Context, member identity.NodeID, first, last round.Number) map[round.ID]bool {
	isSealed := map[round.ID]bool{}
	for ; first <= last; first += wire.MaxInventoryRounds {
		requestContext, cancel := context.WithTimeout(ctx, slowMemberTimeout)
		message, err := s.source.Request(requestContext, s.directory.GetRecord(member), func(requestID uint64) wire.Control {
			return &wire.InventoryRequest{RequestId: requestID, FirstRound: first, RoundCount: uint32(min(last-first+1, wire.MaxInventoryRounds))}
		})
		cancel()
		if err != nil {
			break
		}
		reply, _ := message.(*wire.InventoryReply)
		for _, id := range round.DecodeIDs(reply.GetUnsealedSuperseded()) {
			isSealed[id] = false
		}
		for _, id := range round.DecodeIDs(reply.GetSealedSuperseded()) {
			isSealed[id] = true
		}
	}
	return isSealed
}
