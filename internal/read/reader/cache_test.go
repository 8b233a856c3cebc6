package reader_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

// Overlapping ranges and evictions leave holes of every shape in the cache, including short ones across the end of a row.
func TestCachedReadsEqualThePublishedBytes(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := startNetwork(t, 128)
		reference, data := publishRandom(n, 77, maxRows*rowBytes-77)
		random := rand.New(rand.NewPCG(701, 0))
		for trial := range 12 {
			n.Withhold([]round.ColumnSet{{}, {}, round.NewColumnSet(0, 63)}[trial%3])
			cacheBytes := []int{8 << 20, 3 * rowBytes}[trial%2]
			r, err := reader.Open(reader.Options{Network: n.File, CacheBytes: cacheBytes, PacketConn: readertest.OpenVirtualSocket(t)})
			require.NoError(t, err)
			requireRange := func(start, end int) {
				var output bytes.Buffer
				require.NoError(t, r.FetchRange(t.Context(), reference, int64(start), int64(end-start), &output))
				require.True(t, bytes.Equal(data[start:end], output.Bytes()), "trial %d: bytes %d to %d differ", trial, start, end)
			}
			requireRange(0, 1) // The first range reads all cells.
			r.PurgeCachedCells()
			boundary := (1 + random.IntN(maxRows-1)) * rowBytes
			requireRange(0, boundary-random.IntN(rowBytes/2))
			requireRange(boundary+random.IntN(rowBytes/2), len(data))
			requireRange(0, len(data))
			for range 4 {
				start := random.IntN(len(data))
				requireRange(start, start+1+random.IntN(len(data)-start))
			}
			require.NoError(t, r.Close())
		}
	})
}
