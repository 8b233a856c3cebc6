package link

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// lossMemory spans several rounds, because few packets between them can show a loss.
	lossMemory = 40 * time.Second
	// A node that is not constrained is shaped only after lasting losses, for a little over a round.
	// The copies for its clients would otherwise overflow an uplink that each round fills.
	lastingLossMemory = 14 * time.Second
	// Losses in sustainedLossCount periods, at most maxLossSpacing apart, outlast any burst.
	// A round's requests alone cause some on a slow uplink.
	sustainedLossCount, slowSustainedLossCount = 3, 5
	maxLossSpacing                             = 2500 * time.Millisecond
	// A lower estimate is mostly the share that a TCP flow leaves, which grows with what the node sends.
	minShapingRate = 200_000
	// An uplink below maxShapingRate is shaped from fallingLossCount periods with losses on.
	maxShapingRate   = 5_000_000
	fallingLossCount = 2
)

// congestion has the driver shape a slow uplink while it loses packets.
type congestion struct {
	context *core.Context
	// lossTimer is pending for lossMemory after a loss.
	lossTimer *core.Timer
	// lastingTimer is pending for lastingLossMemory.
	lastingTimer *core.Timer
	lossAt       time.Duration
	lossCount    int
	shapingRate  int64
}

func (c *congestion) recordLoss() {
	if c.context.Now-c.lossAt > maxLossSpacing {
		c.lossCount = 0
	}
	c.lossAt, c.lossCount = c.context.Now, c.lossCount+1
	c.extendCongestion()
	if c.lossCount >= fallingLossCount {
		c.lastingTimer.Stop()
		c.lastingTimer = c.context.After(lastingLossMemory, c.updateShaping)
	}
}

func (c *congestion) extendCongestion() {
	c.lossTimer.Stop()
	c.lossTimer = c.context.After(lossMemory, c.updateShaping)
}

// isLossLasting is true at every slowSustainedLossCount-th consecutive period with losses.
func (c *congestion) isLossLasting() bool { return c.lossCount%slowSustainedLossCount == 0 }

// needsLossCheck reports whether the next period with losses could lower the estimate. On a
// slow uplink, a check after each period would delay rounds.
func (c *congestion) needsLossCheck() bool {
	return c.context.Link.GetUplink() > core.SlowUplink || (c.lossCount+1)%slowSustainedLossCount == 0
}

// isOverflow reports whether the latest losses show that the estimate is too high.
func (c *congestion) isOverflow(isSaturated bool) bool {
	if c.context.Link.GetUplink() <= core.SlowUplink {
		return c.isLossLasting()
	}
	isFirstGuess := !c.context.Link.IsUplinkKnown() && c.context.Link.GetUplink() == core.InitialLinkRate
	return isSaturated || c.lossCount >= sustainedLossCount || isFirstGuess && c.lossCount >= fallingLossCount
}

func (c *congestion) updateShaping() {
	link := c.context.Link
	// The whole network would wait for a full-custody node that is shaped by a wrong guess.
	isCredible := link.IsUplinkKnown() || c.context.Custody.GetCurrentCount() < round.ColumnCount
	isLossy := c.lossTimer.IsPending() && link.GetUplink() < core.SlowUplink && isCredible
	wasCongested := link.IsUplinkCongested()
	link.SetUplinkCongested(isLossy && c.context.IsSelfConstrained())
	var rate int64
	// The estimate follows a fall only after seconds, in which clients already need the shaper's copies.
	isFalling := c.lastingTimer.IsPending() && link.GetUplink() < maxShapingRate
	// A publisher on a home link loses packets in every round, and its first copies would wait in the shaper.
	if link.IsUplinkCongested() || isFalling && isCredible && !c.context.Config.IsPublisher {
		rate = max(link.GetUplink(), minShapingRate)
	}
	if rate != c.shapingRate && !isInAgreement(rate, c.shapingRate) || link.IsUplinkCongested() != wasCongested {
		c.shapingRate = rate
		c.context.Notify(core.ShapingChanged{BitsPerSecond: rate, IsCongested: link.IsUplinkCongested()})
	}
}
