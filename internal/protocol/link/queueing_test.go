package link_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

func TestBackfillSlowsWhileTheRoutersQueueGrows(t *testing.T) {
	network := protocoltest.NewNetwork(t, 8, 1)
	network.PreloadAll(140, 48)
	member := network.StartMember(8)
	network.Run(10 * time.Second)
	// The household takes half of the link for a while.
	for _, rate := range []int64{25e6, 12e6, 25e6} {
		member.Host.Link.DownlinkBitsPerSecond = rate
		network.Run(4 * time.Second)
		before := member.Host.Counters.Downlink
		// The fetch window alone prevents an overflow, so the paced rate is checked too.
		var meanSpareRate int64
		for range 40 {
			network.Run(100 * time.Millisecond)
			meanSpareRate += member.Machine.Link.GetSpareDownlink() / 40
		}
		require.InEpsilon(t, rate, meanSpareRate, 0.15)
		after := member.Host.Counters.Downlink
		packetCount := (after.Bytes - before.Bytes) / 1280
		require.Less(t, 100*(after.DropCount-before.DropCount), packetCount, "the queue overflows at %d bit/s", rate)
		require.InEpsilon(t, rate, (after.Bytes-before.Bytes)*8/4, 0.15)
	}
}
