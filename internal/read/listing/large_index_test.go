package listing_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
)

func TestPagesOfALargeRoundReadItsRecordsOnce(t *testing.T) {
	const entryCount = 2000
	n := newIndexedNetwork(t, 1)
	n.commitEntries(slices.Repeat([]string{"own"}, entryCount)...)
	countReadBytes := func(cacheBytes int) int {
		before := n.getReadBytes()
		listed, _, _ := listPages(t, listing.NewCatalog(n, cacheBytes), listing.Query{Namespace: "own", Limit: 100})
		require.Len(t, listed, entryCount)
		return n.getReadBytes() - before
	}
	largeCacheReadBytes, smallCacheReadBytes := countReadBytes(4<<20), countReadBytes(64<<10)
	require.Less(t, smallCacheReadBytes, 3*largeCacheReadBytes, "a cache for all records needs %d bytes of reads", largeCacheReadBytes)
}

// The records of the rounds are six times the cache, and the subscribers take turns.
func TestSubscribersAtDifferentRoundsReadAboutWhatTheyGet(t *testing.T) {
	const roundCount, entryCount, limit = 16, 2560, 256
	n := newIndexedNetwork(t, 1)
	queries := make([]listing.Query, roundCount)
	for index := range queries {
		number := n.commitEntries(slices.Repeat([]string{"own"}, entryCount)...).Number
		queries[index] = listing.Query{Namespace: "own", After: listing.Cursor{NextRound: number}, Limit: limit}
	}
	catalog, expected, before := listing.NewCatalog(n, 256<<10), n.listPublished("own", 0, nil), n.getReadBytes()
	for position := 0; position < entryCount; position += limit {
		for index := range queries {
			page, err := catalog.ReadPage(t.Context(), queries[index])
			require.NoError(t, err)
			require.Equal(t, expected[index*entryCount+position:][:limit], listReferences(page.Entries))
			queries[index].After = page.Next
		}
	}
	require.Less(t, n.getReadBytes()-before, 2*len(expected)*round.IndexRecordBytes)
}

func TestPageOfOneEntryReadsFewRecords(t *testing.T) {
	n := newIndexedNetwork(t, 1)
	header := n.commitEntries(slices.Repeat([]string{"own"}, 20_000)...)
	before := n.getReadBytes()
	page, err := listing.NewCatalog(n, 4<<20).ReadPage(t.Context(), listing.Query{Namespace: "own", Limit: 1})
	require.NoError(t, err)
	require.Equal(t, n.listPublished("own", 0, nil)[:1], listReferences(page.Entries))
	require.Less(t, n.getReadBytes()-before, header.IndexBytes/10)
}

func listReferences(entries []listing.Entry) (references []round.Reference) {
	for _, entry := range entries {
		references = append(references, entry.Reference)
	}
	return references
}
