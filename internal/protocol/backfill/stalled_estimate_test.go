package backfill_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// The member lacks the columns of the newest round, and restarts while all other nodes are down.
func TestBackfillWithoutAPeerEstimatesNoImmediateEnd(t *testing.T) {
	const stallDuration = 2 * time.Minute
	network := protocoltest.NewNetwork(t, 8, 1)
	network.PreloadAll(5, 1)
	network.Run(3 * time.Second)
	member := network.Members[0]
	protocoltest.KillAll(network.Nodes...)
	require.NoError(t, member.Store.Commit(store.Batch{Header: network.AppendRound(1).Header}))
	member.Start()
	network.Run(stallDuration)
	status := member.Machine.Backfill.GetStatus()
	require.Positive(t, status.MissingBytes)
	require.Zero(t, status.DownloadedBytes)
	require.False(t, status.RemainingTime > 0 && status.RemainingTime < stallDuration,
		"RemainingTime is %s after %s without progress", status.RemainingTime, stallDuration)
}
