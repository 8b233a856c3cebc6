package reader_test

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
)

func TestRequestWaitsForAPendingDialWhileOtherDialsUseTheCapacity(t *testing.T) {
	runSynctest(t, func(t *testing.T) {
		sockets := &memoryNetwork{}
		n := readertest.StartNetworkWithSockets(t, func() net.PacketConn {
			if sockets.lastPort == 0 {
				return delayedSocket{sockets.openSocket(), time.Now().Add(2 * time.Second)}
			}
			return sockets.openSocket()
		}, settings, slices.Repeat([]int{8}, 48)...)
		slowNode := n.Mocks[0].Record
		r, err := reader.Open(reader.Options{Network: n.File, PacketConn: sockets.openSocket()})
		require.NoError(t, err)
		defer r.Close()

		// The dial outlasts this request.
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = r.ReadHeadersFrom(ctx, slowNode, 0, 1)
		require.ErrorContains(t, err, "cannot connect")

		var requests sync.WaitGroup
		defer requests.Wait()
		for _, node := range n.Mocks[1:] {
			requests.Go(func() { _, _ = r.ReadHeadersFrom(t.Context(), node.Record, 0, 1) }) // Only their dials matter.
		}
		synctest.Wait()
		_, err = r.ReadHeadersFrom(t.Context(), slowNode, 0, 1)
		require.NoError(t, err)
	})
}
