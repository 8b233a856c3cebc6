package headers_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

// countParentRequests returns how many members are asked for the parent of child within duration of its arrival.
func countParentRequests(network *protocoltest.Network, child *round.Header, duration time.Duration) (count int) {
	member := network.Members[0]
	member.Observe = func(step engine.Step) {
		for _, action := range step.Actions {
			send, _ := action.(core.Send)
			if request, isRequest := send.Message.(*wire.HeadersRequest); isRequest && request.FirstRound == child.Number-1 {
				count++
			}
		}
	}
	member.Inject(core.MessageReceived{Peer: network.FullNodes[0].ID, Message: &wire.HeaderPush{Header: child.Encode()}})
	network.Run(duration)
	return count
}

func TestSilentMemberDoesNotDelayARecentHeader(t *testing.T) {
	network := protocoltest.NewNetwork(t, 8, 1)
	network.Run(10 * time.Second)
	network.RunRounds(1, 0)
	protocoltest.SetPartition(1, network.Members[0])
	network.AppendRound(0)
	require.GreaterOrEqual(t, countParentRequests(network, network.AppendRound(0).Header, time.Second), 3)
}

func TestRecentParentIsSoughtWithoutBackoff(t *testing.T) {
	network := protocoltest.NewNetwork(t, 8, 1)
	network.Run(10 * time.Second)
	network.RunRounds(1, 0)
	child, err := network.BuildRound(round.ID{Number: 1, Hash: round.Hash{1}}, 0, engine.StartTime.Add(network.Now()))
	require.NoError(t, err)
	require.GreaterOrEqual(t, countParentRequests(network, child.Header, 4*time.Second), 15)
}
