package round

import (
	"slices"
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
			decodedBytes += 1 + len(entry.Namespace) + ReferenceBytes
		}
		require.Equal(t, err == nil, decodedBytes == len(index))
	})
}

func FuzzDecodeCompactIndex(f *testing.F) {
	id := ID{Number: 7, Hash: Hash{7}}
	expected := []IndexEntry{
		{"a", Reference{Round: ID{Number: 6, Hash: Hash{6}}, Offset: 9, Length: 1 << 40, Digest: Hash{1}}},
		{"rollup", Reference{Round: id, Offset: 1, Length: 2, Digest: Hash{2}}},
		{"a", Reference{Round: id, Offset: 3, Length: 4, Digest: Hash{3}}},
		{"rollup", Reference{Round: ID{Number: 5, Hash: Hash{5}}, Length: 1}},
	}
	index := EncodeIndex(id.Number, expected, 40)
	header := &Header{ID: id, DataBytes: 100, IndexBytes: len(index)}
	entries, err := header.DecodeIndex(index)
	require.NoError(f, err)
	require.Equal(f, []IndexEntry{expected[0], expected[2], expected[1], expected[3]}, entries)
	layout, err := header.DecodeIndexLayout(index)
	require.NoError(f, err)
	require.Equal(f, IndexLayout{Extent{100, IndexPrefixBytes + 5 + 10 + 2*ContinuationBytes}, Extent{60, 40}, 4}, layout)
	f.Add(index)
	f.Fuzz(func(t *testing.T, index []byte) {
		entries, _ := (&Header{ID: id, DataBytes: 100, IndexBytes: len(index)}).DecodeIndex(index)
		for _, entry := range entries {
			_, err := DecodeReference(entry.Reference.Encode())
			require.NoError(t, err)
			require.LessOrEqual(t, entry.Reference.Round.Number, id.Number)
		}
	})
}

func TestIndexOfVersion2KeepsItsOrder(t *testing.T) {
	newRecord := func(namespaceIndex, offset byte) []byte {
		return append([]byte{namespaceIndex, 0, 0, 0, offset, 0, 0, 0, 1}, make([]byte, 32)...)
	}
	index := slices.Concat([]byte{0, 2, 0, 13, 0, 0, 0, 0, 2, 1, 'a', 1, 'b'}, newRecord(0, 0), newRecord(1, 1), newRecord(0, 2))
	header := &Header{ID: ID{Number: 7}, DataBytes: 3, IndexBytes: len(index)}
	entries, err := header.DecodeIndex(index)
	require.NoError(t, err)
	require.Len(t, entries, 3)
	for offset, namespace := range []string{"a", "b", "a"} {
		require.Equal(t, IndexEntry{namespace, Reference{Round: header.ID, Offset: offset, Length: 1}}, entries[offset])
	}
	directory, err := header.DecodeIndexDirectory(index)
	require.NoError(t, err)
	first, end := directory.FindRecords("a")
	require.Equal(t, []int{0, 3}, []int{first, end})
}

// A reader of all records and a reader of one namespace's must never see different entries.
func TestRecordOutsideItsNamespaceIsInvalid(t *testing.T) {
	reference := Reference{Round: ID{Number: 7}, Length: 1}
	index := EncodeIndex(7, []IndexEntry{{"a", reference}, {"b", reference}}, 0)
	index[len(index)-IndexRecordBytes] = 0
	_, err := (&Header{ID: reference.Round, DataBytes: 1, IndexBytes: len(index)}).DecodeIndex(index)
	require.ErrorContains(t, err, "entry 1 of the index of round 7 is invalid")
}
