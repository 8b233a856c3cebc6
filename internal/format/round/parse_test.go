package round

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzDecodeColumnSet(f *testing.F) {
	f.Add(NewColumnSet(0, 63, 64, 127).Encode())
	f.Add([]byte{1})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if columns := DecodeColumnSet(encoded); len(encoded) == ColumnSetBytes {
			require.Equal(t, encoded, NewColumnSet(columns.List()...).Encode())
		} else {
			require.True(t, columns.IsEmpty())
		}
	})
}

func FuzzUnmarshalHash(f *testing.F) {
	f.Add([]byte(Hash{0xAB}.String()))
	f.Fuzz(func(t *testing.T, text []byte) {
		var parsed, reparsed Hash
		if parsed.UnmarshalText(text) == nil {
			require.NoError(t, reparsed.UnmarshalText([]byte(parsed.String())))
			require.Equal(t, parsed, reparsed)
		}
	})
}
