package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newStreak(rate int64, timed dispersion) (s streak) {
	for index := range resultCount {
		s.addBurst(rate, 20_000*(1+index), timed)
	}
	return s
}

func TestRetransmittedBurstsProveNoRate(t *testing.T) {
	for span, isProof := range map[time.Duration]bool{burstTime: true, 10 * burstTime: false} {
		s := newStreak(4e6, dispersion{duration: burstTime, span: span})
		require.Equal(t, isProof, s.isProof(), "span %v", span)
	}
}

func TestFirstBurstAfterADeepFallStartsANewStreak(t *testing.T) {
	timed := dispersion{duration: burstTime, span: burstTime}
	for rate, expectedRate := range map[int64]int64{12e6: 25e6, 4e6: 4e6} { // Other traffic explains the higher rate.
		s := newStreak(25e6, timed)
		s.addBurst(rate, s.maxBytes, timed)
		require.Equal(t, expectedRate, s.rate)
	}
}

func TestOneHighBurstDoesNotRaiseAProvenRate(t *testing.T) {
	timed := dispersion{duration: burstTime, span: burstTime}
	s := newStreak(4e6, timed)
	s.addBurst(5.6e6, s.maxBytes, timed)
	require.EqualValues(t, 4e6, s.provenRate)
}
