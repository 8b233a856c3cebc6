package audit_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/protocol/audit"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

func TestCachedMarginsFollowFailuresAndNewMembers(t *testing.T) {
	network := protocoltest.NewNetwork(t, 20, 1)
	observer := network.Nodes[2]
	countSeatableMembers := func() int {
		for range 60 {
			observer.Inject(audit.CoverageRequested{})
			network.Run(2 * time.Second)
			require.Equal(t, observer.Machine.Audit.GetCoverage().BuildReport().Margins, observer.Machine.Audit.GetMargins())
		}
		return observer.Machine.Audit.GetMargins().Committee.SeatableCount
	}
	network.Run(30 * time.Second)
	initialCount := countSeatableMembers()
	protocoltest.KillAll(network.Nodes[3:8]...)
	require.Equal(t, initialCount-5, countSeatableMembers())
	network.StartMember(8)
	require.Equal(t, initialCount-4, countSeatableMembers())
}
