package core

import (
	"math"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/round"
)

const (
	// normalLateness is how much longer than a round trip a reply takes in a
	// busy but healthy network.
	normalLateness = 40 * time.Millisecond
	// maxExtension bounds what lateness adds to a timeout.
	maxExtension = 2 * time.Second
	// Each reply moves the estimate of the median lateness toward its own by a
	// fraction of the estimate, so a minority of slow peers cannot raise it.
	minLatenessStep   = 5 * time.Millisecond
	latenessStepRatio = 8
	// While minStallCount or more replies, and more than have arrived, are
	// outstanding, their timeouts are extended in steps of stallStep.
	minStallCount = 8
	stallStep     = 50 * time.Millisecond
	// A round is healthy once minPunctualCount of its expected replies, and two
	// thirds of them, have arrived within normalLateness.
	minPunctualCount = 12
	// A reply is awaited for tailLatenessRatio times the lateness that tailReplyCount
	// replies of this round have reached. That follows a rising delay faster than the
	// median. Slow peers can raise it, so it does not delay the repair of an overdue chunk.
	tailReplyCount    = 3
	tailLatenessRatio = 3
)

// expectation is a reply that a peer owes.
type expectation struct {
	timer     *Timer
	isOpen    bool
	startedAt time.Duration
}

type replyStatistics struct {
	lateness time.Duration
	// peak is the highest recent lateness, reached at peakAt. It halves each interval.
	peak, peakAt time.Duration
	// pendingCount is the number of timers running, and receivedCount that of all replies.
	pendingCount, receivedCount int
	// expectedCount replies were expected since the round that began at roundSeenAt,
	// and punctualCount of them arrived within normalLateness.
	roundSeenAt                  time.Duration
	expectedCount, punctualCount int
	isRoundHealthy               bool
	// tail holds the highest latenesses of that round's replies, in ascending order.
	tail [tailReplyCount]time.Duration
}

// GetLateness returns how much later than normal the recent replies were. It is
// 0 unless this node or its peers are overloaded. Timeouts grow with it, because
// retries add to an overload.
func (t *PeerTable) GetLateness() time.Duration { return max(0, t.getPeakLateness()-normalLateness) }

func (t *PeerTable) getPeakLateness() time.Duration {
	intervalCount := float64(t.context.Now-t.replies.peakAt) / float64(t.context.Config.Interval)
	return time.Duration(float64(t.replies.peak) * math.Exp2(-intervalCount))
}

// ExpectReply marks peer suspect unless a message from it arrives within
// timeout, or later if other peers are late too. An earlier expectation stays in force.
func (t *PeerTable) ExpectReply(peer *Peer, timeout time.Duration) {
	if peer.expectation.timer.IsPending() || t.byID[peer.ID] != peer {
		return
	}
	context, replies := t.context, &t.replies
	startedAt, receivedCount := context.Now, replies.receivedCount
	// A full-custody node's peers are few enough to fail together.
	canStall := context.Custody.GetCount(context.NewestRound) < round.ColumnCount
	var check func()
	check = func() {
		extension := context.Now - startedAt - timeout
		isStalled := canStall && replies.pendingCount >= minStallCount && replies.pendingCount > replies.receivedCount-receivedCount
		isInTail := context.Now-startedAt-peer.RoundTrip < tailLatenessRatio*replies.tail[0]
		if extension < maxExtension && (isStalled || isInTail || extension < 2*t.GetLateness()) {
			peer.expectation.timer = context.After(stallStep, check)
			return
		}
		replies.pendingCount--
		peer.IsSuspect = true
	}
	if replies.roundSeenAt != context.NewestRoundSeenAt {
		replies.roundSeenAt, replies.expectedCount, replies.punctualCount = context.NewestRoundSeenAt, 0, 0
		replies.isRoundHealthy, replies.tail = false, [tailReplyCount]time.Duration{}
	}
	replies.expectedCount++
	replies.pendingCount++
	peer.expectation = expectation{timer: context.After(timeout, check), isOpen: true, startedAt: startedAt}
}

func (t *PeerTable) recordReply(peer *Peer) {
	if !peer.expectation.isOpen {
		return
	}
	replies, now := &t.replies, t.context.Now
	step := max(minLatenessStep, replies.lateness/latenessStepRatio)
	lateness := now - peer.expectation.startedAt - peer.RoundTrip
	if lateness < normalLateness && peer.expectation.startedAt >= replies.roundSeenAt && !t.context.IsBetweenRounds() {
		replies.countPunctualReply()
	}
	if lateness > replies.tail[0] && peer.expectation.startedAt >= replies.roundSeenAt {
		replies.tail[0] = lateness
		slices.Sort(replies.tail[:])
	}
	if lateness < replies.lateness {
		step = -step
	}
	replies.lateness = min(max(0, replies.lateness+step), maxExtension/2)
	if replies.lateness > t.getPeakLateness() {
		replies.peak, replies.peakAt = replies.lateness, now
	}
	replies.receivedCount++
	t.endExpectation(peer)
}

// countPunctualReply discards the lateness of an earlier round once this one is
// healthy, so that one overloaded round does not delay the next one's repairs.
func (r *replyStatistics) countPunctualReply() {
	r.punctualCount++
	if !r.isRoundHealthy && r.punctualCount >= minPunctualCount && 3*r.punctualCount >= 2*r.expectedCount {
		r.isRoundHealthy, r.lateness, r.peak = true, 0, 0
	}
}

func (t *PeerTable) endExpectation(peer *Peer) {
	if peer.expectation.timer.IsPending() {
		peer.expectation.timer.Stop()
		t.replies.pendingCount--
	}
	peer.expectation.isOpen = false
}
