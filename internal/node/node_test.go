package node_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/base/vfs/faultfs"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/daemon"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

func TestFailedOpenReleasesTheDataDirectory(t *testing.T) {
	network := devnettest.Create(t, 0, 1)
	options := network.GetOptions(1)
	options.Config.PublisherKeyFile = identity.KeyFileName
	_, err := node.Open(options)
	require.ErrorContains(t, err, "publisher_key_file: ")

	network.StartNode(network.GetOptions(1))
	_, err = node.Open(network.GetOptions(1))
	require.ErrorIs(t, err, vfs.ErrLocked)

	options = network.GetOptions(0)
	options.Config.ListenAddress = network.GetOptions(1).Config.ListenAddress
	_, err = node.Open(options)
	require.ErrorContains(t, err, "address already in use")
	network.StartNode(network.GetOptions(0))
}

func TestPublisherWithEmptyDiskContinuesTheChain(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		network := devnettest.Create(t, 1, 2)
		stops := network.StartAll()
		_, before := network.Publish(1000)
		for _, described := range network.Nodes {
			devnettest.WaitForAcceptance(t, described, before.Round+1)
		}
		stops[0]()
		for _, name := range []string{node.StoreDirectoryName, node.PublisherDirectoryName} {
			require.NoError(t, os.RemoveAll(filepath.Join(network.Nodes[0].DataDirectory, name)))
		}
		network.StartNode(network.GetOptions(0))
		_, after := network.Publish(2000)
		require.Greater(t, after.Round, before.Round+1)
		for number := range after.Round {
			require.Empty(t, devnettest.WaitForAcceptance(t, network.Nodes[2], number+1).Variants)
		}
	})
}

func TestRestartedPublisherHidesARoundUntilItsRelease(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		network := devnettest.Create(t, 0, 1)
		options := network.GetOptions(0)
		options.WrapMachine = func(machine *protocol.Machine) protocol.Stepper { return idlePublisher{machine} }
		publisher, stop := network.StartNode(options)
		key, err := publisher.Network.ReadPublisherKey(node.ResolvePath(options.DataDirectory, options.Config.PublisherKeyFile))
		require.NoError(t, err)
		header, err := round.SignHeader(key, publisher.Network.NetworkID, round.ID{}, time.Now().Add(time.Hour), nil)
		require.NoError(t, err)
		require.NoError(t, publisher.Store.Commit(store.Batch{Header: header, PinnedGroupCount: round.ColumnCount}))
		stop()

		publisher, _ = network.StartNode(options)
		member, _ := network.StartNode(network.GetOptions(1))
		for _, running := range []*daemon.Daemon{publisher, member} {
			devnettest.WaitUntil(t, "headers have caught up", func() bool {
				status, err := running.GetStatus(t.Context())
				require.NoError(t, err)
				require.Zero(t, status.LatestRound)
				return status.IsCaughtUp
			})
		}
		_, err = publisher.ReadHeader(t.Context(), header.ID)
		require.ErrorIs(t, err, node.ErrBackfilling)

		require.NoError(t, publisher.Inject(t.Context(), core.RoundReleased{Header: header}))
		devnettest.WaitForAcceptance(t, network.Nodes[1], 1)
	})
}

func TestFullDiskIsReportedAndDelaysAcceptance(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		network := devnettest.Create(t, 1, 2)
		disk, options := faultfs.New(), network.GetOptions(2)
		options.FS = disk
		member, _ := network.StartNode(options)
		network.StartNode(network.GetOptions(0))
		network.StartNode(network.GetOptions(1))
		network.StartNode(network.GetOptions(3))
		devnettest.WaitForAcceptance(t, network.Nodes[2], 1)

		disk.SetFull(true)
		_, publication := network.Publish(round.RowPayloadBytes)
		devnettest.WaitForAcceptance(t, network.Nodes[1], publication.Round+2)
		status, err := member.GetStatus(t.Context())
		require.NoError(t, err)
		var codes []health.Code
		for _, problem := range status.Problems {
			codes = append(codes, problem.Code)
		}
		require.Contains(t, codes, health.StoreFailure.Code)
		state, err := member.GetRound(t.Context(), publication.Round)
		require.NoError(t, err)
		require.NotEqual(t, node.VerdictAccepted, state.Status)

		disk.SetFull(false)
		devnettest.WaitForAcceptance(t, network.Nodes[2], publication.Round)
	})
}

func TestVerdictsInCopiedSegmentsAreNotReported(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		network := devnettest.Create(t, 1, 2)
		source, target := network.Nodes[2], network.Nodes[3]
		stops := network.StartAll()
		_, publication := network.Publish(1000)
		devnettest.WaitForAcceptance(t, source, publication.Round)
		expected := devnettest.WaitForAcceptance(t, target, publication.Round)
		for _, stop := range stops {
			stop()
		}
		segments := filepath.Join(node.StoreDirectoryName, "segments")
		require.NoError(t, os.RemoveAll(filepath.Join(target.DataDirectory, segments)))
		require.NoError(t, os.CopyFS(filepath.Join(target.DataDirectory, segments), os.DirFS(filepath.Join(source.DataDirectory, segments))))

		// readIsolatedStatus starts the target while no other node runs.
		readIsolatedStatus := func() node.VerdictStatus {
			member, stop := network.StartNode(network.GetOptions(3))
			defer stop()
			state, err := member.GetRound(t.Context(), publication.Round)
			require.NoError(t, err)
			return state.Status
		}
		require.NotEqual(t, node.VerdictAccepted, readIsolatedStatus())

		stops = network.StartAll()
		repaired := devnettest.WaitForAcceptance(t, target, publication.Round)
		require.Equal(t, expected.CustodyColumns, repaired.CustodyColumns)
		require.Equal(t, expected.SampledColumns, repaired.SampledColumns)
		for _, stop := range stops {
			stop()
		}
		require.Equal(t, node.VerdictAccepted, readIsolatedStatus())
	})
}
