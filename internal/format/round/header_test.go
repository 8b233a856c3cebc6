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
		withTerm, err := HeaderFields{NetworkID: header.NetworkID, Term: Term{Counter: 1}, DataBytes: rowCount,
			Fragments: make([]Fragment, rowCount), Commitments: header.Commitments}.Sign(key)
		require.NoError(f, err)
		f.Add(header.Encode())
		f.Add(withTerm.Encode())
		signed = append(signed, header.Encode(), withTerm.Encode())
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		header, err := DecodeHeader(encoded)
		if err != nil {
			require.ErrorIs(t, err, ErrInvalidHeader)
			return
		}
		resigned, err := HeaderFields{NetworkID: header.NetworkID, Parent: header.GetParentID(), ReleasedAt: header.ReleasedAt, Term: header.Term,
			DataBytes: header.DataBytes, IndexBytes: header.IndexBytes, CertifiedAncestors: header.CertifiedAncestors, Fragments: header.Fragments,
			Commitments: header.Commitments}.signVersion(key, encoded[0])
		require.NoError(t, err)
		require.Equal(t, header.ID, resigned.ID)
		if _, err := parameters.VerifyHeader(encoded); err == nil {
			require.Contains(t, signed[:2*(parameters.MaxRows+1)], encoded)
		}
	})
}

func TestLengthsMustFitThePayload(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	fields := HeaderFields{DataBytes: RowPayloadBytes - 1, IndexBytes: 1, Commitments: [][]byte{{1}}}
	_, err := fields.Sign(key)
	require.NoError(t, err)
	fields.IndexBytes++
	_, err = fields.Sign(key)
	require.ErrorIs(t, err, ErrInvalidHeader)
}

func TestNewestIsHighestTermThenHighestNumber(t *testing.T) {
	ascending := []*Header{nil, {ID: ID{Number: 9}}, {ID: ID{Number: 7}, Term: Term{Counter: 1, Nonce: 8}},
		{ID: ID{Number: 8}, Term: Term{Counter: 1, Nonce: 8}}, {ID: ID{Number: 3}, Term: Term{Counter: 1, Nonce: 9}},
		{ID: ID{Number: 2}, Term: Term{Counter: 2}}, {ID: ID{Number: 1}, Term: Term{Configuration: 1}}}
	for index, header := range ascending {
		for otherIndex, other := range ascending {
			require.Equal(t, index > otherIndex, header.IsNewerThan(other))
		}
	}
}
