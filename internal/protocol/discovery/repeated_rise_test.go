package discovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
)

func TestRiseAfterAFallIsNotConfirmedByTheReportsOfTheFirstOne(t *testing.T) {
	c := startCluster(t, 6, 1)
	n := c.nodes[2]
	require.NoError(t, n.offerCustody(64))
	require.NoError(t, n.offerCustody(56))
	for range retentionRounds {
		c.releaseRound()
	}
	c.filterMessage = func(_ *testNode, message wire.Message) wire.Message {
		if _, isSummary := message.(*wire.DirectorySummary); isSummary {
			return nil
		}
		return message
	}
	for range 3 {
		c.releaseRound()
	}
	require.Equal(t, 56, n.context.Custody.GetCurrentCount())
	var results []error
	n.step(discovery.CustodyOffered{GroupCount: 64, OnFinished: func(err error) { results = append(results, err) }})
	c.runFor(5 * time.Second)
	require.Empty(t, results)

	c.filterMessage = nil
	for _, other := range c.nodes {
		if other != n {
			other.restart() // Only a new connection replaces the lost messages.
		}
	}
	c.waitUntil("the offer's result", func() bool { return len(results) > 0 })
	require.Equal(t, []error{nil}, results)
}

func TestRiseRightAfterAFallIsConfirmed(t *testing.T) {
	c := startCluster(t, 6, 1)
	n := c.nodes[2]
	require.NoError(t, n.offerCustody(64))
	require.NoError(t, n.offerCustody(56))
	for n.context.Custody.GetCurrentCount() > 56 {
		require.Less(t, int(c.newestRound), 2*retentionRounds)
		c.releaseRound()
	}
	require.NoError(t, n.offerCustody(64))
}
