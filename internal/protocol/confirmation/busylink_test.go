package confirmation_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/link/access"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/protocol/sampling"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

func TestMemberBehindAFullQueueSamplesAtHubsUntilTheQueueDrains(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const hubCount = 2
	idle := access.Conditions{Uplink: access.Load{BitsPerSecond: 25e6}, Downlink: access.Load{BitsPerSecond: 25e6}}
	uploading := idle
	uploading.Uplink.HasTCPFlow = true
	network := protocoltest.NewCustomNetwork(t, memberCount, hubCount, func(index int, node *engine.NodeOptions) {
		if index == hubCount+1 {
			node.Link.QueueDelay = 700 * time.Millisecond
			node.Link.Schedule.Changes = []access.Change{
				{Conditions: uploading}, {At: 3 * protocoltest.Interval, Conditions: idle},
			}
		} else if index <= hubCount && !node.IsPublisher {
			node.Link.UplinkBitsPerSecond = 300e6
		}
	}, useSingleRowStripes)
	network.Run(warmUpTime)
	member, reservationCountByIsHub := network.Members[0], map[bool]int{}
	countLeaves := func() (count int) {
		for column := range member.Record.Columns.All() {
			for stripe := range rowCount {
				for _, child := range member.Machine.Overlay.ListChildren(column, stripe) {
					if !child.IsRelay {
						count++
					}
				}
			}
		}
		return count
	}
	observeControls(member, func(send core.Send, control *wire.ChunkControl) {
		reservationCountByIsHub[network.GetNode(send.Peer).Record.IsFullCustody()] += len(control.Reserve)
	})
	require.Positive(t, countLeaves())

	member.Host.StartLinkSchedule(member.Host.Now())
	network.Run(2 * protocoltest.Interval)
	require.Zero(t, countLeaves())
	requireAccepted(t, releaseRound(t, network, rowCount), network.Members)
	require.Equal(t, sampling.SampleCount*rowCount, reservationCountByIsHub[true])
	require.Zero(t, reservationCountByIsHub[false])

	network.Run(2 * protocoltest.Interval)
	requireAccepted(t, releaseRound(t, network, rowCount), network.Members)
	require.Positive(t, reservationCountByIsHub[false])
}

func newSlowNetwork(t *testing.T, hubCount int, downlink int64, lossProbability float64) *protocoltest.Network {
	network := protocoltest.NewCustomNetwork(t, 16, hubCount, func(index int, node *engine.NodeOptions) {
		if index > hubCount {
			node.Link.UplinkBitsPerSecond, node.Link.DownlinkBitsPerSecond = downlink, downlink
			node.Link.LossProbability = lossProbability
		}
	}, func(options *engine.Options) { options.Parameters.MaxRows, options.Parameters.StripeRows = 16, 8 })
	network.Run(3 * warmUpTime)
	return network
}

func TestSlowDownlinkIsNotHedgedWhileItDelivers(t *testing.T) {
	network := newSlowNetwork(t, 2, 1e6, 0.1)
	var earlyHedgeCount atomic.Int64
	for _, member := range network.Members {
		var arrivedAt time.Duration
		member.Observe = func(step engine.Step) {
			received, _ := step.Event.(core.MessageReceived)
			if _, isChunk := received.Message.(*wire.Chunk); isChunk {
				arrivedAt = step.Now
			}
			for _, action := range step.Actions {
				sent, _ := action.(core.Send)
				if control, ok := sent.Message.(*wire.ChunkControl); ok && step.Now-arrivedAt < 200*time.Millisecond {
					earlyHedgeCount.Add(int64(len(control.Request)))
				}
			}
		}
	}
	header, err := network.Release(16)
	require.NoError(t, err)
	network.Run(4 * time.Second) // The download takes 4.6 s.
	require.Zero(t, earlyHedgeCount.Load())
	network.Run(protocoltest.Interval / 2)
	requireAccepted(t, header, network.Members)
}

func TestChunksForASlowDownlinkDoNotOverlap(t *testing.T) {
	const hubCount, downlink = 2, 1e6
	network := newSlowNetwork(t, hubCount, downlink, 0)
	member := network.Members[0]
	type transfer struct{ startAt, endAt time.Duration }
	var transfersByHub [hubCount][]transfer
	for index, hub := range network.FullNodes {
		hub.Observe = func(step engine.Step) {
			for _, action := range step.Actions {
				if sent, ok := action.(core.SendChunk); ok && sent.Peer == member.ID && sent.RequestID == 0 {
					startAt := hub.Host.Now() + hub.Machine.Peers.Get(member.ID).RoundTrip/2
					endAt := startAt + upload.GetTransferTime(len(sent.Chunk.Chunk().Data), downlink)
					transfersByHub[index] = append(transfersByHub[index], transfer{startAt, endAt})
				}
			}
		}
	}
	header, err := network.Release(10) // The second stripe has two rows.
	require.NoError(t, err)
	network.Run(protocoltest.Interval / 2)
	requireAccepted(t, header, network.Members)
	transfers := slices.Concat(transfersByHub[:]...)
	require.Len(t, transfers, 2*(member.Record.Columns.Len()+sampling.SampleCount))
	slices.SortFunc(transfers, func(a, b transfer) int { return int(a.startAt - b.startAt) })
	for index, next := range transfers[1:] {
		require.Less(t, transfers[index].endAt-next.startAt, member.Link.QueueDelay/2, "transfer %d", index)
	}
}

func TestNoTemporaryCustodyWhileHubsRespond(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const thinColumn = 5
	network := protocoltest.NewCustomNetwork(t, memberCount, 2, func(index int, node *engine.NodeOptions) {
		if index <= 2 && !node.IsPublisher {
			node.Link.UplinkBitsPerSecond = 300e6
		}
	}, useSingleRowStripes)
	network.Run(warmUpTime)
	var survivors []*engine.Node
	for _, member := range network.Members {
		if member.Record.Columns.Has(thinColumn) {
			member.Kill()
		} else {
			survivors = append(survivors, member)
		}
	}
	network.Run(4 * protocoltest.Interval)
	require.True(t, survivors[0].Machine.Overlay.GetThinColumns().Has(thinColumn))
	requireAccepted(t, releaseRound(t, network, rowCount), survivors)
	for _, member := range survivors {
		require.Empty(t, member.Machine.Overlay.GetTemporaryColumns().List())
	}
}
