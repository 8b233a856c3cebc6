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

func TestChecksumBindsDataToRoundAndColumn(t *testing.T) {
	codec, err := schemes.New("sha256")
	require.NoError(t, err)
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	built := commitmenttest.BuildRound(t, codec, key, round.Hash{}, round.ID{}, commitmenttest.GeneratePayload(1, 2*round.RowPayloadBytes))
	id, column := built.Header.ID, built.Columns[7]
	checksummed := commitment.AppendChecksummedColumn(nil, []commitment.VerifiedChunk{
		column.Slice(round.RowRange{Count: 1}), column.Slice(round.RowRange{First: 1, Count: 1}),
	})
	decoded, err := commitment.DecodeChecksummedColumn(id, 7, 2, checksummed)
	require.NoError(t, err)
	require.Equal(t, column, decoded)

	requireRefused := func(id round.ID, column, rowCount int, checksummed []byte) {
		_, err := commitment.DecodeChecksummedColumn(id, column, rowCount, checksummed)
		require.ErrorIs(t, err, commitment.ErrChecksum)
	}
	requireRefused(round.ID{Number: 2, Hash: id.Hash}, 7, 2, checksummed)
	requireRefused(round.ID{Number: 1}, 7, 2, checksummed)
	requireRefused(id, 8, 2, checksummed)
	requireRefused(id, 7, 1, checksummed)
	for offset := range checksummed {
		flipped := slices.Clone(checksummed)
		flipped[offset] ^= 1
		requireRefused(id, 7, 2, flipped)
		requireRefused(id, 7, 2, checksummed[:offset])
	}
}
