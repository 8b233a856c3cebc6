package link_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

// P748: a probe's burst overflows a short queue, and so does each retransmission unless the losses reduce the window.
func TestLinkProbesCauseNoRetransmissionStormBehindShortQueues(t *testing.T) {
	const packetBytes = 1400
	network := protocoltest.NewNetwork(t, 8, 1)
	for _, member := range network.Members {
		member.Host.Link.QueueDelay = 16 * time.Millisecond
		setRates(member, core.LinkRates{Uplink: 25e6, Downlink: 25e6})
	}
	network.Run(30 * time.Second)
	var dropCount, passedBytes int64
	for _, member := range network.Members {
		counters := member.Host.Counters
		dropCount += counters.Uplink.DropCount + counters.Downlink.DropCount
		passedBytes += counters.Uplink.Bytes + counters.Downlink.Bytes
	}
	require.Less(t, dropCount, passedBytes/packetBytes/3)
}
