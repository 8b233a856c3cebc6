package store_test

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/store"
)

func TestPruneRevokedKeepsValidRoundsAndThoseOutsideItsRange(t *testing.T) {
	runContract(t, func(t *testing.T, subject store.Store, reopen func() store.Store) {
		const validCount, prunedCount = 5, 32
		var rounds []testRound
		for number := range round.Number(prunedCount + 8) {
			rounds = append(rounds, buildRound(t, number+1, 1, 0))
		}
		for _, built := range rounds {
			require.NoError(t, subject.Commit(built.buildAcceptedBatch(0)))
		}
		pruned := store.Range{First: 1, Last: prunedCount}
		require.NoError(t, subject.PruneRevoked(round.Parameters{}, pruned))
		require.Len(t, listRounds(t, subject), len(rounds))

		rotated := round.Parameters{PublisherKey: ed25519.PublicKey{2}, EarlierConfigurations: []round.Configuration{
			{PublisherKey: ed25519.PublicKey{1}, NextVersion: 1, IsRevoked: true, LastHeader: rounds[validCount-1].Header},
		}}
		require.NoError(t, subject.PruneRevoked(rotated, pruned))
		for _, current := range []func() store.Store{func() store.Store { return subject }, reopen} {
			subject = current()
			requireNotFound(t, subject, rounds[prunedCount-1].Header.ID)
			for _, kept := range []testRound{rounds[0], rounds[validCount-1], rounds[prunedCount]} {
				requireStored(t, subject, kept.buildAcceptedBatch(0))
			}
		}
		reused := buildRound(t, prunedCount, 1, 1).buildBatch(0)
		require.NoError(t, subject.Commit(reused))
		requireStored(t, reopen(), reused)
	})
}
