package core

import "time"

// roundPhase is the timing of the newest round on this node.
type roundPhase struct {
	// The round occupies the link from beganAt until busyUntil, which is 0 before the first.
	beganAt, busyUntil time.Duration
}

// BeginRound records that the chunks of a new round start to arrive.
func (c *Context) BeginRound() {
	c.phase = roundPhase{beganAt: c.Now, busyUntil: c.Now + c.Config.Interval/3}
}

// ExtendRound records the arrival of a chunk of that round. Every bound leaves
// some idle time, so a round that is never accepted does not stop other work.
func (c *Context) ExtendRound() {
	interval := c.Config.Interval
	c.phase.busyUntil = min(max(c.phase.busyUntil, c.Now+interval/16), c.phase.beganAt+interval*3/4)
}

// EndRound records that this node has all of that round. Its peers need a little longer.
func (c *Context) EndRound() {
	c.phase.busyUntil = min(c.phase.busyUntil, c.Now+(c.Now-c.phase.beganAt)/4)
}

// IsRoundInProgress reports whether the newest round occupies the link.
func (c *Context) IsRoundInProgress() bool { return c.Now < c.phase.busyUntil }

// GetIdleDelay returns how long to wait before asking again, or 0 if work that
// takes duration would disturb neither the newest round nor the next. The next one
// is expected an interval after the newest, for an eighth of an interval.
func (c *Context) GetIdleDelay(duration time.Duration) time.Duration {
	interval := c.Config.Interval
	releaseAt := c.phase.beganAt + interval
	switch {
	case c.IsRoundInProgress():
		return min(c.phase.busyUntil-c.Now, interval/64) // EndRound may come sooner.
	case c.phase.busyUntil > 0 && c.Now+min(duration, interval/12) > releaseAt && c.Now < releaseAt+interval/8:
		return max(releaseAt-c.Now, interval/64)
	default:
		return 0
	}
}

// IsBetweenRounds reports whether connections may be opened and probed now. That
// costs little, so only an overloaded node waits for a round for over a third of the interval.
func (c *Context) IsBetweenRounds() bool {
	isRoundLate := c.HasRoundLasted(c.Config.Interval / 3)
	return c.GetIdleDelay(time.Second) == 0 && !c.isFirstRoundDue() || isRoundLate && !c.Load.IsOverloaded()
}

// isFirstRoundDue reports whether a restarted node with its essential peers expects its first round within
// 1/24 of an interval, by the newest header's time. Its handshakes would delay that round at their targets.
// A wrong clock only moves the pause.
func (c *Context) isFirstRoundDue() bool {
	if c.phase.busyUntil > 0 || c.NewestHeader == nil || len(c.Peers.List()) < essentialPeerCount {
		return false
	}
	interval := c.Config.Interval
	age := c.Wall.Sub(c.NewestHeader.ReleasedAt) + interval/24
	return age >= interval && age%interval < interval/8
}

// ResetNewestRoundAge sets NewestRoundSeenAt, so that silence is measured from now until a header arrives.
func (c *Context) ResetNewestRoundAge() { c.NewestRoundSeenAt = c.Now }

// HasRoundLasted reports whether a round has been in progress for over duration.
func (c *Context) HasRoundLasted(duration time.Duration) bool {
	return c.IsRoundInProgress() && c.Now > c.phase.beganAt+duration
}
