package transport

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

const (
	// A session's last message is followed by up to maxProbeCount probes, probePeriod apart.
	probePeriod        = time.Second
	maxProbeCount      = 8
	maxProbePeriod     = 4 * time.Second
	starvedProbePeriod = 12 * time.Second
	// maxProbeTimeout is the highest QUIC probe timeout that a session relies on.
	maxProbeTimeout = 2 * time.Second
)

// prober sends empty messages whose acknowledgments reveal the loss of a session's
// last message. QUIC's own probe timeout has no useful bound: after a pause of
// either peer it is about as long as the pause, by backoff or by a round-trip sample.
type prober struct {
	mutex          sync.Mutex
	timer          *time.Timer
	remainingCount int
	// roundTripSample is the connection's latest at the last message. An acknowledgment
	// replaces it and ends the backoff. Other packets from the peer do neither.
	roundTripSample time.Duration
}

// scheduleProbes restarts the probes after a message.
func (s *session) scheduleProbes() {
	p := &s.prober
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.remainingCount, p.roundTripSample = maxProbeCount, s.connection.quic.ConnectionStats().LatestRTT
	if p.timer == nil {
		p.timer = time.AfterFunc(s.getProbePeriod(0), s.sendProbe)
	} else {
		p.timer.Reset(s.getProbePeriod(0))
	}
}

// getProbePeriod grows for a slow peer and on a starved node, because QUIC retransmits each probe.
func (s *session) getProbePeriod(roundTrip time.Duration) time.Duration {
	if s.transport.isStarved.Load() {
		return starvedProbePeriod
	}
	return min(max(probePeriod, 2*roundTrip), maxProbePeriod)
}

func (s *session) sendProbe() { s.sendProbeIfNeeded(s.connection.quic.ConnectionStats()) }

// sendProbeIfNeeded sends a probe if nothing was acknowledged since the last message, or
// if the round-trip estimate is inflated.
func (s *session) sendProbeIfNeeded(stats quic.ConnectionStats) {
	p := &s.prober
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if stats.LatestRTT != p.roundTripSample && !hasInflatedRoundTrip(stats) {
		return
	}
	s.enqueueMessage(&wire.Padding{}, false)
	p.remainingCount--
	if p.remainingCount > 0 {
		p.timer.Reset(s.getProbePeriod(stats.LatestRTT))
	}
}

// getMeasuredRoundTrip returns the lowest round trip, or 0 if stats still has quic-go's default. A handshake
// gives no sample if each flight is retransmitted before its acknowledgment arrives.
func getMeasuredRoundTrip(stats quic.ConnectionStats) time.Duration {
	if stats.MeanDeviation == 0 && stats.MinRTT == 100*time.Millisecond {
		return 0
	}
	return stats.MinRTT
}

// hasInflatedRoundTrip is false while the peer is as slow as estimated, as on an overloaded
// core. A sample beyond maxProbePeriod includes a pause.
func hasInflatedRoundTrip(stats quic.ConnectionStats) bool {
	return stats.SmoothedRTT+4*stats.MeanDeviation > max(maxProbeTimeout, 2*min(stats.LatestRTT, maxProbePeriod))
}

// startHelloProbes sends a probe each probePeriod until stop is called. No message
// may precede the hellos, so the probe is a stream that is opened and reset.
func (c *connection) startHelloProbes() (stop func()) {
	var isStopped atomic.Bool
	var sendProbe func()
	sendProbe = func() {
		if isStopped.Load() {
			return
		}
		// An error means that the connection has closed or the peer's stream limit is reached.
		if stream, err := c.quic.OpenStream(); err == nil {
			stream.CancelWrite(0)
			stream.CancelRead(0)
			time.AfterFunc(probePeriod, sendProbe)
		}
	}
	time.AfterFunc(probePeriod, sendProbe)
	return func() { isStopped.Store(true) }
}
