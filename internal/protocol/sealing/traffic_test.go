package sealing_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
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

func TestSealIsNotReturnedToItsSender(t *testing.T) {
	n := startNetwork(t, 24, 1)
	member := n.Members[0]
	header := n.releaseInPartition(member)
	sent := protocoltest.CollectSent[*wire.Seals](member, n.Publisher)
	signed := seal.Sign(n.GetParameters(), n.Publisher.Machine.Config.PublisherPrivateKey, header.ID, false)
	member.Inject(core.MessageReceived{Peer: n.Publisher.ID, Message: &wire.Seals{Seals: signed[:]}})
	require.True(t, n.RunUntil(time.Second, func() bool {
		_, err := member.Store.ReadSeal(header.ID)
		return err == nil
	}))
	require.Empty(t, *sent)
}

func TestMemberThatHasDialedThePublisherGetsRequestsFromRelays(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	n := startNetwork(t, 270, 2)
	isVoter := func(node *engine.Node) bool { return n.Registry.GetCommittee().HasSeat(node.ID) }
	member := n.Members[slices.IndexFunc(n.Members, func(node *engine.Node) bool {
		return !isVoter(node) && node.Machine.Peers.Get(n.Publisher.ID) == nil
	})]
	for _, node := range n.Members[:200] {
		if node != member {
			node.DiskDelay = protocoltest.Interval / 3
		}
	}
	member.Host.Dial(n.Publisher.Host)
	n.Run(time.Second)
	direct, answers := protocoltest.CollectSent[*wire.AttestationRequest](n.Publisher, member), protocoltest.CollectSent[*wire.Attestations](member)
	n.publisher.Release(1)
	n.Run(protocoltest.Interval / 4)
	require.NotNil(t, member.Machine.Peers.Get(n.Publisher.ID))
	require.Greater(t, len(*answers), 1)
	require.Empty(t, *direct)
}
