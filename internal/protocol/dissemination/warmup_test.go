package dissemination_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

func TestPaddingDoesNotFillAHubsUplink(t *testing.T) {
	const (
		uplinkBitsPerSecond = 100e6
		period              = 200 * time.Millisecond
	)
	network := protocoltest.NewNetwork(t, 24, 0)
	options := engine.NewNodeOptions(round.ColumnCount)
	options.Link.UplinkBitsPerSecond = uplinkBitsPerSecond
	hub := network.AddNode(options)
	hub.Start()
	bytesByPeriod := map[time.Duration]int{}
	hub.Observe = func(step engine.Step) {
		for _, action := range step.Actions {
			if send, ok := action.(core.Send); ok {
				if padding, ok := send.Message.(*wire.Padding); ok {
					bytesByPeriod[step.Now.Truncate(period)] += len(padding.Zeros)
				}
			}
		}
	}
	network.Run(settleTime)
	require.NotEmpty(t, bytesByPeriod)
	for start, bytes := range bytesByPeriod {
		require.Less(t, upload.GetTransferTime(bytes, uplinkBitsPerSecond), period*9/10, "period from %v", start)
	}
}
