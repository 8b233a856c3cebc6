package round

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// FuzzVerifyHeader checks that a header has one encoding, and that only the
// signed ones verify.
func FuzzVerifyHeader(f *testing.F) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	parameters := Parameters{NetworkID: Hash{1}, PublisherKey: key.Public().(ed25519.PublicKey), MaxRows: 2}
	var signed [][]byte
	for rowCount := range parameters.MaxRows + 2 {
		header, err := SignHeader(key, parameters.NetworkID, ID{Number: 6}, time.Unix(7, 0), [][]byte{{1, 2}, {3, 4}, {5, 6}}[:rowCount])
		require.NoError(f, err)
		f.Add(header.Encode())
		signed = append(signed, header.Encode())
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		header, err := DecodeHeader(encoded)
		if err != nil {
			require.ErrorIs(t, err, ErrInvalidHeader)
			return
		}
		resigned, err := SignHeader(key, header.NetworkID, ID{Number: header.Number - 1, Hash: header.ParentHash}, header.ReleasedAt, header.Commitments)
		require.NoError(t, err)
		require.Equal(t, header.ID, resigned.ID)
		if _, err := parameters.VerifyHeader(encoded); err == nil {
			require.Contains(t, signed[:parameters.MaxRows+1], encoded)
		}
	})
}
