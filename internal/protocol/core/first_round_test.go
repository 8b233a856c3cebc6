package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func TestRestartedNodePausesItsDialsAroundTheExpectedRelease(t *testing.T) {
	config := &Config{Parameters: round.Parameters{Interval: 12 * time.Second}}
	context := NewContext(config, InitialState{Directory: membership.NewDirectory(nil)})
	context.NewestHeader = &round.Header{}
	isBetweenRounds := func(headerAge time.Duration) bool {
		context.Wall = context.NewestHeader.ReleasedAt.Add(headerAge)
		return context.IsBetweenRounds()
	}
	require.True(t, isBetweenRounds(config.Interval), "essential dials do not pause")
	for index := range byte(essentialPeerCount) {
		context.Step(context.Clock, PeerConnected{Peer: identity.NodeID{1, index}})
	}
	for milliseconds, expected := range map[int]bool{500: true, 11_000: true, 11_800: false, 14_000: true, 23_800: false} {
		require.Equal(t, expected, isBetweenRounds(time.Duration(milliseconds)*time.Millisecond), "age %d ms", milliseconds)
	}
}
