package dissemination_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/dissemination"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

func TestDialsToCoverMembersFitTheirLinks(t *testing.T) {
	const column, memberCount, uplinkBitsPerSecond, period = 5, 300, 500e3, 2 * time.Second
	network := protocoltest.NewNetwork(t, memberCount, 0)
	network.Run(time.Millisecond)
	var covers []*engine.Node
	for _, member := range network.Members {
		if dissemination.IsCoverMember(network.Directory, member.Record, column) {
			member.Kill()
			member.Link.UplinkBitsPerSecond = uplinkBitsPerSecond // The advertised rate only.
			member.Leave()
			member.Start()
			covers = append(covers, member)
		}
	}
	network.Run(settleTime)
	for _, member := range network.Members {
		if member.Record.Columns.Has(column) {
			member.Kill()
		}
	}
	countByPeriod := map[time.Duration]int{}
	for _, cover := range covers {
		cover.Observe = func(step engine.Step) {
			if _, ok := step.Event.(core.PeerConnected); ok {
				countByPeriod[step.Now.Truncate(period)]++
			}
		}
	}
	network.Run(2 * protocoltest.Interval)
	require.NotEmpty(t, countByPeriod)
	for start, count := range countByPeriod {
		require.Less(t, time.Duration(count/len(covers))*core.GetHandshakeTime(uplinkBitsPerSecond), period, "period from %v", start)
	}
}
