package publisher

import (
	"crypto/ed25519"
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/round"
)

func FuzzDecodeCheckpoint(f *testing.F) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	header, err := round.SignHeader(key, round.Hash{}, round.ID{}, time.Unix(1, 0), nil)
	require.NoError(f, err)
	seed, err := json.Marshal(checkpoint{EncodedHeader: header.Encode(), End: cursor{Sequence: 1, Offset: 2}})
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := decodeCheckpoint(encoded, round.Parameters{PublisherKey: key.Public().(ed25519.PublicKey)}); err == nil {
			require.Equal(t, header.ID, decoded.header.ID)
			require.GreaterOrEqual(t, min(decoded.Start.Offset, decoded.End.Offset), int64(0))
		}
	})
}

func FuzzParseFileName(f *testing.F) {
	f.Add(newSubmission(3, 1, round.Hash{1}).getFileName())
	f.Add("upload-1.tmp")
	f.Fuzz(func(t *testing.T, name string) {
		if parsed := parseFileName(name, 1); parsed != nil {
			require.Equal(t, name, parsed.getFileName())
		}
	})
}
