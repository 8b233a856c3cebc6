package store_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// commitChain stores count accepted, empty rounds after parent and returns their headers.
func commitChain(t *testing.T, subject store.Store, term round.Term, parent round.ID, count int) (headers []*round.Header) {
	t.Helper()
	for range count {
		header, err := round.HeaderFields{NetworkID: testOptions.NetworkID, Parent: parent, Term: term}.Sign(testKey)
		require.NoError(t, err)
		require.NoError(t, subject.Commit(store.Batch{Header: header, Verdict: &store.Verdict{AcceptedAt: time.Unix(1, 0)}}))
		headers, parent = append(headers, header), header.ID
	}
	return headers
}

func requireSuperseded(t *testing.T, subject store.Store, expected ...*round.Header) {
	t.Helper()
	var expectedIDs, actualIDs []round.ID
	for _, header := range expected {
		expectedIDs = append(expectedIDs, header.ID)
	}
	for _, listed := range listRounds(t, subject) {
		alone, err := subject.ListRounds(listed.Number, listed.Number)
		require.NoError(t, err)
		require.Equal(t, []store.Round{listed}, alone)
		require.False(t, listed.IsEquivocated())
		for _, variant := range listed.Variants {
			if variant.IsSuperseded {
				actualIDs = append(actualIDs, round.ID{Number: listed.Number, Hash: variant.Hash})
			}
		}
	}
	require.ElementsMatch(t, expectedIDs, actualIDs)
}

func TestCheckpointSelectsTheVariantsThatItCounts(t *testing.T) {
	runContract(t, func(t *testing.T, subject store.Store, _ func() store.Store) {
		counted := commitChain(t, subject, round.Term{Counter: 1}, round.ID{}, 5)
		committed := &checkpoint.Checkpoint{Contents: checkpoint.Contents{FirstRound: 1, Round: counted[4].ID}}
		subject.SetCommitted(committed)
		forged := commitChain(t, subject, round.Term{Counter: 2}, counted[0].ID, 6)
		requireSuperseded(t, subject, forged[:4]...)

		next := commitChain(t, subject, round.Term{Counter: 3}, forged[5].ID, 2)
		subject.SetCommitted(&checkpoint.Checkpoint{Contents: committed.AddRound(next[0].ID).AddRound(next[1].ID)})
		requireSuperseded(t, subject, forged[:4]...)
		subject.SetCommitted(nil)
		requireSuperseded(t, subject, counted[1:]...)
	})
}

// The third term continues the first, as in Figure 8 of the Raft paper.
func TestChainIsTheNewestHeadersAncestors(t *testing.T) {
	runContract(t, func(t *testing.T, subject store.Store, reopen func() store.Store) {
		require.Nil(t, subject.GetNewestHeader())
		first := commitChain(t, subject, round.Term{Counter: 1}, round.ID{}, 7)
		second := commitChain(t, subject, round.Term{Counter: 2}, first[1].ID, 3)
		first = append(first, commitChain(t, subject, round.Term{Counter: 1}, first[6].ID, 3)...)
		subject = reopen()
		require.Equal(t, second[2].ID, subject.GetNewestHeader().ID)
		requireSuperseded(t, subject, first[2:]...)

		third := commitChain(t, subject, round.Term{Counter: 3}, first[8].ID, 2)
		for range 2 {
			require.Equal(t, third[1].ID, subject.GetNewestHeader().ID)
			requireSuperseded(t, subject, append(second, first[9])...)
			subject = reopen()
		}
	})
}

// commitUnsettled stores a child of parent without a verdict.
func commitUnsettled(t *testing.T, subject store.Store, counter uint64, parent round.ID) *round.Header {
	t.Helper()
	header, err := round.HeaderFields{NetworkID: testOptions.NetworkID, Parent: parent, Term: round.Term{Counter: counter}}.Sign(testKey)
	require.NoError(t, err)
	require.NoError(t, subject.Commit(store.Batch{Header: header}))
	return header
}

// The store has the second term's rounds 1 and 2, and of rounds 3 and 4 only the deposed publisher's.
func TestAcceptedRoundIsSupersededOnlyByAContinuedBranch(t *testing.T) {
	runContract(t, func(t *testing.T, subject store.Store, reopen func() store.Store) {
		deposed := []*round.Header{commitUnsettled(t, subject, 1, round.ID{})}
		for index := range 3 {
			deposed = append(deposed, commitUnsettled(t, subject, 1, deposed[index].ID))
		}
		accepted := commitChain(t, subject, round.Term{Counter: 2}, round.ID{}, 2)
		commitUnsettled(t, subject, 3, round.ID{Number: 4, Hash: round.Hash{1}})
		subject = reopen()
		requireSuperseded(t, subject, deposed[:2]...)
		require.True(t, store.IsOverruled(subject, deposed[2]))

		// After a confirmed launch or an update with a base, a later term can continue the first one.
		orphan := subject.GetNewestHeader()
		commitUnsettled(t, subject, 4, deposed[3].ID)
		requireSuperseded(t, subject, append(accepted, orphan)...)
		require.False(t, store.IsOverruled(subject, deposed[2]))
	})
}

func TestNewestHeaderSurvivesALaterSupersededRound(t *testing.T) {
	runContract(t, func(t *testing.T, subject store.Store, reopen func() store.Store) {
		newest := commitChain(t, subject, round.Term{Counter: 2}, round.ID{}, 1)[0]
		commitChain(t, subject, round.Term{Counter: 1}, round.ID{Number: 20}, 1)
		require.Equal(t, newest.ID, reopen().GetNewestHeader().ID)
	})
}

func TestEarlierConfigurationCannotBlockARound(t *testing.T) {
	runContract(t, func(t *testing.T, subject store.Store, reopen func() store.Store) {
		for variant := range byte(store.MaxVariants) {
			require.NoError(t, subject.Commit(buildRound(t, 1, 0, variant).buildBatch()))
		}
		subject = reopen()
		require.True(t, listRounds(t, subject)[0].IsEquivocated())
		commitChain(t, subject, round.Term{Configuration: 1}, round.ID{}, 1)
		require.False(t, listRounds(t, reopen())[0].IsEquivocated())
	})
}

func TestCertificateIsStoredAndPrunedWithItsRound(t *testing.T) {
	runContract(t, func(t *testing.T, subject store.Store, reopen func() store.Store) {
		together, later := buildRound(t, 1, 1, 0).buildAcceptedBatch(3), buildRound(t, 2, 1, 0).buildAcceptedBatch(3)
		together.Certificate = []byte("first")
		require.NoError(t, subject.Commit(together, later))
		_, err := subject.ReadCertificate(later.Header.ID)
		require.ErrorIs(t, err, store.ErrNotFound)
		later.Certificate = []byte("second")
		require.NoError(t, subject.Commit(later))
		subject = reopen()
		requireStored(t, subject, together, later)
		require.NoError(t, subject.PruneBefore(2))
		_, err = subject.ReadCertificate(together.Header.ID)
		require.ErrorIs(t, err, store.ErrNotFound)
	})
}

func TestDamagedCertificateIsWithdrawnAlone(t *testing.T) {
	directory := t.TempDir()
	disk, batch := openDisk(t, vfs.OS, directory), buildRound(t, 1, 1, 0).buildAcceptedBatch(3)
	batch.Certificate = []byte("certificate")
	require.NoError(t, disk.Commit(batch))
	paths, err := filepath.Glob(filepath.Join(directory, "segments", "*.log"))
	require.NoError(t, err)
	log, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	log[len(log)-6] ^= 1
	require.NoError(t, os.WriteFile(paths[0], log, 0o600))
	_, err = disk.ReadCertificate(batch.Header.ID)
	require.ErrorIs(t, err, store.ErrDamaged)
	require.False(t, listRounds(t, disk)[0].Variants[0].IsCertified)
	require.NoError(t, disk.Commit(batch))
	requireStored(t, disk, batch)
}
