package link

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// burstTime is how long a probe should occupy the link: long against the
	// timing errors, and within a router's queue.
	burstTime = 45 * time.Millisecond
	// targetDispersion is the part of burstTime that measureDispersion times.
	targetDispersion = burstTime * (tailPercent - headPercent) / 100
	// A burst that is timed for less than minDispersion did not fill the link.
	minDispersion = targetDispersion * 2 / 3
	// packetSegmentBytes fits one packet on any path. A slow link gets smaller
	// segments, so that there are minSegmentCount to time.
	packetSegmentBytes = 1100
	minSegmentCount    = 16
	minProbeBytes      = 100 * minSegmentCount
	maxProbeBytes      = wire.MaxProbeSegmentCount * wire.MaxProbeSegmentBytes
	// Fewer bytes have too few packets to show that their spacing is regular, unless they are a whole burst.
	minTimedBytes = 6 * packetSegmentBytes
	// The link may have fallen since such a burst, so it counts only for regularLifetime.
	regularLifetime = 8 * time.Second
	// Two rates agree if they differ by less than agreementRatio.
	agreementRatio = 1.15
	// A rate has changed once it differs by changeRatio.
	changeRatio = 1.3
	// resultCount is the number of results that must agree to confirm an estimate.
	resultCount = 3
	// The first series has firstSeriesCount results, because nodes that start together lower each other's first ones.
	firstSeriesCount = 5
	// An upper bound doubles in each relaxationPeriod, so that it ends even without probes.
	relaxationPeriod = 2 * time.Minute
	// minRate and maxRate bound an estimate, in bits per second.
	minRate, maxRate = 100e3, 10e9
)

// outcome is what one probe showed.
type outcome int

const (
	// outcomeTooSmall is that of a probe that did not fill the link.
	outcomeTooSmall outcome = iota
	// outcomeChanged is that of a valid result far from the estimate.
	outcomeChanged
	outcomeUnconfirmed
	outcomeConfirmed
)

// bound is a rate that the node's traffic showed at a time.
type bound struct {
	rate int64
	at   time.Duration
}

// recordRate keeps the highest rate within window.
func (b *bound) recordRate(now time.Duration, rate int64, window time.Duration) {
	if rate >= b.rate || now-b.at > window {
		*b = bound{rate, now}
	}
}

// estimate is the state of one direction. Delivered traffic bounds its rate from
// below, an overflow bounds it from above, and probes refine it in between.
type estimate struct {
	lower, upper bound
	// results holds the latest rates of probes, oldest first.
	results    []int64
	streak     streak
	probeBytes int
	// regular is the latest evenly spaced burst.
	regular bound
	// initialRate replaces core.InitialLinkRate, unless it is 0.
	initialRate int64
}

// probeResult is a burst and the conditions that it met.
type probeResult struct {
	dispersion
	arrivedBytes int
	// minRate is the lowest rate that the burst can prove. Below it, other traffic, a busy
	// core or slow peers may have spread the arrivals.
	minRate int64
	// hasLagged is set if this node was short of CPU time.
	hasLagged bool
	// isHub is set if this node keeps all columns.
	isHub bool
}

// mayBeJitter reports whether timing errors may explain why the burst's rate differs from the estimate. Jitter can
// spread a burst evenly too, whose rate then rises with its size. Only a hub tests that, since the
// members' larger probes cost more than they gain (journal/runs/hard-cases.md).
func (r probeResult) mayBeJitter(rate, estimated int64) bool {
	// A longer burst would overflow the router's queue once it has grown.
	isRising := r.isHub && estimated > 0 && rate > estimated && r.duration <= targetDispersion
	return (!r.isRegular || isRising) && !isInAgreement(rate, estimated)
}

func newEstimate(storedRate int64) estimate {
	if storedRate <= 0 {
		return estimate{probeBytes: 4 * minProbeBytes}
	}
	rate := clampRate(storedRate)
	return estimate{results: slices.Repeat([]int64{rate}, firstSeriesCount), probeBytes: getProbeBytes(rate)}
}

func (e *estimate) getInitialRate() int64 { return cmp.Or(e.initialRate, core.InitialLinkRate) }

// getRegularRate returns the rate of a recent evenly spaced burst, or 0.
func (e *estimate) getRegularRate(now time.Duration) int64 {
	if now-e.regular.at > regularLifetime {
		return 0
	}
	return e.regular.rate
}

// hasDelivered reports whether the node's traffic has reached the estimate within the last duration.
func (e *estimate) hasDelivered(now, duration time.Duration) bool {
	return now-e.lower.at < duration && isAtLeast(int64(agreementRatio*float64(e.lower.rate)), e.getRate(now))
}

func (e *estimate) isMeasured() bool { return len(e.results) >= resultCount }

// getRate returns bits per second, or 0 without any evidence.
func (e *estimate) getRate(now time.Duration) int64 {
	probed := e.getProbedRate()
	if e.upper.rate == 0 {
		return probed
	}
	relaxed := float64(e.upper.rate) * math.Exp2(float64(now-e.upper.at)/float64(relaxationPeriod))
	return int64(min(float64(cmp.Or(probed, e.getInitialRate())), relaxed))
}

func (e *estimate) getProbedRate() int64 {
	if len(e.results) == 0 {
		return 0
	}
	// Other traffic only lowers results, and too low an estimate costs more than too
	// high a one. So the estimate is the second highest of the latest results.
	sorted := slices.Clone(e.listLatest(resultCount + 1))
	if !e.isMeasured() {
		sorted = append(sorted, e.getInitialRate())
	}
	slices.Sort(sorted)
	return sorted[len(sorted)-2]
}

func (e *estimate) listLatest(count int) []int64 { return e.results[max(0, len(e.results)-count):] }

func (e *estimate) addResult(rate int64) { e.results = append(e.listLatest(2*resultCount-1), rate) }

func (e *estimate) clampResults(lowest, highest int64) {
	for index, rate := range e.results {
		e.results[index] = min(max(rate, lowest), highest)
	}
}

// addDelivery takes a rate that the link has carried, apart from timing errors.
func (e *estimate) addDelivery(now time.Duration, rate int64, window time.Duration) {
	e.raiseUpperBound(now, rate)
	e.lower.recordRate(now, int64(float64(clampRate(rate))/agreementRatio), window)
	if e.lower.at == now && e.lower.rate > e.getProbedRate() {
		e.clampResults(e.lower.rate, maxRate)
		e.probeBytes = max(e.probeBytes, getProbeBytes(e.lower.rate))
	}
}

// addOverflow takes the rate that the link carried while it dropped packets.
func (e *estimate) addOverflow(now time.Duration, rate int64, window time.Duration) {
	if regularRate := e.getRegularRate(now); 2*regularRate < e.getProbedRate() { // That burst came after the fall.
		rate = max(rate, min(regularRate/2, e.getRate(now)))
	}
	e.lower.recordRate(now, int64(float64(clampRate(rate))/agreementRatio), window)
	highest := int64(agreementRatio * float64(e.lower.rate))
	if !isAtLeast(highest, cmp.Or(e.getRate(now), e.getInitialRate())) {
		e.upper, e.probeBytes = bound{clampRate(highest), now}, min(e.probeBytes, getProbeBytes(2*highest))
	} else {
		e.raiseUpperBound(now, rate)
	}
}

// lowerUpperBound takes a guess, which unlike an overflow is no lower bound for the next one.
func (e *estimate) lowerUpperBound(now time.Duration, rate int64, window time.Duration) {
	if now-e.lower.at <= window {
		rate = max(rate, e.lower.rate)
	}
	if !isAtLeast(rate, e.getRate(now)) {
		e.upper, e.probeBytes = bound{rate, now}, min(e.probeBytes, getProbeBytes(2*rate))
	}
}

func (e *estimate) raiseUpperBound(now time.Duration, rate int64) {
	switch {
	case e.upper.rate == 0:
	case isAtLeast(max(rate, e.getRate(now)), cmp.Or(e.getProbedRate(), e.getInitialRate())):
		e.upper = bound{}
	case rate > e.getRate(now):
		e.upper = bound{rate, now}
	}
}

// addProbe refines the estimate and sizes the next probe.
func (e *estimate) addProbe(now time.Duration, result probeResult) outcome {
	duration, rate := result.duration, clampRate(cmp.Or(result.rate, maxRate))
	sentBytes, meanRate := e.probeBytes, clampRate(result.getMeanRate(result.arrivedBytes*(tailPercent-headPercent)/100))
	isFastLink := result.span > targetDispersion && meanRate > core.InitialLinkRate
	e.addRegularBurst(now, rate, result)
	// A shallow queue cuts every burst short, and the rest of it is sent again.
	isShort := duration >= minDispersion/3 && duration < minDispersion
	isCutShort := isShort && result.isRegular && result.span > 2*minDispersion
	if (duration >= minDispersion || isCutShort) && !result.hasLagged {
		if e.extendStreak(now, rate, result.dispersion); e.streak.outlierCount > 0 {
			result.minRate = maxRate
		}
		if isCutShort && (e.streak.count > 1 || isInAgreement(rate, e.getProbedRate())) {
			e.probeBytes = getProbeBytes(rate * 2 / 3)
			return e.addBurstRate(now, rate, result.minRate)
		}
	}
	// A long burst with short runs overflowed a queue and was retransmitted.
	if 2*result.arrivedBytes < sentBytes || result.span > max(4*burstTime, 2*duration) {
		e.probeBytes = clampProbeBytes(sentBytes / 2)
		if duration > burstTime {
			e.probeBytes = min(e.probeBytes, max(getProbeBytes(rate), sentBytes/8))
		}
		if isFastLink && meanRate > cmp.Or(e.getProbedRate(), e.getInitialRate()) {
			e.addResult(meanRate)
		}
		return outcomeUnconfirmed
	}
	// A busy core reads a burst in batches, each of which resembles a very fast link.
	if isFastLink && duration < maxBatchDelay {
		duration, rate, result.isRegular = result.span, meanRate, false
	}
	// An uneven part of a burst was spread by the connections' windows, which the losses of an outage have reduced.
	if !result.isRegular && result.span > 2*duration {
		result.minRate = max(result.minRate, cmp.Or(e.getProbedRate(), e.getInitialRate()))
	}
	return e.addTimedBurst(now, rate, duration, result)
}

// addTimedBurst takes a burst that passed at rate within duration, and sizes the next probe.
func (e *estimate) addTimedBurst(now time.Duration, rate int64, duration time.Duration, result probeResult) outcome {
	sentBytes, limitBytes := e.probeBytes, e.getProbeLimit(now, result)
	missingTime := (targetDispersion - duration) * 100 / (tailPercent - headPercent)
	e.probeBytes = clampProbeBytes(min(max(sentBytes+countBytes(rate, missingTime), sentBytes/2), 4*sentBytes, limitBytes))
	if duration < minDispersion && sentBytes < maxProbeBytes {
		if sentBytes == limitBytes {
			return outcomeUnconfirmed
		}
		return outcomeTooSmall
	}
	// A larger probe exceeds the timing errors, unless this one already overflowed a queue.
	canGrow := 8*result.arrivedBytes > 7*sentBytes && duration < 2*burstTime && sentBytes < maxProbeBytes
	if canGrow && result.mayBeJitter(rate, e.getRate(now)) {
		e.probeBytes = min(clampProbeBytes(sentBytes*7/4), limitBytes)
		if e.isMeasured() && !result.isRegular {
			result.minRate = maxRate
		}
	}
	return e.addBurstRate(now, rate, result.minRate)
}

// getProbeLimit returns the size to which the next probe may grow. A stall of this node makes a burst seem short or
// uneven, and a larger one would overflow the router's queue. The network depends on a busy hub's measurement.
func (e *estimate) getProbeLimit(now time.Duration, result probeResult) int {
	if !result.hasLagged || result.isHub {
		return maxProbeBytes
	}
	return max(e.probeBytes, getProbeBytes(cmp.Or(e.getRate(now), core.InitialLinkRate)))
}

// addRegularBurst raises the upper bound to the rate of an evenly spaced burst, whatever else it met.
func (e *estimate) addRegularBurst(now time.Duration, rate int64, result probeResult) {
	isWhole := result.arrivedBytes >= max(e.probeBytes, minTimedBytes/3) && result.span == result.duration
	isTimed := (isWhole || result.arrivedBytes >= minTimedBytes) && result.duration >= minDispersion/3
	if result.isRegular && isTimed && !result.hasLagged {
		e.regular = bound{rate, now}
		e.raiseUpperBound(now, rate)
	}
}

func (e *estimate) extendStreak(now time.Duration, rate int64, timed dispersion) {
	if e.streak.addBurst(rate, e.probeBytes, timed); !e.streak.isProof() {
		return
	}
	if 2*e.streak.rate < cmp.Or(e.getProbedRate(), e.getInitialRate()) {
		e.results, e.upper = newEstimate(e.streak.provenRate).results, bound{}
	}
	e.raiseUpperBound(now, e.streak.rate)
}

// addBurstRate takes the rate of a burst that filled the link. Below provableRate it lowers nothing.
func (e *estimate) addBurstRate(now time.Duration, rate, provableRate int64) outcome {
	e.raiseUpperBound(now, rate)
	switch probed := e.getProbedRate(); {
	case rate >= provableRate:
		return e.addValidResult(rate)
	case probed > 0 && isAtLeast(rate, probed):
		return e.addValidResult(max(rate, probed))
	default:
		return outcomeUnconfirmed
	}
}

func (e *estimate) addValidResult(rate int64) outcome {
	if e.upper.rate > 0 {
		// The overflow and this probe agree that the earlier results are out of date.
		e.clampResults(minRate, rate)
		e.upper = bound{}
	}
	e.addResult(rate)
	probed := e.getProbedRate()
	e.probeBytes = max(e.probeBytes, getProbeBytes(probed*3/4))
	// On a noisy link the latest results may never agree with each other.
	latest, isLongSeries := e.listLatest(resultCount), len(e.results) == 2*resultCount
	isConsistent := isInAgreement(slices.Min(latest), slices.Max(latest))
	isSettled := isLongSeries || len(e.results) >= firstSeriesCount && isConsistent
	switch {
	case isSettled && isInAgreement(rate, probed):
		return outcomeConfirmed
	case getRatio(rate, probed) > 2:
		return outcomeChanged
	default:
		return outcomeUnconfirmed
	}
}

// getRatio returns the higher of two positive rates over the lower.
func getRatio(a, b int64) float64 { return float64(max(a, b)) / float64(min(a, b)) }

// isAtLeast reports whether rate is above reference or agrees with it.
func isAtLeast(rate, reference int64) bool { return agreementRatio*float64(rate) > float64(reference) }

func clampRate(rate int64) int64 { return min(max(rate, minRate), maxRate) }

func getProbeBytes(rate int64) int { return clampProbeBytes(countBytes(rate, burstTime)) }

func isInAgreement(a, b int64) bool { return isAtLeast(min(a, b), max(a, b)) }

func countBytes(bitsPerSecond int64, duration time.Duration) int {
	return int(float64(bitsPerSecond) / 8 * duration.Seconds())
}

func clampProbeBytes(bytes int) int { return min(max(bytes, minProbeBytes), maxProbeBytes) }
