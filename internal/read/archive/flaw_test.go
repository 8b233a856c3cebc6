package archive

import (
	"crypto/sha256"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

// requireLossUntilAccepted checks that each start reports the loss of reference, also once its segments have expired.
func (f *fixture) requireLossUntilAccepted(reference round.Reference) {
	require.ErrorIs(f.t, f.runArchiver(Options{}), ErrGap)
	f.expireAll()
	var gap *GapError
	require.ErrorAs(f.t, f.runArchiver(Options{}), &gap)
	f.requireUnavailable(reference)
	require.NoError(f.t, f.runArchiver(Options{FromRound: gap.Last + 1}))
	f.flush()
}

func TestEntryThatExpiresBetweenTwoSegmentsIsReportedUntilItIsAccepted(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	reference := f.addSpanning("half has expired", func() {
		f.commitTip()
		f.flush()
		f.Floor.Store(2)
	})
	f.requireLossUntilAccepted(reference)
	require.ErrorIs(t, f.fetchEntry(reference), reader.ErrExpired)
}

func TestPartlyExpiredSegmentThatIsTruncatedIsReportedUntilItIsAccepted(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	reference := f.addRound("lost")[0]
	f.addRound("b")
	f.flush()
	f.expireBefore(2)
	f.flush()
	require.NoError(t, os.Truncate(f.listSegmentPaths()[0], 100))
	f.requireLossUntilAccepted(reference)
}

func TestLowerFromRoundStoresAnEntryAcrossTheEarlierStart(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addSpanning("spans the start", f.commitTip)
	f.addRound("a")
	require.NoError(t, f.runArchiver(Options{FromRound: 2}))
	require.NoError(t, f.runArchiver(Options{FromRound: 1}))
	f.expireAll()
	f.flush()
	f.requireComplete(f.file, 4)
}

func TestMountBeforeTheFirstSegmentRecordsNoLaterStart(t *testing.T) {
	t.Parallel()
	f, volume := newFixture(t), filepath.Join(t.TempDir(), "volume")
	f.addRound("a")
	f.flush()
	require.NoError(t, os.Rename(f.directory, volume))
	require.NoError(t, os.Mkdir(f.directory, 0o700))
	lost := f.addRound("lost")[0]
	f.expireAll()
	archiver := f.startSteppedArchiver(Options{})
	require.NoError(t, archiver.surveyStoreIfDue(t.Context()))
	require.NoError(t, os.Remove(f.directory))
	require.NoError(t, os.Rename(volume, f.directory))
	require.ErrorIs(t, archiver.fillHoles(t.Context()), errInventoryChanged)
	require.ErrorIs(t, archiver.runAttempt(false), ErrGap)
	f.requireUnavailable(lost)
}

func TestDamagedUpdatesAreReportedAndStopNoSegment(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addRound("a")
	f.continueFrom(f.tip, network.Change{}, nil, nil)
	f.addRound("b")
	f.flush()
	path := filepath.Join(f.directory, getUpdatesKey(f.file.GetConfigurationVersion()))
	require.NoError(t, os.Truncate(path, 10))
	f.addRound("c")
	require.ErrorContains(t, f.runArchiver(Options{}), "delete it")
	f.requireComplete(f.file, 3)
	require.NoError(t, os.Remove(path))
	f.flush()
	f.requireComplete(f.File, 3)
}

// The publisher changes one byte of a small index and of a large one, which lists read in parts.
func TestNetworkAndArchiveAgreeOnMalformedIndexes(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for _, otherCount := range []int{1, 2 * round.IndexStartBytes / round.IndexRecordBytes} {
		// The last two offsets are the namespaces of the first and the third record.
		for _, offset := range []int{0, 1, 3, 4, 8, 9, 15, 16, 24, 25, 25 + 2*round.IndexRecordBytes} {
			reference := round.Reference{Round: round.ID{Number: f.getTipID().Number + 1}, Length: 1, Digest: sha256.Sum256([]byte("a"))}
			second, other := reference, reference
			second.Offset, other.Offset = 1, 2
			entries := append([]round.IndexEntry{{Namespace: "own", Reference: reference}, {Namespace: "own", Reference: second}},
				slices.Repeat([]round.IndexEntry{{Namespace: "other", Reference: other}}, otherCount)...)
			index := round.EncodeIndex(reference.Round.Number, entries, 0)
			index[offset] ^= 0x40
			f.tip = f.ReleaseFields(round.HeaderFields{Parent: f.getTipID(), Term: f.contents.Term, DataBytes: 3, IndexBytes: len(index)}, append([]byte("aaa"), index...))
			f.StoreCertificate(f.tip)
			f.commitTip()
			reference.Round, second.Round = f.tip.ID, f.tip.ID
			f.data[reference], f.data[second] = "a", "a"
			if offset == 25 {
				f.expected = append(f.expected, second)
			} else if offset > 25 {
				f.expected = append(f.expected, reference, second)
			}
		}
	}
	f.addRound("after")
	var references []round.Reference
	require.NoError(t, newLister(f.openFallback(0), &references).ListRounds(t.Context()))
	require.Equal(t, f.expected, references)
	f.flush()
	f.requireComplete(f.file, f.tip.Number)
}

func TestKeptFromRoundExcusesNoLaterLoss(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addRound("a")
	f.flush()
	f.addRound()
	f.addRound("b")
	require.NoError(t, f.runArchiver(Options{FromRound: 3}))
	f.removeSegments(0)
	require.NoError(t, f.runArchiver(Options{FromRound: 3}))
	require.NoError(t, f.openArchive(f.file).checkEntry(t.Context(), f.expected[0]))
}

// An archiver has written it while the store showed an empty archive.
func TestLaterStartRecordExcusesNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addRound("a")
	f.flush()
	lost := f.addRound("lost")[0]
	f.expireAll()
	writeFile(t, filepath.Join(f.directory, record{roundRange{0, 2}, 0, kindOmitted}.String()), []byte("\n"))
	f.requireLossUntilAccepted(lost)
}
