package confirmation_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

func TestSimultaneousRoundsDoNotOverloadASlowDownlink(t *testing.T) {
	network := protocoltest.NewNetwork(t, 64, 2, func(options *engine.Options) {
		options.Design = core.DesignPull
		options.Parameters.MaxRows, options.Parameters.StripeRows = 1, 1
	})
	options := engine.NewNodeOptions(24)
	options.Link.UplinkBitsPerSecond, options.Link.DownlinkBitsPerSecond = 5e5, 5e5
	member := network.AddNode(options)
	member.Start()
	network.Run(3 * warmUpTime)

	previousDropCount := member.Host.Counters.Downlink.DropCount
	var headers []*round.Header
	for range 3 {
		header, err := network.Release(1)
		require.NoError(t, err)
		headers = append(headers, header)
		network.Run(100 * time.Millisecond)
	}
	network.Run(protocoltest.Interval)
	for _, header := range headers {
		requireAccepted(t, header, []*engine.Node{member})
	}
	require.Less(t, int(member.Host.Counters.Downlink.DropCount-previousDropCount), 2200)
}
