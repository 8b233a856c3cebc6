package confirmation_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/assignment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

func TestSamplesFromFullCustodyNodesAreReservedAtTheHub(t *testing.T) {
	network := newNetwork(t, core.DesignForest, 3)
	network.Run(warmUpTime)
	member := network.Members[7]
	hubCount, otherCount := 0, 0
	member.Observe = func(step engine.Step) {
		for _, action := range step.Actions {
			send, _ := action.(core.Send)
			control, ok := send.Message.(*wire.ChunkControl)
			if !ok || !network.GetNode(send.Peer).Record.IsFullCustody() {
				continue
			}
			for _, index := range control.Reserve {
				if member.Machine.Overlay.GetPlan().GetHub(assignment.GetTree(int(index%round.ColumnCount), int(index/round.ColumnCount))).NodeID == send.Peer {
					hubCount++
				} else {
					otherCount++
				}
			}
		}
	}
	releaseRound(t, network, rowCount)
	require.Greater(t, hubCount, 3*otherCount)
}

func TestFullCustodyNodeOnASlowLinkDoesNotRebuildAHealthyRound(t *testing.T) {
	t.Run("default queue drops packets", func(t *testing.T) { checkRoundIsNotRebuilt(t, 100*time.Millisecond) })
	t.Run("queue holds a whole round", func(t *testing.T) { checkRoundIsNotRebuilt(t, 4*time.Second) })
}

func TestProbesDoNotBlockTheSlowDownlinkOfAHubWithAFastUplink(t *testing.T) {
	for seed := range uint64(16) {
		checkRoundIsNotRebuilt(t, 4*time.Second, func(options *engine.Options) { *options = engine.NewOptions(1 + seed) })
	}
}

func checkRoundIsNotRebuilt(t *testing.T, queueDelay time.Duration, changes ...func(*engine.Options)) {
	network := protocoltest.NewNetwork(t, 0, 0, append(changes, func(options *engine.Options) {
		options.Parameters.MaxRows, options.Parameters.StripeRows = 1, 1
	})...)
	options := engine.NewNodeOptions(round.ColumnCount)
	options.Link.DownlinkBitsPerSecond, options.Link.QueueDelay = 800e3, queueDelay
	hub := network.AddNode(options)
	hub.Start()
	network.Run(warmUpTime)
	rebuildCount := countRebuildJobs(hub)
	header := releaseRound(t, network, 1)
	network.Run(confirmationTime)
	requireAccepted(t, header, []*engine.Node{hub})
	require.Zero(t, *rebuildCount)
}
