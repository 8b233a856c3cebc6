package link_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

func TestRefusedConnectionsLowerTheDownlinkWhileTheyArrive(t *testing.T) {
	network := protocoltest.NewNetwork(t, 4, 1)
	member := network.Members[0]
	network.Run(5 * time.Second)
	link := member.Machine.Link
	capacity := link.GetDownlink()
	refuseConnections := func(bitsPerSecond int64) {
		for range 300 {
			member.Inject(core.ConnectionRefused{ReceivedBytes: int(bitsPerSecond / 80)})
			network.Run(100 * time.Millisecond)
		}
	}
	refuseConnections(capacity / 4)
	require.InEpsilon(t, capacity*11/16, link.GetDownlink(), 0.05)
	require.Less(t, link.GetAdvertisedDownlink(), capacity*4/5)
	refuseConnections(2 * capacity)
	require.Equal(t, capacity/2, link.GetDownlink())
	network.Run(time.Minute)
	require.Equal(t, capacity, link.GetDownlink())
	require.Greater(t, link.GetAdvertisedDownlink(), capacity*4/5)
}
