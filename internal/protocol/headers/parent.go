package headers

import (
	"bytes"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const (
	// A search ends after maxParentAttempts, at doubling distances, because a
	// publisher can name a parent that does not exist. One with unproven rounds goes on, unless they were all given up.
	maxParentAttempts = quickParentAttempts + 8
	// The first attempts follow each other after parentRetryDelay. After a partition, most
	// members lack the parent at first, and its columns may be due within one interval.
	quickParentAttempts = 6
	parentRetryDelay    = 500 * time.Millisecond
	maxParentSearches   = 1024
	// After a start, parentPageRounds stored rounds are checked per parentPageDelay.
	parentPageRounds = 64
	parentPageDelay  = time.Second
	// Each header takes a seek, so the delay is at least parentPauseRatio times the duration of a page's reads.
	parentPauseRatio = 9
)

// parentSearch looks for the parent of an orphan.
type parentSearch struct {
	child *round.Header
	// ancestors are those of child that verified headers name, its parent first. A full disk may have refused those headers.
	ancestors []round.ID
	// unproven is the result of findUnprovenRounds at the last review.
	unproven store.Range
	// attempt numbers the next request, which timer delays.
	attempt int
	timer   *core.Timer
}

// addAncestors follows the last of ancestors through headers, and reports whether they have it.
func (p *parentSearch) addAncestors(headers []*round.Header) (isAdded bool) {
	for len(p.ancestors) <= wire.MaxRoundsPerRequest {
		index := slices.IndexFunc(headers, func(header *round.Header) bool { return header.ID == p.ancestors[len(p.ancestors)-1] })
		if index < 0 {
			break
		}
		p.ancestors, isAdded = append(p.ancestors, headers[index].GetParentID()), true
	}
	return isAdded
}

// excludeSharedRounds returns the part of unproven above the first of ancestors that is the only stored header of its round.
func excludeSharedRounds(source store.Store, unproven store.Range, ancestors []round.ID) store.Range {
	for _, id := range ancestors {
		if id.Number < unproven.First || id.Number >= unproven.Last {
			continue
		}
		if stored, _, isStored := store.FindVariant(source, id); isStored && len(stored.Variants) == 1 {
			return store.Range{First: id.Number + 1, Last: unproven.Last}
		}
	}
	return unproven
}

// isOrphan reports whether child names another parent than the known variants of
// the previous round, which means that the publisher signed one more.
func isOrphan(child *round.Header, parents []*round.Header) bool {
	return len(parents) > 0 && !hasVariant(parents, child.ParentHash)
}

func appendOrphans(orphans, children, parents []*round.Header) []*round.Header {
	for _, child := range children {
		if isOrphan(child, parents) {
			orphans = append(orphans, child)
		}
	}
	return orphans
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
	startedAt := s.context.Now
	s.context.RunFunction(core.QueueScrub, func(resources core.Resources) {
		var parents []*round.Header
		for number := first; number <= last; number++ {
			children := readVariants(resources.Store, number)
			orphans, parents = appendOrphans(orphans, children, parents), children
		}
	}, func() {
		s.updateParentSearches(orphans, nil)
		s.context.After(min(max(parentPageDelay, parentPauseRatio*(s.context.Now-startedAt)), s.context.Config.Interval+parentPageDelay), func() { s.checkStoredParents(first) })
	})
}

// updateParentSearches starts the searches of orphans, and ends those for which recorded has the
// parent. One review does both, so that rounds below a new orphan are never proven in between.
func (s *Syncer) updateParentSearches(orphans, recorded []*round.Header) {
	var reviewed []*parentSearch
	for _, search := range s.parentSearches {
		if search.addAncestors(recorded) || hasVariant(recorded, search.child.ParentHash) {
			reviewed = append(reviewed, search)
		}
	}
	slices.SortFunc(reviewed, func(a, b *parentSearch) int { return bytes.Compare(a.child.Hash[:], b.child.Hash[:]) })
	for _, child := range orphans {
		if s.parentSearches[child.ID] == nil && len(s.parentSearches) < maxParentSearches {
			search := &parentSearch{child: child, ancestors: []round.ID{child.GetParentID()}}
			search.addAncestors(recorded)
			if child.Number+urgentRoundCount < s.context.NewestRound {
				search.attempt = quickParentAttempts
			}
			s.parentSearches[child.ID], reviewed = search, append(reviewed, search)
		}
	}
	if len(reviewed) > 0 {
		s.reviewParentSearches(reviewed...)
	}
}

// reviewParentSearches compares searches with the store, and continues those that are due.
func (s *Syncer) reviewParentSearches(searches ...*parentSearch) {
	base, isMissing, unproven := s.context.Config.Network.Base, make([]bool, len(searches)), make([]store.Range, len(searches))
	committed := s.context.Proof.GetCheckpointSinceLaunch(s.context.Config.Parameters)
	var contested round.Number
	ancestors := make([][]round.ID, len(searches))
	for index, search := range searches {
		ancestors[index] = search.ancestors // Later ones are only appended.
	}
	s.context.RunFunction(core.QueueBackground, func(resources core.Resources) {
		for index, search := range searches {
			if parents := readVariants(resources.Store, search.child.Number-1); isOrphan(search.child, parents) {
				isMissing[index], unproven[index] = true, findUnprovenRounds(resources.Store, base, committed, search.child, parents)
				unproven[index] = excludeSharedRounds(resources.Store, unproven[index], ancestors[index])
			}
			if last := unproven[index].Last; last > contested && findSettledRound(resources.Store, last) == last {
				contested = last
			}
		}
	}, func() {
		if contested > 0 {
			s.context.Notify(SettledRoundContested{Number: contested})
		}
		for index, search := range searches {
			search.unproven = unproven[index]
			switch {
			case s.parentSearches[search.child.ID] != search:
			case !isMissing[index] || search.attempt >= maxParentAttempts && !mayCount(committed, search.unproven):
				search.timer.Stop()
				delete(s.parentSearches, search.child.ID)
			case !search.timer.IsPending():
				search.timer = s.context.After(s.requestParent(search), func() { s.reviewParentSearches(search) })
			}
		}
		s.updateUnprovenRounds()
	})
}

// mayCount reports whether rounds is not zero, and committed, which may be nil, has not given all of them up.
func mayCount(committed *checkpoint.Checkpoint, rounds store.Range) bool {
	if rounds.Last == 0 || committed == nil {
		return rounds.Last > 0
	}
	return !committed.IsAborted(rounds.Last) || committed.SkipGap(round.ID{Number: rounds.Last}).Number >= rounds.First
}

// requestParent returns the delay before the next attempt. Every other attempt also asks for
// the parent's unproven ancestors. A reply with all their variants may have no room for the parent.
func (s *Syncer) requestParent(search *parentSearch) time.Duration {
	attempt, peerCount, roundCount := search.attempt, parentFetchCount, uint64(1)
	if search.unproven.Last > 0 && attempt%2 == 0 {
		roundCount = min(search.child.Number-search.unproven.First, wire.MaxRoundsPerRequest)
	}
	if roundCount > urgentRoundCount {
		peerCount = 1
	}
	peers := s.chooseMembers(peerCount, nil)
	if len(peers) == 0 { // An outage of this node uses up no attempts.
		return pollTimeout
	}
	for _, peer := range peers {
		s.sendRequest(peer, search.child.Number-roundCount, int(roundCount), func(*wire.HeadersReply) {})
	}
	search.attempt++
	if attempt < quickParentAttempts {
		return parentRetryDelay
	}
	return pollTimeout << (min(attempt, maxParentAttempts-1) - quickParentAttempts)
}
