package rebuild_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

func TestRequestsForUnknownRoundsDoNotThrottleRebuilding(t *testing.T) {
	network := protocoltest.NewNetwork(t, 8, 1)
	network.PreloadAll(1, 1)
	network.Run(10 * time.Second)
	server, requester, header := network.Members[0], network.Members[1], network.Headers[0]
	var status wire.ColumnStatus
	server.Observe = func(step engine.Step) {
		for _, action := range step.Actions {
			sent, _ := action.(core.Send)
			if result, isResult := sent.Message.(*wire.ColumnResult); isResult && result.RequestId == header.Number {
				status = result.Status
			}
		}
	}
	for number := header.Number + 20; number >= header.Number; number-- {
		server.Inject(core.MessageReceived{Peer: requester.ID, Message: &wire.StripeRequest{
			RequestId: number, Round: number, HeaderHash: header.Hash[:], Columns: requester.Record.Columns.Encode(),
		}})
		network.Run(50 * time.Millisecond)
	}
	network.Run(5 * time.Second)
	require.Equal(t, wire.ColumnStatus_COLUMN_STATUS_SERVED, status)
}
