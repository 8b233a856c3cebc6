package link

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

var hostileID, honestID = identity.NodeID{1}, identity.NodeID{2}

// testResponder is a component that treats every peer as a member.
type testResponder struct{ responder }

func newTestResponder() *testResponder {
	context := core.NewContext(&core.Config{Parameters: round.Parameters{Interval: 12 * time.Second}}, core.InitialState{Directory: membership.NewDirectory(nil)})
	r := &testResponder{responder{context: context}}
	context.AddComponents(r)
	for _, id := range []identity.NodeID{hostileID, honestID} {
		context.Step(core.Clock{Now: time.Second}, core.PeerConnected{Peer: id})
	}
	return r
}

func (r *testResponder) HandleEvent(event core.Event) {
	if received, ok := event.(core.MessageReceived); ok {
		r.handleRequest(received.Peer, received.Message.(*wire.ProbeRequest), 0)
	}
}

// requestSegments returns the link time of the answer to the largest request.
func (r *testResponder) requestSegments(peer identity.NodeID, at time.Duration) time.Duration {
	request, sentBytes := &wire.ProbeRequest{SegmentCount: wire.MaxProbeSegmentCount, SegmentBytes: wire.MaxProbeSegmentBytes}, 0
	for _, action := range r.context.Step(core.Clock{Now: at}, core.MessageReceived{Peer: peer, Message: request}) {
		sentBytes += len(action.(core.Send).Message.(*wire.Probe).Zeros)
	}
	return upload.GetTransferTime(sentBytes, r.context.Link.GetUplink())
}

func TestSimultaneousRequestsQueueABoundedLinkTime(t *testing.T) {
	r := newTestResponder()
	var linkTime time.Duration
	for range 100 {
		linkTime += r.requestSegments(hostileID, time.Minute)
	}
	require.Positive(t, linkTime)
	require.Less(t, linkTime, 400*time.Millisecond)
}

func TestRequestJustBeforeARoundIsRefused(t *testing.T) {
	r := newTestResponder()
	r.context.BeginRound()
	require.Zero(t, r.requestSegments(hostileID, r.context.Now+r.context.Config.Interval-10*time.Millisecond))
}

func TestOnePeerCannotTakeTheWholeResponseBudget(t *testing.T) {
	r := newTestResponder()
	for at := time.Minute; at < 2*time.Minute; at += 10 * time.Millisecond {
		r.requestSegments(hostileID, at)
	}
	require.Positive(t, r.requestSegments(honestID, 2*time.Minute))
}

func TestReportedArrivalsDoNotPrecedeTheBurst(t *testing.T) {
	context := newTestResponder().context
	p := &probe{
		context: context, id: 1, phase: phaseBurst, startedAt: context.Now - burstTime, segmentBytes: packetSegmentBytes,
		peers: []*probePeer{{id: hostileID, roundTrip: time.Millisecond, awaitedCount: 1}}, onFinished: func([]arrival) {},
	}
	p.handleMessage(hostileID, &wire.ProbeReport{ProbeId: 1, AgeMicroseconds: []uint32{math.MaxUint32}})
	require.Equal(t, p.startedAt, p.arrivals[0].at)
}
