package backfill_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
)

// TestLostFilesAreRepairedOnARealDisk damages a running node's logs.
func TestLostFilesAreRepairedOnARealDisk(t *testing.T) {
	network := devnettest.Create(t, 1, 2)
	network.StartAll()
	member := network.Nodes[2]
	network.Publish(200_000)
	publisherStatus, err := network.Nodes[0].GetClient().GetNode(t.Context())
	require.NoError(t, err)

	var columns []int
	for number := round.Number(1); number <= publisherStatus.LatestRound; number++ {
		columns = devnettest.WaitForAcceptance(t, member, number).CustodyColumns
	}
	readColumns := func() (replies []map[string]any, err error) {
		for number := round.Number(1); number <= publisherStatus.LatestRound; number++ {
			for _, column := range columns {
				var reply map[string]any
				if err := member.GetClient().Call(t.Context(), http.MethodGet, fmt.Sprintf("/v1/rounds/%d/columns/%d", number, column), nil, &reply); err != nil {
					return nil, err
				}
				replies = append(replies, reply)
			}
		}
		return replies, nil
	}
	expected, err := readColumns()
	require.NoError(t, err)

	for _, damageFile := range []func(path string) error{
		func(path string) error { return os.Truncate(path, 100) },
		os.Remove,
	} {
		paths, err := filepath.Glob(filepath.Join(member.DataDirectory, node.StoreDirectoryName, "segments", "*.log"))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			require.NoError(t, damageFile(path))
		}
		_, err = readColumns()
		require.ErrorContains(t, err, "backfilling")
		devnettest.WaitUntil(t, "the member serves every column again", func() bool {
			replies, err := readColumns()
			if err != nil {
				require.ErrorContains(t, err, "backfilling")
				return false
			}
			require.Equal(t, expected, replies)
			return true
		})
	}
}
