package backfill_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

func TestRoundsAfterAFirstStartWithoutCatchUpAreSampled(t *testing.T) {
	const oldRoundCount = 4
	network := protocoltest.NewNetwork(t, 8, 1)
	network.PreloadAll(oldRoundCount, 1)
	joiner := network.StartMember(8)
	protocoltest.SetPartition(1, joiner)
	network.Run(time.Second)
	joiner.Shutdown()
	network.RunRounds(4, 1)
	protocoltest.SetPartition(0, joiner)
	joiner.Start()
	network.Run(2 * protocoltest.Interval)
	for _, header := range network.Headers[oldRoundCount:] {
		require.True(t, joiner.HasAccepted(header.ID), "round %d", header.Number)
	}
	require.False(t, joiner.HasAccepted(network.Headers[0].ID))
}
