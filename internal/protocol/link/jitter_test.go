package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Uniform jitter spreads a burst of any size evenly over the same time, which resembles a full link.
func TestHubEstimateIsNotConfirmedAtTheRateThatJitterAllows(t *testing.T) {
	const linkRate, timedPercent = 250e6, tailPercent - headPercent
	for _, jitter := range []time.Duration{25 * time.Millisecond, 30 * time.Millisecond} {
		e, now := newEstimate(0), time.Duration(0)
		for result := outcomeUnconfirmed; result != outcomeConfirmed; now += time.Second {
			require.Less(t, now, time.Minute, "jitter=%s", jitter)
			timedBits := float64(8 * e.probeBytes * timedPercent / 100)
			duration := max(jitter, time.Duration(timedBits/linkRate*float64(time.Second)))
			timed := dispersion{duration: duration, span: duration, rate: int64(timedBits / duration.Seconds()), isRegular: true}
			result = e.addProbe(now, probeResult{dispersion: timed, arrivedBytes: e.probeBytes, isHub: true})
		}
		require.InEpsilon(t, linkRate, e.getRate(now), 0.15, "jitter=%s", jitter)
	}
}
