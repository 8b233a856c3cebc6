package witness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/custody"
	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// Inbound handshakes use up the budget of a slow uplink, and the dialed custodians connect but never reply.
func TestOverduePollDialsAtABoundedRateWithoutSpareCapacity(t *testing.T) {
	const duration, stepDuration = 30 * time.Second, 100 * time.Millisecond
	records := make([]*membership.Record, 200)
	for index := range records {
		id := identity.NodeID{1, byte(index)}
		records[index] = &membership.Record{NodeID: id, Custody: custody.NewHistory(8), Columns: custody.GetColumns(id, 8)}
	}
	config := &core.Config{Parameters: round.Parameters{Interval: 12 * time.Second}, UplinkBitsPerSecond: 300_000, DownlinkBitsPerSecond: 300_000}
	context := core.NewContext(config, core.InitialState{Directory: membership.NewDirectory(records), Custody: custody.NewHistory(8)})
	poller := NewPoller(context, func(round.ID) bool { return true }, func(round.ID) { require.Fail(t, "no witness has replied") },
		func() round.Number { return 1 })
	var dialed []identity.NodeID
	runStep := func(now time.Duration, event core.Event) {
		for _, action := range context.Step(core.Clock{Now: now}, event) {
			if dial, isDial := action.(core.Dial); isDial {
				dialed = append(dialed, dial.Peer)
			}
		}
	}
	for now := time.Duration(0); now < duration; now += stepDuration {
		runStep(now, core.PeerConnected{Peer: records[0].NodeID})
		runStep(now, core.PeerDisconnected{Peer: records[0].NodeID})
		require.False(t, context.Peers.HasSpareDialCapacity())
		poller.StartPoll(round.ID{Number: 1})
		for _, id := range dialed {
			if context.Peers.Get(id) == nil {
				runStep(now, core.PeerConnected{Peer: id})
			}
		}
	}
	require.GreaterOrEqual(t, len(dialed), 20)
	require.LessOrEqual(t, len(dialed), 34)
}
