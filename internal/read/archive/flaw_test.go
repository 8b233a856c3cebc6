package archive

import (
	"os"
	"path/filepath"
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
