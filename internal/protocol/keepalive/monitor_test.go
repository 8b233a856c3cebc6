package keepalive

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

func findPingAndDisconnect(actions []core.Action) (ping *wire.Ping, reason string) {
	for _, action := range actions {
		switch action := action.(type) {
		case core.Disconnect:
			reason = action.Reason
		case core.Send:
			if message, ok := action.Message.(*wire.Ping); ok {
				ping = message
			}
		}
	}
	return ping, reason
}

func TestConnectionIsClosedOnlyIfDeadOrUnused(t *testing.T) {
	const roundTrip = 30 * time.Millisecond
	for name, test := range map[string]struct {
		isKeptAlive, isAlive, isPinging, isPinned, isPadding bool
		expectedReason                                       string
	}{
		"kept and alive":   {isKeptAlive: true, isAlive: true},
		"kept by the peer": {isAlive: true, isPinging: true},
		"pinned":           {isAlive: true, isPinned: true},
		"kept and dead":    {isKeptAlive: true, expectedReason: "ping timed out"},
		"only keep-alives": {isAlive: true, isPadding: true, expectedReason: "connection is idle"},
		"unused":           {isAlive: true, expectedReason: "connection is idle"},
	} {
		t.Run(name, func(t *testing.T) {
			id := identity.NodeID{1}
			config := &core.Config{Parameters: round.Parameters{Interval: 12 * time.Second}}
			context := core.NewContext(config, core.InitialState{Directory: membership.NewDirectory(nil)})
			context.AddComponents(NewMonitor(context))
			context.Step(core.Clock{}, core.Started{})
			context.Step(core.Clock{}, core.PeerConnected{Peer: id})
			if test.isPinned {
				context.Step(core.Clock{}, core.PeerPinned{Peer: id})
			}
			reason := ""
			for now := time.Second; now < 3*clientIdleTimeout && reason == ""; now += time.Second {
				var event core.Event = core.TimerExpired{}
				if test.isPinging {
					event = core.MessageReceived{Peer: id, Message: &wire.Ping{}}
				}
				if test.isPadding {
					event = core.MessageReceived{Peer: id, Message: &wire.Padding{}}
				}
				var ping *wire.Ping
				ping, reason = findPingAndDisconnect(context.Step(core.Clock{Now: now}, event))
				if ping != nil && test.isAlive {
					context.Step(core.Clock{Now: now + roundTrip}, core.MessageReceived{Peer: id, Message: &wire.Pong{Nonce: ping.Nonce}})
					require.Equal(t, roundTrip, context.Peers.Get(id).RoundTrip)
				}
				if test.isKeptAlive {
					context.Peers.KeepAlive(context.Peers.Get(id))
				}
			}
			require.Equal(t, test.expectedReason, reason)
		})
	}
}

func TestPauseOfThisNodeDoesNotCloseAConnection(t *testing.T) {
	id := identity.NodeID{1}
	config := &core.Config{Parameters: round.Parameters{Interval: 12 * time.Second}}
	context := core.NewContext(config, core.InitialState{Directory: membership.NewDirectory(nil)})
	context.AddComponents(NewMonitor(context))
	for _, event := range []core.Event{core.Started{}, core.PeerConnected{Peer: id}, core.PeerPinned{Peer: id}} {
		context.Step(core.Clock{}, event)
	}
	expireTimer := func(lag time.Duration) (*wire.Ping, string) {
		deadline, _ := context.GetDeadline()
		return findPingAndDisconnect(context.Step(core.Clock{Now: deadline + lag, Lag: lag}, core.TimerExpired{}))
	}
	var ping *wire.Ping
	for ping == nil {
		ping, _ = expireTimer(0)
	}
	_, reason := expireTimer(30 * time.Second)
	resumedAt := context.Now
	for reason == "" {
		_, reason = expireTimer(0)
	}
	require.InDelta(t, deadTimeout, context.Now-resumedAt, float64(2*time.Second))
}

func TestPublisherClosesOnlyUnusedConnectionsBeyondItsLimit(t *testing.T) {
	const keptAliveCount, surplusCount = 300, 50
	records := make([]*membership.Record, maxPublisherPeers+surplusCount)
	for index := range records {
		records[index] = &membership.Record{NodeID: identity.NodeID{1, byte(index), byte(index >> 8)}}
	}
	config := &core.Config{Parameters: round.Parameters{Interval: 12 * time.Second}, IsPublisher: true}
	context := core.NewContext(config, core.InitialState{Directory: membership.NewDirectory(records)})
	context.AddComponents(NewMonitor(context))
	context.Step(core.Clock{}, core.Started{})
	for index, record := range records {
		context.Step(core.Clock{Now: time.Millisecond}, core.PeerConnected{Peer: record.NodeID})
		if index < keptAliveCount {
			context.Peers.KeepAlive(context.Peers.Get(record.NodeID))
		}
	}
	context.Step(core.Clock{Now: 2 * surplusIdleTimeout}, core.TimerExpired{})
	for index, peer := range context.Peers.List() {
		require.Equal(t, index < keptAliveCount || index >= keptAliveCount+surplusCount, context.Peers.IsOpen(peer))
	}
}

func TestDeadTimeoutGrowsOnlyForASlowUplink(t *testing.T) {
	for uplink, expected := range map[int64]time.Duration{3e6: deadTimeout, 125e3: 3 * deadTimeout} {
		record := &membership.Record{NodeID: identity.NodeID{1}, UplinkBitsPerSecond: uplink}
		directory := membership.NewDirectory([]*membership.Record{record})
		monitor := NewMonitor(core.NewContext(&core.Config{}, core.InitialState{Directory: directory}))
		require.Equal(t, expected, monitor.getDeadTimeout(&core.Peer{Record: record}))
	}
}

func TestRemovedMemberKeepsItsRecordUntilItReconnects(t *testing.T) {
	member, client := &membership.Record{NodeID: identity.NodeID{1}}, identity.NodeID{2}
	context := core.NewContext(&core.Config{}, core.InitialState{Directory: membership.NewDirectory([]*membership.Record{member})})
	context.AddComponents(NewMonitor(context))
	context.Step(core.Clock{}, core.PeerConnected{Peer: member.NodeID})
	context.Step(core.Clock{}, core.PeerConnected{Peer: client})
	retained := context.Peers.Get(member.NodeID)

	actions := context.Step(core.Clock{}, core.DirectoryChanged{Directory: membership.NewDirectory(nil)})
	require.Equal(t, []core.Action{core.Disconnect{Peer: member.NodeID, Reason: "member was removed from the registry"}}, actions)
	require.Same(t, member, retained.Record)

	context.Step(core.Clock{}, core.PeerDisconnected{Peer: member.NodeID})
	context.Step(core.Clock{}, core.PeerConnected{Peer: member.NodeID})
	require.Nil(t, context.Peers.Get(member.NodeID).Record)
}
