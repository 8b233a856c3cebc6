package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/membership"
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
