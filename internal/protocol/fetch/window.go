package fetch

import (
	"math"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/sampling"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

const (
	// targetQueueDelay is how much of the router's queue a full window occupies.
	targetQueueDelay = 60 * time.Millisecond
	// minFlightBytes is what a source keeps in flight however many packets it
	// loses: QUIC's minimum congestion window of two packets, and two probes.
	// Those of all sources, stalled ones too, must fit maxFlightTime of the downlink.
	minFlightBytes = 4 * 1280
	maxFlightTime  = 300 * time.Millisecond
	// DrainTime is the time allowed for the last replies before a release.
	DrainTime = 200 * time.Millisecond
	// burstDuration is how far paced requests run ahead of the link.
	burstDuration = 20 * time.Millisecond
	// Behind a congested uplink, the pacer counts each reply as at least minCongestedReplyBytes.
	// Requests for small or refused replies would otherwise fill that uplink.
	minCongestedReplyBytes = 4096
)

// window bounds the replies in flight. Each counts with the rate at which it would
// arrive if it were queued for targetQueueDelay, so a slow or distant source takes
// less of the window. The limit is the downlink. For unpaced requests it grows with
// the delivery rate, since a client never measures its link.
type window struct {
	context *core.Context
	// loads holds the sum of those rates for each priority, in bytes per second.
	loads [priorityCount]float64
	// sourceCount is the number of sources with an attempt.
	sourceCount int
	// deliveryRate, in bytes per second, decays from deliveredAt on.
	deliveryRate float64
	deliveredAt  time.Duration
	// chargedAt is the time of the last request.
	chargedAt time.Duration
	// nextClientChargeAt is the earliest time at which the handshake of a non-member is charged.
	nextClientChargeAt time.Duration
	// linkFreeAt is when the replies to the paced requests so far have had their time. Each priority
	// counts them at no less than its own rate, so a slowly paced request does not block a higher priority.
	linkFreeAt [priorityCount]time.Duration
}

func (p Priority) isPaced() bool { return p != PriorityUrgent && p != PriorityRead }

func (w *window) getDeliveryRate() float64 {
	return w.deliveryRate * math.Exp(float64(w.deliveredAt-w.context.Now)/float64(targetQueueDelay))
}

func (w *window) recordDelivery(byteCount int) {
	w.deliveryRate, w.deliveredAt = w.getDeliveryRate()+float64(byteCount)/targetQueueDelay.Seconds(), w.context.Now
}

// getBitsPerSecond returns the rate that the downlink is known to carry.
func (w *window) getBitsPerSecond() int64 {
	return max(w.context.Link.GetDownlink(), int64(8*w.getDeliveryRate()))
}

// hasCapacity ignores lower priorities, whose slow sources must not block this one.
func (w *window) hasCapacity(priority Priority) bool {
	spare := float64(w.getBitsPerSecond() / 8)
	if priority.isPaced() {
		spare = float64(w.context.Link.GetDownlink() / 8)
	}
	for _, load := range w.loads[:priority+1] {
		spare -= load
	}
	return spare > 0
}

func (w *window) getSourceLimit() int {
	return int(maxFlightTime / upload.GetTransferTime(minFlightBytes, w.context.Link.GetDownlink()))
}

// getDelay returns how long the next request must wait for a round or the pacer.
func (w *window) getDelay(priority Priority) (delay time.Duration) {
	switch {
	case !priority.isPaced():
	case !w.context.IsSlowDownlinkFull():
		delay = max(w.linkFreeAt[priority]-burstDuration, w.context.Link.ProbedUntil) - w.context.Now
	case priority == PriorityDue && w.loads[priority] == 0:
		// The next round can keep the downlink full, so due custody gets one request at a time.
		delay = w.chargedAt + DrainTime - w.context.Now
	default:
		delay = DrainTime
	}
	return max(delay, w.getRoundDelay(priority))
}

// getRoundDelay returns how long the next request must wait for a round.
func (w *window) getRoundDelay(priority Priority) time.Duration {
	// Late rounds can follow each other for longer than a custodian has to store an earlier one.
	isPauseOver := priority == PriorityDue && w.context.HasRoundLasted(w.getMaxDuePause()) &&
		!w.context.Load.IsOverloaded()
	if priority == PriorityUrgent || isPauseOver {
		return 0
	}
	return w.context.GetIdleDelay(DrainTime)
}

// getMaxDuePause returns how long a new round pauses PriorityDue. A fast downlink has enough time between the rounds of a short interval.
func (w *window) getMaxDuePause() time.Duration {
	config := w.context.Config
	roundBytes := (w.context.Custody.GetCurrentCount() + sampling.SampleCount) * config.GetChunkBytes(config.MaxRows)
	if config.IsTooSlowForBacklog(upload.GetTransferTime(roundBytes, w.context.Link.GetDownlink())) {
		return config.Interval / 6
	}
	return config.GetStorageDeadline() / 6
}

// getPacingRate returns the spare downlink. Repairs have a deadline, so they yield only down to the rate that it needs.
func (w *window) getPacingRate(priority Priority) int64 {
	link := w.context.Link
	if priority == PriorityBackground {
		return link.GetSpareDownlink()
	}
	requiredRate := w.context.Config.GetRequiredDownlink(custody.MinGroupCount + sampling.SampleCount)
	// After an outage, several recent rounds are due within one interval. Behind a slow
	// uplink, new rounds pause repairs for most of each interval.
	if priority == PriorityDue && link.IsDownlinkKnown() || link.GetUplink() < core.SlowUplink {
		requiredRate = math.MaxInt64
	}
	return max(link.GetSpareDownlink(), min(requiredRate, link.GetDownlink()*3/4))
}

// getLinkTime returns how long byteCount bytes of priority delay the requests of other.
func (w *window) getLinkTime(byteCount int, priority, other Priority) time.Duration {
	return upload.GetTransferTime(byteCount, max(w.getPacingRate(priority), w.getPacingRate(other)))
}

func (w *window) getPacedBytes(replyBytes int) int {
	if w.context.Link.IsUplinkCongested() {
		return max(replyBytes, minCongestedReplyBytes)
	}
	return replyBytes
}

// charge accounts for a reply that takes duration on idle links, and returns its load.
func (w *window) charge(priority Priority, replyBytes int, duration time.Duration) float64 {
	if priority.isPaced() {
		for other := range priorityCount {
			w.linkFreeAt[other] = max(w.linkFreeAt[other], w.context.Now) + w.getLinkTime(w.getPacedBytes(replyBytes), priority, other)
		}
	}
	load := math.Ceil(float64(max(1, replyBytes)) / (duration + targetQueueDelay).Seconds())
	w.loads[priority], w.chargedAt = w.loads[priority]+load, w.context.Now
	return load
}

// chargeHandshake delays paced requests, but by a second at most. It exempts PriorityDue, which leaves
// a quarter of the downlink free: the dials of a joiner can last for longer than its deadline.
func (w *window) chargeHandshake() {
	for priority := range priorityCount {
		if freeAt := max(w.linkFreeAt[priority], w.context.Now); priority != PriorityDue && freeAt < w.context.Now+time.Second {
			w.linkFreeAt[priority] = freeAt + w.getLinkTime(core.HandshakeBytes, priority, priority)
		}
	}
}

// chargeClientHandshake leaves half of each pacer's time to requests, whatever the rate of the clients' handshakes.
func (w *window) chargeClientHandshake() {
	if w.context.Now >= w.nextClientChargeAt {
		w.nextClientChargeAt = w.context.Now + 2*w.getLinkTime(core.HandshakeBytes, PriorityBackground, PriorityBackground)
		w.chargeHandshake()
	}
}

func (w *window) release(priority Priority, load float64) { w.loads[priority] -= load }

// refund returns the link time of the bytes that a finished reply did not have.
func (w *window) refund(priority Priority, expectedBytes, replyBytes int) {
	if unusedBytes := w.getPacedBytes(expectedBytes) - w.getPacedBytes(replyBytes); priority.isPaced() && unusedBytes > 0 {
		for other := range priorityCount {
			w.linkFreeAt[other] -= w.getLinkTime(unusedBytes, priority, other)
		}
	}
}
