package backfill_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

// A publisher that resumes releases the round that it had signed, and the next one at once.
func TestJoinerSamplesBothRoundsOfADelayedRelease(t *testing.T) {
	network := protocoltest.NewNetwork(t, 8, 1)
	network.PreloadAll(4, 1)
	network.Run(5 * time.Second)
	joiner := network.StartMember(8)
	protocoltest.SetPartition(1, joiner)
	for range 2 {
		network.Run(500 * time.Millisecond)
		_, err := network.Release(1)
		require.NoError(t, err)
	}
	network.Run(time.Second)
	protocoltest.SetPartition(0, joiner)
	network.Run(2 * protocoltest.Interval)
	for _, header := range network.Headers[4:] {
		require.True(t, joiner.HasAccepted(header.ID), "round %d", header.Number)
	}
}
