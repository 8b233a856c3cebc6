package datagram

import (
	"math"
	"time"
)

const (
	// A flight is congested once it has lost lossAllowanceBytes and 1/lossDivisor of
	// its bytes. Smaller losses are those of a radio link, which a lower rate does not cure.
	lossAllowanceBytes = 3 * MaxPacketBytes
	lossDivisor        = 16
	backoffFactor      = 0.7
	// One flight at most halves a window below smallWindowBytes, so that the two
	// chunks that a burst of radio loss hits are repaired in one round trip.
	smallWindowBytes = 64 << 10
	minWindowBytes   = 2 * MaxPacketBytes
	// The smallest window grows with each minWindowRoundTrip until a loss is known, up to a burst. Behind
	// a deep queue that other traffic overflows, a chunk would otherwise take seconds.
	minWindowRoundTrip = 100 * time.Millisecond
	// floodWindowBytes is the smallest window to a flooded peer. A third of it arrives.
	floodWindowBytes = 96 << 10
	// doublingPeriod is the time in which a reduced window doubles. It is open again
	// after maxDoublingCount periods.
	doublingPeriod   = 3 * time.Second
	maxDoublingCount = 12
)

// window bounds the bytes in flight to one peer. A round's traffic to it lasts a few
// round trips, so slow start would never end. The window is therefore unbounded until a
// congested flight, and grows back with time instead of with acknowledgments.
type window struct {
	reduction
	// prior is the reduction that was in force before the current flight.
	prior reduction
	// The current flight is the flightBytes that were unacknowledged at its first
	// loss, at flightEndedAt. lostBytes of them are lost. It reduces the window to no less than floorBytes.
	flightEndedAt                      time.Duration
	flightBytes, lostBytes, floorBytes int
}

type reduction struct {
	// reducedBytes is the window at reducedAt, or 0 before the first reduction.
	reducedBytes int
	reducedAt    time.Duration
}

func (w *window) getBytes(now time.Duration) int {
	if w.reducedBytes == 0 || now-w.reducedAt > maxDoublingCount*doublingPeriod {
		return math.MaxInt32
	}
	return int(min(math.MaxInt32, float64(w.reducedBytes)*math.Exp2(float64(now-w.reducedAt)/float64(doublingPeriod))))
}

// recordLoss counts a packet that was sent at sentAt. A congested flight limits
// the window to the part of it that the path delivered. If the peer is flooded,
// a lower rate cures no loss, so the flight keeps its size.
func (w *window) recordLoss(now, sentAt time.Duration, lostBytes, flightBytes int, isFlooded bool) {
	if sentAt >= w.flightEndedAt {
		minBytes := minWindowBytes * min(max(1, int((now-sentAt)/minWindowRoundTrip)), MaxBurstPackets/2)
		w.floorBytes = max(minBytes, min(smallWindowBytes, w.getBytes(now))/2)
		if isFlooded {
			w.floorBytes = max(w.floorBytes, flightBytes, floodWindowBytes)
		}
		w.flightEndedAt, w.flightBytes, w.lostBytes, w.prior = now, flightBytes, 0, w.reduction
	}
	w.lostBytes += lostBytes
	if isCongested(w.lostBytes, w.flightBytes) {
		deliveredBytes := max(w.flightBytes-w.lostBytes, w.flightBytes/2)
		w.reducedBytes, w.reducedAt = max(w.floorBytes, min(deliveredBytes, int(backoffFactor*float64(w.flightBytes)))), now
	}
}

// undoLoss takes back the loss of a packet that arrived late, and the reduction that depended on it.
func (w *window) undoLoss(lostBytes int) {
	w.lostBytes = max(0, w.lostBytes-lostBytes)
	if !isCongested(w.lostBytes, w.flightBytes) {
		w.reduction = w.prior
	}
}

func isCongested(lostBytes, totalBytes int) bool {
	return lostBytes > lossAllowanceBytes+totalBytes/lossDivisor
}
