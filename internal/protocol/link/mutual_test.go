package link_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

func TestTwoFastNodesThatMeasureEachOtherStayConnected(t *testing.T) {
	network := protocoltest.NewNetwork(t, 0, 1)
	disconnectionCount, requestCount := 0, 0
	network.Publisher.Observe = func(step engine.Step) {
		if _, isDisconnected := step.Event.(core.PeerDisconnected); isDisconnected {
			disconnectionCount++
		}
		for _, action := range step.Actions {
			send, _ := action.(core.Send)
			if segment, isProbe := send.Message.(*wire.Probe); isProbe && segment.IsLast && !segment.IsRequested && len(segment.Zeros) > wire.MaxProbeSegmentBytes/2 {
				requestCount++
				network.Publisher.Inject(core.MessageReceived{Peer: send.Peer, Message: &wire.ProbeRequest{
					ProbeId: 1, SegmentCount: wire.MaxProbeSegmentCount, SegmentBytes: wire.MaxProbeSegmentBytes,
				}})
			}
		}
	}
	network.Run(20 * time.Second)
	require.Positive(t, requestCount)
	require.Zero(t, disconnectionCount)
}
