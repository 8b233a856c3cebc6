package headers

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

const (
	// A search ends after maxParentAttempts, at doubling distances, because a
	// publisher can name a parent that does not exist.
	maxParentAttempts = quickParentAttempts + 8
	// The first attempts follow each other after parentRetryDelay. After a partition, most
	// members lack the parent at first, and its columns may be due within one interval.
	quickParentAttempts = 6
	parentRetryDelay    = 500 * time.Millisecond
	maxParentSearches   = 1024
	// After a start, parentPageRounds stored rounds are checked per parentPageDelay.
	parentPageRounds = 64
	parentPageDelay  = time.Second
)

// isOrphan reports whether child names another parent than the known variants of
// the previous round, which means that the publisher signed one more.
func isOrphan(child *round.Header, parents []*round.Header) bool {
	return len(parents) > 0 && !hasVariant(parents, child.ParentHash)
}

// checkStoredParents resumes the searches that a restart interrupted. Any stored header up
// to round last may be an orphan, so it reads them all, slowly and newest first.
func (s *Syncer) checkStoredParents(last round.Number) {
	if gap := s.GetGap(); gap.Contains(last) {
		last = gap.First
	}
	if last <= s.GetFloorRound() {
		return
	}
	first := max(s.GetFloorRound(), last-min(last, parentPageRounds))
	var orphans []*round.Header
	s.context.RunFunction(core.QueueBackground, func(resources core.Resources) {
		var parents []*round.Header
		for number := first; number <= last; number++ {
			children := readVariants(resources.Store, number)
			for _, child := range children {
				if isOrphan(child, parents) {
					orphans = append(orphans, child)
				}
			}
			parents = children
		}
	}, func() {
		for _, child := range orphans {
			s.startParentSearch(child)
		}
		s.context.After(parentPageDelay, func() { s.checkStoredParents(first) })
	})
}

func (s *Syncer) startParentSearch(child *round.Header) {
	if !s.parentSearches[child.ID] && len(s.parentSearches) < maxParentSearches {
		s.parentSearches[child.ID] = true
		if child.Number+urgentRoundCount >= s.context.NewestRound {
			s.requestParent(child, 0)
		} else {
			s.requestParent(child, quickParentAttempts)
		}
	}
}

func (s *Syncer) requestParent(child *round.Header, attempt int) {
	peers := s.chooseMembers(parentFetchCount, nil)
	if len(peers) == 0 { // An outage of this node uses up no attempts.
		s.context.After(pollTimeout, func() { s.requestParent(child, attempt) })
		return
	}
	for _, peer := range peers {
		s.sendRequest(peer, child.Number-1, 1, func(*wire.HeadersReply) {})
	}
	delay := parentRetryDelay
	if attempt >= quickParentAttempts {
		delay = pollTimeout << (attempt - quickParentAttempts)
	}
	s.context.After(delay, func() {
		var parents []*round.Header
		s.context.RunFunction(core.QueueBackground, func(resources core.Resources) { parents = readVariants(resources.Store, child.Number-1) }, func() {
			if isOrphan(child, parents) && attempt+1 < maxParentAttempts {
				s.requestParent(child, attempt+1)
			} else {
				delete(s.parentSearches, child.ID)
			}
		})
	})
}
