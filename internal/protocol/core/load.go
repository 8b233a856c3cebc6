package core

import (
	"time"
)

const (
	// maxLag bounds a sample, which can be a pause of the process.
	maxLag = 2 * time.Second
	// The lag falls by 1/lagDecayRatio with each timer, not with time. So it stays high while
	// the node is rarely scheduled, and falls soon after a single pause.
	lagDecayRatio = 6
	// normalLag is the lateness of a timer on a node with spare CPU time.
	normalLag = 20 * time.Millisecond
	// OverloadLag is well above a job's time slice, so it takes a queue for the core.
	OverloadLag = 100 * time.Millisecond
	// A node is starved while starvationStallCount separate stalls lie within starvationPeriod, which
	// spans the idle time between two rounds. A pause of the process is one stall.
	starvationStallCount   = 4
	starvationPeriod       = 15 * time.Second
	recentStarvationPeriod = time.Minute
)

// WorkCost is the CPU time of a piece of work, in units of the receipt of one chunk.
type WorkCost float64

// The costs of optional work.
const (
	// CostHedge is a request for a chunk that a responsive peer is still to send,
	// with the duplicate and the cancellation.
	CostHedge WorkCost = 3
	CostPing  WorkCost = 1
	// CostPoll is an exchange of summaries on the stream.
	CostPoll WorkCost = 3
	// CostAudit is a spot check of a peer or of the store.
	CostAudit WorkCost = 8
	CostDial  WorkCost = 4
	// CostTemporaryColumn is one period of temporary custody.
	CostTemporaryColumn WorkCost = 12
	// CostProbe is a link probe, and CostRecord a change of this node's record.
	CostProbe  = maxCredit
	CostRecord = maxCredit

	// Optional work may add creditPerChunk to each useful chunk. creditPerSecond of
	// GetRunningTime keeps it going while no chunk arrives.
	creditPerChunk  WorkCost = 0.05
	creditPerSecond WorkCost = 1
	maxCredit       WorkCost = 16
)

type stall struct{ duration, endedAt time.Duration }

// Load measures this node's own lag, and holds the one budget for optional work: work that
// hastens a round on a node with spare CPU time, and delays it on one without.
type Load struct {
	clock *Clock
	lag   time.Duration
	// overloadedAt is when lag last exceeded OverloadLag, or 0.
	overloadedAt time.Duration
	// stalls holds the latest lags beyond OverloadLag, oldest first.
	stalls [starvationStallCount]stall
	// starvedUntil is the end of the latest starvation, or 0.
	starvedUntil time.Duration
	// lostTime is the sum of all lags beyond normalLag, as of recordedAt.
	lostTime, recordedAt time.Duration
	// spent is the used part of maxCredit, as of spentAt.
	spent   WorkCost
	spentAt time.Duration
}

// recordLag takes Clock.Lag in a step in which a timer is due.
func (l *Load) recordLag() {
	if !l.clock.AreTimersDeferred {
		l.lag -= l.lag / lagDecayRatio
	}
	newLag := min(l.clock.Lag, l.clock.Now-l.recordedAt)
	l.lostTime, l.recordedAt = l.lostTime+max(0, min(l.clock.Lag-normalLag, newLag)), l.clock.Now
	l.raiseLag(l.clock.Lag)
	l.recordStall(newLag)
}

// recordSocketLag takes Clock.SocketLag.
func (l *Load) recordSocketLag() {
	l.raiseLag(l.clock.SocketLag)
	l.recordStall(l.clock.SocketLag)
}

func (l *Load) raiseLag(lag time.Duration) {
	l.lag = max(l.lag, min(lag, maxLag))
	if l.IsOverloaded() {
		l.overloadedAt = l.clock.Now
	}
}

// recordStall takes a lag that ends now, unless it is short or overlaps the previous stall.
func (l *Load) recordStall(lag time.Duration) {
	now := l.clock.Now
	if lag <= OverloadLag || now-lag < l.stalls[starvationStallCount-1].endedAt {
		return
	}
	copy(l.stalls[:], l.stalls[1:])
	l.stalls[starvationStallCount-1] = stall{duration: min(lag, maxLag), endedAt: now}
	if oldest := l.stalls[0]; oldest.duration > 0 && now-oldest.endedAt < starvationPeriod {
		l.starvedUntil = oldest.endedAt + starvationPeriod
	}
}

// GetRunningTime returns Clock.Now without the time for which this node was late. A peer's
// silence is measured with it, because a reply may have been waiting in the socket.
func (l *Load) GetRunningTime() time.Duration { return l.clock.Now - l.lostTime }

// GetLag returns the decayed peak of the time for which events have waited for this node.
func (l *Load) GetLag() time.Duration { return l.lag }

// IsOverloaded reports whether this node is short of CPU time.
func (l *Load) IsOverloaded() bool { return l.lag > OverloadLag }

// IsStarved reports whether overloads recur. Unlike IsOverloaded, it also holds between them.
func (l *Load) IsStarved() bool { return l.clock.Now < l.starvedUntil }

// WasRecentlyStarved also holds during a pause of the peers with which this node competes for the core.
func (l *Load) WasRecentlyStarved() bool {
	return l.starvedUntil > 0 && l.clock.Now-l.starvedUntil < recentStarvationPeriod
}

// GetStallTime returns the mean time for which a starved node has lately waited for its core, or 0.
func (l *Load) GetStallTime() (mean time.Duration) {
	if !l.IsStarved() {
		return 0
	}
	for _, stall := range l.stalls {
		mean += stall.duration / starvationStallCount
	}
	return mean
}

// WasOverloadedWithin reports whether IsOverloaded has held in the last duration.
func (l *Load) WasOverloadedWithin(duration time.Duration) bool {
	return l.overloadedAt > 0 && l.clock.Now-l.overloadedAt < duration
}

// RecordUsefulChunk refills the budget for a chunk that this node needed.
func (l *Load) RecordUsefulChunk() { l.spent = max(0, l.spent-creditPerChunk) }

// TrySpend reports whether optional work of cost may start now. Only an overloaded or starved
// node is charged or refused. A caller that is refused asks again later.
func (l *Load) TrySpend(cost WorkCost) bool { return l.spendUpTo(maxCredit, cost) }

// TrySpendSpare is TrySpend for periodic work, which would otherwise use up the budget. It
// leaves half to the work that a round needs.
func (l *Load) TrySpendSpare(cost WorkCost) bool { return l.spendUpTo(maxCredit/2, cost) }

func (l *Load) spendUpTo(limit, cost WorkCost) bool {
	if !l.IsOverloaded() && !l.IsStarved() {
		return true
	}
	now := l.GetRunningTime()
	l.spent, l.spentAt = max(0, l.spent-creditPerSecond*WorkCost((now-l.spentAt).Seconds())), now
	if l.spent+cost > limit {
		return false
	}
	l.spent += cost
	return true
}
