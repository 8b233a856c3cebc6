package rebuild_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/behavior"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

const liveMemberCount = 64

// startLiveNetwork returns a network after one healthy round. Only the even
// columns of round 2 will leave the publisher, to recipients or else to anyone.
func startLiveNetwork(t *testing.T, design core.Design, memberCount, fullCount int, hasOneRecipient bool) *protocoltest.Network {
	t.Helper()
	network := protocoltest.NewNetwork(t, memberCount, fullCount, func(o *engine.Options) { o.Design = design })
	restriction := behavior.Restriction{Round: scenario.Round{
		Number: 2, Behavior: scenario.ReleaseWithhold, Columns: listEvenColumns(), ColumnLimit: round.DataColumnCount,
	}}
	if hasOneRecipient {
		restriction.RecipientIDs = []identity.NodeID{network.FullNodes[0].ID}
	}
	network.Publisher.WrapMachine = func(machine *protocol.Machine) protocol.Stepper {
		return behavior.WrapPublisher(machine, []behavior.Restriction{restriction}, func(round.ID, int) {})
	}
	network.Run(20 * time.Second)
	network.RunRounds(1, rowCount)
	return network
}

func waitForAcceptance(t *testing.T, network *protocoltest.Network, timeout time.Duration) {
	t.Helper()
	require.True(t, network.RunUntil(timeout, func() bool {
		return !slices.ContainsFunc(network.Members, func(node *engine.Node) bool { return !node.HasAccepted(network.GetNewestID()) })
	}))
}

func TestNewRoundIsCompletedFromHalfItsColumns(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, design := range []core.Design{core.DesignPull, core.DesignForest} {
		for _, fullCount := range []int{0, 1} {
			t.Run(fmt.Sprintf("%s with %d full-custody nodes", design, fullCount), func(t *testing.T) {
				network := startLiveNetwork(t, design, liveMemberCount, fullCount, fullCount > 0)
				_, err := network.Release(rowCount)
				require.NoError(t, err)
				releasedAt := network.Now()
				t.Log("on the custodians after", network.WaitForCustody(2*protocoltest.Interval, network.Members...))
				waitForAcceptance(t, network, protocoltest.Interval)
				t.Log("accepted after", network.Now()-releasedAt)

				stripeCount, largestBytes := 0, int64(0)
				for _, member := range network.Members {
					stripeCount += member.Machine.Fetch.GetStatus().RebuiltStripeCount
					largestBytes = max(largestBytes, member.Machine.Backfill.GetStatus().ReceivedBytes)
				}
				t.Log(stripeCount, "stripes rebuilt by members; the largest backfill download was", largestBytes, "bytes")
				require.Less(t, largestBytes, int64(32*columnBytes))
				require.Equal(t, fullCount == 0, stripeCount > 0)
			})
		}
	}
}

func TestCustodiansCompleteARoundWhosePublisherDiesAtTheFirstAcceptance(t *testing.T) {
	for _, fullCount := range []int{0, 1} {
		t.Run(fmt.Sprintf("%d full-custody nodes", fullCount), func(t *testing.T) {
			network := protocoltest.NewNetwork(t, liveMemberCount, fullCount)
			network.Publisher.Kill()
			network.Publisher.Link.UplinkBitsPerSecond = 25e6
			network.Publisher.Host.Link = network.Publisher.Link
			network.Publisher.Leave()
			network.Publisher.Start()
			network.Run(20 * time.Second)
			header, err := network.Release(rowCount)
			require.NoError(t, err)
			require.True(t, network.RunUntil(protocoltest.Interval, func() bool {
				return slices.ContainsFunc(network.Nodes[1:], func(node *engine.Node) bool { return node.HasAccepted(header.ID) })
			}))
			network.Publisher.Kill()
			t.Log("on the custodians after", network.WaitForCustody(protocoltest.Interval, network.Members...))
		})
	}
}
