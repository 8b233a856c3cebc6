package rebuild

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
)

func TestGatheringForALateRoundYieldsToOwnCustody(t *testing.T) {
	config := &core.Config{Parameters: round.Parameters{Interval: 12 * time.Second}}
	context := core.NewContext(config, core.InitialState{Directory: membership.NewDirectory(nil)})
	server, newest := NewServer(context, nil, nil), &stripe{id: round.ID{Number: 1}}
	context.Now = 3 * time.Second
	require.Equal(t, fetch.PriorityUrgent, server.getPriority(newest))
	context.Now = 5 * time.Second
	require.Greater(t, server.getPriority(newest), fetch.PriorityRecent)
	context.NewestRound = 3
	require.Equal(t, fetch.PriorityBackground, server.getPriority(newest))
	context.NewestRound, context.Now = 1, 25*time.Second
	require.Equal(t, fetch.PriorityBackground, server.getPriority(newest))
}
