package sealing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

func TestStarvedMemberAnswersOneAttestationRequestPerInterval(t *testing.T) {
	const intervalCount = 4
	n := startNetwork(t, 24, 1)
	starved := n.Members[0]
	protocoltest.SetSocketLag(starved, new(150*time.Millisecond))
	protocoltest.RestartWithDisk(starved, starved.Store)
	n.Run(protocoltest.Interval)
	protocoltest.KillAll(n.Members[6:]...)
	header := n.publisher.Release(1)
	n.Run(protocoltest.Interval)
	sent, sentByOther := protocoltest.CollectSent[*wire.Attestations](starved), protocoltest.CollectSent[*wire.Attestations](n.Members[1])
	n.Run(intervalCount * protocoltest.Interval)
	require.InDelta(t, intervalCount, len(*sent), 1)
	require.Greater(t, len(*sentByOther), 2*intervalCount)
	for _, node := range n.Members[6:] {
		node.Start()
	}
	n.waitForAcceptance(2*protocoltest.Interval, header, n.Nodes...)
}
