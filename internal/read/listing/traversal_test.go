package listing_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
)

func TestListCostsWhatItReturnsAmongThousandsOfNamespaces(t *testing.T) {
	const roundCount, namespaceCount = 18000, 3000
	n := newIndexedNetwork(t, 1)
	maxIndexBytes, summaryCount := 0, 0
	for number := 1; number <= roundCount; number++ {
		namespaces := []string{"busy", fmt.Sprint(n.random.IntN(namespaceCount)), fmt.Sprint(n.random.IntN(namespaceCount))}
		if number%1250 == 0 {
			namespaces = append(namespaces, "sparse")
		}
		if n.commitEntries(namespaces...).DataBytes > len(namespaces) {
			summaryCount++
		}
		maxIndexBytes = max(maxIndexBytes, len(checkpoint.AppendSpans(nil, n.committed.Index)))
	}
	require.Greater(t, n.committed.Index[0].Last, round.Number(16000))
	require.Less(t, maxIndexBytes, 1000)
	require.Less(t, summaryCount, roundCount/27)
	require.Less(t, n.requireList("sparse", 0), 600_000)
	require.Less(t, n.requireList("absent", 0), 200_000)
	require.Less(t, n.requireList("busy", roundCount-100), 400_000)

	before := n.getReadBytes()
	page, err := listing.NewCatalog(n, 1<<20).ReadPage(t.Context(), listing.Query{Namespace: "busy", After: listing.Cursor{NextRound: 5000}, Limit: 1})
	require.NoError(t, err)
	require.EqualValues(t, 5000, page.Entries[0].Reference.Round.Number)
	require.Less(t, n.getReadBytes()-before, 500_000)
}

func TestListSkipsTheRecordsOfOtherNamespaces(t *testing.T) {
	n := newIndexedNetwork(t, 1)
	others := slices.Repeat([]string{"busy"}, 5000)
	for range 10 {
		n.commitEntries(slices.Concat(others, []string{"sparse"}, others, []string{"sparse"})...)
	}
	require.Less(t, n.requireList("sparse", 0), 10*6*round.CellBytes)
	n.requireList("busy", 9)
}

func TestIdleNetworkPublishesNoSummary(t *testing.T) {
	n := newIndexedNetwork(t, 1)
	for range 5000 {
		require.Zero(t, n.commitEntries().RowCount())
	}
	require.Less(t, n.requireList("own", 0), 150_000)
}

func TestLostSummaryHidesNoRound(t *testing.T) {
	for _, isHeaderLost := range []bool{false, true} {
		n := newIndexedNetwork(t, 1)
		for number := 1; number <= 400; number++ {
			n.commitEntries([]string{"own", "other"}[min(1, number%50)])
		}
		root := n.committed.Index[0]
		require.EqualValues(t, 2, root.Level)
		n.loseRound(root.Round, isHeaderLost)
		n.requireList("own", 0)
	}
}

func TestRoundThatTheIndexerCouldNotReadIsListedOnceItIsBack(t *testing.T) {
	n := newIndexedNetwork(t, 1)
	withheld := n.commitEntries("own")
	payload := n.payloads[withheld.ID]
	n.loseRound(withheld.ID, false)
	for range 300 {
		n.commitEntries("other")
	}
	require.Equal(t, checkpoint.Span{First: 1, Last: 256, Level: 2}, checkpoint.Span{First: n.committed.Index[0].First, Last: n.committed.Index[0].Last, Level: n.committed.Index[0].Level})
	require.ErrorContains(t, n.newLister("own", 0, new([]round.Reference)).ListRounds(t.Context()), "round 1 is unreachable")
	n.payloads[withheld.ID] = payload
	n.requireList("own", 0)
}

func TestRoundsFromBeforeTheIndexAreReadOnce(t *testing.T) {
	n := newIndexedNetwork(t, 1)
	headerBytes := 0
	for number := 1; number <= 9000; number++ {
		headerBytes += len(n.releaseEntries(slices.Repeat([]string{"own"}, 1-min(1, number%1000))...).Encode())
	}
	for range 100 {
		n.commitEntries("own")
	}
	require.Greater(t, n.committed.Index[0].First, round.Number(7000))
	require.Less(t, n.requireList("own", 0), headerBytes+120*2*round.CellBytes)
}

// The follower has skipped the rounds before the lost one, and the operator then gives some of those up.
func TestFollowerAtALostRoundListsTheRoundsThatReplaceThoseBeforeIt(t *testing.T) {
	for _, firstNamespace := range []string{"own", "other"} {
		n := newIndexedNetwork(t, 1)
		n.commitEntries(firstNamespace)
		base := n.commitEntries()
		for range 5 {
			n.commitEntries()
		}
		n.loseRound(n.commitEntries("own").ID, false)
		var listed []round.Reference
		follower := n.newLister("own", 2, &listed)
		if firstNamespace == "own" {
			follower.NextRound = 1
		}
		require.ErrorContains(t, follower.ListRounds(t.Context()), "round 8 is unreachable")
		n.discardRoundsAfter(base)
		n.published = n.published[:1]
		n.startTerm()
		for range 10 {
			n.commitEntries("own")
			require.NoError(t, follower.ListRounds(t.Context()))
			require.Equal(t, n.listPublished("own", 0, nil), listed)
		}
	}
}

func TestStalledSummaryFailsNoPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newIndexedNetwork(t, 1)
		for range 40 {
			n.commitEntries("own")
		}
		catalog := listing.NewCatalog(stalledSource{n, n.committed.Index[0].Round.Number}, 0)
		page, err := catalog.ReadPage(t.Context(), listing.Query{Namespace: "own", Limit: 32})
		require.NoError(t, err)
		require.Len(t, page.Entries, 32)
	})
}

// linkSource delivers one payload in each period.
type linkSource struct {
	*indexedNetwork
	period     time.Duration
	linkMutex  sync.Mutex
	freeAt     time.Time
	maxWaiting time.Duration
}

func (s *linkSource) ReadPayload(ctx context.Context, header *round.Header, extent round.Extent) ([]byte, error) {
	s.linkMutex.Lock()
	delay := max(0, time.Until(s.freeAt)) + s.period
	s.freeAt, s.maxWaiting = time.Now().Add(delay), max(s.maxWaiting, delay)
	s.linkMutex.Unlock()
	time.Sleep(delay)
	return s.indexedNetwork.ReadPayload(ctx, header, extent)
}

func TestReadsInFlightFollowTheLink(t *testing.T) {
	for period, expectedCount := range map[time.Duration][2]int{time.Millisecond: {200, 300}, 70 * time.Millisecond: {16, 40}} {
		synctest.Test(t, func(t *testing.T) {
			n := newIndexedNetwork(t, 1)
			for range 1000 {
				n.commitEntries("own")
			}
			var listed []round.Reference
			source, lister := &linkSource{indexedNetwork: n, period: period}, n.newLister("own", 0, &listed)
			lister.Source = source
			require.NoError(t, lister.ListRounds(t.Context()))
			require.Equal(t, n.listPublished("own", 0, nil), listed)
			require.GreaterOrEqual(t, int(source.maxWaiting/period), expectedCount[0])
			require.LessOrEqual(t, int(source.maxWaiting/period), expectedCount[1])
		})
	}
}
