package node_test

import (
	"bytes"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/daemon"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

func TestWipedNodesThatReachOnlyEachOtherGiveNoDefinitiveAnswer(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		network := devnettest.Create(t, 1, 3)
		stops, wipedIndexes := network.StartAll(), []int{3, 4}
		for _, index := range wipedIndexes {
			require.NoError(t, network.Nodes[index].GetClient().Call(t.Context(), http.MethodPut, "/v1/custody", strings.NewReader(`{"group_count": 24}`), new(map[string]any)))
		}
		_, publication := network.Publish(1000)
		reference, err := round.ParseReference(publication.Reference)
		require.NoError(t, err)
		network.Publish(1001) // Meanwhile the directories are written.
		network.Publish(1002)
		for _, stop := range stops {
			stop()
		}

		var wiped *daemon.Daemon
		var status node.Status
		for _, index := range wipedIndexes {
			require.NoError(t, os.RemoveAll(filepath.Join(network.Nodes[index].DataDirectory, node.StoreDirectoryName)))
			wiped, _ = network.StartNode(network.GetOptions(index))
		}
		devnettest.WaitUntil(t, "the wiped nodes have asked each other for headers", func() bool {
			status, err = wiped.GetStatus(t.Context())
			require.NoError(t, err)
			require.True(t, status.IsCustodyProvisional)
			require.Positive(t, status.MissingColumnCount)
			return status.IsCaughtUp
		})
		column := custody.GetColumns(status.NodeID, 24).Subtract(custody.GetColumns(status.NodeID, 8)).List()[0]
		_, err = wiped.ReadColumn(t.Context(), reference.Round, column)
		require.ErrorIs(t, err, node.ErrBackfilling)

		for index := range 3 {
			network.StartNode(network.GetOptions(index))
		}
		devnettest.WaitUntil(t, "the column is served", func() bool {
			_, err = wiped.ReadColumn(t.Context(), reference.Round, column)
			require.True(t, err == nil || errors.Is(err, node.ErrBackfilling), err)
			return err == nil
		})
	})
}

func TestNodeWithAnEditedNetworkFileNeitherStartsNorJoins(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		network := devnettest.Create(t, 1, 1)
		stops := network.StartAll()
		network.Publish(1000)
		stops[2]()
		text, err := os.ReadFile(network.NetworkFile)
		require.NoError(t, err)
		options := network.GetOptions(2)
		options.Config.NetworkFile = filepath.Join(t.TempDir(), "edited.toml")
		require.NoError(t, os.WriteFile(options.Config.NetworkFile, bytes.Replace(text, []byte("max_blobs = 16"), []byte("max_blobs = 1"), 1), 0o600))
		_, err = node.Open(options)
		require.ErrorContains(t, err, "has max_blobs 1, but the data directory is bound to max_blobs 16")

		require.NoError(t, os.RemoveAll(filepath.Join(options.DataDirectory, node.StoreDirectoryName)))
		edited, _ := network.StartNode(options)
		devnettest.WaitUntil(t, "a handshake has failed", func() bool { return edited.Transport.GetStatus().ParameterMismatchCount > 0 })
		status, err := edited.GetStatus(t.Context())
		require.NoError(t, err)
		require.Zero(t, status.LatestRound)
	})
}
