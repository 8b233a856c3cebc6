package link

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

const (
	// Requested segments take at most 1/responseLinkRatio of the uplink, with
	// bursts of responseWindow at that share.
	responseLinkRatio = 16
	responseWindow    = 2 * time.Minute
	// maxResponseTime bounds the link time of one response, and of those queued before it.
	maxResponseTime = 4 * burstTime
)

// responder takes part in the probes of other members.
type responder struct {
	context *core.Context
	// bursts holds the unfinished burst of each peer.
	bursts map[identity.NodeID]*incomingBurst
	// repaidAt is when the segments so far have had their share of the uplink.
	repaidAt time.Duration
	// drainedAt is when they have left the link. The last went to lastPeer.
	drainedAt time.Duration
	lastPeer  identity.NodeID
}

type incomingBurst struct {
	probeID      uint64
	arrivalTimes []time.Duration
}

// maxQueuedBytes exceeds one burst, and stays below the backlog of 4 MiB at which the transport closes a connection.
const maxQueuedBytes = 15 << 18

// handleRequest sends what a few burstTime of the uplink carry, or else one empty
// segment, which ends the peer's wait. queuedBytes of this node's own burst may still wait for peer.
func (r *responder) handleRequest(peer identity.NodeID, request *wire.ProbeRequest, queuedBytes int) {
	now := r.context.Now
	segmentTime := max(1, upload.GetTransferTime(headerBytes+int(request.SegmentBytes), r.context.Link.GetUplink()))
	granted := &wire.ProbeRequest{ProbeId: request.ProbeId, SegmentCount: 1}
	if r.canRespond(peer) {
		fittingCount := int64(max(1, (maxQueuedBytes-queuedBytes)/(headerBytes+int(request.SegmentBytes))))
		granted.SegmentCount, granted.SegmentBytes = uint32(min(int64(request.SegmentCount), fittingCount, int64(1+maxResponseTime/segmentTime))), request.SegmentBytes
		r.repaidAt = max(r.repaidAt, now) + responseLinkRatio*time.Duration(granted.SegmentCount)*segmentTime
		r.drainedAt, r.lastPeer = max(r.drainedAt, now)+time.Duration(granted.SegmentCount)*segmentTime, peer
	}
	sendSegments(r.context, peer, granted, 0, granted.SegmentCount, true)
}

// canRespond keeps half of the budget from a peer that repeats its requests, and all of it
// while a response, which is not paced, could delay a round.
func (r *responder) canRespond(peer identity.NodeID) bool {
	now, window := r.context.Now, responseWindow
	if peer == r.lastPeer {
		window /= 2
	}
	isIdle := r.context.GetIdleDelay(maxResponseTime) == 0 && !r.context.Load.IsOverloaded()
	return isIdle && r.repaidAt < now+window && r.drainedAt < now+maxResponseTime
}

func (r *responder) handleSegment(peer identity.NodeID, segment *wire.Probe) {
	burst := r.bursts[peer]
	if burst == nil || burst.probeID != segment.ProbeId {
		burst = &incomingBurst{probeID: segment.ProbeId}
		r.bursts[peer] = burst
	}
	burst.arrivalTimes = append(burst.arrivalTimes, r.context.Now)
	if !segment.IsLast && len(burst.arrivalTimes) < wire.MaxProbeSegmentCount {
		return
	}
	delete(r.bursts, peer)
	report := &wire.ProbeReport{ProbeId: burst.probeID}
	for _, at := range burst.arrivalTimes {
		report.AgeMicroseconds = append(report.AgeMicroseconds, uint32(min(r.context.Now-at, time.Minute).Microseconds()))
	}
	r.context.Send(peer, report)
}
