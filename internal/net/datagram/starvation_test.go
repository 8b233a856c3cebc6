package datagram

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStarvedNodeRarelyProbesAPausedPeer(t *testing.T) {
	network, sender, _ := newProbedPair(t)
	sender.endpoint.IsStarved = true
	sender.dropPackets(dropAll)
	sender.sendMessages(LaneControl, 1, 100)
	network.runFor(30 * time.Second)
	require.InDelta(t, 7, sender.endpoint.Counters.TimeoutCount, 1)
}
