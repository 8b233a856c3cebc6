package discovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

func TestHoldAdvancesWhileThePublisherDelaysRounds(t *testing.T) {
	const releasePeriod = 3 * interval
	for arrivalPeriod, expectedCount := range map[time.Duration]int{releasePeriod: 8, interval: 32, 2 * releasePeriod: 32} {
		c := startCluster(t, 4, 1)
		n := c.nodes[2]
		require.NoError(t, n.offerCustody(32))
		require.NoError(t, n.offerCustody(0))
		for range 3 * retentionRounds {
			c.newestRound++
			for _, node := range c.nodes {
				node.activateHeader(&round.Header{ID: round.ID{Number: c.newestRound}, ReleasedAt: time.Time{}.Add(time.Duration(c.newestRound) * releasePeriod)})
			}
			c.runFor(arrivalPeriod)
		}
		require.Equal(t, expectedCount, n.context.Custody.GetCurrentCount(), "headers arrive every %s", arrivalPeriod)
	}
}

func (n *testNode) activateHeader(header *round.Header) {
	n.context.NewestRound, n.context.NewestRoundSeenAt = header.Number, n.cluster.now
	n.step(core.RoundActivated{Header: header})
	n.step(core.RoundSealed{Header: header})
}

func (n *testNode) activateSealedRound(number round.Number) {
	if n.context != nil {
		n.activateHeader(&round.Header{ID: round.ID{Number: number}})
	}
}

func (c *cluster) releaseSealedRound() {
	c.newestRound++
	for _, n := range c.nodes {
		n.activateSealedRound(c.newestRound)
	}
	c.runFor(interval)
}

// A deposed publisher's rounds arrive in time, but their numbers are far behind the network's.
func TestUnsealedRoundsNeitherStartNorEndAHold(t *testing.T) {
	for _, isStarted := range []bool{false, true} {
		c := startCluster(t, 4, 1)
		n := c.nodes[2]
		require.NoError(t, n.offerCustody(32))
		c.releaseSealedRound()
		c.releaseSealedRound()
		c.releaseRound()
		require.NoError(t, n.offerCustody(0))
		if isStarted {
			c.releaseSealedRound()
		}
		for range 2 * retentionRounds {
			c.releaseRound()
		}
		require.Equal(t, 32, n.context.Custody.GetCurrentCount())
		c.releaseSealedRound()
		require.Equal(t, isStarted, n.context.Custody.GetCurrentCount() == 8)
	}
}
