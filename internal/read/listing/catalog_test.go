package listing_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/sleep"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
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

// staleSource supplies stale as its checkpoint, and confirms the network's unless confirmationError is set.
type staleSource struct {
	catalogSource
	stale             checkpoint.Contents
	confirmationError error
}

func (s *staleSource) ReadCheckpoint(context.Context) (*checkpoint.Checkpoint, error) {
	return &checkpoint.Checkpoint{Contents: s.stale}, nil
}

func (s *staleSource) ConfirmCheckpoint(ctx context.Context) (*checkpoint.Checkpoint, error) {
	current, _ := s.network.ReadCheckpoint(ctx)
	return current, s.confirmationError
}

func TestOnlyAConfirmedCheckpointEndsAList(t *testing.T) {
	n := newNetwork(t)
	n.releaseRound(true, "own")
	source := &staleSource{catalogSource: catalogSource{network: n}, stale: n.committed, confirmationError: reader.ErrUnavailable}
	last := n.releaseRound(true, "own")
	catalog, query := listing.NewCatalog(source, 0), listing.Query{Namespace: "own", Limit: 10}

	page, err := catalog.ReadPage(t.Context(), query)
	require.NoError(t, err)
	require.Len(t, page.Entries, 1)
	require.False(t, page.IsLast)
	query.After = page.Next
	_, err = catalog.ReadPage(t.Context(), query)
	require.ErrorIs(t, err, reader.ErrUnavailable)
	_, err = catalog.ReadCheckpoint(t.Context())
	require.ErrorIs(t, err, reader.ErrUnavailable)

	source.confirmationError = nil
	page, err = catalog.ReadPage(t.Context(), query)
	require.NoError(t, err)
	require.Len(t, page.Entries, 1)
	require.Equal(t, last.Number, page.Entries[0].Reference.Round.Number)
	require.True(t, page.IsLast)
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
	n.discardRoundsAfter(base)
	require.Len(t, releaseRounds("own", "own").Entries, 600)
	query.After = discarded.Entries[200].Cursor
	_, err := catalog.ReadPage(t.Context(), query)
	require.ErrorIs(t, err, listing.ErrDiscarded)
}

// readCursors returns the cursor after each entry of a new catalog, through its text form.
func readCursors(t *testing.T, n *network) (cursors []listing.Cursor) {
	page, err := listing.NewCatalog(&catalogSource{network: n}, 0).ReadPage(t.Context(), listing.Query{Namespace: "own", Limit: 100})
	require.NoError(t, err)
	for _, entry := range page.Entries {
		cursor, err := listing.ParseCursor("own", entry.Cursor.Format("own"))
		require.NoError(t, err)
		cursors = append(cursors, cursor)
	}
	return cursors
}

func TestCursorBeyondAShortenedChainIsDiscardedAtOnce(t *testing.T) {
	n := newNetwork(t)
	base := n.releaseRound(true, "own")
	n.releaseRound(true, "own", "own")
	n.releaseRound(true, "own", "own")
	cursors := readCursors(t, n)
	n.discardRoundsAfter(base)
	catalog := listing.NewCatalog(&catalogSource{network: n}, 0)
	for addedCount := range 4 {
		page, err := catalog.ReadPage(t.Context(), listing.Query{Namespace: "own", After: cursors[0], Limit: 10})
		require.NoError(t, err)
		require.Len(t, page.Entries, addedCount)
		for index, cursor := range cursors[1:] {
			_, err := catalog.ReadPage(t.Context(), listing.Query{Namespace: "own", After: cursor, Limit: 10})
			require.ErrorIs(t, err, listing.ErrDiscarded, "cursor %d after %d new rounds", index+1, addedCount)
		}
		n.releaseRound(true, "own")
	}
	require.Equal(t, cursors[0], readCursors(t, n)[0])
}

func TestLaggingCatalogCallsNoValidCursorDiscarded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		base := n.releaseRound(true)
		for range 3 {
			n.releaseRound(true, "own")
		}
		stale := n.committed
		n.discardRoundsAfter(base)
		n.releaseRound(true, "own", "own")
		n.releaseRound(true, "own")
		cursors, current := readCursors(t, n), n.committed
		for index, cursor := range cursors {
			n.committed = stale
			catalog, query := listing.NewCatalog(&catalogSource{network: n}, 0), listing.Query{Namespace: "own", After: cursor, Limit: 10}
			_, err := catalog.ReadPage(t.Context(), query)
			require.ErrorIs(t, err, reader.ErrUnavailable)
			n.committed = current
			page, err := catalog.FollowPage(t.Context(), query)
			require.NoError(t, err)
			require.Len(t, page.Entries, len(cursors)-1-index)
		}
	})
}

// An entry from before checkpoints may span a gap, and leaves the list once its first round has expired.
func TestCursorSkipsNothingOnceTheEntryBeforeItHasExpired(t *testing.T) {
	n := newNetwork(t)
	n.committed.FirstSealedRound = 4
	fragments := []round.Fragment{{FirstRound: 1, Extent: round.Extent{Length: 10}}}
	n.fragments = fragments
	first := n.releaseRound(true)
	n.fragments = nil
	n.releaseRound(false)
	n.fragments, n.earlierEntries = fragments, []round.Reference{{Round: first.ID, Length: 20}}
	n.releaseRound(true, "own", "own")
	cursors := readCursors(t, n)
	require.Len(t, cursors, 3)
	n.committed.Retention.Floor, n.oldestRound = 3, 3
	n.committed = n.committed.PruneGaps()
	for index, cursor := range cursors {
		page, err := listing.NewCatalog(&catalogSource{network: n}, 0).ReadPage(t.Context(), listing.Query{Namespace: "own", After: cursor, Limit: 10})
		require.NoError(t, err)
		require.Len(t, page.Entries, len(cursors)-1-index)
	}
}

// stalledSource never answers a read of the payload of stalledRound. It is safe for concurrent use.
type stalledSource struct {
	listing.Source
	stalledRound round.Number
}

func (stalledSource) ConfirmConfiguration(context.Context) error { return nil }

func (s stalledSource) ConfirmCheckpoint(ctx context.Context) (*checkpoint.Checkpoint, error) {
	return s.ReadCheckpoint(ctx)
}

func (s stalledSource) ReadPayload(ctx context.Context, header *round.Header, extent round.Extent) ([]byte, error) {
	if header.Number == s.stalledRound {
		<-ctx.Done()
		return nil, context.Cause(ctx)
	}
	return s.Source.ReadPayload(ctx, header, extent)
}

func TestSubscribersAtAnUnreadableRoundBlockNoOtherPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		for range 700 {
			n.releaseRound(true, "own")
		}
		catalog := listing.NewCatalog(stalledSource{n, 5}, 0)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for index := range 16 {
			go func() {
				for query := (listing.Query{Namespace: fmt.Sprint(index), After: listing.Cursor{NextRound: 5}, Limit: 10}); ctx.Err() == nil; {
					_, _ = catalog.FollowPage(ctx, query) // Each call times out.
				}
			}()
		}
		time.Sleep(time.Second)
		time.AfterFunc(10*time.Second, cancel) // The other pages time out later.
		page, err := catalog.ReadPage(ctx, listing.Query{Namespace: "own", After: listing.Cursor{NextRound: 6}, Limit: 10})
		require.NoError(t, err)
		require.Len(t, page.Entries, 10)
	})
}

func FuzzParseCursor(f *testing.F) {
	f.Add(listing.Cursor{NextRound: 7, RemainingCount: 2, Hash: round.Hash{1}}.Format("own"))
	f.Fuzz(func(t *testing.T, text string) {
		if cursor, err := listing.ParseCursor("own", text); err == nil && text != "" {
			reparsed, err := listing.ParseCursor("own", cursor.Format("own"))
			require.True(t, err == nil && reparsed == cursor && cursor.NextRound > 0 && cursor.RemainingCount >= 0)
		}
	})
}
