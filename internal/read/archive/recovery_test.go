package archive

import (
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/archive/objects"
	"github.com/cobalt-relay/colonnade/internal/read/archive/objects/objectstest"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

func TestMain(m *testing.M) {
	objectstest.SetCredentials()
	m.Run()
}

// steppedArchiver is one process whose attempts the test starts. Each stores all new rounds.
type steppedArchiver struct {
	*Archiver
	f *fixture
}

func (f *fixture) startSteppedArchiver(options Options) steppedArchiver {
	options.StopsAtEnd = true
	a := f.newArchiver(options)
	var err error
	a.archive, err = openWithNetwork(a.options.Store, a.options.Network, DefaultCacheBytes)
	require.NoError(f.t, err)
	f.t.Cleanup(a.archive.Close)
	f.t.Cleanup(func() {
		if lock, ok := a.options.Store.(io.Closer); ok {
			require.NoError(f.t, lock.Close())
		}
	})
	return steppedArchiver{a, f}
}

// runAttempt surveys the store first if isSurveyDue is set.
func (a steppedArchiver) runAttempt(isSurveyDue bool) error {
	if a.lister.IsPolling = false; isSurveyDue {
		a.inventory.surveyedAt = time.Time{}
	}
	return a.archiveRounds(a.f.t.Context())
}

func (f *fixture) fetchEntry(reference round.Reference) error {
	return f.openFallback(0).FetchRange(f.t.Context(), reference, 0, reference.Length, io.Discard)
}

func (f *fixture) requireUnavailable(reference round.Reference) {
	f.t.Helper()
	err := f.fetchEntry(reference)
	require.ErrorIs(f.t, err, reader.ErrUnavailable)
	require.NotErrorIs(f.t, err, reader.ErrExpired)
}

func (f *fixture) removeSegments(indexes ...int) {
	paths := f.listSegmentPaths()
	for _, index := range indexes {
		require.NoError(f.t, os.Remove(paths[index]))
	}
}

func (f *fixture) expireBefore(floor round.Number) {
	f.Floor.Store(floor)
	f.addRound()
}

// The archive has an update, a hole and an entry that spans segments. The fault starts at each request in turn.
func TestArchiverSurvivesEachStoreFaultAtEachRequest(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	source, initial := f.openReader(0), objectstest.StartMock(t, nil)
	openStore := func(mock *objectstest.Mock) objects.Store {
		store, err := objects.Open(mock.GetLocation(""))
		require.NoError(t, err)
		return store
	}
	flush := func(mock *objectstest.Mock) error {
		return f.runArchiver(Options{Network: source, Store: openStore(mock)})
	}
	f.addRound("a")
	f.continueFrom(f.tip, network.Change{}, nil, nil)
	f.addSpanning("spans two segments", func() {
		f.commitTip()
		require.NoError(t, flush(initial))
	})
	require.NoError(t, flush(initial))
	f.addRound("b")
	holed, _ := initial.GetObjects()
	delete(holed, segmentName{1, 2, f.file.GetConfigurationVersion()}.String())
	require.Len(t, holed, 3)

	var group errgroup.Group
	group.SetLimit(64) // The S3 library sleeps between its attempts.
	for _, stored := range []map[string][]byte{nil, holed} {
		var requestCount atomic.Int64
		counter := objectstest.StartMock(t, stored)
		counter.SetFault(func(writer http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
			requestCount.Add(1)
			serve(writer, request)
		})
		require.NoError(t, flush(counter))
		for name, fault := range objectstest.Faults {
			for firstIndex := range requestCount.Load() {
				mock, index := objectstest.StartMock(t, stored), new(atomic.Int64)
				mock.SetFault(func(writer http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
					if index.Add(1) > firstIndex {
						fault(writer, request, serve)
					} else {
						serve(writer, request)
					}
				})
				group.Go(func() error {
					if err := f.checkRecovery(mock, openStore(mock), flush); err != nil {
						return fmt.Errorf("the store with %d objects %s from request %d on: %w", len(stored), name, firstIndex, err)
					}
					return nil
				})
			}
		}
	}
	require.NoError(t, group.Wait())
}

// checkRecovery fails unless flush completes the archive, or else fails temporarily and then does so without the fault.
func (f *fixture) checkRecovery(mock *objectstest.Mock, store objects.Store, flush func(*objectstest.Mock) error) error {
	err := flush(mock)
	if mock.SetFault(nil); err != nil && !isPermanent(err) {
		err = flush(mock)
	}
	if err != nil {
		return err
	}
	a, err := Open(store, func() *network.File { return f.File }, DefaultCacheBytes)
	if err != nil {
		return err
	}
	defer a.Close()
	references, _, err := listArchive(f.t.Context(), a, 1)
	if _, overwriteCount := mock.GetObjects(); overwriteCount > 0 || !slices.Equal(references, f.expected) {
		return fmt.Errorf("%d objects were replaced, and %d entries are listed: %w", overwriteCount, len(references), err)
	}
	for _, reference := range references {
		if err := a.checkEntry(f.t.Context(), reference); err != nil {
			return err
		}
	}
	return nil
}

func TestLateListLosesNoEntryAndRepeatsNoSegment(t *testing.T) {
	t.Parallel()
	f, mock := newFixture(t), objectstest.StartMock(t, nil)
	store, err := objects.Open(mock.GetLocation(""))
	require.NoError(t, err)
	mock.SetFault(objectstest.Faults["lists late"])
	archiver := f.startSteppedArchiver(Options{Store: store})
	f.addSpanning("spans two segments", func() {
		f.commitTip()
		require.NoError(t, archiver.runAttempt(true))
	})
	require.NoError(t, archiver.runAttempt(true))
	require.EqualValues(t, 2, archiver.GetStatus().SegmentCount)
	mock.SetFault(nil)
	require.NoError(t, archiver.archive.checkEntry(t.Context(), f.expected[0]))
}

func TestRunningArchiverRepairsItsStore(t *testing.T) {
	t.Parallel()
	for name, damageStore := range map[string]func(f *fixture){
		"deleted segment":   func(f *fixture) { f.removeSegments(1) },
		"deleted end":       func(f *fixture) { f.removeSegments(1, 2) },
		"truncated segment": func(f *fixture) { require.NoError(t, os.Truncate(f.listSegmentPaths()[1], 5000)) },
		"altered index": func(f *fixture) {
			s, err := f.openArchive(f.file).readSegment(t.Context(), segmentName{first: 2, last: 2})
			require.NoError(t, err)
			content := readFile(t, f.listSegmentPaths()[1])
			content[s.rounds[0].index.offset+10] ^= 1
			writeFile(t, f.listSegmentPaths()[1], content)
			require.NoError(t, os.Chtimes(f.listSegmentPaths()[1], time.Time{}, time.Unix(1, 0)))
		},
		"emptied store": func(f *fixture) {
			require.NoError(t, os.RemoveAll(f.directory))
			require.NoError(t, os.Mkdir(f.directory, 0o700))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			archiver := f.startSteppedArchiver(Options{})
			for _, text := range []string{"a", "b", "c"} {
				f.addRound(text)
				require.NoError(t, archiver.runAttempt(true))
			}
			damageStore(f)
			f.addRound("d")
			require.NoError(t, archiver.runAttempt(false))
			require.NoError(t, archiver.runAttempt(true))
			f.requireComplete(f.file, 4)
		})
	}
}

func TestVolumeThatIsMountedLateGetsAllRounds(t *testing.T) {
	t.Parallel()
	f, volume := newFixture(t), filepath.Join(t.TempDir(), "volume")
	first := f.addRound("a")[0]
	f.flush()
	require.NoError(t, os.Rename(f.directory, volume))
	require.NoError(t, os.Mkdir(f.directory, 0o700))
	f.expireBefore(2)
	f.addRound("b")
	archiver := f.startSteppedArchiver(Options{})
	require.NoError(t, archiver.runAttempt(true))
	require.NoError(t, os.Rename(f.directory, volume+".hidden"))
	require.NoError(t, os.Rename(volume, f.directory))
	f.addRound("c")
	require.NoError(t, archiver.runAttempt(false))
	require.NoError(t, archiver.runAttempt(true))
	f.requireComplete(f.file, 4)
	f.removeSegments(0)
	f.requireUnavailable(first)
}

func TestExpiredGapIsReportedUntilItIsAccepted(t *testing.T) {
	t.Parallel()
	for _, floor := range []round.Number{3, 5} {
		f := newFixture(t)
		for _, text := range []string{"a", "lost", "c", "d"} {
			f.addRound(text)
			f.flush()
		}
		f.removeSegments(1, 2)
		f.expireBefore(floor)
		for range 2 {
			require.Equal(t, &GapError{First: 2, Last: min(floor-1, 3), Count: 1}, f.runArchiver(Options{}))
		}
		require.Equal(t, floor == 3, f.openArchive(f.file).checkEntry(t.Context(), f.expected[2]) == nil, "the retained part is stored")
		f.requireUnavailable(f.expected[1])
		require.NoError(t, f.runArchiver(Options{FromRound: floor}))
		f.flush()
		require.ErrorIs(t, f.fetchEntry(f.expected[1]), reader.ErrExpired)
		f.removeSegments(0)
		f.requireUnavailable(f.expected[0])
	}
}

func TestOnlyAConfirmedStartAndOtherNamespacesAreExpired(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	early := f.addRound("before the start")[0]
	f.expireAll()
	stored := f.addRound("a", "other 1")[0]
	f.flush()
	f.expireAll()
	f.flush()
	f.requireUnavailable(early)
	require.NoError(t, f.runArchiver(Options{FromRound: 2}))
	for reference, text := range f.data {
		if reference != stored {
			require.ErrorIs(t, f.fetchEntry(reference), reader.ErrExpired, text)
		}
	}
	f.removeSegments(0)
	f.requireUnavailable(stored)
	require.NoError(t, os.RemoveAll(filepath.Join(f.directory, recordDirectory)))
	f.requireUnavailable(early)
}

func TestDamagedHeaderOfASpanningEntryIsNoOmission(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	reference := f.addSpanning("spans two segments", func() {
		f.commitTip()
		f.flush()
	})
	f.flush()
	path := f.listSegmentPaths()[1]
	intact, header := readFile(t, path), f.tip.Encode()
	for offset := range header {
		altered := slices.Clone(intact)
		altered[strings.Index(string(intact), string(header))+offset] ^= 1
		writeFile(t, path, altered)
		require.False(t, isOmission(f.openArchive(f.file).checkEntry(t.Context(), reference)), "offset %d", offset)
	}
}

func TestDiscardedRoundDoesNotStandForAMissingSegment(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addRound("a")
	base := f.tip
	f.addRound("discarded")
	f.flush()
	f.continueFrom(base, network.Change{}, nil, nil)
	unarchived := f.addRound("b")[0]
	f.expireAll()
	f.requireUnavailable(unarchived)
}

func TestArchiversWithOtherNamespacesKeepEachOthersSegments(t *testing.T) {
	t.Parallel()
	f, mock := newFixture(t), objectstest.StartMock(t, nil)
	startArchiver := func(namespace string) steppedArchiver {
		store, err := objects.Open(mock.GetLocation(""))
		require.NoError(t, err)
		return f.startSteppedArchiver(Options{Store: store, Namespaces: []string{namespace}, ChangesNamespaces: namespace == "other"})
	}
	f.addRound()
	first, second := startArchiver("own"), startArchiver("other")
	require.NoError(t, first.runAttempt(true))
	require.NoError(t, second.runAttempt(true))
	f.addRound("a", "other 1")
	f.addRound("b", "other 2")
	require.NoError(t, first.runAttempt(true))
	require.NoError(t, second.fillHoles(t.Context()))
	for reference := range f.data {
		require.NoError(t, first.archive.checkEntry(t.Context(), reference))
	}
	require.ErrorIs(t, first.runAttempt(true), ErrOtherNamespaces)
}

func TestRepairKeepsANamespaceThatWasRemovedLater(t *testing.T) {
	t.Parallel()
	for _, removed := range [][]int{{0}, {1}, {0, 1}, {1, 2}} {
		f := newFixture(t)
		for _, text := range []string{"other 1", "other 2"} {
			f.addRound(text)
			require.NoError(t, f.runArchiver(Options{Namespaces: []string{"own", "other"}}))
		}
		f.addRound("a")
		require.NoError(t, f.runArchiver(Options{ChangesNamespaces: true}))
		f.removeSegments(removed...)
		f.flush()
		f.flush()
		for reference := range f.data {
			require.NoError(t, f.openArchive(f.file).checkEntry(t.Context(), reference), removed)
		}
	}
}

func TestFromRoundConcernsOnlyTheChainThatHasIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addRound("a")
	base := f.tip
	ahead := f.newArchiver(Options{FromRound: 4, StopsAtEnd: true})
	require.ErrorContains(t, ahead.Run(t.Context()), "the last committed round is 1")
	require.True(t, ahead.GetStatus().IsLagging())
	f.addRound()
	f.addRound()
	f.addRound("discarded")
	require.NoError(t, f.runArchiver(Options{FromRound: 4}))
	f.continueFrom(base, network.Change{}, nil, nil)
	for _, text := range []string{"b", "c", "d", "e"} {
		f.addRound(text)
	}
	require.NoError(t, f.runArchiver(Options{FromRound: 4}))
	references, _, _ := listArchive(t.Context(), f.openArchive(f.file), 2)
	require.Equal(t, f.expected[1:], references)
}

func TestEmptyArchiveStartsAtTheFloorAfterItsWritesHaveFailed(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for range 20 {
		f.addRound("a")
	}
	store := &faultyStore{Store: f.openStore()}
	archiver := f.startSteppedArchiver(Options{Store: store})
	for floor := range round.Number(5) {
		f.expireBefore(floor + 1)
		require.Error(t, archiver.runAttempt(false))
	}
	store.remainingBytes = 1 << 30
	require.NoError(t, archiver.runAttempt(false))
	references, _, _ := listArchive(t.Context(), f.openArchive(f.file), 5)
	require.Equal(t, f.expected[4:], references)
}

func TestLostRoundsKeepNoOtherRoundOutOfTheArchive(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for range 6 {
		f.addRound("a")
	}
	for _, node := range f.Mocks {
		node.Missing.Store(f.expected[1].Round, true)
		node.Missing.Store(f.expected[2].Round, true)
	}
	archiver := f.startSteppedArchiver(Options{Network: f.openReader(time.Second)})
	isStored := func(reference round.Reference) bool {
		return f.openArchive(f.file).checkEntry(t.Context(), reference) == nil
	}
	for deadline := time.Now().Add(2 * time.Minute); !isStored(f.expected[0]) || !isStored(f.expected[3]) || !isStored(f.expected[4]) || !isStored(f.expected[5]); {
		require.False(t, isPermanent(archiver.runAttempt(false)))
		require.True(t, time.Now().Before(deadline))
	}
	require.EqualValues(t, 1, archiver.GetStatus().ArchivedRound)
	for _, node := range f.Mocks {
		node.Missing.Clear()
	}
	for deadline := time.Now().Add(2 * time.Minute); archiver.GetStatus().ArchivedRound < 6; {
		require.False(t, isPermanent(archiver.runAttempt(false)))
		require.True(t, time.Now().Before(deadline))
	}
	f.requireComplete(f.file, 6)
}

func TestLagFallsOnlyOnEvidence(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addRound("a")
	archiver := f.startSteppedArchiver(Options{Network: f.openReader(2 * time.Second)})
	require.True(t, archiver.GetStatus().IsLagging())
	require.Eventually(t, func() bool { return archiver.runAttempt(true) == nil }, time.Minute, time.Millisecond)
	require.False(t, archiver.GetStatus().IsLagging())

	// The one node that still answers is cut off from the others.
	completeAt := archiver.confirmations[1].startedAt
	for _, node := range f.Mocks[1:] {
		node.Stop()
	}
	require.ErrorIs(t, archiver.runAttempt(true), reader.ErrUnavailable)
	archiver.options.StopsAtEnd = false
	require.False(t, isPermanent(archiver.runAttempt(true)))
	require.False(t, archiver.GetStatus().CompleteAt.After(completeAt))

	restarted := f.startSteppedArchiver(Options{Store: &onceFailingStore{Store: f.openStore()}})
	require.Error(t, restarted.runAttempt(true))
	require.True(t, restarted.GetStatus().IsLagging())
}

// A launch from round 1 is signed and never confirmed. The old chain has reached round 4.
func newFixtureWithUnconfirmedLaunch(t *testing.T) *fixture {
	f := newFixture(t)
	for _, text := range []string{"a", "b", "c", "d"} {
		f.addRound(text)
		f.flush()
	}
	var err error
	f.file, err = f.file.SignUpdate(f.RegistryKey, network.Change{LaunchNonce: "nonce", LaunchRound: 1, NewestRound: 1})
	require.NoError(t, err)
	f.Updated.Store(f.file)
	return f
}

func TestRoundsAfterAnUnconfirmedLaunchAreListedAlthoughNoArchiverRanForAWindow(t *testing.T) {
	t.Parallel()
	for _, hasBase := range []bool{false, true} {
		f := newFixtureWithUnconfirmedLaunch(t)
		if hasBase {
			f.continueFrom(f.tip, network.Change{}, nil, nil)
		} else {
			f.contents = f.contents.ContinueUnder(f.file)
			f.contents.Term.Configuration = f.file.GetConfigurationVersion()
		}
		f.expireAll()
		var references []round.Reference
		require.NoError(t, newLister(f.openFallback(0), &references).ListRounds(t.Context()))
		require.Equal(t, f.expected, references)
		f.flush()
		f.requireComplete(f.file, f.tip.Number)
	}
}

// The checkpoints are those of release 0.6.0, which recorded no continuation.
func TestRoundsAfterAnUnconfirmedLaunchAreListed(t *testing.T) {
	t.Parallel()
	f := newFixtureWithUnconfirmedLaunch(t)
	f.contents.Term.Configuration = f.file.GetConfigurationVersion()
	f.expireBefore(4)
	requireList := func() {
		var references []round.Reference
		require.NoError(t, newLister(f.openFallback(0), &references).ListRounds(t.Context()))
		require.Equal(t, f.expected, references)
	}
	requireList()
	f.flush()
	f.expireAll()
	f.flush()
	requireList()
	f.requireComplete(f.file, f.tip.Number)
}

// The archive starts at round 2, has an accepted gap at round 4 and an update, and ends at round 8.
func TestArchiveOfRelease060IsReadAndContinued(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	require.NoError(t, os.CopyFS(f.directory, os.DirFS("testdata/release-0.6.0")))
	readTexts := func(first round.Number) (texts []string) {
		a := f.openArchive(f.File)
		references, _, err := listArchive(t.Context(), a, first)
		require.ErrorIs(t, err, ErrMissing)
		for _, reference := range references {
			text, err := readEntry(t.Context(), a, reference)
			require.NoError(t, err)
			texts = append(texts, text)
		}
		return texts
	}
	require.Equal(t, []string{"a"}, readTexts(2))
	require.Equal(t, []string{"spans two segments", "b"}, readTexts(5))

	last, err := f.openArchive(f.File).readSegment(t.Context(), segmentName{7, 8, 1})
	require.NoError(t, err)
	f.file, err = f.File.ApplyUpdates(readFile(t, filepath.Join(f.directory, getUpdatesKey(1))))
	require.NoError(t, err)
	proof, err := checkpoint.VerifyProof(f.file, last.proof)
	require.NoError(t, err)
	f.Updated.Store(f.file)
	f.tip, f.contents = last.getLastRound().header, proof.Checkpoint.Contents
	f.Floor.Store(9)
	f.addRound("c")
	var warnings strings.Builder
	require.NoError(t, f.runArchiver(Options{Logger: slog.New(slog.NewTextHandler(&warnings, nil))}))
	require.Contains(t, warnings.String(), "first_round=4 last_round=4")
	f.addRound("d")
	f.flush()
	require.Equal(t, []string{"spans two segments", "b", "c", "d"}, readTexts(5))

	isOmitted := func() bool {
		_, _, err := listArchive(t.Context(), f.openArchive(f.file), 4)
		return isOmission(err)
	}
	require.False(t, isOmitted())
	require.NoError(t, f.runArchiver(Options{FromRound: 5}))
	require.True(t, isOmitted())
	f.addRound("lost")
	f.expireAll()
	for range 2 {
		require.ErrorIs(t, f.runArchiver(Options{}), ErrGap)
	}
}

// listWithoutMembers archives round 2, gives it up, and returns what a reader with only the original network file lists.
func listWithoutMembers(t *testing.T, isUpdateArchived bool) (expected, listed []round.Reference) {
	f := newFixture(t)
	f.addRound("a")
	base := f.tip
	f.addRound("discarded")
	f.flush()
	if f.continueFrom(base, network.Change{}, nil, nil); isUpdateArchived {
		f.addRound("b")
		f.flush()
	}
	for _, node := range f.Mocks {
		node.Stop()
	}
	require.ErrorIs(t, newLister(f.openFallback(time.Second), &listed).ListRounds(t.Context()), reader.ErrUnavailable)
	return f.expected, listed
}

func TestReaderWithoutMembersAppliesTheArchivesLastUpdateFirst(t *testing.T) {
	t.Parallel()
	expected, listed := listWithoutMembers(t, true)
	require.Equal(t, expected, listed)
}

func TestReaderWithoutMembersListsNoRoundThatAnUnknownUpdateGivesUp(t *testing.T) {
	t.Parallel()
	expected, listed := listWithoutMembers(t, false)
	knownbug.ExpectFailure(t, "W735", func(t testing.TB) { require.Equal(t, expected, listed) })
}

func TestArchivedPageIsUnconfirmedOnlyWithoutMembers(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addRound("a")
	f.flush()
	f.expireAll()
	for _, isFailing := range []bool{false, true} {
		fallback := f.openFallback(0)
		catalog := Catalog{listing.NewCatalog(listing.ReaderSource{Reader: fallback.network}, 1<<20), fallback, func() bool { return isFailing }}
		page, err := catalog.ReadPage(t.Context(), listing.Query{Namespace: "own", After: listing.Cursor{NextRound: 1}, Limit: 1})
		require.NoError(t, err)
		require.Len(t, page.Entries, 1)
		require.Equal(t, isFailing, page.IsUnconfirmed)
	}
}

func TestNewArchiveBelowAMountPointConfirmsNoExpiry(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	reference := f.addRound("a")[0]
	f.flush()
	f.expireAll()
	f.directory = t.TempDir() // The volume is not mounted.
	f.flush()
	f.requireUnavailable(reference)
}

// The floor passes the first rounds while they are read. It would leave a gap, or a stored start of an entry that is lost.
func TestFirstSegmentIsNotFollowedByAGap(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addRound()
	headers := []*round.Header{f.tip}
	f.addSpanning("starts before the floor", func() {
		f.commitTip()
		headers = append(headers, f.tip)
	})
	headers = append(headers, f.tip)
	var archivers []steppedArchiver
	for _, count := range []int{1, 3} {
		f.directory = t.TempDir()
		archiver := f.startSteppedArchiver(Options{})
		require.NoError(t, archiver.surveyStoreIfDue(t.Context()))
		archiver.next, archiver.pending = 1, headers[:count]
		archivers = append(archivers, archiver)
	}
	f.expireBefore(3)
	for _, archiver := range archivers {
		_, err := archiver.options.Network.ReadCheckpoint(t.Context())
		require.NoError(t, err)
		require.ErrorIs(t, archiver.flushRounds(t.Context()), reader.ErrExpired)
		require.Zero(t, archiver.GetStatus().SegmentCount)
		require.NoError(t, archiver.runAttempt(false))
	}
}
