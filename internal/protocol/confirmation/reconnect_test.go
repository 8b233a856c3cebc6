package confirmation_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

func TestChunksPushedToADeadConnectionAreSentAgainOnRequest(t *testing.T) {
	network := protocoltest.NewNetwork(t, 4, 0)
	network.Run(warmUpTime)
	member := network.Members[0]
	member.Kill()
	header, err := network.Release(48)
	require.NoError(t, err)
	network.Run(300 * time.Millisecond)
	backfilledCount := 0
	member.Observe = func(step engine.Step) {
		if received, ok := step.Event.(core.MessageReceived); ok {
			if chunk, isChunk := received.Message.(*wire.Chunk); isChunk && chunk.RequestId != 0 {
				backfilledCount++
			}
		}
	}
	member.Start()
	require.True(t, network.RunUntil(protocoltest.Interval, func() bool { return member.HasAccepted(header.ID) }))
	require.Zero(t, backfilledCount, "the live round stalled")
}
