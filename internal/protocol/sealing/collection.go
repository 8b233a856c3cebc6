package sealing

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// The newest recentRoundCount rounds are attested without a request.
	recentRoundCount = 8
	// maxCollectionCount has room for those and for the rounds of two requests.
	maxCollectionCount = recentRoundCount + 2*seal.MaxRequestRounds
	maxHeaderSenders   = 8
)

// collection is what a node knows about the attestations and the seal of a recent or requested round.
type collection struct {
	// storedID is that of the round in the store. It equals id, except for a recount.
	id, storedID round.ID
	startedAt    time.Duration
	// seal is nil until the node has verified or signed it.
	seal *seal.Seal
	// recipients get the seal once it is known. isRecipient also holds the peers that have it.
	recipients  []*core.Peer
	isRecipient map[*core.Peer]bool
	// unsealedState is cleared when seal is set.
	unsealedState
}

type unsealedState struct {
	// header is nil for a round that is known only from a request.
	header *round.Header
	// isOwn is set if this process released the round, and isWriteFailed if a commit failed since.
	isOwn, isWriteFailed bool
	// isAncestrySearched is set from the start of an ancestryJob until it may be repeated.
	isAncestrySearched bool
	// headerSenders have pushed the header, in this order.
	headerSenders []*core.Peer
	// requester is the first sender of the last attestation request.
	requester *core.Peer
	// answeredAt is when this node last attested the round on request, or 0.
	answeredAt time.Duration
	// own is this node's attestation, or nil. It was sent to parents, and over resendCount further paths.
	own         *receivedAttestation
	parents     []*core.Peer
	resendCount int
	// unverified waits for the check of its signatures, unverifiedShort for that of its tags, and unsent to be forwarded.
	unverified, unverifiedShort, unsent []receivedAttestation
	// invalidTagCounts holds each sender's invalid tags since the last request.
	invalidTagCounts map[identity.NodeID]int
	// signed holds the columns of each signer's verified attestations.
	signed map[identity.NodeID]round.ColumnSet
	count  signerCount
}

func (s *Service) isRecent(number round.Number) bool {
	return number+recentRoundCount > s.context.GetChainHeight()
}

// findCollection returns the collection of a round, or nil.
func (s *Service) findCollection(id round.ID) *collection {
	for _, c := range slices.Backward(s.collections) {
		if c.id == id {
			return c
		}
	}
	return nil
}

// findSeal returns the seal of a round if it is in memory, or nil.
func (s *Service) findSeal(id round.ID) *seal.Seal {
	if c := s.findCollection(id); c != nil {
		return c.seal
	}
	return nil
}

// ensureCollection returns the collection of a round, and makes it the last to be evicted.
func (s *Service) ensureCollection(id round.ID) *collection {
	c := s.findCollection(id)
	if c == nil {
		c = &collection{id: id, storedID: id, startedAt: s.context.Now, isRecipient: map[*core.Peer]bool{}}
		c.signed, c.invalidTagCounts = map[identity.NodeID]round.ColumnSet{}, map[identity.NodeID]int{}
	}
	isOld := func(other *collection) bool { return !s.isRecent(other.id.Number) }
	s.collections = slices.DeleteFunc(s.collections, func(other *collection) bool {
		return other == c || other.seal != nil && isOld(other) || other.isRecount() && s.context.Now-other.startedAt > recountLifetime
	})
	if len(s.collections) >= maxCollectionCount {
		index := max(0, slices.IndexFunc(s.collections, isOld))
		s.collections = slices.Delete(s.collections, index, index+1)
	}
	s.collections = append(s.collections, c)
	return c
}
