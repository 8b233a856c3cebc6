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

func TestSamplingTimeFollowsMostMembersAndDecaysWithoutReports(t *testing.T) {
	records := make([]*membership.Record, 16)
	for index := range records {
		records[index] = &membership.Record{NodeID: identity.NodeID{1, byte(index)}}
	}
	config := &core.Config{Parameters: round.Parameters{Interval: 12 * time.Second}}
	context := core.NewContext(config, core.InitialState{Directory: membership.NewDirectory(records)})
	monitor := NewTimingMonitor(context)
	sendReports := func(reporters []*membership.Record, milliseconds uint32) {
		report := &wire.SamplingReport{RowCount: 1, Milliseconds: milliseconds}
		for _, record := range reporters {
			monitor.HandleEvent(core.MessageReceived{Peer: record.NodeID, Message: report})
		}
	}
	sendReports(records[:8], 700)
	sendReports(records[8:], 60_000)
	require.Equal(t, 700*time.Millisecond, context.SamplingTime)
	sendReports(records, 60_000)
	monitor.HandleEvent(core.RoundReleased{})
	require.Equal(t, config.Interval, context.SamplingTime)
	monitor.HandleEvent(core.RoundReleased{})
	require.Equal(t, config.Interval/2, context.SamplingTime)
}
