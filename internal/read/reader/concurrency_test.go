package reader_test

import (
	"io"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

// Each fetch needs 61 columns, and a node bans a peer at 512 unfinished requests.
func TestConcurrentFetchesStayWithinTheServingLimits(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		nodes := devnettest.Create(t, 1, 1)
		nodes.StartAll()
		data, publication := nodes.Publish(120_000)
		reference, err := round.ParseReference(publication.Reference)
		require.NoError(t, err)
		file, err := network.Load(nodes.NetworkFile)
		require.NoError(t, err)
		r, err := reader.Open(reader.Options{Network: file, PacketConn: readertest.OpenVirtualSocket(t)})
		require.NoError(t, err)
		defer r.Close()
		var group sync.WaitGroup
		for range 128 {
			group.Go(func() { assert.NoError(t, r.Fetch(t.Context(), reference, io.Discard)) })
		}
		group.Wait()
		requireFetch(t, r, reference, data)
	})
}

func TestNewClientFetchesAndSamplesAtOnceThroughOneNode(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := startNetwork(t, 128)
		reference, data := publishRandom(n, 0, 1000)
		for range 5 {
			r := openReader(t, n, 0)
			var group sync.WaitGroup
			group.Go(func() {
				result, err := r.Sample(t.Context(), 1, 4)
				assert.NoError(t, err)
				assert.True(t, result.IsAvailable())
			})
			requireFetch(t, r, reference, data)
			group.Wait()
		}
	})
}

func TestBlockedConsumersDelayNoOtherFetchAndBufferLittle(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		const blockedCount, rowCount = 128, 120
		n := startNetwork(t, 128)
		reference, data := publishRandom(n, 0, rowCount*rowBytes)
		r := openReader(t, n, 0)
		startBlockedFetches(t, r, reference, blockedCount)
		requireFetch(t, r, reference, data)
		// They would buffer 788 rows with four rows each beyond the common limit of 288.
		assert.Less(t, n.ServedBytes.Load(), int64((600+rowCount)*round.RowBytes))
	})
}

func TestBlockedConsumersLeaveLargerPartsToAFastOne(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		const blockedCount, rowCount = 128, 96
		n := startNetwork(t, 128)
		reference, _ := publishRandom(n, 0, rowCount*rowBytes)
		r := openReader(t, n, 0)
		startBlockedFetches(t, r, reference, blockedCount)
		writeCount := 0
		require.NoError(t, r.Fetch(t.Context(), reference, writerFunc(func(data []byte) (int, error) {
			writeCount++
			return len(data), nil
		})))
		require.Less(t, writeCount, rowCount/2, "each part costs a round trip")
	})
}

// startBlockedFetches returns once each fetch is in its first write, which blocks until the test ends.
func startBlockedFetches(t *testing.T, r *reader.Reader, reference round.Reference, blockedCount int) {
	unblocked := make(chan struct{})
	var blocked, finished sync.WaitGroup
	blocked.Add(blockedCount)
	for range blockedCount {
		markBlocked := sync.OnceFunc(blocked.Done)
		finished.Go(func() {
			defer markBlocked() // A fetch that fails before its first write must fail the test, not block it.
			assert.ErrorIs(t, r.Fetch(t.Context(), reference, writerFunc(func([]byte) (int, error) {
				markBlocked()
				<-unblocked
				return 0, io.ErrClosedPipe
			})), io.ErrClosedPipe)
		})
	}
	blocked.Wait()
	t.Cleanup(func() {
		close(unblocked)
		finished.Wait()
	})
}
