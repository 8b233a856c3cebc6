package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

func TestProbeShrinksAfterALongBurstWithShortRuns(t *testing.T) {
	arrivals := make([]arrival, 32)
	for index := range arrivals {
		arrivals[index] = arrival{time.Duration(index+index/4*100) * time.Millisecond, packetSegmentBytes, 1}
	}
	sentBytes := len(arrivals) * packetSegmentBytes
	current := estimate{probeBytes: sentBytes}
	assert.Equal(t, outcomeUnconfirmed, current.addProbe(0, probeResult{dispersion: measureDispersion(arrivals), arrivedBytes: sentBytes}))
	assert.Equal(t, sentBytes/2, current.probeBytes)
}

func TestProbeReadInBatchesGivesTheMeanRate(t *testing.T) {
	const rate, batchPeriod = 200e6, 15 * time.Millisecond
	arrivals := make([]arrival, wire.MaxProbeSegmentCount)
	for index := range arrivals {
		passedAt := upload.GetTransferTime(index*wire.MaxProbeSegmentBytes, rate)
		arrivals[index] = arrival{passedAt.Truncate(batchPeriod) + passedAt%batchPeriod/20, wire.MaxProbeSegmentBytes, 1}
	}
	var current estimate
	for range resultCount {
		current.probeBytes = maxProbeBytes
		current.addProbe(0, probeResult{dispersion: measureDispersion(arrivals), arrivedBytes: maxProbeBytes})
	}
	assert.InEpsilon(t, rate, current.getRate(0), 0.15)
	assert.Less(t, current.probeBytes, maxProbeBytes)
}

func TestOverflowedProbesBoundAFastLinkFromBelow(t *testing.T) {
	overflowed := dispersion{duration: burstTime, span: 5 * burstTime, rate: maxRate}
	unknown, known := newEstimate(0), newEstimate(1e9)
	for range resultCount {
		unknown.addProbe(0, probeResult{dispersion: overflowed, arrivedBytes: maxProbeBytes})
		known.addProbe(0, probeResult{dispersion: overflowed, arrivedBytes: maxProbeBytes})
	}
	assert.InEpsilon(t, 98e6, unknown.getRate(0), 0.01)
	assert.EqualValues(t, 1e9, known.getRate(0))
}

func TestFailedAndDisturbedProbesLowerNothing(t *testing.T) {
	unknown, known := newEstimate(0), newEstimate(25e6)
	for range 20 {
		unknown.addProbe(0, probeResult{arrivedBytes: 1})
		known.addProbe(0, probeResult{arrivedBytes: 1})
		for _, rate := range []int64{2e6, known.getRate(0) * 9 / 10} {
			burst := dispersion{duration: burstTime, span: burstTime, rate: rate, isRegular: true}
			known.addProbe(0, probeResult{dispersion: burst, arrivedBytes: known.probeBytes, minRate: maxRate})
		}
	}
	assert.Zero(t, unknown.getRate(0))
	assert.EqualValues(t, 25e6, known.getRate(0))
}

func TestDisturbedBurstsOfDifferentSizesProveARate(t *testing.T) {
	for _, isRateConstant := range []bool{true, false} {
		current := newEstimate(25e6)
		for _, sentBytes := range []int{80e3, 40e3, 20e3} {
			burst := dispersion{duration: burstTime, span: burstTime, rate: 4e6}
			if !isRateConstant {
				burst.rate = 100 * int64(sentBytes)
			}
			current.probeBytes = sentBytes
			current.addProbe(0, probeResult{dispersion: burst, arrivedBytes: sentBytes, minRate: maxRate})
		}
		assert.Equal(t, isRateConstant, current.getRate(0) < 25e6)
	}
}

func TestTrafficBoundsTheEstimate(t *testing.T) {
	const window = 6 * time.Second
	current := newEstimate(25e6)
	current.addOverflow(0, 4e6, window)
	current.addOverflow(0, 1e6, window)
	assert.InEpsilon(t, 4e6, current.getRate(0), 0.01, "after the overflows of one round")
	assert.InEpsilon(t, 8e6, current.getRate(relaxationPeriod), 0.01, "without further evidence")
	assert.EqualValues(t, 25e6, current.getRate(100*time.Hour), "long after")
	current.addDelivery(time.Second, 10e6, window)
	assert.EqualValues(t, 10e6, current.getRate(time.Second), "after a delivery above the upper bound")
	current.addDelivery(time.Second, 115e6, window)
	assert.InEpsilon(t, 100e6, current.getRate(time.Hour), 0.01, "after a delivery above the probed rate")
}

func TestProbesOfAStableOrNoisyLinkStayWithinTheDailyBudget(t *testing.T) {
	const day = 24 * time.Hour
	for _, rate := range []int64{1e6, 25e6, 1e9} {
		for _, isNoisy := range []bool{false, true} {
			s, probeBytes, lastWeekBytes := newSchedule(0), getProbeBytes(rate), 0
			for now := time.Duration(0); now < 100*day; now = max(now, s.getDueTime(probeBytes)) {
				s.chargeProbe(now, probeBytes, 1)
				s.observeRate(now, rate)
				s.finishSeries(now, true, 0)
				if isNoisy {
					s.requestProbe(now + time.Second)
				}
				if now >= 93*day {
					lastWeekBytes += probeBytes
				}
			}
			assert.Positive(t, lastWeekBytes, "rate %d", rate)
			assert.LessOrEqual(t, lastWeekBytes, 7*dailyProbeBytes+probeBytes, "rate %d", rate)
		}
	}
}

func TestEarlierRegularBurstNeitherRaisesNorHoldsAnEstimate(t *testing.T) {
	current := newEstimate(1.7e9)
	current.regular = bound{290e6, time.Minute}
	current.lowerUpperBound(time.Minute, 10e6, 0)
	current.addOverflow(time.Minute+time.Second, 5e6, 0)
	assert.Less(t, current.getRate(time.Minute+time.Second), int64(11e6))
	current.addOverflow(2*time.Minute, 600e3, 0)
	assert.InEpsilon(t, 600e3, current.getRate(2*time.Minute), 0.1)
}

func TestProbeThatMetAStallDoesNotGrow(t *testing.T) {
	const rate = 25e6
	for name, timed := range map[string]dispersion{
		"read in one batch": {duration: time.Millisecond, span: time.Millisecond, rate: 1e9, isRegular: true},
		"spread unevenly":   {duration: burstTime, span: burstTime, rate: rate * 3 / 5},
	} {
		for _, hasLagged := range []bool{false, true} {
			current := newEstimate(rate)
			sentBytes := current.probeBytes
			outcome := current.addProbe(0, probeResult{dispersion: timed, arrivedBytes: sentBytes, hasLagged: hasLagged})
			assert.Equal(t, hasLagged, current.probeBytes <= sentBytes, name)
			if hasLagged {
				assert.Equal(t, outcomeUnconfirmed, outcome, name)
			}
		}
	}
}
