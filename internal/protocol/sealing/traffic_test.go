package sealing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

// releaseEmptyRounds releases count rounds without rows, one in each period.
func (n testNetwork) releaseEmptyRounds(count int, period time.Duration) (headers []*round.Header) {
	for range count {
		headers = append(headers, n.publisher.Release(0))
		n.Run(period)
	}
	return headers
}

func TestTrafficOfAnOutageDoesNotGrowWithItsRounds(t *testing.T) {
	const roundCount, period = 48, time.Second
	n := startNetwork(t, 24, 1)
	member, hub := n.Members[0], n.FullNodes[0]
	protocoltest.KillAll(n.Members[6:]...)
	headers := n.releaseEmptyRounds(12, period)
	requests := protocoltest.CollectSent[*wire.AttestationRequest](n.Publisher, hub)
	polls, publisherPolls := protocoltest.CollectSent[*wire.SealRequest](member), protocoltest.CollectSent[*wire.SealRequest](member, n.Publisher)
	headers = append(headers, n.releaseEmptyRounds(roundCount, period)...)

	retryCount := int(roundCount * period / (protocoltest.Interval / 4))
	t.Run("attestation requests", func(t *testing.T) {
		require.InDelta(t, retryCount, len(*requests), 1)
		for _, message := range *requests {
			request, err := seal.DecodeRequest(message.Request)
			require.NoError(t, err)
			require.Len(t, request.Rounds, 2)
		}
	})
	t.Run("seal polls", func(t *testing.T) {
		require.InDelta(t, retryCount, len(*polls), 1)
		require.LessOrEqual(t, len(*publisherPolls), len(*polls)/4)
	})
	t.Run("read jobs", func(t *testing.T) {
		hub.Observe = func(step engine.Step) {
			if received, _ := step.Event.(core.MessageReceived); received.Message == (*polls)[0] {
				require.Empty(t, step.Actions)
			}
		}
		hub.Inject(core.MessageReceived{Peer: member.ID, Message: (*polls)[0]})
		n.Run(time.Second)
	})
	for _, node := range n.Members[6:] {
		node.Start()
	}
	deadline := n.Now() + 2*protocoltest.Interval
	for _, header := range headers {
		n.waitForAcceptance(deadline-n.Now(), header, n.Nodes...)
	}
}

func TestBacklogIsSealedAmongStarvedMembers(t *testing.T) {
	n := startNetwork(t, 24, 1)
	protocoltest.KillAll(n.Members[6:]...)
	headers := n.releaseEmptyRounds(8*seal.MaxRequestRounds, 20*time.Millisecond)
	for _, node := range n.Members[6:] {
		protocoltest.SetSocketLag(node, new(150*time.Millisecond))
		node.Start()
	}
	deadline := n.Now() + 3*protocoltest.Interval
	for _, header := range headers {
		n.waitForAcceptance(deadline-n.Now(), header, n.Nodes...)
	}
}
