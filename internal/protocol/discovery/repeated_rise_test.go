package discovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

func TestRiseAfterAFallIsNotConfirmedByTheReportsOfTheFirstOne(t *testing.T) {
	c := startCluster(t, 6, 1)
	n := c.nodes[2]
	require.NoError(t, n.offerCustody(64))
	require.NoError(t, n.offerCustody(56))
	for range retentionRounds {
		c.releaseSealedRound()
	}
	c.filterMessage = func(_ *testNode, message wire.Message) wire.Message {
		if _, isSummary := message.(*wire.DirectorySummary); isSummary {
			return nil
		}
		return message
	}
	for range 3 {
		c.releaseSealedRound()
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
		c.releaseSealedRound()
	}
	require.NoError(t, n.offerCustody(64))
}

func TestOfferThatCancelsAFallIsNotConfirmedWithoutPeers(t *testing.T) {
	c := startCluster(t, 4, 1)
	n := c.nodes[2]
	require.NoError(t, n.offerCustody(64))
	require.NoError(t, n.offerCustody(16))
	c.waitForConvergence()
	for _, other := range c.nodes {
		if other != n {
			other.stop()
		}
	}
	var results []error
	n.step(discovery.CustodyOffered{GroupCount: 64, OnFinished: func(err error) { results = append(results, err) }})
	c.runFor(5 * time.Second)
	require.Empty(t, results)

	n.restart()
	n.step(discovery.CustodyOffered{GroupCount: 64, OnFinished: func(err error) { results = append(results, err) }})
	c.runFor(5 * time.Second)
	require.Empty(t, results)

	startNodes(slices.DeleteFunc(slices.Clone(c.nodes), func(other *testNode) bool { return other == n })...)
	c.waitUntil("the offer's result", func() bool { return len(results) > 0 })
	require.Equal(t, []error{nil}, results)
	n.restartWithDisk(storetest.NewMemory())
	c.waitForConvergence()
	require.Equal(t, 64, n.service.GetStatus().RequiredGroupCount)
}

func TestOfferThatCancelsAFallIsConfirmedByPeers(t *testing.T) {
	c := startCluster(t, 6, 1)
	for _, groupCount := range []int{64, 16, 64, 16, 32, 64} {
		require.NoError(t, c.nodes[2].offerCustody(groupCount))
	}
}
