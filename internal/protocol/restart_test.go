package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

const restartRowCount = 6

// newScaledNetwork returns a settled network at scale 8, where the handshakes of a start take
// seconds. It has too many members for each to connect to all, and they exchange the directory.
func newScaledNetwork(t *testing.T) *protocoltest.Network {
	network := protocoltest.NewCustomNetwork(t, 160, 2, func(_ int, node *engine.NodeOptions) {
		node.Link.UplinkBitsPerSecond, node.Link.DownlinkBitsPerSecond = node.Link.UplinkBitsPerSecond/8, node.Link.DownlinkBitsPerSecond/8
	}, func(options *engine.Options) {
		options.HasDirectoryExchange, options.Parameters.MaxRows, options.Parameters.StripeRows = true, restartRowCount, 1
	})
	for _, node := range network.Members[:16] {
		require.NoError(t, node.ListAsBootstrap())
	}
	network.Run(protocoltest.Interval)
	return network
}

func countNodes(nodes []*engine.Node, isCounted func(*engine.Node) bool) int {
	return len(slices.DeleteFunc(slices.Clone(nodes), func(node *engine.Node) bool { return node.Machine == nil || !isCounted(node) }))
}

func hasEndedRecordCheck(node *engine.Node) bool { return node.Machine.CustodyState.IsConfirmed() }

func hasAllParents(node *engine.Node) bool {
	for column := range node.Machine.GetCustodyColumns(round.Number(1)).All() {
		for stripe := range restartRowCount {
			if node.Machine.Overlay.GetParent(column, stripe) == nil {
				return false
			}
		}
	}
	return true
}

// The cases share one network, whose start is most of their cost. Times are virtual.
func TestRestartedMembersAreReadyForTheNextRound(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	network := newScaledNetwork(t)
	restarted := network.Members[100:116]
	runUntilAll := func(t *testing.T, timeout time.Duration, nodes []*engine.Node, isReady func(*engine.Node) bool) {
		t.Helper()
		network.RunUntil(timeout, func() bool { return countNodes(nodes, isReady) == len(nodes) })
		require.Equal(t, len(nodes), countNodes(nodes, isReady))
	}

	t.Run("the record check precedes the dials of the overlay", func(t *testing.T) {
		for _, node := range network.Members {
			protocoltest.RestartWithDisk(node, node.Store)
		}
		runUntilAll(t, 2*time.Second, network.Members, hasEndedRecordCheck)
	})
	network.Run(protocoltest.Interval)

	t.Run("a wiped member downloads the directory during a round", func(t *testing.T) {
		for _, node := range restarted {
			protocoltest.RestartWithDisk(node, storetest.NewMemory())
		}
		network.Run(time.Second / 2)
		_, err := network.Release(restartRowCount)
		require.NoError(t, err)
		runUntilAll(t, 2*time.Second, restarted, func(node *engine.Node) bool { return len(node.Machine.Directory.ListRecords()) == len(network.Nodes) })
	})
	t.Run("a wiped member dials its parents without the jitter for new members", func(t *testing.T) {
		runUntilAll(t, 5*time.Second, restarted, hasAllParents)
	})
	network.Run(protocoltest.Interval)

	t.Run("a member that starts during a round dials a hub, and takes no column for thin", func(t *testing.T) {
		protocoltest.KillAll(restarted...)
		header, err := network.Release(restartRowCount)
		require.NoError(t, err)
		network.Run(time.Second / 2)
		for _, node := range restarted {
			node.Start()
		}
		thinCount := 0
		runUntilAll(t, 3*time.Second, restarted, func(node *engine.Node) bool {
			thinCount += node.Machine.Overlay.GetThinColumns().Len()
			return node.HasAccepted(header.ID) && len(node.Machine.Overlay.ListFullCustody()) > 0
		})
		require.Zero(t, thinCount)
	})
}
