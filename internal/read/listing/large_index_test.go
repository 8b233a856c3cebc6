package listing_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/read/listing"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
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
	knownbug.ExpectFailure(t, "P705", func(t testing.TB) {
		require.Less(t, smallCacheReadBytes, 3*largeCacheReadBytes, "a cache for all records needs %d bytes of reads", largeCacheReadBytes)
	})
}
