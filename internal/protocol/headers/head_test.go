package headers_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// waitForHeader reports whether nodeCount nodes know header within timeout.
func waitForHeader(network *protocoltest.Network, header *round.Header, nodeCount int, timeout time.Duration) bool {
	return network.RunUntil(timeout, func() bool {
		lacksHeader := func(node *engine.Node) bool {
			return node.Machine == nil || header.IsNewerThan(node.Machine.NewestHeader)
		}
		return len(slices.DeleteFunc(slices.Clone(network.Nodes), lacksHeader)) >= nodeCount
	})
}

// newSilentNetwork returns a network whose publisher is down, and its last round, which no node has.
func newSilentNetwork(t *testing.T) (*protocoltest.Network, engine.Round) {
	t.Helper()
	network := protocoltest.NewNetwork(t, 48, 1)
	network.Run(10 * time.Second)
	network.RunRounds(1, 1)
	network.Publisher.Shutdown()
	missed := network.AppendRound(1)
	network.Run(protocoltest.Interval + time.Second)
	return network, missed
}

func TestHeaderThatOnlyThePublisherHasReachesAllMembers(t *testing.T) {
	network, missed := newSilentNetwork(t)
	network.StoreColumns(missed, round.AllColumns(), network.Publisher)
	network.Publisher.Start()
	require.True(t, waitForHeader(network, missed.Header, len(network.Nodes), protocoltest.Interval/2))
}

func TestHeaderThatOneComparisonFindsSpreadsWithoutFurtherPeriods(t *testing.T) {
	network, missed := newSilentNetwork(t)
	observeHeader := func(e *fetch.Engine) { e.GetContext().ObserveHeader(missed.Header) }
	network.Members[0].Inject(fetch.Call{Function: observeHeader})
	require.True(t, waitForHeader(network, missed.Header, 2, protocoltest.Interval/2))
	require.True(t, waitForHeader(network, missed.Header, 46, time.Second))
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

func TestStoreChangeRevealsTheNewestHeaderUnlessItAwaitsItsRelease(t *testing.T) {
	network := protocoltest.NewNetwork(t, 4, 1)
	terms := protocoltest.CollectNotices[core.TermStarted](network.Publisher)
	network.Run(5 * time.Second)
	network.RunRounds(1, 1)
	require.NotEmpty(t, *terms)
	stored := network.AppendRound(1)
	for _, node := range []*engine.Node{network.Publisher, network.Members[0]} {
		network.StoreColumns(stored, round.AllColumns(), node)
		node.Inject(core.StoreChanged{Rounds: store.Range{First: 2, Last: 2}})
		require.Equal(t, node != network.Publisher, waitForHeader(network, stored.Header, 1, time.Second))
	}
}
