package node_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs/faultfs"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/daemon"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

// failLogReads returns a file system on which the only log in dataDirectory is unreadable under any name.
func failLogReads(t *testing.T, dataDirectory string) *faultfs.FS {
	paths, err := filepath.Glob(filepath.Join(dataDirectory, node.StoreDirectoryName, "segments", "*.log"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	damaged, err := os.Stat(paths[0])
	require.NoError(t, err)
	fileSystem := faultfs.New()
	fileSystem.SetHook(func(operation faultfs.Operation) error {
		if info, err := os.Stat(operation.Path); err == nil && operation.Kind == faultfs.KindRead && os.SameFile(info, damaged) {
			return syscall.EIO
		}
		return nil
	})
	return fileSystem
}

func TestNetworkResumesOnceTheLogsThatAllNodesQuarantinedAtTheirStartAreReadable(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		network := devnettest.Create(t, 2, 0)
		stops := network.StartAll()
		_, published := network.Publish(100)
		for _, described := range network.Nodes {
			devnettest.WaitForAcceptance(t, described, published.Round)
		}
		for _, stop := range stops {
			stop()
		}
		stoppedAt := time.Now()
		var fileSystems []*faultfs.FS
		var daemons []*daemon.Daemon
		for index := range network.Nodes {
			options := network.GetOptions(index)
			fileSystem := failLogReads(t, options.DataDirectory)
			options.FS = fileSystem
			running, _ := network.StartNode(options)
			fileSystems, daemons = append(fileSystems, fileSystem), append(daemons, running)
		}

		for _, running := range daemons {
			_, err := running.GetRound(t.Context(), published.Round)
			require.ErrorIs(t, err, node.ErrBackfilling)
			unreleased, err := running.GetRound(t.Context(), published.Round+1000)
			require.NoError(t, err)
			require.Equal(t, node.VerdictPending, unreleased.Status)
		}
		devnettest.WaitUntil(t, "the publisher reports the missing header", func() bool {
			status, err := daemons[0].GetStatus(t.Context())
			require.NoError(t, err)
			// After a change of the term, the store can have a copy of an earlier header outside the log.
			var newest *round.Header
			require.NoError(t, daemons[0].Inspect(t.Context(), func(machine *protocol.Machine) { newest = machine.NewestHeader }))
			require.True(t, newest == nil || newest.ReleasedAt.Before(stoppedAt), "a round number was reused: %+v", newest)
			return slices.ContainsFunc(status.Problems, func(problem health.Problem) bool {
				return strings.Contains(problem.Message, "can read the header of round")
			})
		})

		for _, fileSystem := range fileSystems {
			fileSystem.SetHook(nil)
		}
		_, resumed := network.Publish(200)
		require.Greater(t, resumed.Round, published.Round)
		for _, described := range network.Nodes {
			devnettest.WaitForAcceptance(t, described, published.Round)
		}
	})
}

// The store deletes a salvaged log before the machine has read the newest header again.
func TestAcceptedRoundAboveTheMachinesNewestIsNotPending(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		network := devnettest.Create(t, 2, 0)
		var running *daemon.Daemon
		for index := range network.Nodes {
			running, _ = network.StartNode(network.GetOptions(index))
		}
		_, published := network.Publish(100)
		devnettest.WaitForAcceptance(t, network.Nodes[len(network.Nodes)-1], published.Round)

		state, err := running.ReadRoundState(0, published.Round)
		require.NoError(t, err)
		require.Equal(t, node.VerdictAccepted, state.Status)
	})
}
