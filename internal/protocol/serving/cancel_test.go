package serving_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/protocol/serving"
)

// Each page of a list cancels the headers that it has requested ahead.
func TestCanceledHeadersRequestsCauseNoBan(t *testing.T) {
	network := protocoltest.NewNetwork(t, 1, 0)
	network.PreloadAll(64, 48)
	client := network.ConnectClients(network.Members[0], 1)[0]
	for requestID := range uint64(4 * serving.MaxRequestsPerPeer) {
		client.Send(&wire.HeadersRequest{RequestId: requestID + 1, FirstRound: 1, RoundCount: 64})
		client.Send(&wire.ColumnsCancel{RequestId: requestID + 1})
	}
	network.Run(5 * time.Second)
	require.False(t, client.IsDisconnected)
}
