package overlay_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/assignment"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

func TestDialsToTemporaryCustodiansFitTheirLinks(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Run("delay follows the uplink rate", func(t *testing.T) { checkTemporaryCustodianDials(t, 1e6, 0.25) })
	// The limit of the period reduces the delay by a factor of up to 1.6 at this rate.
	t.Run("delay is at its limit", func(t *testing.T) { checkTemporaryCustodianDials(t, 500e3, 1.6*0.25) })
}

// checkTemporaryCustodianDials kills a column's custodians. Members must connect to its temporary custodians,
// and in no period may handshakes take maxLinkShare of those members' uplinks.
func checkTemporaryCustodianDials(t *testing.T, uplinkBitsPerSecond int64, maxLinkShare float64) {
	const column, memberCount, period = 5, 300, 2 * time.Second
	network := protocoltest.NewNetwork(t, memberCount, 0)
	network.Run(time.Millisecond)
	var temporaryCustodians []*engine.Node
	for _, member := range network.Members {
		if assignment.IsTemporaryCustodian(network.Directory, member.Record, column) {
			member.Kill()
			member.Link.UplinkBitsPerSecond = uplinkBitsPerSecond // The advertised rate only.
			member.Leave()
			member.Start()
			temporaryCustodians = append(temporaryCustodians, member)
		}
	}
	network.Run(settleTime)
	for _, member := range network.Members {
		if member.Record.Columns.Has(column) {
			member.Kill()
		}
	}
	var mutex sync.Mutex // The observers of different nodes run concurrently.
	countByPeriod := map[time.Duration]int{}
	for _, custodian := range temporaryCustodians {
		custodian.Observe = func(step engine.Step) {
			if _, ok := step.Event.(core.PeerConnected); ok {
				mutex.Lock()
				defer mutex.Unlock()
				countByPeriod[step.Now.Truncate(period)]++
			}
		}
	}
	network.Run(4 * protocoltest.Interval)
	capacityBytes := float64(len(temporaryCustodians)) * float64(uplinkBitsPerSecond) / 8 * period.Seconds()
	for start, count := range countByPeriod {
		require.Less(t, float64(count*core.HandshakeBytes)/capacityBytes, maxLinkShare, "period from %v", start)
	}
	liveCount, sourceCount := 0, 0
	for _, member := range network.Members {
		if member.IsRunning() && member.Machine.IsSelfConstrained() {
			overlay := member.Machine.Overlay
			require.True(t, len(overlay.ListCustodians(column)) > 0 || overlay.GetPublisher() != nil, "constrained member has no source")
		} else if member.IsRunning() {
			liveCount++
			sourceCount += len(member.Machine.Overlay.ListCustodians(column))
		}
	}
	require.Greater(t, float64(sourceCount)/float64(liveCount), 3.5, "mean number of connected temporary custodians")
}

func TestTemporaryCustodyEndsOnceTheCustodiansAreBack(t *testing.T) {
	const column = 5
	network := protocoltest.NewNetwork(t, 64, 1)
	network.Run(settleTime)
	var temporary *engine.Node
	var custodians []*engine.Node
	for _, member := range network.Members {
		if member.Record.Columns.Has(column) {
			custodians = append(custodians, member)
		} else if assignment.IsTemporaryCustodian(network.Directory, member.Record, column) {
			temporary = member
		}
	}
	isCustodyKept := func() bool {
		machine := temporary.Machine
		require.True(t, machine.Overlay.RequestTemporaryCustody(machine.Peers.Get(network.FullNodes[0].ID), column))
		network.Run(2 * time.Second)
		return machine.Overlay.GetTemporaryColumns().Has(column)
	}
	require.False(t, isCustodyKept())
	protocoltest.KillAll(custodians...)
	network.Run(3 * protocoltest.Interval)
	require.True(t, isCustodyKept())
}
