package node_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

func TestNodeFarOverItsBudgetsKeepsCustodyAndItsCount(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		network := devnettest.Create(t, 2, 1)
		for index := range 3 {
			network.StartNode(network.GetOptions(index))
		}
		described, options := network.Nodes[3], network.GetOptions(3)
		options.Config.TrafficBudget, options.Config.DiskBudget = "1 kB", "1 kB"
		options.Config.TrafficResetDay = time.Now().UTC().AddDate(0, 0, 14).Day() // No month ends during the test.
		require.NoError(t, os.WriteFile(filepath.Join(options.DataDirectory, node.TrafficFileName), []byte("\x00\x00"), 0o600))
		member, stop := network.StartNode(options)
		var status node.Status
		waitUntilLimited := func() {
			devnettest.WaitUntil(t, "the member is limited, and reports both budgets", func() (isLimited bool) {
				require.NoError(t, member.Inspect(t.Context(), func(machine *protocol.Machine) { isLimited = machine.IsTrafficLimited }))
				status, _ = described.GetClient().GetNode(t.Context())
				return isLimited && status.Health == health.StateDegraded &&
					health.HasProblem(status.Problems, health.TrafficOverBudget.Code) && health.HasProblem(status.Problems, health.DiskOverBudget.Code)
			})
		}
		_, first := network.Publish(round.RowPayloadBytes)
		waitUntilLimited()
		stop()
		receivedBytes, sentBytes := member.Transport.GetMeter().GetTotals()
		require.Greater(t, receivedBytes, status.ReceivedColumnBytes)
		usedBytes := status.Traffic.UsedBytes
		require.LessOrEqual(t, usedBytes, receivedBytes+sentBytes)

		_, missed := network.Publish(round.RowPayloadBytes + 1)
		member, _ = network.StartNode(options)
		status, err := member.GetStatus(t.Context())
		require.NoError(t, err)
		require.GreaterOrEqual(t, status.Traffic.UsedBytes, usedBytes)
		require.True(t, status.Traffic.IsLimited)
		waitUntilLimited()
		_, live := network.Publish(round.RowPayloadBytes + 2)
		for _, number := range []round.Number{first.Round, missed.Round, live.Round} {
			devnettest.WaitForAcceptance(t, described, number)
			for _, column := range status.AdvertisedColumns {
				_, err := member.ReadColumn(t.Context(), round.ID{Number: number}, column)
				require.NoError(t, err)
			}
		}
		require.Len(t, status.AdvertisedColumns, 8)
	})
}
