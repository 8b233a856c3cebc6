package link

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// lossMemory spans several rounds, because few packets between them can show a loss.
	lossMemory = 40 * time.Second
	// The shaper exceeds the scheduler's rate, so that it has capacity for retransmissions.
	shapingPercent = 125
)

// congestion decides when a slow uplink counts as congested, and has the driver shape it then.
type congestion struct {
	context *core.Context
	// lossTimer is pending for lossMemory after a loss.
	lossTimer   *core.Timer
	shapingRate int64
}

func (c *congestion) recordLoss() {
	c.lossTimer.Stop()
	c.lossTimer = c.context.After(lossMemory, c.updateShaping)
}

func (c *congestion) updateShaping() {
	link := c.context.Link
	link.SetUplinkCongested(c.lossTimer.IsPending() && link.GetUplink() < core.SlowUplink)
	var rate int64
	if link.IsUplinkCongested() {
		rate = link.GetUplink() * shapingPercent / 100
	}
	if rate != c.shapingRate && !isInAgreement(rate, c.shapingRate) {
		c.shapingRate = rate
		c.context.Notify(core.ShapingChanged{BitsPerSecond: rate})
	}
}
