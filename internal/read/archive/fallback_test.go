package archive

import (
	"context"
	"errors"
	"io"
	"iter"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/archive/objects"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

func (f *fixture) requireFetchAll(fallback *Fallback) {
	received := make([]string, len(f.expected))
	require.NoError(f.t, fallback.FetchAll(f.t.Context(), f.expected, func(index int, data []byte) error {
		received[index] += string(data)
		return nil
	}))
	for index, reference := range f.expected {
		require.True(f.t, f.data[reference] == received[index], "entry %d", index)
	}
}

func (f *fixture) newCatalog() Catalog {
	fallback := f.openFallback(0)
	return Catalog{listing.NewCatalog(listing.ReaderSource{Reader: fallback.network}, 1<<20), fallback, func() bool { return false }}
}

func (f *fixture) readPages(catalog Catalog, limit int) (entries []listing.Entry) {
	for query := (listing.Query{Namespace: "own", After: listing.Cursor{NextRound: 1}, Limit: limit}); ; {
		page, err := catalog.ReadPage(f.t.Context(), query)
		require.NoError(f.t, err)
		if entries, query.After = append(entries, page.Entries...), page.Next; page.IsLast {
			return entries
		}
	}
}

func TestListsAndCursorsAreTheSameAfterExpiry(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addThreeSegments()
	f.addRound("only on the network")
	before := f.readPages(f.newCatalog(), 100)
	require.Len(t, before, len(f.expected))
	for _, floor := range []round.Number{4, 8, 10} {
		f.Floor.Store(floor)
		f.addRound()
		for _, limit := range []int{1, 100} {
			require.Equal(t, before, f.readPages(f.newCatalog(), limit))
		}
		var references []round.Reference
		var skipped []round.Number
		lister := newLister(f.openFallback(0), &references)
		lister.OnSkipped = func(number round.Number) { skipped = append(skipped, number) }
		require.NoError(t, lister.ListRounds(t.Context()))
		require.Equal(t, f.expected, references)
		require.Equal(t, []round.Number{5, 7}, skipped)
		require.Equal(t, f.tip.Number+1, lister.NextRound)
		f.requireFetchAll(f.openFallback(0))
	}
}

func TestListRefusesAnArchiveOfAnotherChain(t *testing.T) {
	t.Parallel()
	f, other := newFixture(t), newFixture(t)
	other.addRound("another chain")
	other.flush()
	f.directory = other.directory
	f.addRound("a")
	f.expireAll()
	require.ErrorIs(t, newLister(f.openFallback(0), new([]round.Reference)).ListRounds(t.Context()), listing.ErrDiscarded)
}

// An alt-DA server answers 404 for expired data, which stops a rollup.
func TestOnlyAReadableArchiveConfirmsExpiry(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	archived := f.addRound("a")[0]
	f.flush()
	missing := f.addRound("b")[0]
	f.expireAll()
	fetch := func(reference round.Reference) error {
		return f.openFallback(0).FetchRange(t.Context(), reference, 0, 1, io.Discard)
	}
	f.requireUnavailable(missing)
	forged := archived
	forged.Digest[0]++
	require.ErrorIs(t, fetch(forged), ErrMissing)
	require.ErrorIs(t, fetch(forged), reader.ErrExpired)
	writeFile(t, f.listSegmentPaths()[0], nil)
	requireUnavailable := func() {
		err := fetch(archived)
		require.ErrorIs(t, err, reader.ErrUnavailable)
		require.NotErrorIs(t, err, reader.ErrExpired)
	}
	requireUnavailable()
	require.NoError(t, os.RemoveAll(f.directory))
	requireUnavailable()
	require.NoError(t, os.Mkdir(f.directory, 0o700)) // A mount point without its volume.
	requireUnavailable()
}

// onceFailingStore fails its first ListObjects.
type onceFailingStore struct {
	objects.Store
	hasFailed atomic.Bool
}

func (s *onceFailingStore) ListObjects(ctx context.Context, directory, after string) iter.Seq2[objects.Object, error] {
	if s.hasFailed.Swap(true) {
		return s.Store.ListObjects(ctx, directory, after)
	}
	return func(yield func(objects.Object, error) bool) { yield(objects.Object{}, io.ErrUnexpectedEOF) }
}

func TestArchiveThatFailedFirstIsReadAgainAfterTheNetworkStalls(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addRound("a")
	f.flush()
	for _, node := range f.Mocks {
		node.Missing.Store(f.tip.ID, true)
	}
	fallback := f.openFallback(time.Hour)
	fallback.archive.store = &onceFailingStore{Store: fallback.archive.store}
	fallback.replacedAt.Store(new(time.Now()))
	f.requireFetchAll(fallback)
}

func TestReadMovesToTheArchiveWithinAnEntry(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addSpanning(makeText(4*round.RowPayloadBytes), f.commitTip)
	f.addRound("a")
	f.flush()
	for _, node := range f.Mocks {
		node.Missing.Store(f.tip.GetParentID(), true)
	}
	// The first round's bytes come from the network, which would wait an hour for the second.
	fallback := f.openFallback(time.Hour)
	reference, prefix := f.expected[0], f.data[f.expected[0]][:100]
	f.requireFetchAll(fallback)

	for written, isValid := range map[string]bool{prefix: true, "x" + prefix[:99]: false} {
		var output strings.Builder
		resumed := newTransfer(fallback, []round.Reference{reference}, nil, func(_ int, data []byte) error {
			output.Write(data)
			return nil
		})
		require.NoError(t, resumed.writeNetworkBytes([]byte(written)))
		entries := fallback.archive.openEntryReader(t.Context(), false)
		require.Equal(t, isValid, resumed.readArchive(entries) == nil)
		require.True(t, output.String() == map[bool]string{true: f.data[reference], false: written}[isValid])
		entries.close()
	}
}

func TestDeadNetworkLeavesTheEndOfAListUnproven(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addThreeSegments()
	for _, node := range f.Mocks {
		node.Stop()
	}
	fallback := f.openFallback(time.Second)
	var references []round.Reference
	require.ErrorIs(t, newLister(fallback, &references).ListRounds(t.Context()), reader.ErrUnavailable)
	require.Equal(t, f.expected, references)
	f.requireFetchAll(fallback)
	errFull := errors.Join(errors.New("the disk is full"), reader.ErrUnavailable)
	require.Equal(t, errFull, fallback.FetchAll(t.Context(), references, func(int, []byte) error { return errFull }))
}

func TestLostRoundIsListedFromTheArchive(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addRound("a")
	lost := f.addRound("lost")[0].Round
	f.flush()
	f.addRound("b")
	for _, node := range f.Mocks {
		node.Missing.Store(lost, true)
	}
	for name, onLost := range map[string]func(*listing.LostRoundError){"strict": nil, "skipping": func(lost *listing.LostRoundError) { t.Error(lost) }} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var references []round.Reference
			lister := newLister(f.openFallback(2*time.Second), &references)
			onRound, errOnce := lister.OnRound, errors.New("the first attempt fails")
			lister.OnLost, lister.OnRound = onLost, func(header *round.Header, own []round.Reference) error {
				if header.ID == lost {
					return errOnce
				}
				return onRound(header, own)
			}
			require.ErrorIs(t, lister.ListRounds(t.Context()), errOnce)
			lister.OnRound = onRound
			require.NoError(t, lister.ListRounds(t.Context()))
			require.Equal(t, f.expected, references)
		})
	}
}

func TestNodesBehindTheArchiveAreNotTakenForAnotherChain(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addRound("a")
	f.flush()
	f.expireAll()
	stale := f.Mocks[0].Proof.Load()
	f.addRound("b")
	f.flush()
	for _, node := range f.Mocks {
		node.Proof.Store(stale)
	}
	var references []round.Reference
	require.NoError(t, newLister(f.openFallback(0), &references).ListRounds(t.Context()))
	require.Equal(t, f.expected, references)
	require.ErrorIs(t, f.runArchiver(Options{}), reader.ErrUnavailable)
}

// A list from the network passes the rounds that a summary shows to have no entry.
func TestListContinuesAfterRoundsThatWereNotVisited(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	listed := f.addRound("a")[0].Round
	f.addRound()
	expected := f.addRound("b")
	f.flush()
	var references []round.Reference
	err := f.openArchive(f.file).ListRounds(t.Context(), "own", 3, listed, func(_ *round.Header, own []round.Reference) error {
		references = append(references, own...)
		return nil
	})
	require.ErrorIs(t, err, ErrMissing)
	require.Equal(t, expected, references)
}

// Another replica has made the cursors. This one and its archive lack the update.
func TestStaleArchiveJudgesNoCursorOfALaterConfiguration(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addRound("a")
	base := f.tip
	f.addRound("discarded")
	f.addRound("discarded too")
	f.flush()
	later := round.Term{Configuration: 1}
	for _, cursor := range []listing.Cursor{listing.GetCursorAfter(base.ID, later), listing.GetCursorAfter(round.ID{Number: 2, Hash: round.Hash{1}}, later)} {
		_, err := f.newCatalog().ReadPage(t.Context(), listing.Query{Namespace: "own", After: cursor, Limit: 10})
		require.ErrorIs(t, err, reader.ErrUnavailable)
		require.NotErrorIs(t, err, listing.ErrDiscarded)
	}
}
