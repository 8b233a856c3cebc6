package discovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRatesAreSignedOnlyIfTheyAreUnusualOrDefineTheTypicalOnes(t *testing.T) {
	for _, isInSample := range []bool{false, true} {
		c := newCluster(t, 400, 3)
		index := 3 + slices.IndexFunc(c.nodes[3:], func(n *testNode) bool {
			return c.Registry.IsInRateSample(n.config.NodeID) == isInSample
		})
		member := c.nodes[index]
		c.Nodes[index].HasTypicalRates, member.config.UplinkBitsPerSecond = true, 0
		c.preloadDirectory(c.nodes[:3]...)
		startNodes(c.nodes[0], c.nodes[1], c.nodes[2], member)
		requireSequence := func(expected uint64) {
			t.Helper()
			c.runFor(30 * time.Second)
			require.Equal(t, expected, member.service.GetStatus().RecordSequence)
		}
		sequence := uint64(1)
		requireSequence(sequence)

		member.setUplink(linkRate * 9 / 10)
		if isInSample {
			sequence++
		}
		requireSequence(sequence)

		member.setUplink(linkRate / 2)
		requireSequence(sequence + 1)
		member.restart() // Its estimate is a guess again.
		requireSequence(sequence + 1)
		directory := c.nodes[0].context.Directory
		require.EqualValues(t, linkRate/2, directory.GetUplink(directory.GetRecord(member.config.NodeID)))
	}
}
