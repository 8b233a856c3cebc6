package listing_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/sleep"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

// catalogSource counts the requested headers, and delays each request.
type catalogSource struct {
	*network
	headerCount             int
	headerDelay, indexDelay time.Duration
}

func (*catalogSource) ConfirmConfiguration(context.Context) error { return nil }

func (s *catalogSource) SearchHeaders(ctx context.Context, first round.Number, count int, isMatch func(*round.Header) bool) ([]*round.Header, error) {
	if s.headerCount += count; !sleep.For(ctx, s.headerDelay) {
		return nil, context.Cause(ctx)
	}
	return s.network.SearchHeaders(ctx, first, count, isMatch)
}

func (s *catalogSource) ReadPayload(ctx context.Context, header *round.Header, extent round.Extent) ([]byte, error) {
	if !sleep.For(ctx, s.indexDelay) {
		return nil, context.Cause(ctx)
	}
	return s.network.ReadPayload(ctx, header, extent)
}

// listPages repeats unavailable pages, and returns the first round of each entry.
func listPages(t *testing.T, catalog *listing.Catalog, query listing.Query) (numbers []round.Number, failureCount, emptyCount int) {
	for isLast := false; !isLast; {
		page, err := catalog.ReadPage(t.Context(), query)
		if err != nil {
			require.ErrorIs(t, err, reader.ErrUnavailable)
			failureCount++
			require.Less(t, failureCount, 20)
			continue
		}
		for _, entry := range page.Entries {
			numbers = append(numbers, entry.Reference.Round.Number)
		}
		if isLast = page.IsLast; len(page.Entries) == 0 && !isLast {
			emptyCount++
		}
		query.After, err = listing.ParseCursor("own", page.Next.Format("own"))
		require.NoError(t, err)
	}
	return numbers, failureCount, emptyCount
}

func TestPagesDoNotWalkTheWholeChainAgain(t *testing.T) {
	n := newNetwork(t)
	var expected []round.Number
	for range 700 {
		number := n.releaseRound(true, "own", "other", "own").Number
		expected = append(expected, number, number)
		n.releaseRound(false, "own")
		n.releaseRound(true)
	}
	source := &catalogSource{network: n}
	listed, _, _ := listPages(t, listing.NewCatalog(source, 0), listing.Query{Namespace: "own", Limit: 33})
	require.Equal(t, expected, listed)
	require.Less(t, source.headerCount, 6*int(n.tip.Number), "43 walks from the checkpoint would read the chain 21 times")
}

func TestSlowSearchKeepsItsProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		for range 9000 {
			n.releaseRound(true, "other")
		}
		n.releaseRound(true, "own")
		source := &catalogSource{network: n, headerDelay: 500 * time.Millisecond, indexDelay: 10 * time.Millisecond}
		listed, failureCount, emptyCount := listPages(t, listing.NewCatalog(source, 0), listing.Query{Namespace: "own", Limit: 10})
		require.Equal(t, []round.Number{9001}, listed)
		require.Positive(t, failureCount, "the first walk takes several timeouts")
		require.Positive(t, emptyCount)
	})
}

func TestPageEndsBeforeALostRound(t *testing.T) {
	n := newNetwork(t)
	n.releaseRound(true, "own")
	delete(n.indexes, n.releaseRound(true, "own").ID)
	n.releaseRound(true, "own")
	catalog := listing.NewCatalog(&catalogSource{network: n}, 1<<20)
	page, err := catalog.ReadPage(t.Context(), listing.Query{Namespace: "own", Limit: 10})
	require.NoError(t, err)
	require.True(t, len(page.Entries) == 1 && !page.IsLast)
	_, err = catalog.ReadPage(t.Context(), listing.Query{Namespace: "own", After: page.Next, Limit: 10})
	require.ErrorContains(t, err, "round 2 is unreachable")
}

func TestCatalogForgetsRoundsThatWereGivenUp(t *testing.T) {
	n := newNetwork(t)
	base := n.releaseRound(true)
	catalog, query := listing.NewCatalog(&catalogSource{network: n}, 1<<20), listing.Query{Namespace: "own", Limit: 1000}
	releaseRounds := func(namespaces ...string) listing.Page {
		for range 300 {
			n.releaseRound(true, namespaces...)
		}
		page, err := catalog.ReadPage(t.Context(), query)
		require.NoError(t, err)
		return page
	}
	discarded := releaseRounds("own")
	n.tip, n.committed, n.term.Configuration = base, n.committed.Truncate(base.ID), 1
	require.Len(t, releaseRounds("own", "own").Entries, 600)
	query.After = discarded.Entries[200].Cursor
	_, err := catalog.ReadPage(t.Context(), query)
	require.ErrorIs(t, err, listing.ErrDiscarded)
}

func FuzzParseCursor(f *testing.F) {
	f.Add(listing.Cursor{NextRound: 7, ListedCount: 2, Hash: round.Hash{1}}.Format("own"))
	f.Fuzz(func(t *testing.T, text string) {
		if cursor, err := listing.ParseCursor("own", text); err == nil && text != "" {
			reparsed, err := listing.ParseCursor("own", cursor.Format("own"))
			require.True(t, err == nil && reparsed == cursor && cursor.NextRound > 0 && cursor.ListedCount >= 0)
		}
	})
}
