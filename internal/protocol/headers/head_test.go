package headers_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

func countNodesWithHeader(network *protocoltest.Network, header *round.Header) (count int) {
	for _, node := range network.Nodes {
		if !header.IsNewerThan(node.Machine.NewestHeader) {
			count++
		}
	}
	return count
}

// releaseWhileCutOff returns a network whose publisher alone has the newest round, and only on disk.
func releaseWhileCutOff(t *testing.T, memberCount int) (*protocoltest.Network, *round.Header) {
	t.Helper()
	network := protocoltest.NewNetwork(t, memberCount, 1)
	network.Run(10 * time.Second)
	network.RunRounds(1, 1)
	network.Publisher.Shutdown()
	missed := network.AppendRound(1)
	network.StoreColumns(missed, round.AllColumns(), network.Publisher)
	network.Run(2 * protocoltest.Interval)
	network.Publisher.Start()
	network.Run(time.Millisecond)
	return network, missed.Header
}

func TestHeaderThatOnlyThePublisherHasReachesAllMembersAtOnce(t *testing.T) {
	network, missed := releaseWhileCutOff(t, 48)
	hasSpreadTo := func(count int) func() bool {
		return func() bool { return countNodesWithHeader(network, missed) >= count }
	}
	require.True(t, network.RunUntil(protocoltest.Interval/2, hasSpreadTo(2)), "no member got the header")
	require.True(t, network.RunUntil(2*time.Second, hasSpreadTo(45)), "the header spreads only periodically")
	require.True(t, network.RunUntil(protocoltest.Interval/2, hasSpreadTo(len(network.Nodes))))
}

func TestNewConnectionComparesHeads(t *testing.T) {
	network := protocoltest.NewNetwork(t, 4, 1)
	network.Run(5 * time.Second)
	network.RunRounds(1, 1)
	current, restarted := network.Members[0], network.Members[1]
	restarted.Shutdown()
	network.Run(time.Second)
	var sent []round.Number
	current.Observe = func(step engine.Step) {
		if _, isConnection := step.Event.(core.PeerConnected); isConnection {
			for _, head := range listSentHeads(step, restarted) {
				sent = append(sent, head.Round)
			}
		}
	}
	restarted.Start()
	network.Run(5 * time.Second)
	require.Equal(t, []round.Number{1}, sent)
}

func TestHealthyMemberSendsAboutOneHeadPerInterval(t *testing.T) {
	const roundCount = 10
	network := protocoltest.NewNetwork(t, 16, 1)
	network.Run(5 * time.Second)
	network.RunRounds(2, 1)
	sentCount := 0
	network.Members[0].Observe = func(step engine.Step) {
		for _, node := range network.Nodes {
			sentCount += len(listSentHeads(step, node))
		}
	}
	network.RunRounds(roundCount, 1)
	require.InDelta(t, roundCount, sentCount, 3)
}

func listSentHeads(step engine.Step, receiver *engine.Node) (heads []*wire.ChainHead) {
	for _, action := range step.Actions {
		sent, _ := action.(core.Send)
		if head, isHead := sent.Message.(*wire.ChainHead); isHead && sent.Peer == receiver.ID {
			heads = append(heads, head)
		}
	}
	return heads
}
