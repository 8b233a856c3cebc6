package confirmation_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

func TestEarlierCustodyPrecedesSamplesOnASlowDownlink(t *testing.T) {
	network := protocoltest.NewNetwork(t, 32, 2, func(options *engine.Options) {
		options.Design = core.DesignPull
		options.Parameters.MaxRows, options.Parameters.StripeRows = 6, 1
	})
	options := engine.NewNodeOptions(24)
	options.Link.DownlinkBitsPerSecond = 75e4
	member := network.AddNode(options)
	member.Start()
	network.Run(3 * warmUpTime)

	// earlySampleCount is sampleCount at the last custody chunk of round 1.
	sampleCount, earlySampleCount := 0, 0
	member.Observe = func(step engine.Step) {
		received, _ := step.Event.(core.MessageReceived)
		if chunk, isChunk := received.Message.(*wire.Chunk); isChunk {
			switch isCustody := member.Machine.GetCustodyColumns(1).Has(int(chunk.Column)); {
			case chunk.Round == 1 && isCustody:
				earlySampleCount = sampleCount
			case chunk.Round == 2 && !isCustody:
				sampleCount++
			}
		}
	}
	var headers []*round.Header
	for range 2 {
		header, err := network.Release(6)
		require.NoError(t, err)
		headers = append(headers, header)
		network.Run(time.Second)
	}
	network.Run(2 * protocoltest.Interval)
	for _, header := range headers {
		requireAccepted(t, header, []*engine.Node{member})
	}
	require.Zero(t, earlySampleCount)
}
