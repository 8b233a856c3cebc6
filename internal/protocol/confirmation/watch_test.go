package confirmation_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

func TestLateChunkIsAwaitedAtAFewHolders(t *testing.T) {
	network := protocoltest.NewNetwork(t, 16, 6)
	network.Run(10 * time.Second)
	network.RunRounds(1, 8)
	member, hubWatchCounts := network.Members[0], map[uint32]int{}
	member.Observe = func(step engine.Step) {
		for _, action := range step.Actions {
			sent, _ := action.(core.Send)
			control, isControl := sent.Message.(*wire.ChunkControl)
			if isControl && slices.Contains(network.FullNodes, network.GetNode(sent.Peer)) {
				for _, index := range control.Watch {
					hubWatchCounts[index]++
				}
			}
		}
	}
	// The header spreads, but no node has its chunks.
	push := &wire.HeaderPush{Header: network.AppendRound(8).Header.Encode()}
	network.FullNodes[0].Inject(core.MessageReceived{Peer: network.Publisher.ID, Message: push})
	network.Run(3 * time.Second)
	require.NotEmpty(t, hubWatchCounts)
	require.Equal(t, 2, slices.Max(slices.Collect(maps.Values(hubWatchCounts))))
}

func TestSaturatedUplinkFirstWatchesOnlyFullCustodyNodes(t *testing.T) {
	network := protocoltest.NewNetwork(t, 16, 2)
	network.Run(10 * time.Second)
	network.RunRounds(1, 8)
	member, watchCountByIsHub := network.Members[0], map[bool]int{}
	member.Observe = func(step engine.Step) {
		for _, action := range step.Actions {
			sent, _ := action.(core.Send)
			if control, isControl := sent.Message.(*wire.ChunkControl); isControl {
				watchCountByIsHub[!slices.Contains(network.Members, network.GetNode(sent.Peer))] += len(control.Watch)
			}
		}
	}
	var sample core.LinkSampled
	sample.IsUplink, sample.IsSaturated = true, true
	member.Inject(sample)
	push := &wire.HeaderPush{Header: network.AppendRound(8).Header.Encode()}
	network.FullNodes[0].Inject(core.MessageReceived{Peer: network.Publisher.ID, Message: push})
	network.Run(3 * time.Second)
	require.Positive(t, watchCountByIsHub[true])
	require.Zero(t, watchCountByIsHub[false])
	network.Run(5 * time.Second)
	require.Positive(t, watchCountByIsHub[false])
}
