package node_test

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/operator/registrar"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

func waitForStatus(
	t *testing.T, described devnet.Node, description string, isMet func(node.Status,
	) bool) (status node.Status) {
	t.Helper()
	devnettest.WaitUntil(t, described.Name+": "+description, func() bool {
		var err error
		status, err = described.GetClient().GetNode(t.Context())
		return err == nil && isMet(status)
	})
	return status
}

func waitForProblem(t *testing.T, described devnet.Node, kind health.Kind) node.Status {
	t.Helper()
	return waitForStatus(t, described, string(kind.Code), func(status node.Status) bool {
		return health.HasProblem(status.Problems, kind.Code)
	})
}

// eraseCells overwrites cells in the segments of a stopped node.
func eraseCells(t *testing.T, described devnet.Node, cells [][]byte) {
	paths, err := filepath.Glob(filepath.Join(described.DataDirectory, node.StoreDirectoryName, "segments", "*.log"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, cell := range cells {
			content = bytes.ReplaceAll(content, cell, make([]byte, len(cell)))
		}
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
}

func TestLostRoundIsReportedUntilACopyReturns(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		const intactIndex = 1
		network := devnettest.Create(t, 2, 3)
		publisher, stops := network.Nodes[0], network.StartAll()
		_, publication := network.Publish(round.RowPayloadBytes)
		var cells [][]byte
		for _, described := range network.Nodes {
			devnettest.WaitForAcceptance(t, described, publication.Round)
		}
		getColumnPath := func(index int) string { return fmt.Sprintf("/v1/rounds/%d/columns/%d", publication.Round, index) }
		for index := range round.ColumnCount {
			var column api.Column
			require.NoError(t, publisher.GetClient().GetJSON(t.Context(), getColumnPath(index), &column))
			cells = append(cells, column.Cells[0])
		}
		for _, stop := range stops {
			stop()
		}
		for index, described := range network.Nodes {
			if index != intactIndex {
				eraseCells(t, described, cells)
				network.StartNode(network.GetOptions(index))
			}
		}
		observers := []devnet.Node{publisher, network.Nodes[3]}
		for _, observer := range observers {
			status := waitForStatus(t, observer, "caught up", func(status node.Status) bool { return status.IsCaughtUp })
			for _, index := range status.AdvertisedColumns {
				require.ErrorContains(t, observer.GetClient().GetJSON(t.Context(), getColumnPath(index), new(any)), "backfilling")
			}
		}
		for _, observer := range observers {
			status := waitForProblem(t, observer, health.DataLost)
			require.Equal(t, health.StateFailing, status.Health)
			require.Contains(t, status.Problems[0].Message, fmt.Sprintf("that are up: %d.", publication.Round))
			require.NoError(t, observer.GetClient().GetJSON(t.Context(), "/readyz", new(any)), "%s serves all other rounds", observer.Name)
			status, err := observer.GetClient().GetNode(t.Context())
			require.NoError(t, err)
			require.True(t, health.HasProblem(status.Problems, health.DataLost.Code), "problems: %v", status.Problems)
		}

		network.StartNode(network.GetOptions(intactIndex))
		for _, observer := range observers {
			waitForStatus(t, observer, "the loss ends", func(status node.Status) bool { return status.Health.IsReady() })
		}
	})
}

// The registrar opens real sockets, so this test uses the wall clock.
func TestLossEndsWithoutAReadOnceItsRoundIsAborted(t *testing.T) {
	t.Parallel()
	network := devnettest.Create(t, 1, 1)
	publisher, stopPublisher := network.StartNode(network.GetOptions(0))
	network.StartNode(network.GetOptions(1))
	member, _ := network.StartNode(network.GetOptions(2))
	_, publication := network.Publish(1000)
	devnettest.WaitForAcceptance(t, network.Nodes[2], publication.Round)
	var key ed25519.PrivateKey
	require.NoError(t, publisher.Inspect(t.Context(), func(machine *protocol.Machine) { key = machine.Config.PublisherPrivateKey }))
	stopPublisher()
	lost, err := member.ReadHeader(t.Context(), round.ID{Number: publication.Round})
	require.NoError(t, err)
	require.True(t, member.IsLossKept(lost.ID))

	signer := &registrar.Registrar{Network: member.GetNetwork(), Progress: io.Discard}
	pending := election.PendingLaunch{NewestRound: lost.Number - 1, DecidedRound: lost.Number - 1}
	require.NoError(t, signer.SignLaunchUpdate(t.Context(), 0, pending.GetChange()))
	devnettest.WaitUntil(t, "the member has the launch", func() bool { return member.GetNetwork().LaunchVersion > 0 })
	require.True(t, member.IsLossKept(lost.ID))
	term := lost.Term
	term.Configuration = signer.Network.LaunchVersion
	parent := round.ID{Number: lost.Number - 1, Hash: lost.ParentHash}
	successor, err := round.HeaderFields{NetworkID: lost.NetworkID, Parent: parent, ReleasedAt: lost.ReleasedAt, Term: term}.Sign(key)
	require.NoError(t, err)
	require.NoError(t, member.Store.Commit(store.Batch{Header: successor}))
	require.False(t, member.IsLossKept(lost.ID))
}

func TestRestartKeepsTheForecastAndThePublishersOutage(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		network := devnettest.Create(t, 2, 1)
		member, stops := network.Nodes[3], network.StartAll()
		_, publication := network.Publish(round.RowPayloadBytes)
		devnettest.WaitForAcceptance(t, member, publication.Round+1)
		stops[0]()
		before := waitForProblem(t, member, health.NoNewRounds)
		require.Positive(t, before.DiskRequiredBytes)

		stops[3]()
		network.StartNode(network.GetOptions(3))
		after := waitForStatus(t, member, "started", func(status node.Status) bool {
			return status.Health != health.StateStarting
		})
		require.True(t, health.HasProblem(after.Problems, health.NoNewRounds.Code), "%+v", after.Problems)
		require.Equal(t, before.DiskRequiredBytes, after.DiskRequiredBytes)

		network.StartNode(network.GetOptions(0))
		waitForStatus(t, member, "the outage ends", func(status node.Status) bool {
			return status.Health == health.StateHealthy
		})
	})
}

func TestTooFewColumnsWithACustodianAreALoss(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		network := devnettest.Create(t, 1, 2)
		member, stops := network.Nodes[2], network.StartAll()
		_, publication := network.Publish(1000)
		devnettest.WaitForAcceptance(t, member, publication.Round)
		stops[0]()
		stops[1]()
		require.Contains(t, waitForProblem(t, member, health.DataLost).Problems[0].Message,
			"columns have a working custodian")
		network.StartNode(network.GetOptions(1))
		waitForStatus(t, member, "the loss ends", func(status node.Status) bool { return status.Health.IsReady() })
	})
}

// droppingConn discards every outgoing packet while isDown is set.
type droppingConn struct {
	net.PacketConn
	isDown atomic.Bool
}

func (c *droppingConn) WriteTo(packet []byte, address net.Addr) (int, error) {
	if c.isDown.Load() {
		return len(packet), nil
	}
	return c.PacketConn.WriteTo(packet, address)
}

func TestReadDuringAnOutageOfTheOwnLinkShowsNoLoss(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		network := devnettest.Create(t, 1, 1)
		network.StartNode(network.GetOptions(0))
		network.StartNode(network.GetOptions(1))
		options := network.GetOptions(2)
		socket, err := options.Sockets.ListenUDP(options.Config.ListenAddress)
		require.NoError(t, err)
		link := &droppingConn{PacketConn: socket}
		options.PacketConn = link
		member, _ := network.StartNode(options)
		_, publication := network.Publish(round.RowPayloadBytes)
		devnettest.WaitForAcceptance(t, network.Nodes[2], publication.Round)

		link.isDown.Store(true)
		isLost, err := member.IsRoundLost(t.Context(), publication.Round)
		require.False(t, isLost)
		require.ErrorContains(t, err, "is interrupted")
	})
}
