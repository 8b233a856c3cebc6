package confirmation_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/protocol/rounds"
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

func startSlowMember(t *testing.T, downlink int64) (*protocoltest.Network, *engine.Node) {
	network := protocoltest.NewNetwork(t, 16, 2)
	member := network.Members[0]
	member.Kill()
	member.Link.DownlinkBitsPerSecond = downlink
	member.Start()
	network.Run(30 * time.Second)
	network.RunRounds(1, 1)
	return network, member
}

func TestDueCustodyIsPulledOnAFullDownlinkAndAfterTheDeadline(t *testing.T) {
	const downlink = 300e3
	network, member := startSlowMember(t, downlink)
	hub, requestCount := network.FullNodes[0], 0
	announcement := &wire.ChunkControl{}
	observeControls(member, func(send core.Send, control *wire.ChunkControl) {
		requestCount += len(control.Request)
		for _, index := range control.Watch {
			if member.Record.Columns.Has(int(index%round.ColumnCount)) && send.Peer == hub.ID {
				announcement.Round, announcement.HashPrefix = control.Round, control.HashPrefix
				announcement.Have = append(announcement.Have, index)
			}
		}
	})
	runWithFullDownlink := func(duration time.Duration) {
		var sample core.LinkSampled
		sample.Rate, sample.RemoteRate = downlink, downlink
		for range 2 * duration / time.Second {
			member.Inject(sample)
			network.Run(time.Second / 2)
		}
	}
	// The header spreads, but no node has its chunks.
	push := &wire.HeaderPush{Header: network.AppendRound(1).Header.Encode()}
	hub.Inject(core.MessageReceived{Peer: network.Publisher.ID, Message: push})
	runWithFullDownlink(member.Machine.Config.GetVerdictTimeout() - time.Second/2)
	require.Greater(t, len(announcement.Have), 1)

	first := &wire.ChunkControl{Round: announcement.Round, HashPrefix: announcement.HashPrefix}
	first.Have = announcement.Have[:1]
	member.Inject(core.MessageReceived{Peer: hub.ID, Message: first})
	runWithFullDownlink(time.Second)
	require.Equal(t, 1, requestCount)
	member.Inject(core.MessageReceived{Peer: hub.ID, Message: announcement})
	runWithFullDownlink(time.Second)
	require.Greater(t, requestCount, 1)
}

func TestFullSlowDownlinkIsNeitherHedgedNorStalled(t *testing.T) {
	const downlink = 300e3
	network, member := startSlowMember(t, downlink)
	hedgeCount, isStalled := 0, false
	member.Observe = func(step engine.Step) {
		for _, action := range step.Actions {
			sent, _ := action.(core.Send)
			if control, isControl := sent.Message.(*wire.ChunkControl); isControl {
				// A sample whose reservation was declined has no source, so only custody chunks count.
				for _, index := range slices.Concat(control.Watch, control.Request) {
					if member.Record.Columns.Has(int(index % round.ColumnCount)) {
						hedgeCount++
					}
				}
			}
			notice, _ := action.(core.Notice)
			_, isPhaseChange := notice.Event.(rounds.PhaseChanged)
			_, isTimer := step.Event.(core.TimerExpired)
			isStalled = isStalled || isPhaseChange && isTimer
		}
	}
	push := &wire.HeaderPush{Header: network.AppendRound(1).Header.Encode()}
	network.FullNodes[0].Inject(core.MessageReceived{Peer: network.Publisher.ID, Message: push})
	var sample core.LinkSampled
	sample.Rate, sample.RemoteRate = downlink, downlink
	for range 12 {
		member.Inject(sample)
		network.Run(time.Second / 2)
	}
	require.Zero(t, hedgeCount)
	require.False(t, isStalled)
	network.Run(4 * time.Second)
	require.Positive(t, hedgeCount)
	require.True(t, isStalled)
}
