package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

func TestLANPeersAreProbedOnlyIfTheRoundsComeFromThem(t *testing.T) {
	var records []*membership.Record
	for index := range byte(3) {
		key := append(make([]byte, 31), index)
		records = append(records, membership.NewRecord(key, nil, 1e9, custody.NewHistory(custody.MinGroupCount)))
	}
	local, remote := records[0].NodeID, []identity.NodeID{records[1].NodeID, records[2].NodeID}
	config := &core.Config{Parameters: round.Parameters{Interval: 12 * time.Second}}
	initial := core.InitialState{Directory: membership.NewDirectory(records), Custody: records[0].Custody}
	context := core.NewContext(config, initial)
	meter := NewMeter(context, upload.NewScheduler(context))
	context.AddComponents(meter)
	listProbedPeers := func() map[identity.NodeID]bool {
		probed := map[identity.NodeID]bool{}
		for range 100 {
			for _, action := range context.Step(core.Clock{Now: context.Now + time.Second}, core.TimerExpired{}) {
				if send, ok := action.(core.Send); ok {
					probed[send.Peer] = true
				}
			}
		}
		return probed
	}
	context.Step(context.Clock, core.PeerConnected{Peer: local, RoundTrip: time.Millisecond})
	for _, id := range remote {
		context.Step(context.Clock, core.PeerConnected{Peer: id, RoundTrip: 20 * time.Millisecond})
	}
	meter.start(core.LinkRates{Uplink: 3e6, Downlink: 3e6})
	require.Equal(t, map[identity.NodeID]bool{remote[0]: true, remote[1]: true}, listProbedPeers())
	for _, id := range remote {
		context.Step(context.Clock, core.PeerDisconnected{Peer: id})
	}
	require.Empty(t, listProbedPeers(), "during an outage")
	context.Step(context.Clock, core.RoundActivated{})
	require.Equal(t, map[identity.NodeID]bool{local: true}, listProbedPeers())
}
