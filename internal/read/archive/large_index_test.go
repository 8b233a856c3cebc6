package archive

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/network"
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
	f.addLargeRound(1300, func(index int) bool { return index%7 == 5 })
	f.flush()
	f.requireComplete(f.file, f.tip.Number)
	catalog, a := listing.NewCatalog(listing.ReaderSource{Reader: f.openReader(0)}, 0), f.openArchive(f.file)
	query := listing.Query{Namespace: "own", After: listing.Cursor{NextRound: 1}, Limit: 1}
	for listedCount := 0; listedCount < len(f.expected); query.Limit += 50 {
		expected, err := catalog.ReadPage(t.Context(), query)
		require.NoError(t, err)
		page, err := a.readPage(t.Context(), query)
		require.NoError(t, err)
		require.NotEmpty(t, page.Entries)
		require.Equal(t, expected.Entries[:len(page.Entries)], page.Entries, "invalid records shorten the archive's page")
		require.Equal(t, f.expected[listedCount], page.Entries[0].Reference)
		listedCount, query.After = listedCount+len(page.Entries), page.Next
	}
}

// countingScheme counts the verified cells.
type countingScheme struct {
	commitment.Scheme
	cellCount *atomic.Int64
}

func (s countingScheme) VerifyBatch(header *round.Header, chunks []round.Chunk) error {
	s.cellCount.Add(int64(len(chunks)))
	return s.Scheme.VerifyBatch(header, chunks)
}

// The entries of the rounds need several times the cache, and the readers take turns.
func TestReadersOfDifferentRoundsVerifyEachIndexOnce(t *testing.T) {
	t.Parallel()
	const roundCount, entryCount = 4, 3000
	f := newFixture(t)
	queries := make([]listing.Query, roundCount)
	for index := range queries {
		f.addLargeRound(entryCount, func(int) bool { return false })
		queries[index] = listing.Query{Namespace: "own", After: listing.Cursor{NextRound: f.tip.Number}, Limit: 300}
	}
	f.flush()
	a, err := Open(f.openStore(), func() *network.File { return f.file }, 1<<20)
	require.NoError(t, err)
	defer a.Close()
	var cellCount atomic.Int64
	a.codec.Scheme = countingScheme{a.codec.Scheme, &cellCount}
	for position := 0; position < entryCount; position += 300 {
		for index := range queries {
			page, err := a.readPage(t.Context(), queries[index])
			require.NoError(t, err)
			require.Len(t, page.Entries, 300)
			for number, entry := range page.Entries {
				require.Equal(t, f.expected[index*entryCount+position+number], entry.Reference)
			}
			require.NoError(t, a.checkEntry(t.Context(), page.Entries[299].Reference))
			queries[index].After = page.Next
		}
	}
	require.EqualValues(t, roundCount*len(certificate.ListIndexCells(f.tip)), cellCount.Swap(0))

	bundle, err := a.readBundle(t.Context(), f.expected[entryCount+1234])
	require.NoError(t, err)
	require.Less(t, cellCount.Load(), int64(5), "a certificate needs the cells of the directory and of one record")
	text, err := json.Marshal(bundle)
	require.NoError(t, err)
	_, err = certificate.VerifyBundle(f.file, text)
	require.NoError(t, err)
}

func TestRecordsThatChangeAfterTheirVerificationAreInvalid(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addLargeRound(2000, func(int) bool { return false })
	f.flush()
	a, last := f.openArchive(f.file), f.expected[1999]
	require.NoError(t, a.checkEntry(t.Context(), f.expected[0]))
	name, err := a.findNames(t.Context(), 1)
	require.NoError(t, err)
	block, err := a.blocks.readBlock(t.Context(), blockKey{name[0], 0})
	require.NoError(t, err)
	block[bytes.LastIndex(block, last.Digest[:8])]++
	require.ErrorIs(t, a.checkEntry(t.Context(), last), ErrInvalid)
}
