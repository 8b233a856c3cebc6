package datagram

import "time"

const (
	// minTimeoutMargin covers the peer's read coalescing and one job on its only core.
	minTimeoutMargin = 25 * time.Millisecond
	// maxRoundTrip bounds a sample, which can include a pause of either process.
	maxRoundTrip = time.Second
)

// roundTripEstimator is the estimator of RFC 6298. Samples include the time
// that the peer took to acknowledge.
type roundTripEstimator struct{ minimum, latest, smoothed, deviation time.Duration }

func (r *roundTripEstimator) addSample(sample time.Duration) {
	sample = min(max(0, sample), maxRoundTrip)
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
