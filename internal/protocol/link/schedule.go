package link

import (
	"math"
	"time"
)

const (
	// Each direction earns dailyProbeBytes for probes, and can save for maxSavedCount of them.
	// A routine probe leaves reservedCount for the probes that evidence of a change causes.
	dailyProbeBytes = 6e6
	maxSavedCount   = 48
	reservedCount   = 16
	// pingCost is the share of a probe that one without a full burst is charged.
	pingCost = 0.25
	// probeOverheadBytes are the pings, reports and acknowledgments of a probe.
	probeOverheadBytes = 4000
	// seriesSpacing is the mean time between two results of a series. With less,
	// nodes that start together disturb each other's probes and never settle. After
	// seriesLength probes it grows by seriesBackoff with each.
	seriesSpacing = time.Second
	seriesLength  = 8
	seriesBackoff = 1.3
	// A rate is trusted for settledTrust times as long as it has held, counted as at least
	// minHoldTime. hubTrust applies where the peers may be too few or too slow to
	// fill the link, and fallenTrust to a rate that was higher before.
	settledTrust, hubTrust, fallenTrust = 3, 1, 0.5
	minHoldTime                         = 6 * time.Second
	maxProbePeriod                      = 6 * time.Hour
	// Rounds show that a rate has fallen, so the routine probes of an exact result only look for an
	// increase. They send at most routineBytesPerSecond: one in 5 minutes at 25 Mbit/s, and in 2 hours at 1 Gbit/s.
	routineBytesPerSecond = 500
)

// schedule decides when one direction is probed.
type schedule struct {
	// The next probe is at dueAt, or when the budget allows it.
	dueAt     time.Duration
	isRoutine bool
	// savedCount is the number of probes that the budget held at probedAt.
	savedCount float64
	probedAt   time.Duration
	// The estimate has agreed with heldRate since heldSince. peakRate is its highest confirmed value.
	heldRate, peakRate int64
	heldSince          time.Duration
	// unconfirmedCount is the number of probes since the last confirmed one.
	unconfirmedCount int
	// No delayed round causes a probe before checkedUntil. checkCount have since the rate changed.
	checkedUntil time.Duration
	checkCount   int
}

func newSchedule(now time.Duration) schedule {
	return schedule{dueAt: now, savedCount: maxSavedCount, probedAt: now, heldSince: now}
}

// getRefillTime returns the time in which the budget refills by one probe of probeBytes.
func getRefillTime(probeBytes int) float64 {
	return float64(probeBytes+probeOverheadBytes) / dailyProbeBytes * float64(24*time.Hour)
}

func (s *schedule) getDueTime(probeBytes int) time.Duration {
	missingCount := 1 - s.savedCount
	if s.isRoutine {
		missingCount += reservedCount
	}
	return max(s.dueAt, s.probedAt+time.Duration(missingCount*getRefillTime(probeBytes)))
}

// observeRate restarts the trust in a rate that has changed, and reports whether it did.
func (s *schedule) observeRate(now time.Duration, rate int64) bool {
	if rate == s.heldRate || getRatio(rate, s.heldRate) < changeRatio {
		return false
	}
	s.heldRate, s.heldSince, s.checkCount = rate, now, 0
	return true
}

func (s *schedule) requestProbe(at time.Duration) { s.dueAt, s.isRoutine = min(s.dueAt, at), false }

// requestCheck is requestProbe with a backoff from period, because most delayed
// rounds have other causes than the link. It reports whether a probe follows.
func (s *schedule) requestCheck(at, period time.Duration) bool {
	const maxBackoffShift = 8
	if at < s.checkedUntil {
		return false
	}
	if at-s.checkedUntil > period<<min(s.checkCount, maxBackoffShift) {
		s.checkCount = 0
	}
	s.checkedUntil = at + period<<min(s.checkCount, maxBackoffShift)
	s.isRoutine = s.isRoutine && s.checkCount > 0
	s.dueAt, s.checkCount = min(s.dueAt, at), s.checkCount+1
	return true
}

// chargeProbe takes cost probes of probeBytes from the budget.
func (s *schedule) chargeProbe(now time.Duration, probeBytes int, cost float64) {
	s.savedCount = min(s.savedCount+float64(now-s.probedAt)/getRefillTime(probeBytes), maxSavedCount) - cost
	s.probedAt, s.dueAt = now, now
}

// continueSeries schedules the probe after an unconfirmed one. jitter scales the spacing.
func (s *schedule) continueSeries(now time.Duration, jitter float64, maxSpacing time.Duration) {
	s.unconfirmedCount++
	spacing := float64(seriesSpacing) * math.Pow(seriesBackoff, float64(max(0, s.unconfirmedCount-seriesLength)))
	s.dueAt = now + time.Duration(jitter*min(spacing, float64(maxSpacing)))
	s.isRoutine = s.isRoutine || s.unconfirmedCount > maxSavedCount/2
}

// finishSeries schedules the routine probe of a confirmed rate. exactProbeBytes is the size
// of the last burst if the latest evenly spaced one agrees with the estimate, and otherwise 0.
func (s *schedule) finishSeries(now time.Duration, isHub bool, exactProbeBytes int) {
	s.peakRate = max(s.peakRate, s.heldRate)
	trust, minPeriod := float64(settledTrust), time.Duration(exactProbeBytes)*time.Second/routineBytesPerSecond
	if getRatio(s.heldRate, s.peakRate) >= changeRatio {
		trust, minPeriod = fallenTrust, 0
	} else if isHub {
		trust = hubTrust
	}
	period := max(time.Duration(trust*float64(max(now-s.heldSince, minHoldTime))), minPeriod)
	s.dueAt, s.unconfirmedCount, s.isRoutine = now+min(period, maxProbePeriod), 0, true
}
