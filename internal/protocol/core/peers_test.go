package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
)

func TestDialStateOutsideTheDirectoryIsFreedAfterItsBackoff(t *testing.T) {
	changed := DirectoryChanged{Directory: membership.NewDirectory(nil)}
	context := NewContext(&Config{UplinkBitsPerSecond: 25e6, DownlinkBitsPerSecond: 25e6}, InitialState{Directory: changed.Directory})
	failed, pending := identity.NodeID{1}, identity.NodeID{2}
	context.Peers.Connect(&membership.Record{NodeID: failed})
	context.Peers.Connect(&membership.Record{NodeID: pending})
	context.Step(Clock{}, DialFailed{Peer: failed})
	context.Step(Clock{}, changed)
	require.False(t, context.Peers.IsReachable(failed))

	context.Step(Clock{Now: time.Hour}, changed)
	require.NotContains(t, context.Peers.dials, failed)
	require.True(t, context.Peers.IsDialing(pending))
}

func TestOnlyConnectUsesARelay(t *testing.T) {
	context := NewContext(&Config{UplinkBitsPerSecond: 25e6, DownlinkBitsPerSecond: 25e6}, InitialState{Directory: membership.NewDirectory(nil)})
	first, second := &membership.Record{NodeID: identity.NodeID{1}}, &membership.Record{NodeID: identity.NodeID{2}}
	context.Peers.ConnectDirectly(first)
	context.Step(Clock{}, RelayRequired{Peer: first.NodeID})
	context.Peers.ConnectDirectly(first)
	require.False(t, context.Peers.IsDialing(first.NodeID))
	require.False(t, context.Peers.HasFailedDial(first.NodeID))
	context.Peers.Connect(first)
	require.True(t, context.Peers.IsDialing(first.NodeID))

	context.Peers.ConnectDirectly(second)
	context.Peers.Connect(second)
	require.Contains(t, context.Step(Clock{}, RelayRequired{Peer: second.NodeID}), Dial{Peer: second.NodeID})
	context.Step(Clock{Now: punchRetryDelay}, TimerExpired{})
	require.False(t, context.Peers.NeedsRelay(first.NodeID))
}

func TestPeersThatReturnTogetherEndTheBackoffOfTheOthers(t *testing.T) {
	context := NewContext(&Config{}, InitialState{Directory: membership.NewDirectory(nil)})
	var clock Clock
	context.Step(clock, PeerConnected{Peer: identity.NodeID{2}})
	for range 7 {
		clock.Now += maxDialBackoff
		for index := range byte(8) {
			context.Clock = clock
			context.Peers.Connect(&membership.Record{NodeID: identity.NodeID{1, index}})
			context.Step(clock, DialFailed{Peer: identity.NodeID{1, index}})
		}
	}
	for index := range byte(7) {
		require.False(t, context.Peers.IsReachable(identity.NodeID{1, 7}))
		context.Step(clock, PeerConnected{Peer: identity.NodeID{1, index}})
	}
	context.Step(Clock{Now: clock.Now + time.Second}, TimerExpired{})
	require.True(t, context.Peers.IsReachable(identity.NodeID{1, 7}))
}
