package core

import "time"

// IsBetweenRounds reports whether now is in the idle part of the interval, in
// which connections are opened and probed. It extrapolates from the arrival of
// the newest header, and is true if no header arrived in the last two intervals.
func (c *Context) IsBetweenRounds() bool {
	interval := c.Config.Interval
	elapsed := c.Now - c.NewestRoundSeenAt
	if c.NewestRoundSeenAt == 0 || elapsed > 2*interval {
		return true
	}
	phase := elapsed % interval
	return phase >= interval/8 && phase < interval-min(interval/12, time.Second)
}
