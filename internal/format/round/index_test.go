package round

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzDecodeIndex(f *testing.F) {
	header := &Header{ID: ID{Number: 7, Hash: Hash{7}}}
	index := IndexEntry{"a", Reference{Round: ID{Number: 6, Hash: Hash{6}}, Length: 1}}.AppendEncoding(nil)
	index = IndexEntry{"rollup", Reference{Round: ID{Number: 7}, Offset: 1, Length: 2}}.AppendEncoding(index)
	entries, err := header.DecodeIndex(index)
	require.NoError(f, err)
	require.Equal(f, []ID{{6, Hash{6}}, header.ID}, []ID{entries[0].Reference.Round, entries[1].Reference.Round})
	f.Add(index)
	f.Add(index[:len(index)-1])
	f.Fuzz(func(t *testing.T, index []byte) {
		entries, err := header.DecodeIndex(index)
		decodedBytes := 0
		for _, entry := range entries {
			decodedBytes += GetIndexEntryBytes(entry.Namespace)
		}
		require.Equal(t, err == nil, decodedBytes == len(index))
	})
}
