package listing_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
)

// faultSchedule publishes random rounds under random faults, and compares lists with what was published.
type faultSchedule struct {
	*indexedNetwork
	windowRounds round.Number
	// dataRate is the probability that a round has entries.
	dataRate float64
	isLost   map[round.Number]bool
	catalog  *listing.Catalog

	follower *listing.Lister
	followed []round.Reference
	// followedFrom is where follower started.
	followedFrom round.Number
}

var scheduleNamespaces = []string{"busy", "medium", "sparse", "absent"}

func (s *faultSchedule) drawNamespaces() (namespaces []string) {
	if s.random.Float64() >= s.dataRate {
		return nil
	}
	count := 1 + s.random.IntN(3)
	if s.random.IntN(40) == 0 {
		count = 300 // The index needs a second read.
	}
	for range count {
		switch draw := s.random.IntN(200); {
		case draw == 0:
			namespaces = append(namespaces, "sparse")
		case draw < 10:
			namespaces = append(namespaces, "medium")
		case draw < 100:
			namespaces = append(namespaces, fmt.Sprintf("%060d", draw)) // So may the directory.
		default:
			namespaces = append(namespaces, "busy")
		}
	}
	return namespaces
}

// drawCountedRound returns a retained round that counts, from the last roundCount on, or nil.
func (s *faultSchedule) drawCountedRound(roundCount round.Number) *round.Header {
	last := s.committed.Round.Number
	number := last - min(last, s.random.Uint64N(roundCount))
	if variants := s.headers[number]; number >= s.oldestRound && s.committed.CountsRound(number) && !s.isLost[number] && len(variants) > 0 {
		return variants[len(variants)-1]
	}
	return nil
}

func (s *faultSchedule) injectFault() {
	switch s.random.IntN(8) {
	case 0, 1:
		s.startTerm()
	case 2, 3:
		s.undecided = nil // The publisher gives them up within its term.
	case 4:
		s.indexerFailureRate = []float64{0, 0, 0.02, 1}[s.random.IntN(4)]
	case 5:
		if header := s.drawCountedRound(60); header != nil && header.Number < s.committed.Round.Number {
			s.loseRound(header.ID, s.random.IntN(2) == 0)
			s.isLost[header.Number] = true
		}
	case 6:
		if roots := s.committed.Index; len(roots) > 0 {
			id := roots[s.random.IntN(len(roots))].Round
			s.loseRound(id, s.random.IntN(2) == 0)
			s.isLost[id.Number] = true
		}
	case 7:
		if base := s.drawCountedRound(300); base != nil && s.random.IntN(3) == 0 {
			s.launchFrom(base)
		}
	}
}

// launchFrom gives up the committed rounds after base, and checks that a follower beyond it notices.
func (s *faultSchedule) launchFrom(base *round.Header) {
	s.checkFollower()
	isDiscarded := base.Number < s.committed.Round.Number
	s.mutex.Lock()
	s.discardRoundsAfter(base)
	maps.DeleteFunc(s.isCertified, func(id round.ID, _ bool) bool { return id.Number > base.Number })
	s.mutex.Unlock()
	maps.DeleteFunc(s.isLost, func(number round.Number, _ bool) bool { return number > base.Number })
	s.published = slices.DeleteFunc(s.published, func(entry publishedEntry) bool { return entry.lastRound > base.Number })
	s.startTerm()
	for range s.random.IntN(400) {
		s.commitEntries(s.drawNamespaces()...)
	}
	if isDiscarded {
		require.ErrorIs(s.t, s.follower.ListRounds(s.t.Context()), listing.ErrDiscarded)
		s.startFollower()
	}
}

func (s *faultSchedule) startFollower() {
	s.followed, s.followedFrom = nil, s.committed.Round.Number+1
	s.follower = s.newLister("busy", s.followedFrom, &s.followed)
	s.follower.OnLost = func(lost *listing.LostRoundError) {
		require.True(s.t, s.isLost[lost.Round])
		s.followed = append(s.followed, s.listPublished("busy", lost.Round, func(number round.Number) bool { return number == lost.Round })...)
	}
	s.commitEntries()
	s.checkFollower()
}

func (s *faultSchedule) checkFollower() {
	require.NoError(s.t, s.follower.ListRounds(s.t.Context()))
	require.True(s.t, slices.Equal(s.listPublished("busy", s.followedFrom, nil), s.followed))
}

func (s *faultSchedule) drawQuery() (namespace string, first round.Number) {
	if s.random.IntN(3) > 0 {
		first = s.oldestRound + s.random.Uint64N(s.committed.Round.Number-s.oldestRound+1)
	}
	return scheduleNamespaces[s.random.IntN(len(scheduleNamespaces))], first
}

// checkList requires each entry of a round that is not lost, and a report of each lost round that has one.
func (s *faultSchedule) checkList() {
	namespace, first := s.drawQuery()
	var listed []round.Reference
	var skipped, expectedSkipped []round.Number
	isReported := map[round.Number]bool{}
	lister := s.newLister(namespace, first, &listed)
	lister.OnSkipped = func(number round.Number) { skipped = append(skipped, number) }
	lister.OnLost = func(lost *listing.LostRoundError) {
		require.True(s.t, s.isLost[lost.Round] && !isReported[lost.Round], "round %d", lost.Round)
		isReported[lost.Round] = true
	}
	require.NoError(s.t, lister.ListRounds(s.t.Context()))
	first = max(first, s.oldestRound)
	require.Equal(s.t, s.listPublished(namespace, first, func(number round.Number) bool { return !isReported[number] }), listed)
	require.Equal(s.t, s.committed.Round.Number+1, lister.NextRound)
	for number := first; number < lister.NextRound; number++ {
		if s.committed.IsAborted(number) {
			expectedSkipped = append(expectedSkipped, number)
		}
	}
	require.Equal(s.t, expectedSkipped, skipped)
}

// checkPages requires all entries before the first lost round that ends the pages.
func (s *faultSchedule) checkPages() {
	namespace, first := s.drawQuery()
	query, end := listing.Query{Namespace: namespace, After: listing.Cursor{NextRound: first}, Limit: 1 + s.random.IntN(300)}, s.committed.Round.Number+1
	var listed []round.Reference
	for {
		page, err := s.catalog.ReadPage(s.t.Context(), query)
		if lost, isLost := errors.AsType[*listing.LostRoundError](err); isLost {
			require.True(s.t, s.isLost[lost.Round])
			end = lost.Round
			break
		}
		require.NoError(s.t, err)
		for _, entry := range page.Entries {
			listed = append(listed, entry.Reference)
		}
		if query.After = page.Next; page.IsLast {
			break
		}
	}
	require.Equal(s.t, s.listPublished(namespace, max(first, s.oldestRound), func(number round.Number) bool { return number < end }), listed)
}

func runFaultSchedule(t *testing.T, seed uint64) {
	s := &faultSchedule{indexedNetwork: newIndexedNetwork(t, seed), isLost: map[round.Number]bool{}}
	s.windowRounds, s.dataRate, s.catalog = 700+s.random.Uint64N(2000), 1, listing.NewCatalog(s, 1<<20)
	s.startFollower()
	maxRootCount := 0
	for range 2500 {
		s.releaseEntries(s.drawNamespaces()...)
		if s.random.IntN(40) == 0 {
			s.injectFault()
		}
		if s.random.IntN(3) > 0 {
			s.commitRounds(max(s.committed.Round.Number, s.windowRounds) - s.windowRounds)
		}
		if s.random.IntN(3) > 0 {
			s.finishReads()
		}
		if s.random.IntN(400) == 0 {
			s.dataRate = []float64{0, 0.05, 1, 1}[s.random.IntN(4)]
		}
		if s.tip.Number > s.follower.NextRound+uint64(s.random.IntN(600)) {
			s.checkFollower()
		}
		if s.random.IntN(100) == 0 {
			s.checkList()
			s.checkPages()
		}
		maxRootCount = max(maxRootCount, len(s.committed.Index))
	}
	require.Positive(t, maxRootCount)
}

func FuzzListsMatchWhatWasPublished(f *testing.F) {
	for seed := range uint64(6) {
		f.Add(seed)
	}
	f.Fuzz(runFaultSchedule)
}

// commitIrregularRound commits a round whose index may be large, and may have invalid records and entries that start in
// an earlier round, which may not count. A correct publisher has only one of the latter, as a namespace's first record.
func (n *indexedNetwork) commitIrregularRound() {
	start := n.releaseEntries()
	isStartCounted := n.random.IntN(2) == 0
	if !isStartCounted {
		n.undecided = nil
	}
	invalidRate := []float64{0, 0, 0.01, 0.9}[n.random.IntN(4)]
	n.editEntry = func(entry *round.IndexEntry) (isListed bool) {
		switch draw := n.random.Float64(); {
		case draw < invalidRate:
			entry.Reference.Offset = 1 << 31
			return false
		case draw > 0.995:
			entry.Reference.Round = start.ID
			return isStartCounted
		}
		return true
	}
	namespaces := make([]string, n.random.IntN([]int{5, 200, 2000}[n.random.IntN(3)]))
	for index := range namespaces {
		namespaces[index] = []string{"other", "own", "own", "last"}[n.random.IntN(4)]
	}
	n.commitEntries(namespaces...)
	n.editEntry = nil
}

// FuzzCachedPagesEqualUncachedOnes compares concurrent pages from any cursor, at any size of the cache, with one uncached page.
func FuzzCachedPagesEqualUncachedOnes(f *testing.F) {
	for seed := range uint64(6) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		n := newIndexedNetwork(t, seed)
		n.commitEntries("own")
		for range 12 {
			n.commitIrregularRound()
		}
		n.requireList("own", 0)
		whole, err := listing.NewCatalog(n, 0).ReadPage(t.Context(), listing.Query{Namespace: "own", Limit: 1 << 20})
		require.NoError(t, err)
		require.Equal(t, n.listPublished("own", 0, nil), listReferences(whole.Entries))
		var readers sync.WaitGroup
		defer readers.Wait()
		for _, cacheBytes := range []int{0, 20 << 10, 1 << 20, 16 << 20} {
			catalog := listing.NewCatalog(n, cacheBytes)
			for range 12 {
				position, limit := n.random.IntN(len(whole.Entries)), 1+n.random.IntN([]int{3, 100, 1500}[n.random.IntN(3)])
				readers.Go(func() {
					query := listing.Query{Namespace: "own", After: whole.Entries[position].Cursor, Limit: limit}
					for expected, pageCount := whole.Entries[position+1:], 0; pageCount < 20 && len(expected) > 0; pageCount++ {
						page, err := catalog.ReadPage(t.Context(), query)
						if count := min(limit, len(expected)); err != nil || !slices.Equal(expected[:count], page.Entries) {
							t.Errorf("cacheBytes is %d: the page of %+v differs in its %d entries, expected %d; error: %v", cacheBytes, query, len(page.Entries), count, err)
							return
						}
						expected, query.After = expected[len(page.Entries):], page.Next
					}
				})
			}
		}
	})
}
