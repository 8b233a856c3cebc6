package datagram

import (
	"cmp"
	"time"
)

const (
	// minTimeoutMargin covers the peer's read coalescing and one job on its only core.
	minTimeoutMargin = 25 * time.Millisecond
	// maxRoundTrip bounds a sample, which can include a pause of either process.
	maxRoundTrip = time.Second
)

// roundTripEstimator is the estimator of RFC 6298. Samples include the time
// that the peer took to acknowledge.
type roundTripEstimator struct {
	minimum, latest, smoothed, deviation time.Duration
	// isDefault is set while the estimate is defaultRoundTrip for lack of a sample.
	isDefault bool
}

// newRoundTripEstimator starts from roundTrip, or from defaultRoundTrip if that is 0.
func newRoundTripEstimator(roundTrip time.Duration) roundTripEstimator {
	initial := min(cmp.Or(roundTrip, defaultRoundTrip), maxRoundTrip)
	return roundTripEstimator{minimum: initial, smoothed: initial, deviation: initial / 4, isDefault: roundTrip == 0}
}

func (r *roundTripEstimator) addSample(sample time.Duration) {
	sample = min(max(0, sample), maxRoundTrip)
	if r.isDefault {
		*r = newRoundTripEstimator(max(sample, 1))
	}
	r.minimum, r.latest = min(r.minimum, sample), sample
	r.deviation = (3*r.deviation + (r.smoothed - sample).Abs()) / 4
	r.smoothed = (7*r.smoothed + sample) / 8
}

// getTimeout allows for the node's queueDelay, because a round fills the queues
// faster than the few samples of one peer can show.
func (r *roundTripEstimator) getTimeout(queueDelay time.Duration) time.Duration {
	return max(r.smoothed+max(4*r.deviation, minTimeoutMargin), r.minimum+minTimeoutMargin+2*queueDelay)
}

// queueDelayEstimator follows the median by which the round trips of all peers exceed
// their minimums. A minority of slow peers cannot raise it.
type queueDelayEstimator struct{ median time.Duration }

func (q *queueDelayEstimator) addSample(sample time.Duration) {
	step := max(q.median/8, 2*time.Millisecond)
	q.median = min(max(sample, q.median-step), q.median+step, maxRoundTrip)
}
