package generator_test

import (
	"context"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/generator"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

// The chain has seven summaries and the rounds for an eighth, so the publisher writes that and then merges them.
func TestPublisherContinuesGeneratedIndex(t *testing.T) {
	started := createNetwork(t, generator.Options{RoundCount: 256, DataPeriod: 1, RowCount: 1, SparsePeriod: 100})
	stops := started.StartAll()
	file, err := network.Load(started.NetworkFile)
	require.NoError(t, err)
	source, err := reader.Open(reader.Options{Network: file})
	require.NoError(t, err)
	defer source.Close()
	devnettest.WaitUntil(t, "the summaries are merged", func() bool {
		committed, err := source.ReadCheckpoint(t.Context())
		return err == nil && len(committed.Index) == 1 && committed.Index[0].Last == 256
	})
	stops[0]() // Lists need no publisher.
	for namespace, expectedCount := range map[string]int{generator.BusyNamespace: 256, generator.SparseNamespace: 3} {
		expected, err := generator.ListPublished(filepath.Dir(started.NetworkFile), namespace)
		require.NoError(t, err)
		require.Len(t, expected, expectedCount)
		counter := &payloadCounter{ReaderSource: listing.ReaderSource{Reader: source}}
		page, err := listing.NewCatalog(counter, 0).ReadPage(t.Context(), listing.Query{Namespace: namespace, Limit: 1000})
		require.NoError(t, err)
		require.Len(t, page.Entries, expectedCount)
		for index, entry := range page.Entries {
			require.Equal(t, expected[index], entry.Reference)
		}
		require.EqualValues(t, expectedCount+min(expectedCount, 8)+1, counter.count.Load(), "one read for each index and each summary above it")
	}
}

// payloadCounter counts the reads of a list.
type payloadCounter struct {
	listing.ReaderSource
	count atomic.Int64
}

func (c *payloadCounter) ReadPayload(ctx context.Context, header *round.Header, extent round.Extent) ([]byte, error) {
	c.count.Add(1)
	return c.ReaderSource.ReadPayload(ctx, header, extent)
}
