package sealing_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

func TestSilentFifthWithLargeOffersStopsNoSeal(t *testing.T) {
	for _, groupCount := range []int{round.ColumnCount - 1, round.ColumnCount} {
		t.Run(fmt.Sprint(groupCount), func(t *testing.T) {
			n := startNetwork(t, 60, 2)
			claiming, honest := n.Members[:12], n.Members[12:]
			// An honest machine signs such a record only before the limit.
			for _, node := range claiming {
				node.Inject(discovery.CustodyOffered{GroupCount: groupCount})
			}
			n.Run(time.Second)
			protocoltest.KillAll(claiming...)
			for _, node := range claiming {
				require.Equal(t, groupCount, node.Record.Columns.Len())
				node.SetConsent(custody.MinGroupCount)
			}
			n.Run(2 * protocoltest.Interval)
			sealed := protocoltest.CollectNotices[core.RoundSealed](n.Publisher)
			n.waitForAcceptance(protocoltest.Interval, n.publisher.Release(0), honest...)
			require.False(t, (*sealed)[0].IsDurabilityReduced)
		})
	}
}
