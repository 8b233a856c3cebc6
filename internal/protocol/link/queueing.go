package link

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

const (
	// pingPeriod is the link time of stored data after which a ping is sent.
	pingPeriod = 100 * time.Millisecond
	// targetQueueingDelay is what stored data may add to the household's round
	// trips, beyond the link time of two messages.
	targetQueueingDelay = 16 * time.Millisecond
	// A spare share changes by up to shareGain of itself per ping. It stays above
	// minSpareShare, so that reads are answered behind a queue that others fill. It
	// can exceed 1, since a few slow peers cannot fill a fast link with a probe.
	shareGain = 0.035
	// A long queue lowers it up to maxDecreaseRatio times faster.
	maxDecreaseRatio = 6
	minSpareShare    = 1.0 / 3
	maxSpareShare    = 4
)

// QueueMonitor is the core.Component that measures the router's queueing delay. It sets
// the rate of stored data by that, as LEDBAT does (RFC 6817).
type QueueMonitor struct {
	context         *core.Context
	controllers     [2]controller
	deepQueue       deepQueueCheck
	isDownlinkKnown bool
}

// controller sets the spare share of one direction.
type controller struct {
	share float64
	// linkTime is the link time of the stored data since the last ping.
	linkTime time.Duration
	// isPending is set while the ping of sentAt is unanswered. isPaced is set if the share limited the transfers before it.
	isPending, isPaced bool
	// messageTime is the link time of the message that the ping followed.
	sentAt, messageTime time.Duration
	// previousDelay is the last sample. A peer's own queues inflate a sample, so
	// the lower of two counts.
	previousDelay, queueingDelay time.Duration
}

// NewQueueMonitor returns a monitor of the stored data that arrives and that scheduler sends.
func NewQueueMonitor(context *core.Context, scheduler *upload.Scheduler) *QueueMonitor {
	q := &QueueMonitor{context: context, controllers: [2]controller{{share: 1}, {share: 1}}, deepQueue: deepQueueCheck{context: context}}
	scheduler.OnYieldingSent = func(linkTime time.Duration) { q.addMessage(&q.controllers[uplink], linkTime) }
	return q
}

// HandleEvent implements core.Component.
func (q *QueueMonitor) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.Started:
		q.deepQueue.scheduleCheck()
	case core.MessageReceived:
		if !q.isDownlinkKnown && q.context.Link.IsDownlinkKnown() {
			// A share that grew on the guessed rate would overflow the queue at the measured one.
			q.isDownlinkKnown, q.controllers[downlink].share = true, min(1, q.controllers[downlink].share)
			q.context.Link.SetSpareShares(q.controllers[uplink].share, q.controllers[downlink].share)
		}
		if byteCount := countStoredBytes(event.Message); byteCount > 0 {
			q.addMessage(&q.controllers[downlink], upload.GetTransferTime(byteCount, q.context.Link.GetSpareDownlink()))
		}
	}
}

// countStoredBytes returns the size of a reply with stored data, and 0 for any other message.
func countStoredBytes(message wire.Message) int {
	switch message := message.(type) {
	case *wire.Chunk:
		if message.RequestId != 0 {
			return len(message.Data)
		}
	case *wire.HeadersReply:
		if len(message.Headers) > 1 {
			return wire.GetFrameBytes(message)
		}
	case *wire.AttachmentsReply:
		return wire.GetFrameBytes(message)
	}
	return 0
}

func (q *QueueMonitor) addMessage(c *controller, linkTime time.Duration) {
	c.linkTime += linkTime
	elapsed := q.context.Now - c.sentAt
	if c.linkTime < pingPeriod || elapsed < pingPeriod || c.isPending && elapsed < probeTimeout || q.context.IsRoundInProgress() {
		return
	}
	if c.isPending && elapsed < 2*probeTimeout {
		q.addSample(c, elapsed) // A full queue drops pings.
	}
	c.isPaced, c.linkTime = 4*c.linkTime > 3*elapsed, 0
	if members := listMembers(q.context); len(members) > 0 {
		peer, sentAt := members[q.context.Random.IntN(len(members))], q.context.Now
		c.isPending, c.sentAt, c.messageTime = true, sentAt, linkTime
		q.context.Peers.Ping(peer, func(roundTrip time.Duration) {
			if c.isPending && c.sentAt == sentAt {
				q.addSample(c, roundTrip-2*c.messageTime-peer.RoundTrip)
			}
		})
	}
}

func (q *QueueMonitor) addSample(c *controller, delay time.Duration) {
	c.isPending = false
	if q.context.IsRoundInProgress() {
		return // A new round fills the queue by itself.
	}
	// A change of the share takes some pings to show, so the trend is extrapolated.
	queueingDelay := min(delay, c.previousDelay)
	predicted := queueingDelay + 2*(max(0, queueingDelay)-max(0, c.queueingDelay))
	c.queueingDelay = queueingDelay
	offset := min(max(1-float64(predicted)/float64(targetQueueingDelay), -maxDecreaseRatio), 1)
	isQueueEmpty := max(delay, c.previousDelay) < targetQueueingDelay/2
	// The share grows only on evidence: it was the limit, and no queue has begun.
	if offset < 0 || c.isPaced && isQueueEmpty && (c.share < 1 || delay+2*c.messageTime < targetQueueingDelay/2) {
		c.share = min(max(c.share*(1+shareGain*offset), minSpareShare), maxSpareShare)
	}
	c.previousDelay = delay
	q.context.Link.SetSpareShares(q.controllers[uplink].share, q.controllers[downlink].share)
}
