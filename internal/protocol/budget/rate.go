package budget

import (
	"math"
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// rateMemory is the time constant of a meanRate. It spans the daily cycle of the rounds' sizes and of reads.
	rateMemory = day
	// minRateTime is the least time that a rate averages, so that the link probes of a start do not decide it.
	minRateTime = 6 * time.Hour
)

// meanRate is an exponentially weighted mean over the node's running time. All fields decay together.
type meanRate struct {
	ReceivedBytes float64 `json:"received_bytes"`
	SentBytes     float64 `json:"sent_bytes"`
	Seconds       float64 `json:"seconds"`
}

// advance ages the mean by elapsed, and adds a measurement of that length unless it is the zero value.
func (r *meanRate) advance(elapsed time.Duration, measured meanRate) {
	decay := math.Exp(-float64(elapsed) / float64(rateMemory))
	*r = meanRate{decay*r.ReceivedBytes + measured.ReceivedBytes, decay*r.SentBytes + measured.SentBytes, decay*r.Seconds + measured.Seconds}
}

// estimate returns the bytes per second that the provider counts. assumedRate stands for the unmeasured part of minRateTime.
func (r meanRate) estimate(budget core.Budget, assumedRate float64) float64 {
	assumedSeconds := max(0, minRateTime.Seconds()-r.Seconds)
	return (countDownload(budget, r.ReceivedBytes) + r.SentBytes + assumedRate*assumedSeconds) / (r.Seconds + assumedSeconds)
}
