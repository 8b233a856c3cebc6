package datagram

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFirstSampleReplacesOnlyTheDefaultRoundTrip(t *testing.T) {
	const sample = 280 * time.Millisecond
	for initial, expected := range map[time.Duration]time.Duration{0: sample, defaultRoundTrip: defaultRoundTrip} {
		estimator := newRoundTripEstimator(initial)
		estimator.addSample(sample)
		require.Equal(t, expected, estimator.minimum)
	}
}
