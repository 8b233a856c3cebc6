package archive

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

func TestCertificateThatReturnsIsStored(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	reference := f.addRound("a")[0]
	header := f.tip
	for _, node := range f.Mocks {
		node.Certificates.Delete(header.Hash)
	}
	f.addRound("b")
	require.NoError(t, f.runArchiver(Options{Network: f.openReader(2 * time.Second)}))
	_, err := f.openArchive(f.file).readBundle(t.Context(), reference)
	require.ErrorIs(t, err, ErrMissing)
	require.False(t, isOmission(err))

	f.StoreCertificate(header)
	for range 2 {
		f.flush()
		require.Len(t, f.listSegmentPaths(), 2)
	}
	_, err = f.openArchive(f.file).readBundle(t.Context(), reference)
	require.NoError(t, err)
	f.requireComplete(f.file, 2)
}

func TestUnreadableEntryKeepsNoOtherEntryOfItsLastRoundOutOfTheArchive(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.release([]byte("lo"), nil, round.Fragment{FirstRound: 1, Extent: round.Extent{Length: 2}, RemainingBytes: 2})
	f.commitTip()
	f.flush()
	spanning := round.Reference{Round: f.tip.ID, Length: 4, Digest: sha256.Sum256([]byte("lost"))}
	intact := round.Reference{Round: round.ID{Number: 2}, Offset: 2, Length: 6, Digest: sha256.Sum256([]byte("intact"))}
	f.release([]byte("stintact"), []round.IndexEntry{{Namespace: "own", Reference: spanning}, {Namespace: "own", Reference: intact}},
		round.Fragment{FirstRound: 1, Extent: round.Extent{Length: 2}})
	f.commitTip()
	intact.Round = f.tip.ID
	for range 4 {
		f.addRound()
	}
	f.expected, f.data[spanning], f.data[intact] = []round.Reference{spanning, intact}, "lost", "intact"
	for _, node := range f.Mocks {
		node.Missing.Store(spanning.Round, true)
	}
	require.False(t, isPermanent(f.runArchiver(Options{Network: f.openReader(2 * time.Second)})))
	require.NoError(t, f.openArchive(f.file).checkEntry(t.Context(), intact))
	require.Len(t, f.listSegmentPaths(), 2)

	for _, node := range f.Mocks {
		node.Missing.Clear()
	}
	archiver := f.startSteppedArchiver(Options{})
	require.NoError(t, archiver.runAttempt(true))
	f.requireComplete(f.file, 6)

	// The second copy of round 2 expires before the first.
	f.expireBefore(5)
	for range 3 {
		require.NoError(t, archiver.runAttempt(true))
	}
}

// The doubling steps pass rounds 1 to 31, of which the last 14 are intact.
func TestIntactRoundsAfterARunOfLostOnesAreFoundByBisection(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		const lostCount, roundCount, maxAttemptCount = 17, 34, 9
		f := newFixture(t)
		for index := range roundCount {
			f.addRound("a")
			for _, node := range f.Mocks {
				if index < lostCount {
					node.Unreadable.Store(f.tip.ID, true)
				}
			}
		}
		archiver := f.startSteppedArchiver(Options{Network: f.openReader(time.Second)})
		for range maxAttemptCount {
			require.False(t, isPermanent(archiver.runAttempt(false)))
		}
		require.Equal(t, []roundRange{{lostCount + 1, roundCount}}, archiver.inventory.stored)
	})
}
