package archive

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

func TestArchiverResumesAfterAKillAtAnyWrite(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addRound("a")
	f.continueFrom(f.tip, network.Change{}, nil, nil)
	f.addRound("b", "c")
	source, counter := f.openReader(0), newCountingStore(f.openStore())
	initialBytes := counter.remainingBytes
	require.NoError(t, f.runArchiver(Options{Network: source, Store: counter}))
	totalBytes, updateBytes := initialBytes-counter.remainingBytes, int64(len(f.file.EncodeUpdates()))
	for _, byteCount := range []int64{0, updateBytes - 1, updateBytes, updateBytes + 1, totalBytes / 2, totalBytes - 2, totalBytes - 1, totalBytes} {
		f.directory = t.TempDir()
		require.Error(t, f.runArchiver(Options{Network: source, Store: &faultyStore{Store: f.openStore(), remainingBytes: byteCount}}))
		writeFile(t, filepath.Join(f.directory, "upload.tmp"), make([]byte, 2*totalBytes))
		require.NoError(t, f.runArchiver(Options{Network: source}))
		require.Len(t, f.listSegmentPaths(), 1)
		f.requireComplete(f.File, 2)
	}
}

func TestManyEntriesAndRoundsNeedFewObjects(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	var texts []string
	for index := range 5000 {
		texts = append(texts, fmt.Sprint("entry ", index))
	}
	f.addRound(texts...)
	for range maxSegmentRounds + 10 {
		f.addRound()
	}
	f.addRound("last")
	counter := newCountingStore(f.openStore())
	require.NoError(t, f.runArchiver(Options{Store: counter}))
	require.Equal(t, 3, counter.putCount, "two segments and the start record")
	f.requireComplete(f.file, f.tip.Number)
}

func TestArchiverStoresADeletedSegmentAgainAndRefusesATruncatedEnd(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addThreeSegments()
	paths := f.listSegmentPaths()
	require.NoError(t, os.Remove(paths[1]))
	f.addRound("f")
	f.flush()
	f.requireComplete(f.file, 10)
	require.Len(t, f.listSegmentPaths(), 4)

	last := f.listSegmentPaths()[3]
	content := readFile(t, last)
	writeFile(t, last, content[:len(content)-1])
	require.ErrorIs(t, f.runArchiver(Options{}), ErrInvalid)
}

func TestArchiverFailsOnceARoundHasExpiredUnlessTheGapIsAccepted(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addRound("a")
	f.flush()
	f.addRound("lost")
	f.expireAll()
	later := f.addRound("b")
	require.ErrorIs(t, f.newArchiver(Options{}).Run(t.Context()), ErrGap)
	require.ErrorIs(t, f.runArchiver(Options{FromRound: 2}), ErrGap)
	for range 2 {
		require.NoError(t, f.runArchiver(Options{FromRound: 3}))
	}
	f.flush()
	require.Len(t, f.listSegmentPaths(), 2)
	references, _, err := listArchive(t.Context(), f.openArchive(f.file), 1)
	require.ErrorContains(t, err, "round 2 is missing from the archive, whose next segment starts at round 3")
	require.Equal(t, f.expected[:1], references)
	references, _, _ = listArchive(t.Context(), f.openArchive(f.file), 3)
	require.Equal(t, later, references)
}

func TestEntryThatStartsBeforeTheArchiveIsListedWithoutItsBytes(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	reference := f.addSpanning("half has expired", func() {
		f.commitTip()
		f.Floor.Store(2)
	})
	f.flush()
	a := f.openArchive(f.file)
	references, _, _ := listArchive(t.Context(), a, 2)
	require.Equal(t, []round.Reference{reference}, references)
	require.ErrorIs(t, a.checkEntry(t.Context(), reference), ErrMissing)
}

func TestArchiverRefusesOtherNamespacesAndOtherChains(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addRound("a")
	f.flush()
	f.addRound("other 1")
	both := []string{"own", "other"}
	require.ErrorIs(t, f.runArchiver(Options{Namespaces: both}), ErrOtherNamespaces)
	require.NoError(t, f.runArchiver(Options{Namespaces: both, ChangesNamespaces: true}))
	for reference := range f.data {
		require.NoError(t, f.openArchive(f.file).checkEntry(t.Context(), reference))
	}

	// The mock networks have the same keys.
	other := newFixture(t)
	other.directory = f.directory
	for range 3 {
		other.addRound("another chain")
	}
	require.ErrorIs(t, other.runArchiver(Options{Namespaces: both}), listing.ErrDiscarded)
}

func TestRoundsBeforeAnUnavailableEntryAreStored(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addRound("a")
	f.addRound(makeText(round.RowPayloadBytes + 1))
	f.addRound("b")
	// Only the first column is left, which has the indexes and the small entries.
	var first round.ColumnSet
	first.Add(0)
	f.Withhold(round.AllColumns().Subtract(first))
	require.ErrorIs(t, f.runArchiver(Options{Network: f.openReader(2 * time.Second)}), reader.ErrUnavailable)
	references, next, _ := listArchive(t.Context(), f.openArchive(f.file), 1)
	require.Equal(t, f.expected[:1], references)
	require.EqualValues(t, 2, next)
	f.Withhold(round.ColumnSet{})
	f.flush()
	f.requireComplete(f.file, 3)
}

func TestLostCertificateDoesNotStopTheArchiver(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	reference := f.addRound("a")[0]
	for _, node := range f.Mocks {
		node.Certificates.Clear()
	}
	archiver := f.newArchiver(Options{StopsAtEnd: true})
	require.NoError(t, archiver.Run(t.Context()))
	require.EqualValues(t, 1, archiver.GetStatus().MissingCertificateCount)
	f.requireComplete(f.file, 1)
	_, err := f.openArchive(f.file).readBundle(t.Context(), reference)
	require.ErrorIs(t, err, ErrMissing)
}

func TestRunningArchiverFollowsABaseAndWarnsOfItsLag(t *testing.T) {
	t.Parallel()
	f := newFixtureWith(t, network.Settings{Scheme: "sha256", Interval: time.Second, Retention: 8 * time.Second})
	var hasWarned atomic.Bool
	logger := slog.New(slog.NewTextHandler(writerFunc(func(line []byte) error {
		hasWarned.CompareAndSwap(false, strings.Contains(string(line), "the archive is behind"))
		return nil
	}), nil))
	f.addRound("a")
	base := f.tip
	archiver := f.newArchiver(Options{Logger: logger})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var group errgroup.Group
	group.Go(func() error { return archiver.Run(ctx) })
	waitForEntries := func(count int64) {
		require.Eventually(t, func() bool { return archiver.GetStatus().EntryCount == count }, time.Minute, 10*time.Millisecond)
	}
	f.addRound("discarded")
	waitForEntries(2)
	f.continueFrom(base, network.Change{}, newKey(1), nil)
	f.addRound("b")
	waitForEntries(3)
	f.requireComplete(f.file, 2)
	require.Eventually(t, func() bool { return !archiver.GetStatus().IsLagging() }, time.Minute, 10*time.Millisecond)
	hasWarned.Store(false)
	for _, node := range f.Mocks {
		node.Stop()
	}
	require.Eventually(t, hasWarned.Load, time.Minute, 10*time.Millisecond)
	cancel()
	require.ErrorIs(t, group.Wait(), context.Canceled)
}

// All nodes are restored to round 1, or wiped. The launch has no base, and the new chain reuses the numbers.
func TestArchiveFollowsALaunchThatGivesUpRounds(t *testing.T) {
	t.Parallel()
	for _, isWiped := range []bool{false, true} {
		f := newFixture(t)
		contents, tip, expected := f.contents, f.tip, f.expected
		if f.addRound("a"); !isWiped {
			contents, tip, expected = f.contents, f.tip, slices.Clone(f.expected)
		}
		discarded := f.addRound("discarded")[0]
		f.addRound("discarded too")
		f.flush()
		oldPath := f.listSegmentPaths()[0]
		f.contents, f.tip, f.expected = contents, tip, expected
		var err error
		f.file, err = f.file.SignUpdate(f.RegistryKey, network.Change{LaunchNonce: "nonce", LaunchRound: contents.Round.Number})
		require.NoError(t, err)
		f.Updated.Store(f.file)
		require.ErrorIs(t, f.runArchiver(Options{}), reader.ErrUnavailable, "the nodes still supply the old proof")
		requireNoDiscardedEntry := func() {
			references, _, err := listArchive(t.Context(), f.openArchive(f.file), 1)
			require.ErrorIs(t, err, ErrMissing)
			require.ElementsMatch(t, expected, references)
		}
		requireNoDiscardedEntry()
		newPath := strings.Replace(oldPath, "-0.segment", "-1.segment", 1)
		require.NoError(t, os.Rename(oldPath, newPath))
		requireNoDiscardedEntry()
		require.NoError(t, os.Rename(newPath, oldPath))

		f.contents.Term.Configuration = f.file.GetConfigurationVersion()
		f.addRound("b")
		f.flush()
		f.requireComplete(f.file, f.tip.Number)
		text, err := readEntry(t.Context(), f.openArchive(f.file), discarded)
		require.NoError(t, err)
		require.Equal(t, "discarded", text)
	}
}

// A launch from no round is signed. Then a voter returns with the old chain, from which a second launch continues.
func TestArchiveKeepsTheRoundsOfALaunchThatIsNotContinued(t *testing.T) {
	t.Parallel()
	for _, hasCommitted := range []bool{false, true} {
		f := newFixture(t)
		signLaunch := func(change network.Change) {
			var err error
			f.file, err = f.file.SignUpdate(f.RegistryKey, change)
			require.NoError(t, err)
			f.Updated.Store(f.file)
			f.contents.Term.Configuration = f.file.GetConfigurationVersion()
		}
		signLaunch(network.Change{LaunchNonce: "initial"})
		emptyContents, emptyTip := f.contents, f.tip
		f.addRound("a")
		f.addRound("b")
		f.flush()
		contents, tip, expected := f.contents, f.tip, slices.Clone(f.expected)

		f.contents, f.tip = emptyContents, emptyTip
		if signLaunch(network.Change{LaunchNonce: "first"}); hasCommitted {
			f.addRound("discarded")
			f.flush()
		}
		f.contents, f.tip, f.expected = contents, tip, expected
		signLaunch(network.Change{LaunchNonce: "second", LaunchRound: tip.Number, LaunchParentVersion: contents.Term.Configuration})
		references, _, err := listArchive(t.Context(), f.openArchive(f.file), 1)
		require.ErrorIs(t, err, ErrMissing)
		require.Equal(t, expected, references)

		f.addRound("c")
		f.flush()
		f.requireComplete(f.file, f.tip.Number)
	}
}
