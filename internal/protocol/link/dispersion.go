package link

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// A packet adds about headerBytes to at most payloadBytes of a message.
	headerBytes, payloadBytes = 58, 1400
	// A burst is timed from headPercent to tailPercent of its bytes, which leaves
	// out early peers, slow peers and retransmissions.
	headPercent, tailPercent = 10, 85
	// Up to maxOmittedPeerCount slow peers do not lower a result, whatever their shares of the burst.
	maxOmittedPeerCount = 2
	// maxBatchDelay is how long a radio link or a busy core may hold packets back.
	maxBatchDelay = 12 * time.Millisecond
)

// arrival is a message that passed the measured link.
type arrival struct {
	at    time.Duration
	bytes int
	// peer identifies the sender or reporter of a segment within its probe, from 1. It is 0 for any other message.
	peer int
}

// dispersion describes the middle of a burst.
type dispersion struct {
	duration time.Duration
	// span is like duration, but includes the arrivals before and after pauses.
	span time.Duration
	// rate is in bits per second, or 0 if the arrivals are too few or too close to give one.
	rate int64
	// isRegular is set if the arrivals were evenly spaced, as behind a full link.
	// Otherwise the peers' delays may have spread them.
	isRegular bool
}

// getMeanRate returns the bits per second at which bytes pass within span.
func (d dispersion) getMeanRate(bytes int) int64 {
	return int64(8*bytes) * int64(time.Second) / int64(max(d.span, time.Millisecond))
}

// measureDispersion times a burst, and reorders arrivals. A peer that is slower than it claims, or that lies
// in its report, stretches the burst at either end. Such an end is omitted if that raises the rate.
func measureDispersion(arrivals []arrival) dispersion {
	slices.SortStableFunc(arrivals, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
	best := timeArrivals(arrivals)
	for omittedCount := 1; omittedCount <= maxOmittedPeerCount; omittedCount++ {
		shared := timeArrivals(trimArrivals(arrivals, omittedCount))
		minGain := 2.0 // The errors of a shorter part are larger.
		if shared.isRegular {
			minGain = changeRatio
		}
		if best.rate > 0 && float64(shared.rate) > minGain*float64(best.rate) {
			best = shared
		}
	}
	return best
}

// trimArrivals returns the part of sorted arrivals whose duration no omittedCount peers can extend:
// from when one more has begun, until only that many have not finished. It is nil unless they are a minority.
func trimArrivals(arrivals []arrival, omittedCount int) []arrival {
	var firstIndexes []int
	lastIndexes := map[int]int{}
	for index, arrived := range arrivals {
		if arrived.peer == 0 {
			continue
		}
		if _, hasBegun := lastIndexes[arrived.peer]; !hasBegun {
			firstIndexes = append(firstIndexes, index)
		}
		lastIndexes[arrived.peer] = index
	}
	if len(firstIndexes) <= 2*omittedCount {
		return nil
	}
	last := slices.Sorted(maps.Values(lastIndexes))[len(lastIndexes)-1-omittedCount]
	return arrivals[firstIndexes[omittedCount] : last+1]
}

// timeArrivals takes sorted arrivals. It omits the first sixth of the duration from the rate,
// because a token bucket can inflate it.
func timeArrivals(arrivals []arrival) dispersion {
	if len(arrivals) < 2 {
		return dispersion{}
	}
	span := arrivals[len(arrivals)*tailPercent/100].at - arrivals[len(arrivals)*headPercent/100].at
	arrivals = findLongestRun(arrivals)
	cumulativeBytes, totalBytes := make([]int, len(arrivals)), 0
	for index, arrived := range arrivals {
		totalBytes += arrived.bytes + headerBytes*(1+arrived.bytes/payloadBytes)
		cumulativeBytes[index] = totalBytes
	}
	head, _ := slices.BinarySearch(cumulativeBytes, totalBytes*headPercent/100)
	tail, _ := slices.BinarySearch(cumulativeBytes, totalBytes*tailPercent/100)
	duration := arrivals[tail].at - arrivals[head].at

	// The least-squares slope of time over bytes; only the times have errors.
	var count, sumX, sumY, sumXX, sumXY, sumYY float64
	for index := tail; index >= head && arrivals[index].at >= arrivals[head].at+duration/6; index-- {
		x, y := float64(cumulativeBytes[tail]-cumulativeBytes[index]), (arrivals[tail].at - arrivals[index].at).Seconds()
		count, sumX, sumY, sumXX, sumXY, sumYY = count+1, sumX+x, sumY+y, sumXX+x*x, sumXY+x*y, sumYY+y*y
	}
	if duration == 0 {
		return dispersion{span: span}
	}
	// The slope is at least the mean one: bytes that arrive together after a pause
	// of this process do not show a fast link.
	secondsPerByte := duration.Seconds() / float64(cumulativeBytes[tail]-cumulativeBytes[head])
	variance := 0.0
	if count > 1 {
		slope := (count*sumXY - sumX*sumY) / (count*sumXX - sumX*sumX)
		secondsPerByte, variance = max(secondsPerByte/agreementRatio, slope), (sumYY-sumY*sumY/count-slope*(sumXY-sumX*sumY/count))/count
	}
	tolerance := (time.Millisecond + duration/64).Seconds()
	return dispersion{duration: duration, span: span, rate: int64(8 / secondsPerByte), isRegular: variance < tolerance*tolerance}
}

// findLongestRun splits sorted arrivals where the link was idle, as before a
// retransmission or a late peer, and returns the longest part.
func findLongestRun(arrivals []arrival) (longest []arrival) {
	// The usual gap is that between the probe's packets, which small segments share.
	gaps, previousAt, packetBytes := []time.Duration{0}, arrivals[0].at, 0
	for _, arrived := range arrivals[1:] {
		if arrived.peer > 0 {
			packetBytes += arrived.bytes
		}
		if packetBytes >= packetSegmentBytes {
			gaps, previousAt, packetBytes = append(gaps, arrived.at-previousAt), arrived.at, 0
		}
	}
	slices.Sort(gaps)
	limit, start := 3*gaps[len(gaps)/2]/2+maxBatchDelay, 0
	for index := range arrivals {
		if index > 0 && arrivals[index].at-arrivals[index-1].at > limit {
			start = index
		}
		if index+1-start > len(longest) {
			longest = arrivals[start : index+1]
		}
	}
	return longest
}
