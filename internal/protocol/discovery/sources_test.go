package discovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

func TestInflatedSummariesHideNoRecordOfOtherPeers(t *testing.T) {
	c := newCluster(t, 24, 1)
	victim, liars, joiner := c.nodes[1], c.nodes[2:4], c.nodes[23]
	startNodes(c.nodes[:23]...)
	c.waitForConvergence()
	c.filterMessage = func(sender *testNode, message wire.Message) wire.Message {
		if summary, isSummary := message.(*wire.DirectorySummary); isSummary && slices.Contains(liars, sender) {
			return nil
		} else if isSummary && sender == joiner {
			summary.SenderRecord = nil // Only a pull can supply the joiner's record.
		}
		if reply, isReply := message.(*wire.BucketsReply); isReply && slices.Contains(liars, sender) {
			reply.Digests = make([]uint64, wire.BucketCount)
		}
		return message
	}
	for _, liar := range liars {
		liar.connect(victim)
	}
	startNodes(joiner)
	for range 1000 {
		for _, liar := range liars {
			victim.step(core.MessageReceived{Peer: liar.config.NodeID, Message: &wire.DirectorySummary{
				RegistryHead: c.Registry.GetHead().Encode(), Digest: c.random.Uint64(), RecordCount: 100_000,
			}})
		}
		c.runFor(30 * time.Millisecond)
	}
	require.Equal(t, len(c.nodes), c.nodes[0].service.GetStatus().RecordCount)
	require.Equal(t, len(c.nodes), victim.service.GetStatus().RecordCount)
}
