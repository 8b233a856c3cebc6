package archive

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
)

// addLargeRound commits a round with entryCount entries "a" of the namespace "own". Those for which isInvalid is true get invalid records.
func (f *fixture) addLargeRound(entryCount int, isInvalid func(index int) bool) {
	var valid []round.Reference
	entries, payload := make([]round.IndexEntry, entryCount), make([]byte, entryCount)
	for index := range entries {
		reference := round.Reference{Round: round.ID{Number: f.getTipID().Number + 1}, Offset: index, Length: 1, Digest: sha256.Sum256([]byte("a"))}
		if isInvalid(index) {
			reference.Offset = 1 << 31
		} else {
			valid = append(valid, reference)
		}
		entries[index], payload[index] = round.IndexEntry{Namespace: "own", Reference: reference}, 'a'
	}
	f.release(payload, entries)
	f.commitTip()
	for index := range valid {
		valid[index].Round = f.tip.ID
		f.data[valid[index]] = "a"
	}
	f.expected = append(f.expected, valid...)
}

func TestNetworkAndArchiveAgreeOnCursorsAmongInvalidRecords(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addLargeRound(5, func(index int) bool { return index%2 == 0 })
	f.addLargeRound(300, func(index int) bool { return index%7 == 5 })
	f.flush()
	f.requireComplete(f.file, f.tip.Number)
	catalog, a := listing.NewCatalog(listing.ReaderSource{Reader: f.openReader(0)}, 0), f.openArchive(f.file)
	query := listing.Query{Namespace: "own", After: listing.Cursor{NextRound: 1}, Limit: 1}
	for listedCount := 0; listedCount < len(f.expected); query.Limit += 20 {
		expected, err := catalog.ReadPage(t.Context(), query)
		require.NoError(t, err)
		page, err := a.readPage(t.Context(), query)
		require.NoError(t, err)
		require.Equal(t, expected.Entries, page.Entries)
		require.Equal(t, f.expected[listedCount], page.Entries[0].Reference)
		listedCount, query.After = listedCount+len(page.Entries), page.Next
	}
}
