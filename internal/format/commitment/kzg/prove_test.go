package kzg

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/commitmenttest"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func replaceProver(t *testing.T, load func() (*prover, error)) {
	original := loadProver
	loadProver = load
	t.Cleanup(func() { loadProver = original })
}

func TestEncodeBatchRejectsOutputOfCorruptedProver(t *testing.T) {
	loaded, err := loadProver()
	require.NoError(t, err)
	corrupted := *loaded
	corrupted.tables[70] = corrupted.tables[71]
	replaceProver(t, func() (*prover, error) { return &corrupted, nil })
	_, err = newCodec(t).EncodeBatch(round.PackRows([]byte{1}))
	require.ErrorIs(t, err, commitment.ErrMismatch)
}

func TestVerificationAndRecoveryDoNotLoadProver(t *testing.T) {
	encoded := getRandomRound(t, 2)
	replaceProver(t, func() (*prover, error) { panic("unexpected call of loadProver") })
	codec := newCodec(t)
	known, missing := drawColumns(encoded, round.DataColumnCount)
	_, err := codec.Rebuild(encoded.Header, known, missing)
	require.NoError(t, err)
	_, err = codec.DecodeRows(known)
	require.NoError(t, err)
}

// BenchmarkEncodeRound encodes and verifies 48 rows on one goroutine.
func BenchmarkEncodeRound(b *testing.B) {
	codec, rows := newCodec(b), round.PackRows(commitmenttest.GeneratePayload(2, 48*round.RowPayloadBytes))
	_, err := loadProver()
	require.NoError(b, err)
	for _, batchRowCount := range []int{1, stripeRows} {
		b.Run(fmt.Sprintf("batch=%d", batchRowCount), func(b *testing.B) {
			for b.Loop() {
				for batch := range slices.Chunk(rows, batchRowCount) {
					_, err := codec.EncodeBatch(batch)
					require.NoError(b, err)
				}
			}
		})
	}
}

func BenchmarkLoadProver(b *testing.B) {
	for b.Loop() {
		_, err := newProver()
		require.NoError(b, err)
	}
}
