package reader_test

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

func TestBundleReadsOnlyTheIndexCellsThatItNeeds(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := startNetwork(t, round.ColumnCount)
		entries := make([]round.IndexEntry, 8000)
		for index := range entries {
			reference := round.Reference{Round: round.ID{Number: 1}, Offset: index, Length: 1, Digest: sha256.Sum256([]byte{0})}
			entries[index] = round.IndexEntry{Namespace: "own", Reference: reference}
		}
		encodedIndex := round.EncodeIndex(1, entries, 0)
		fields := round.HeaderFields{Term: n.GetFirstTerm(), DataBytes: len(entries), IndexBytes: len(encodedIndex)}
		header := n.ReleaseFields(fields, append(make([]byte, len(entries)), encodedIndex...))
		n.StoreCertificate(header)
		reference := entries[len(entries)/2].Reference
		reference.Round = header.ID

		_, err := openReader(t, n, 0).ReadBundle(t.Context(), reference)
		require.NoError(t, err)
		knownbug.ExpectFailure(t, "P706", func(t testing.TB) {
			require.Less(t, int(n.ServedBytes.Load()), len(encodedIndex)/4, "served bytes for one record of an index of %d bytes", len(encodedIndex))
		})
	})
}
