package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node/daemon"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

// The publisher stores each round some tens of milliseconds before its release.
func TestStoredRoundIsNotServedBeforeItsReleaseTime(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		network := devnettest.Create(t, 1, 0)
		publisher, _ := network.StartNode(network.GetOptions(0))
		full, _ := network.StartNode(network.GetOptions(1))
		deadline, wasStoredEarly := time.Now().Add(devnettest.Timeout), false
		for id := (round.ID{Number: 1}); id.Number <= 4; time.Sleep(time.Millisecond) {
			require.True(t, time.Now().Before(deadline))
			if newest := publisher.Store.GetNewestHeader(); newest != nil && time.Now().Before(newest.ReleasedAt) {
				wasStoredEarly = true
			}
			for _, running := range []*daemon.Daemon{publisher, full} {
				_, headerError := running.ReadHeader(t.Context(), id)
				_, columnError := running.ReadColumn(t.Context(), id, 0)
				if servedAt := time.Now(); headerError == nil || columnError == nil {
					header, err := running.ReadHeader(t.Context(), id)
					require.NoError(t, err)
					require.False(t, servedAt.Before(header.ReleasedAt), "round %d", id.Number)
					id.Number++
				}
			}
		}
		require.True(t, wasStoredEarly, "no read fell between a round's commit and its release")
	})
}
