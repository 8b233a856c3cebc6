package reader_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

func TestSampleByNumberFollowsTheChainAndNotTheHighestTerm(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, round.ColumnCount)
		n.Mocks[0].IsVoteIntact.Store(true)
		first := n.ReleaseInTerm(round.ID{}, round.Term{Counter: 1})
		n.ReleaseInTerm(round.ID{}, round.Term{Counter: 2})
		n.ReleaseInTerm(first.ID, round.Term{Counter: 3})
		client, err := reader.Open(reader.Options{Network: n.File, PacketConn: readertest.OpenVirtualSocket(t)})
		require.NoError(t, err)
		defer client.Close()
		result, err := client.Sample(t.Context(), 1, 1)
		require.NoError(t, err)
		require.Equal(t, first.ID, result.Header.ID)
		require.False(t, result.HasEquivocation)
	})
}
