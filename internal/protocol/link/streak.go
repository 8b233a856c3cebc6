package link

const (
	streakRatio = 1.5
	// Other traffic slows a burst that is timed for less than maxOutlierDuration by up to maxOutlierRatio.
	maxOutlierRatio    = 3
	maxOutlierDuration = burstTime * 5 / 4
)

// streak is the latest bursts that are within streakRatio of their highest rate. Delays spread a burst of any
// size by the same time, and more peers carry a larger one, so only the link gives all sizes one rate.
type streak struct {
	rate int64
	// provenRate is the second highest, because a short part of a retransmitted burst can be timed too high.
	provenRate                int64
	count, minBytes, maxBytes int
	// outlierCount is the number of consecutive short bursts that were slower.
	outlierCount int
	// hasUnbroken is set if a burst was timed without retransmissions, which give any size a similar low rate.
	hasUnbroken bool
}

func (s *streak) addBurst(rate int64, sentBytes int, timed dispersion) {
	if s.count == 0 || getRatio(rate, s.rate) >= streakRatio {
		s.outlierCount++
		isFall := maxOutlierRatio*rate < s.rate && 2*sentBytes > s.maxBytes
		if rate < s.rate && !isFall && timed.duration < maxOutlierDuration && s.outlierCount < min(s.count, resultCount) {
			return
		}
		*s = streak{minBytes: sentBytes}
	}
	s.provenRate = max(s.provenRate, min(s.rate, rate))
	s.rate, s.count, s.outlierCount = max(s.rate, rate), s.count+1, 0
	isUnbroken := timed.isRegular || timed.span < min(2*timed.duration, 4*burstTime)
	s.hasUnbroken = s.hasUnbroken || isUnbroken && rate > minRate
	s.minBytes, s.maxBytes = min(s.minBytes, sentBytes), max(s.maxBytes, sentBytes)
}

func (s *streak) hasDistinctSizes() bool { return s.maxBytes >= 2*s.minBytes }

func (s *streak) isProof() bool {
	return s.count >= resultCount && s.hasDistinctSizes() && s.hasUnbroken && s.outlierCount == 0
}

// getProofBytes returns the size of a probe that would test the streak's rate, or 0 if none is needed.
func (s *streak) getProofBytes() int {
	if s.count < resultCount-1 || s.hasDistinctSizes() {
		return 0
	}
	return clampProbeBytes(3 * s.minBytes)
}
