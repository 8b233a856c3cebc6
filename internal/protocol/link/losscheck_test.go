package link

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/net/datagram"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

// newConnectedContext returns a context with memberCount connected members and no component.
func newConnectedContext(memberCount int) *core.Context {
	var records []*membership.Record
	for index := range memberCount {
		records = append(records, membership.NewRecord(bytes.Repeat([]byte{byte(index)}, 32), nil, 1e9, custody.NewHistory(custody.MinGroupCount)))
	}
	config := &core.Config{Parameters: round.Parameters{Interval: 12 * time.Second}, DownlinkBitsPerSecond: 25e6}
	context := core.NewContext(config, core.InitialState{
		Directory: membership.NewDirectory(records), Custody: custody.NewHistory(custody.MinGroupCount),
	})
	for _, record := range records {
		context.Step(core.Clock{Now: time.Second}, core.PeerConnected{Peer: record.NodeID, RoundTrip: 20 * time.Millisecond})
	}
	return context
}

// listPings returns the sends of a Ping among actions.
func listPings(actions []core.Action) (pings []core.Send) {
	for _, action := range actions {
		sent, _ := action.(core.Send)
		if _, isPing := sent.Message.(*wire.Ping); isPing {
			pings = append(pings, sent)
		}
	}
	return pings
}

func deliverPong(context *core.Context, at time.Duration, sender identity.NodeID, ping core.Send) {
	context.Step(core.Clock{Now: at}, core.MessageReceived{Peer: sender, Message: &wire.Pong{Nonce: ping.Message.(*wire.Ping).Nonce}})
}

func TestOnlyThePingedPeerMeasuresTheQueue(t *testing.T) {
	context := newConnectedContext(1)
	context.Step(context.Clock, core.PeerConnected{Peer: hostileID, RoundTrip: time.Microsecond})
	context.AddComponents(NewQueueMonitor(context, upload.NewScheduler(context)))
	context.Peers.List()[0].RoundTrip = 100 * time.Millisecond
	for context.Now < 10*time.Second {
		chunk := core.MessageReceived{Peer: hostileID, Message: &wire.Chunk{RequestId: 1, Data: make([]byte, 16<<10)}}
		for _, ping := range listPings(context.Step(core.Clock{Now: context.Now + 5*time.Millisecond}, chunk)) {
			deliverPong(context, context.Now+99*time.Millisecond, hostileID, ping)
			deliverPong(context, context.Now+time.Millisecond, ping.Peer, ping)
		}
	}
	require.EqualValues(t, 25e6, context.Link.GetSpareDownlink())
}

func TestReportedLossesLowerTheUplinkOnlyIfOtherMembersConfirmThem(t *testing.T) {
	sample := core.LinkSampled{LinkSample: datagram.LinkSample{IsUplink: true, IsLossy: true}}
	getUplink := func(uplink int64, pongDelay time.Duration) int64 {
		context := newConnectedContext(20)
		meter := NewMeter(context, upload.NewScheduler(context))
		context.AddComponents(meter)
		meter.start(core.LinkRates{Uplink: uplink, Downlink: 1e9})
		for at := 2 * time.Second; at < 20*time.Second; at += time.Second {
			for _, ping := range listPings(context.Step(core.Clock{Now: at}, sample)) {
				deliverPong(context, at+pongDelay, ping.Peer, ping)
			}
		}
		return context.Link.GetUplink()
	}
	require.EqualValues(t, 1e9, getUplink(1e9, 20*time.Millisecond))
	require.Less(t, getUplink(1e9, 200*time.Millisecond), int64(100e6))
	require.EqualValues(t, 4e6, getUplink(4e6, 20*time.Millisecond))
	require.Less(t, getUplink(4e6, 200*time.Millisecond), int64(4e6))
	require.EqualValues(t, 1e6, getUplink(1e6, 20*time.Millisecond))
	require.Less(t, getUplink(1e6, 200*time.Millisecond), int64(1e6))
	require.EqualValues(t, core.InitialLinkRate, getUplink(0, 20*time.Millisecond), "unmeasured")
	require.Less(t, getUplink(0, 200*time.Millisecond), int64(core.InitialLinkRate), "unmeasured")
}

func TestUnevenBurstCannotLowerADownlinkFarBelowItsOverflow(t *testing.T) {
	const overflowRate = 750_000
	context := newConnectedContext(4)
	meter := NewMeter(context, upload.NewScheduler(context))
	meter.start(core.LinkRates{Uplink: 3e6, Downlink: 3e6})
	down := &meter.directions[downlink]
	down.addOverflow(context.Now, overflowRate, time.Second)
	context.Now += 2 * context.Config.Interval
	finished := &probe{context: context, direction: downlink}
	down.addBurstRate(context.Now, minRate, meter.getLowestProvableRate(finished, false))
	require.GreaterOrEqual(t, down.getRate(context.Now), int64(overflowRate))
}
