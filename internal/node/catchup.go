package node

import (
	"sync"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// arrivalCount is the number of recent rounds whose header's delay is kept.
	arrivalCount = 256
	// maxLiveHeaderDelay exceeds the time in which a header reaches a connected node.
	maxLiveHeaderDelay = 3 * time.Second
)

// arrivalLog tells the rounds that a node confirmed at their release from those
// that it missed, whose latency is its downtime. It is safe for concurrent use.
type arrivalLog struct {
	mutex       sync.Mutex
	interval    time.Duration
	clockOffset time.Duration
	arrivals    [arrivalCount]headerArrival
}

type headerArrival struct {
	id     round.ID
	isLate bool
}

func (l *arrivalLog) setInterval(interval time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.interval = interval
}

func (l *arrivalLog) recordHeader(header *round.Header, now time.Time, uptime, clockOffset, interval time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.interval, l.clockOffset = interval, clockOffset
	l.arrivals[header.Number%arrivalCount] = headerArrival{header.ID, now.Sub(header.ReleasedAt)-clockOffset > min(maxLiveHeaderDelay, uptime)}
}

// isCatchUp uses the latency for a round whose header's arrival is not recorded.
func (l *arrivalLog) isCatchUp(id round.ID, latency time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if arrival := l.arrivals[id.Number%arrivalCount]; arrival.id == id {
		return arrival.isLate
	}
	return latency-l.clockOffset > l.interval
}

// IsCatchUp reports whether the node accepted a round whose release it had missed. A late seal does not count.
func (n *Node) IsCatchUp(state RoundState) bool {
	return state.Status == VerdictAccepted && n.observed.arrivals.isCatchUp(state.ID, state.SampledAt.Sub(state.ReleasedAt))
}

// initialRound is the newest round that the node found in its store or at its first catch-up.
// Until a later one arrives, only the wall clock can tell how long the publisher has been silent.
type initialRound struct {
	number     round.Number
	releasedAt time.Time
	// isFinal is set at the first catch-up, and hasSuccessor at the first later round.
	isFinal, hasSuccessor bool
}

func (r *initialRound) recordRound(number round.Number, releasedAt time.Time) {
	switch {
	case number <= r.number && !releasedAt.After(r.releasedAt):
	case r.isFinal:
		r.hasSuccessor = true
	default:
		r.number, r.releasedAt = number, releasedAt
	}
}

// getAge returns 0 unless the round is the network's newest.
func (r *initialRound) getAge(now time.Time) time.Duration {
	if !r.isFinal || r.hasSuccessor || r.number == 0 {
		return 0
	}
	return now.Sub(r.releasedAt)
}
