package commitment_test

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/commitmenttest"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/schemes"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func TestSealBindsDataToRoundAndColumn(t *testing.T) {
	codec, err := schemes.New("sha256")
	require.NoError(t, err)
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	built := commitmenttest.BuildRound(t, codec, key, round.Hash{}, round.ID{}, commitmenttest.GeneratePayload(1, 2*round.RowPayloadBytes))
	id, column := built.Header.ID, built.Columns[7]
	sealed := commitment.AppendSealedColumn(nil, []commitment.VerifiedChunk{
		column.Slice(round.RowRange{Count: 1}), column.Slice(round.RowRange{First: 1, Count: 1}),
	})
	unsealed, err := commitment.UnsealColumn(id, 7, 2, sealed)
	require.NoError(t, err)
	require.Equal(t, column, unsealed)

	requireRefused := func(id round.ID, column, rowCount int, sealed []byte) {
		_, err := commitment.UnsealColumn(id, column, rowCount, sealed)
		require.ErrorIs(t, err, commitment.ErrChecksum)
	}
	requireRefused(round.ID{Number: 2, Hash: id.Hash}, 7, 2, sealed)
	requireRefused(round.ID{Number: 1}, 7, 2, sealed)
	requireRefused(id, 8, 2, sealed)
	requireRefused(id, 7, 1, sealed)
	for offset := range sealed {
		flipped := slices.Clone(sealed)
		flipped[offset] ^= 1
		requireRefused(id, 7, 2, flipped)
		requireRefused(id, 7, 2, sealed[:offset])
	}
}
