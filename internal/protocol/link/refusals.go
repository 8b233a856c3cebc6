package link

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// refusalPeriod is the time between two updates of a refusalRate. Each has the weight 1/refusalWeightDivisor.
	refusalPeriod        = 500 * time.Millisecond
	refusalWeightDivisor = 6
	// The downlink is lowered by 1/refusalMarginDivisor more, for the crowd's bursts and its admitted connections.
	refusalMarginDivisor = 4
	// Refusals of over 1/significantRefusalDivisor of the remaining downlink can outdate the record.
	significantRefusalDivisor = 8
	// A rate below minRefusalRate, in bits per second, counts as 0.
	minRefusalRate = 1000
)

// refusalRate measures the downlink that refused connections take. A crowd that keeps dialing does
// not yield, so a round that is paced to the whole capacity would overflow the router's queue.
type refusalRate struct {
	bitsPerSecond int64
	// receivedBytes have arrived since the last update. timer is pending while either is positive.
	receivedBytes int
	timer         *core.Timer
}

func (m *Meter) addRefusal(receivedBytes int) {
	if m.refusals.receivedBytes += receivedBytes; !m.refusals.timer.IsPending() {
		m.refusals.timer = m.context.After(refusalPeriod, m.updateRefusalRate)
	}
}

func (m *Meter) updateRefusalRate() {
	r := &m.refusals
	latest := int64(float64(8*r.receivedBytes) / refusalPeriod.Seconds())
	r.bitsPerSecond, r.receivedBytes = (r.bitsPerSecond*(refusalWeightDivisor-1)+latest)/refusalWeightDivisor, 0
	if r.bitsPerSecond < minRefusalRate {
		r.bitsPerSecond = 0
	} else {
		r.timer = m.context.After(refusalPeriod, m.updateRefusalRate)
	}
	m.context.Link.SetRefusedRate(r.bitsPerSecond + r.bitsPerSecond/refusalMarginDivisor)
	m.updateRates()
	// No probe confirms this change, so the record does not wait for an unfinished series.
	if m.context.Link.IsAdvertisementKnown() && r.bitsPerSecond > m.context.Link.GetDownlink()/significantRefusalDivisor {
		m.advertisement.reviewRates(true, true)
	}
}
