package overlay_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

func TestFewMembersDialOneWithAVerySlowUplink(t *testing.T) {
	network := protocoltest.NewNetwork(t, 64, 2)
	network.Run(settleTime)
	options := engine.NewNodeOptions(8)
	options.Link.UplinkBitsPerSecond = 200e3
	slowMember := network.AddNode(options)
	hasDialed := make([]bool, len(network.Members))
	for index, member := range network.Members {
		member.Observe = func(step engine.Step) {
			for _, action := range step.Actions {
				if dial, isDial := action.(core.Dial); isDial && dial.Peer == slowMember.ID {
					hasDialed[index] = true
				}
			}
		}
	}
	slowMember.Start()
	network.Run(30 * time.Second)
	dialerCount := 0
	for _, isDialer := range hasDialed {
		if isDialer {
			dialerCount++
		}
	}
	require.Less(t, dialerCount, 16)
}
