package confirmation_test

import (
	"encoding/binary"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/behavior"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/net/datagram"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

// observeControls calls onSend with each ChunkControl that node sends from now on.
func observeControls(node *engine.Node, onSend func(core.Send, *wire.ChunkControl)) {
	node.Observe = func(step engine.Step) {
		for _, action := range step.Actions {
			send, _ := action.(core.Send)
			if control, ok := send.Message.(*wire.ChunkControl); ok {
				onSend(send, control)
			}
		}
	}
}

func useSingleRowStripes(options *engine.Options) {
	options.Parameters.MaxRows, options.Parameters.StripeRows = rowCount, 1
}

func TestHubDoesNotPullWhileASlowPublisherSeeds(t *testing.T) {
	network := protocoltest.NewCustomNetwork(t, 32, 2, protocoltest.SetPublisherUplink(4e6), useSingleRowStripes)
	network.Run(warmUpTime)
	hub, pullCount := network.FullNodes[0], 0
	observeControls(hub, func(_ core.Send, control *wire.ChunkControl) {
		pullCount += len(control.Watch) + len(control.Request)
	})
	require.Greater(t, hub.Machine.Overlay.GetSeedTime(rowCount), confirmationTime)
	header, err := network.Release(rowCount)
	require.NoError(t, err)
	network.Run(time.Second)
	member := network.Members[0]
	hedge := &wire.ChunkControl{Round: header.Number, HashPrefix: binary.LittleEndian.Uint64(header.Hash[:])}
	for column := range member.Record.Columns.All() {
		hedge.Request = append(hedge.Request, uint32((rowCount-1)*round.ColumnCount+column))
	}
	hub.Inject(core.MessageReceived{Peer: member.ID, Message: hedge})
	network.Run(2 * time.Second)
	require.Zero(t, pullCount)
	network.Run(protocoltest.Interval / 2)
	requireAccepted(t, header, network.Nodes)
}

func TestHedgesGoToAHubWhereUplinksAreTheLimit(t *testing.T) {
	const hubCount, stalledCount = 2, 4
	network := protocoltest.NewCustomNetwork(t, memberCount, hubCount, func(index int, node *engine.NodeOptions) {
		limitUplink(index > hubCount, node)
		if index > hubCount && index <= hubCount+stalledCount {
			node.WrapMachine = func(machine *protocol.Machine) protocol.Stepper {
				return behavior.WrapMember(machine, scenario.BehaviorStall)
			}
		}
	}, useSingleRowStripes)
	network.Run(warmUpTime)
	var requestCounts roleCounts
	for _, member := range network.Members {
		observeControls(member, func(send core.Send, control *wire.ChunkControl) {
			requestCounts.addCount(network.GetNode(send.Peer), len(control.Request))
		})
	}
	requireAccepted(t, releaseRound(t, network, rowCount), network.Members[stalledCount:])
	require.Greater(t, requestCounts.hubCount.Load(), requestCounts.memberCount.Load())
}

func TestParentsDoNotAnnounceARoundWithoutRows(t *testing.T) {
	network := newNetwork(t, core.DesignForest, 2)
	network.Run(warmUpTime)
	controlCount := 0
	observeControls(network.Members[0], func(core.Send, *wire.ChunkControl) { controlCount++ })
	requireAccepted(t, releaseRound(t, network, 0), network.Nodes)
	require.Zero(t, controlCount)
}

func TestLastAttemptsGoToAHubWhereUplinksAreTheLimit(t *testing.T) {
	const hubCount = 2
	network := protocoltest.NewCustomNetwork(t, memberCount, hubCount, func(index int, node *engine.NodeOptions) {
		limitUplink(index > hubCount, node)
	}, useSingleRowStripes)
	network.Run(warmUpTime)
	var attemptCounts roleCounts
	for _, member := range network.Members {
		observeControls(member, func(send core.Send, control *wire.ChunkControl) {
			if control.IsLastAttempt {
				attemptCounts.addCount(network.GetNode(send.Peer), 1)
			}
		})
	}
	requireAccepted(t, releaseRound(t, network, rowCount), network.Members)
	require.Positive(t, attemptCounts.hubCount.Load())
	require.Zero(t, attemptCounts.memberCount.Load())
}

// limitUplink makes the uplinks need longer for a round than the downlinks.
func limitUplink(isMember bool, node *engine.NodeOptions) {
	if isMember {
		node.Link.UplinkBitsPerSecond = 3e6
	} else if !node.IsPublisher {
		node.Link.UplinkBitsPerSecond = 60e6
	}
}

// roleCounts counts by the role of a receiver.
type roleCounts struct{ hubCount, memberCount atomic.Int64 }

func (c *roleCounts) addCount(receiver *engine.Node, count int) {
	if receiver.Record.IsFullCustody() {
		c.hubCount.Add(int64(count))
	} else {
		c.memberCount.Add(int64(count))
	}
}

func TestCongestedUplinkAnnouncesSeveralChunksTogether(t *testing.T) {
	const slowIndex = 3
	network := protocoltest.NewCustomNetwork(t, memberCount, 2, func(index int, node *engine.NodeOptions) {
		if index == slowIndex {
			node.Link.UplinkBitsPerSecond = 300e3
		}
	}, useSingleRowStripes)
	slow, watcher := network.Nodes[slowIndex], network.Nodes[slowIndex+1]
	network.Run(time.Second)
	watcher.Connect(slow)
	network.Run(warmUpTime)
	slow.Inject(core.LinkSampled{LinkSample: datagram.LinkSample{IsUplink: true, IsLossy: true}})
	network.Run(time.Millisecond)
	require.True(t, slow.Machine.Link.IsUplinkCongested())
	messageCount, haveCount := 0, 0
	observeControls(slow, func(send core.Send, control *wire.ChunkControl) {
		if send.Peer == watcher.ID && len(control.Have) > 0 {
			messageCount, haveCount = messageCount+1, haveCount+len(control.Have)
		}
	})
	header, err := network.Release(rowCount)
	require.NoError(t, err)
	watch := &wire.ChunkControl{Round: header.Number, HashPrefix: binary.LittleEndian.Uint64(header.Hash[:])}
	for column := range slow.Record.Columns.All() {
		for stripe := range rowCount {
			watch.Watch = append(watch.Watch, uint32(stripe*round.ColumnCount+column))
		}
	}
	slow.Inject(core.MessageReceived{Peer: watcher.ID, Message: watch})
	network.Run(protocoltest.Interval / 2)
	require.Equal(t, len(watch.Watch), haveCount)
	require.LessOrEqual(t, messageCount, 3)
}
