package publishing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing/publishingtest"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

func (h *host) waitForAcknowledgement(content string, key byte) (result publishing.Acknowledgement) {
	h.Inject(publishing.Submitted{
		Submission: h.spool.AddContent(round.DefaultNamespace, []byte(content), round.Hash{key}),
		OnFinished: func(acknowledgement publishing.Acknowledgement, _ error) { result = acknowledgement },
	})
	require.True(h.t, h.network.RunUntil(3*protocoltest.Interval, func() bool { return result.Length > 0 }))
	return result
}

func TestRetryAtAWipedPublisherHasTheDurabilityOfItsSeal(t *testing.T) {
	for memberCount, isReduced := range map[int]bool{4: true, 24: false} {
		network := protocoltest.NewNetwork(t, memberCount, 1)
		network.Run(time.Millisecond)
		h := newHost(t, network, network.Publisher)
		h.waitForTerm()
		expected := h.waitForAcknowledgement("content", 1)
		require.Equal(t, isReduced, expected.IsDurabilityReduced)
		network.Run(3 * protocoltest.Interval)
		network.StartMember(round.ColumnCount - 1) // The directory then covers enough columns.
		network.Run(3 * protocoltest.Interval)

		h.spool = publishingtest.NewSpool()
		protocoltest.RestartWithDisk(h.Node, storetest.NewMemory())
		h.openQueue()
		h.waitForTerm()
		retry := h.waitForAcknowledgement("content", 1)
		require.Equal(t, expected.Reference, retry.Reference)
		require.Equal(t, isReduced, retry.IsDurabilityReduced)
	}
}

func TestStandbySendsTheKeysAndTokensThatOnlyItsDiskHas(t *testing.T) {
	active := startPublisher(t)
	leaked := tokens.Token{Name: "leaked", Hash: tokens.HashSecret("leaked"), IsRevoked: true}
	active.Inject(publishing.TokenChangeRequested{Change: tokens.Change{Name: leaked.Name, Hash: leaked.Hash}, OnFinished: func(error) {}})
	record := active.waitForAcknowledgement("content", 0)

	standby := &host{Node: active.network.StartStandby().Node, t: t, network: active.network, spool: publishingtest.NewSpool()}
	record.Key, record.IsDelivered = round.Hash{1}, true
	opened := standby.spool.Open()
	opened.Encoder, opened.Acknowledgements = engine.Encoder{}, []publishing.Acknowledgement{record}
	opened.Tokens = tokens.Table{leaked, {Name: "new", Hash: tokens.HashSecret("new")}}
	standby.Inject(opened)
	active.network.Run(4 * protocoltest.Interval)

	protocoltest.KillAll(standby.Node)
	active.spool = publishingtest.NewSpool()
	protocoltest.RestartWithDisk(active.Node, storetest.NewMemory())
	active.openQueue()
	changes := protocoltest.CollectNotices[tokens.TableChanged](active.Node)
	active.waitForTerm()
	require.Equal(t, record.Reference, active.requirePublished(1))
	isRevoked := map[string]bool{}
	for _, token := range (*changes)[len(*changes)-1].Table {
		isRevoked[token.Name] = token.IsRevoked
	}
	require.Equal(t, map[string]bool{"leaked": true, "new": false}, isRevoked)
}

func TestStandbyLearnsOfTheLastDeliveryWithoutAFurtherRound(t *testing.T) {
	active := startPublisher(t)
	standby := active.startStandby()
	delivered := active.requirePublished(0)
	active.network.Run(protocoltest.Interval / 2)
	protocoltest.KillAll(active.Node)
	standby.waitForTerm()
	require.NotEqual(t, delivered, standby.requirePublished(0))
}
