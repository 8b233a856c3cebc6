package core

import (
	"math"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// normalQueueingDelay is how much longer than a round trip a reply takes in a
	// busy but healthy network.
	normalQueueingDelay = 40 * time.Millisecond
	// maxExtension bounds what queueing delay adds to a timeout.
	maxExtension = 2 * time.Second
	// Each reply moves the estimate of the median queueing delay toward its own by a
	// fraction of the estimate, so a minority of slow peers cannot raise it.
	minMedianStep   = 5 * time.Millisecond
	medianStepRatio = 8
	// While minStallCount or more replies, and more than have arrived, are
	// outstanding, their timeouts are extended in steps of stallStep.
	minStallCount = 8
	stallStep     = 50 * time.Millisecond
	// A round is healthy once minOnTimeCount of its expected replies, and two
	// thirds of them, have arrived within normalQueueingDelay.
	minOnTimeCount = 12
	// A reply is awaited for tailDelayRatio times the queueing delay that tailReplyCount
	// replies of this round have reached. That follows a rising delay faster than the
	// median. Slow peers can raise it, so it does not delay the repair of an overdue chunk.
	tailReplyCount = 3
	tailDelayRatio = 3
)

// expectation is a reply that a peer owes.
type expectation struct {
	timer     *Timer
	isOpen    bool
	startedAt time.Duration
	// owedSince is startedAt of the first expectation since the peer's last message.
	owedSince time.Duration
	// dueAt omits any extension.
	dueAt time.Duration
}

type replyStatistics struct {
	// median estimates the median queueing delay: the time of a reply beyond a round trip.
	median time.Duration
	// peak is the highest recent median, reached at peakAt. It halves each interval.
	peak, peakAt time.Duration
	// pendingCount is the number of timers running, and receivedCount that of all replies.
	pendingCount, receivedCount int
	// expectedCount replies were expected since the round that began at roundSeenAt,
	// and onTimeCount of them arrived within normalQueueingDelay.
	roundSeenAt                time.Duration
	expectedCount, onTimeCount int
	isRoundHealthy             bool
	// tail holds the highest queueing delays of that round's replies, in ascending order.
	tail [tailReplyCount]time.Duration
}

// GetQueueingDelay returns how far the queueing delay of recent replies, or this node's own
// lag, exceeds normalQueueingDelay. It is 0 unless this node or its peers are overloaded.
// Timeouts grow with it, because retries add to an overload.
func (t *PeerTable) GetQueueingDelay() time.Duration {
	return max(0, max(t.getPeakQueueingDelay(), t.context.Load.GetLag())-normalQueueingDelay)
}

func (t *PeerTable) getPeakQueueingDelay() time.Duration {
	intervalCount := float64(t.context.Now-t.replies.peakAt) / float64(t.context.Config.Interval)
	return time.Duration(float64(t.replies.peak) * math.Exp2(-intervalCount))
}

// ExpectReply marks peer suspect unless a message from it arrives within
// timeout, or later if this node or other peers are late too. An earlier expectation stays in
// force, unless it has over twice as long to run.
func (t *PeerTable) ExpectReply(peer *Peer, timeout time.Duration) {
	context, replies := t.context, &t.replies
	timeout += context.GetRequestDelay()
	if t.isSupervisedHub(peer) {
		timeout += t.getHubExtension()
	}
	if peer.expectation.timer.IsPending() && peer.expectation.dueAt <= context.Now+2*timeout || t.byID[peer.ID] != peer {
		return
	}
	owedSince := context.Now
	if peer.expectation.isOpen {
		owedSince = peer.expectation.owedSince
	}
	t.endExpectation(peer)
	startedAt, receivedCount := context.Now, replies.receivedCount
	// A full-custody node's peers are few enough to fail together.
	canStall := context.Custody.GetCount(context.NewestRound) < round.ColumnCount
	runningSince := context.Load.GetRunningTime()
	var check func()
	check = func() {
		extension := context.Load.GetRunningTime() - runningSince - timeout
		isStalled := canStall && replies.pendingCount >= minStallCount && replies.pendingCount > replies.receivedCount-receivedCount
		isInTail := context.Now-startedAt-peer.RoundTrip < tailDelayRatio*replies.tail[0]
		if extension < maxExtension && (isStalled || isInTail || extension < 2*t.GetQueueingDelay()) {
			peer.expectation.timer = context.After(max(stallStep, context.Load.GetLag()), check)
			return
		}
		replies.pendingCount--
		if !peer.IsSuspect {
			peer.IsSuspect = true
			context.Notify(PeerSuspected{Peer: peer})
		}
	}
	if replies.roundSeenAt != context.NewestRoundSeenAt {
		replies.roundSeenAt, replies.expectedCount, replies.onTimeCount = context.NewestRoundSeenAt, 0, 0
		replies.isRoundHealthy, replies.tail = false, [tailReplyCount]time.Duration{}
	}
	replies.expectedCount++
	replies.pendingCount++
	peer.expectation = expectation{timer: context.After(timeout, check), isOpen: true, startedAt: startedAt, owedSince: owedSince, dueAt: startedAt + timeout}
}

func (t *PeerTable) recordReply(peer *Peer) {
	if !peer.expectation.isOpen {
		return
	}
	replies, now := &t.replies, t.context.Now
	step := max(minMedianStep, replies.median/medianStepRatio)
	queueingDelay := now - peer.expectation.startedAt - peer.RoundTrip
	if t.isSupervisedHub(peer) {
		peer.replyDelay.addSample(now, now-peer.expectation.owedSince-peer.RoundTrip-t.context.Load.GetLag())
	}
	if queueingDelay < normalQueueingDelay && peer.expectation.startedAt >= replies.roundSeenAt && !t.context.IsBetweenRounds() {
		replies.countOnTimeReply()
	}
	if queueingDelay > replies.tail[0] && peer.expectation.startedAt >= replies.roundSeenAt {
		replies.tail[0] = queueingDelay
		slices.Sort(replies.tail[:])
	}
	if queueingDelay < replies.median {
		step = -step
	}
	replies.median = min(max(0, replies.median+step), maxExtension/2)
	if replies.median > t.getPeakQueueingDelay() {
		replies.peak, replies.peakAt = replies.median, now
	}
	replies.receivedCount++
	t.endExpectation(peer)
}

// countOnTimeReply discards the queueing delay of an earlier round once this one is
// healthy, so that one overloaded round does not delay the next one's repairs.
func (r *replyStatistics) countOnTimeReply() {
	r.onTimeCount++
	if !r.isRoundHealthy && r.onTimeCount >= minOnTimeCount && 3*r.onTimeCount >= 2*r.expectedCount {
		r.isRoundHealthy, r.median, r.peak = true, 0, 0
	}
}

func (t *PeerTable) endExpectation(peer *Peer) {
	if peer.expectation.timer.IsPending() {
		peer.expectation.timer.Stop()
		t.replies.pendingCount--
	}
	peer.expectation.isOpen = false
}
