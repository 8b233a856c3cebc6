package commitment_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/schemes"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// faultyScheme corrupts the last cell of each row that it encodes.
type faultyScheme struct{ commitment.Scheme }

func (s faultyScheme) EncodeRow(row []byte) (commitment.EncodedRow, error) {
	encoded, err := s.Scheme.EncodeRow(row)
	encoded.Cells[round.ColumnCount-1][31] ^= 1
	return encoded, err
}

func TestEncodedBatchIsVerifiedOnlyForItsOwnCommitments(t *testing.T) {
	codec, err := schemes.New("sha256")
	require.NoError(t, err)
	rows := append(round.PackRows([]byte{1}), round.PackRows([]byte{2})...)
	_, err = commitment.Codec{Scheme: faultyScheme{codec.Scheme}}.EncodeBatch(rows)
	require.ErrorIs(t, err, commitment.ErrMismatch)

	encoded, err := codec.EncodeBatch(rows)
	require.NoError(t, err)
	header := &round.Header{ID: round.ID{Number: 1}, Commitments: commitment.ListCommitments(encoded)}
	_, err = codec.AssembleColumns(header, encoded)
	require.NoError(t, err)
	_, err = codec.AssembleColumns(header, []commitment.EncodedRow{encoded[1], encoded[0]})
	require.ErrorIs(t, err, commitment.ErrMismatch)
}
