package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

func TestSpareDownlinkFollowsTheQueueingDelay(t *testing.T) {
	const roundTrip = 20 * time.Millisecond
	member := membership.NewRecord(make([]byte, 32), nil, core.InitialLinkRate, custody.NewHistory(custody.MinGroupCount))
	context := core.NewContext(&core.Config{DownlinkBitsPerSecond: 25e6}, core.InitialState{Directory: membership.NewDirectory([]*membership.Record{member})})
	context.AddComponents(NewQueueMonitor(context, upload.NewScheduler(context)))
	context.Step(context.Clock, core.PeerConnected{Peer: member.NodeID, RoundTrip: roundTrip})
	receiveAfter := func(delay time.Duration, message wire.Message) []core.Action {
		return context.Step(core.Clock{Now: context.Now + delay}, core.MessageReceived{Peer: member.NodeID, Message: message})
	}
	downloadChunks := func(queueingDelay time.Duration) int64 {
		for end := context.Now + 10*time.Second; context.Now < end; {
			for _, action := range receiveAfter(5*time.Millisecond, &wire.Chunk{RequestId: 1, Data: make([]byte, 16<<10)}) {
				receiveAfter(roundTrip+queueingDelay, &wire.Pong{Nonce: action.(core.Send).Message.(*wire.Ping).Nonce})
			}
		}
		return context.Link.GetSpareDownlink()
	}
	require.Less(t, downloadChunks(100*time.Millisecond), int64(10e6))
	require.EqualValues(t, 25e6, downloadChunks(0))
}
