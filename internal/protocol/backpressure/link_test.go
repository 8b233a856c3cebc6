package backpressure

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

func TestFirstRoundOnOverloadedLinksLeavesRoomForRetransmissions(t *testing.T) {
	config := &core.Config{Parameters: round.Parameters{Interval: 10 * time.Second, MaxRows: 60}}
	context := core.NewContext(config, core.InitialState{Directory: membership.NewDirectory(nil)})
	window := NewWindow(context)
	context.FullRoundTime = 7 * time.Second
	require.Equal(t, 60, window.GetRowLimit())
	context.FullRoundTime = 20 * time.Second
	require.Equal(t, 16, window.GetRowLimit())
	window.addReport(identity.NodeID{1}, &wire.SamplingReport{RowCount: 16, Milliseconds: 6400})
	window.decideLimit()
	require.Equal(t, 20, window.GetRowLimit())
}
