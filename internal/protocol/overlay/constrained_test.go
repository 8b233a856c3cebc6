package overlay_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

func TestConstrainedMemberKeepsFewPeersAndSurvivesItsHub(t *testing.T) {
	network := protocoltest.NewNetwork(t, 64, 1)
	network.Run(time.Millisecond)
	member := network.Members[len(network.Members)-1]
	member.Kill()
	member.Link.UplinkBitsPerSecond, member.Host.Link.UplinkBitsPerSecond = 300e3, 300e3
	member.Leave()
	member.Start()
	network.Run(time.Minute)
	network.RunRounds(1, 6)
	require.True(t, network.HasCustody(member))
	require.Less(t, len(member.Machine.Peers.List()), len(network.Members)/2)
	require.Greater(t, len(network.Members[0].Machine.Peers.List()), 50)

	network.FullNodes[0].Kill()
	network.RunRounds(1, 6)
	require.True(t, network.HasCustody(member))
}
