package api_test

import (
	"context"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
)

func TestUnsentBodiesDoNotBlockTheProbes(t *testing.T) {
	t.Parallel()
	network := devnettest.Create(t, 0, 1)
	network.StartNode(network.GetOptions(1))
	member := network.Nodes[1]
	for range httpserver.MaxConnectionCount + 100 { // More than the connection limit.
		conn, err := net.Dial("tcp", strings.TrimPrefix(member.APIURL, "http://"))
		require.NoError(t, err)
		defer conn.Close()
		_, err = io.WriteString(conn, "POST /v1/data HTTP/1.1\r\nHost: localhost\r\nContent-Length: 100\r\n\r\n")
		require.NoError(t, err)
	}
	devnettest.WaitUntil(t, "/healthz answers", func() bool { return member.GetClient().GetJSON(t.Context(), "/healthz", new(any)) == nil })
}

func TestReadsThatWaitForPeersDoNotBlockTheProbes(t *testing.T) {
	t.Parallel()
	network := devnettest.Create(t, 0, 1)
	network.StartNode(network.GetOptions(1))
	client := network.Nodes[1].GetClient()
	reference := round.Reference{Round: round.ID{Number: 1, Hash: round.Hash{1}}, Length: 1}
	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	var refusedCount atomic.Int64
	for range 1100 {
		readers.Go(func() {
			if err := client.Call(ctx, "GET", "/v1/data/"+reference.String(), nil, new(any)); strings.HasPrefix(err.Error(), "too_many_reads") {
				refusedCount.Add(1)
			}
		})
	}
	devnettest.WaitUntil(t, "reads are refused", func() bool { return refusedCount.Load() > 100 })
	require.NoError(t, client.GetJSON(t.Context(), "/healthz", new(any)))
}
