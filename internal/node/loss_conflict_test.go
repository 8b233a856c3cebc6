package node_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/protocol/coverage"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

// The test starts from a real loss, so that it can wait for the problem's end instead of asserting its absence for a duration.
func TestConflictingNodeReportsNoLossOfARoundThatConflictingPeersHave(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		const intactIndex, observerIndex = 1, 3
		damagedIndexes := []int{2, 4, 5}
		n := devnettest.Create(t, 2, 3)
		observer, stops := n.Nodes[observerIndex], n.StartAll()
		_, publication := n.Publish(round.RowPayloadBytes)
		for _, described := range n.Nodes {
			devnettest.WaitForAcceptance(t, described, publication.Round)
		}
		getColumnPath := func(index int) string { return fmt.Sprintf("/v1/rounds/%d/columns/%d", publication.Round, index) }
		var cells [][]byte
		for index := range round.ColumnCount {
			var column api.Column
			require.NoError(t, n.Nodes[0].GetClient().GetJSON(t.Context(), getColumnPath(index), &column))
			cells = append(cells, column.Cells[0])
		}
		for _, stop := range stops {
			stop()
		}

		file, err := network.Load(n.NetworkFile)
		require.NoError(t, err)
		registryKey, err := identity.ReadKeyFile(file.GetSiblingPath(network.RegistryKeyFileName))
		require.NoError(t, err)
		saveUpdate := func(maxRows int) {
			updated, err := file.SignUpdate(registryKey, network.Change{MaxRows: maxRows})
			require.NoError(t, err)
			require.NoError(t, updated.SaveUpdates())
		}
		saveUpdate(17)
		for _, index := range append([]int{observerIndex}, damagedIndexes...) {
			eraseCells(t, n.Nodes[index], cells)
			_, stops[index] = n.StartNode(n.GetOptions(index))
		}
		status := waitForStatus(t, observer, "caught up", func(status node.Status) bool { return status.IsCaughtUp })
		for _, index := range status.AdvertisedColumns {
			require.ErrorContains(t, observer.GetClient().GetJSON(t.Context(), getColumnPath(index), new(any)), "backfilling")
		}
		waitForProblem(t, observer, health.DataLost)

		for _, index := range damagedIndexes {
			stops[index]()
		}
		saveUpdate(18)
		for _, index := range append([]int{intactIndex}, damagedIndexes...) {
			n.StartNode(n.GetOptions(index))
		}
		waitForStatus(t, observer, "a conflict without a loss", func(status node.Status) bool {
			return health.HasProblem(status.Problems, health.ConfigurationConflict.Code) && !health.HasProblem(status.Problems, health.DataLost.Code)
		})
		var report coverage.Report
		require.NoError(t, observer.GetClient().GetJSON(t.Context(), "/v1/coverage", &report))
		require.Negative(t, report.Quorum.Margin, "the conflicting voters count as live")
	})
}
