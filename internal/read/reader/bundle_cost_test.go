package reader_test

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

// releaseIndexedRound releases a certified round of 8,000 entries of zeros. describeEntry returns
// the namespace and the length of each. reorder, if not nil, changes the order of the records.
func releaseIndexedRound(n *readertest.Network, describeEntry func(index int) (string, int), reorder func([]round.IndexEntry)) (*round.Header, []round.IndexEntry) {
	entries, dataBytes := make([]round.IndexEntry, 8000), 0
	for index := range entries {
		namespace, length := describeEntry(index)
		reference := round.Reference{Round: round.ID{Number: 1}, Offset: dataBytes, Length: int64(length), Digest: sha256.Sum256(make([]byte, length))}
		entries[index], dataBytes = round.IndexEntry{Namespace: namespace, Reference: reference}, dataBytes+length
	}
	if reorder != nil {
		reorder(entries)
	}
	encodedIndex := round.EncodeIndex(1, entries, 0)
	fields := round.HeaderFields{Term: n.GetFirstTerm(), DataBytes: dataBytes, IndexBytes: len(encodedIndex)}
	header := n.ReleaseFields(fields, append(make([]byte, dataBytes), encodedIndex...))
	n.StoreCertificate(header)
	for index := range entries {
		entries[index].Reference.Round = header.ID
	}
	return header, entries
}

func describeUniformEntry(int) (string, int) { return "own", 1 }

func TestBundleReadsOnlyTheIndexCellsThatItNeeds(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := startNetwork(t, round.ColumnCount)
		header, entries := releaseIndexedRound(n, describeUniformEntry, nil)
		_, err := openReader(t, n, 0).ReadBundle(t.Context(), entries[len(entries)/2].Reference)
		require.NoError(t, err)
		require.Less(t, int(n.ServedBytes.Load()), header.IndexBytes/4, "served bytes for one record of an index of %d bytes", header.IndexBytes)
	})
}

func TestConcurrentBundlesAreValidAndShareTheirCells(t *testing.T) {
	t.Parallel()
	var random *rand.Rand
	for name, describeEntry := range map[string]func(int) (string, int){
		"interleaved namespaces": func(index int) (string, int) { return fmt.Sprintf("%060d", index%200), 1 + index%7 },
		"consecutive namespaces": func(index int) (string, int) { return fmt.Sprint(index / 1500), 1 + index/500 },
		"skewed lengths":         func(int) (string, int) { return "own", 1 + random.IntN(1+random.IntN(200)/199*10_000) },
	} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				random = rand.New(rand.NewPCG(1, 0)) // The order of the cases must not change their data.
				n := startNetwork(t, round.ColumnCount)
				header, entries := releaseIndexedRound(n, describeEntry, nil)
				r := openReader(t, n, 0)
				var requests sync.WaitGroup
				for _, index := range append(random.Perm(len(entries))[:30], 0, len(entries)-1) {
					requests.Go(func() { checkBundle(t, n, r, entries[index]) })
				}
				requests.Wait()
				require.Less(t, int(n.ServedBytes.Load()), header.IndexBytes*12/10, "the index with its proofs has 1.15 times its bytes")
			})
		})
	}
}

func checkBundle(t *testing.T, n *readertest.Network, r *reader.Reader, expected round.IndexEntry) {
	bundle, err := r.ReadBundle(t.Context(), expected.Reference)
	if !assert.NoError(t, err) {
		return
	}
	text, _ := json.Marshal(bundle) // VerifyBundle refuses an empty text.
	if verified, err := certificate.VerifyBundle(n.File, text); assert.NoError(t, err) {
		assert.Equal(t, expected, round.IndexEntry{Namespace: verified.Namespace, Reference: verified.Reference})
	}
}

func TestOnlyAllRecordsMakeAReferenceUnknown(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := startNetwork(t, round.ColumnCount)
		_, entries := releaseIndexedRound(n, describeUniformEntry, func(entries []round.IndexEntry) {
			rand.New(rand.NewPCG(1, 0)).Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
		})
		r := openReader(t, n, 0)
		checkBundle(t, n, r, entries[1234])
		absent := entries[1234].Reference
		absent.Digest[0]++
		_, err := r.ReadBundle(t.Context(), absent)
		require.ErrorIs(t, err, reader.ErrUnknown)
		require.ErrorIs(t, err, certificate.ErrNotIndexed)
	})
}

func TestBundleRebuildsIndexCellsAndKeepsNoFailure(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := startNetwork(t, round.ColumnCount)
		_, entries := releaseIndexedRound(n, describeUniformEntry, nil)
		r := openReader(t, n, 5*time.Second)
		n.Withhold(round.AllColumns())
		_, err := r.ReadBundle(t.Context(), entries[5000].Reference)
		require.ErrorIs(t, err, reader.ErrUnavailable)
		n.Withhold(round.DataColumns())
		checkBundle(t, n, r, entries[5000])
	})
}
