package overlay_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

// hubPause exceeds a poll's period and timeout together.
const hubPause = 600 * time.Millisecond

func (n *supervisedNetwork) pauseHubs(hubs []*engine.Node) {
	for _, hub := range hubs {
		hub.Host.SetPaused(true)
	}
	n.Run(hubPause)
	for _, hub := range hubs {
		hub.Host.SetPaused(false)
	}
}

// runRoundWithPauses pauses atRelease at the round's release, and atEnd a second before the next one.
func (n *supervisedNetwork) runRoundWithPauses(atRelease, atEnd []*engine.Node) {
	n.signer.Release(stripeCount)
	n.pauseHubs(atRelease)
	n.Run(protocoltest.Interval - time.Second - hubPause)
	n.pauseHubs(atEnd)
	n.Run(time.Second - hubPause)
}

func TestBusyHubsAreNotReportedButAFailedOneIs(t *testing.T) {
	network := startSupervisedMembers(t, 3)
	hubs := network.FullNodes
	network.runRoundWithPauses(hubs, nil)
	reports := protocoltest.CollectSent[*wire.OutageReport](network.Publisher)
	for range 3 {
		network.runRoundWithPauses(hubs, hubs[:1])
	}
	require.Zero(t, len(*reports))
	requireHubCount(t, network.Network, outageHubCount)

	network.runRoundWithFailure(hubs[0])
	requireHubCount(t, network.Network, outageHubCount-1)
}

func TestSlowMinorityOfHubsExtendsNoTimeout(t *testing.T) {
	network := startSupervisedMembers(t, 3)
	slow := network.FullNodes[:outageHubCount/2]
	network.runRoundWithPauses(slow, nil)
	require.False(t, network.Publisher.Machine.Peers.AreHubsBusy())
}

func TestComplaintsExcludeHubsOnlyOnceTheyAnswerPromptly(t *testing.T) {
	network := startSupervisedMembers(t, 3)
	network.runRoundWithPauses(network.FullNodes, nil)
	for _, filter := range network.filters[1:] {
		filter.isWithholding = true
	}
	roundCount := 0
	for ; network.Publisher.Machine.Peers.AreHubsBusy() && roundCount < 10; roundCount++ {
		requireHubCount(t, network.Network, outageHubCount)
		network.runRounds(1)
	}
	require.Greater(t, roundCount, 2)
	network.runRounds(2)
	requireHubCount(t, network.Network, 1)
}
