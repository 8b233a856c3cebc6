package core

import (
	"container/heap"
	"time"
)

// coarseResolution is the spacing of the instants at which coarse timers expire. With cold
// caches, a wake-up costs more than most callbacks.
const coarseResolution = 700 * time.Millisecond

// Timer is a scheduled callback.
type Timer struct {
	deadline time.Duration
	sequence uint64
	callback func()
}

// Stop cancels the timer. It is safe on a nil or expired timer.
func (t *Timer) Stop() {
	if t != nil {
		t.callback = nil
	}
}

// IsPending reports whether the callback is still to run. It is safe on nil.
func (t *Timer) IsPending() bool { return t != nil && t.callback != nil }

// After calls callback once delay has passed. With a delay of 0 it runs at the
// end of the current step, which coalesces work.
func (c *Context) After(delay time.Duration, callback func()) *Timer {
	timer := &Timer{deadline: c.Now + delay, sequence: c.AllocateID(), callback: callback}
	if delay <= 0 && c.AreTimersDeferred {
		heap.Push(&c.immediateTimers, timer)
	} else {
		heap.Push(&c.timers, timer)
	}
	return timer
}

// AfterCoarse is After for periodic work. It rounds a delay of coarseResolution or more, so that
// such timers share their wake-ups.
func (c *Context) AfterCoarse(delay time.Duration, callback func()) *Timer {
	return c.After(c.roundDeadline(c.Now+delay, delay)-c.Now, callback)
}

// roundDeadline returns the nearest coarse instant, unless period is too short. Their phase differs between nodes.
func (c *Context) roundDeadline(deadline, period time.Duration) time.Duration {
	if period < coarseResolution {
		return deadline
	}
	phase := coarseResolution * time.Duration(c.Config.NodeID[0]) / 256
	return (deadline + phase).Round(coarseResolution) - phase
}

// Every calls callback about once per period, starting at a random phase. Its timers are coarse.
func (c *Context) Every(period time.Duration, callback func()) {
	c.Repeat(func() time.Duration { return period }, callback)
}

// Repeat is Every for a period that can change, such as one derived from Config.Interval.
func (c *Context) Repeat(getPeriod func() time.Duration, callback func()) {
	// dueAt is not rounded, so the errors do not accumulate.
	dueAt := c.Now + time.Duration(c.Random.Int64N(int64(getPeriod())))
	deadline := dueAt
	var repeat func()
	repeat = func() {
		period := getPeriod()
		dueAt += c.Now - deadline + period
		deadline = c.roundDeadline(dueAt, period)
		c.After(deadline-c.Now, repeat)
		callback()
	}
	c.After(deadline-c.Now, repeat)
}

// GetDeadline returns the Clock.Now at which the driver must next supply
// TimerExpired, if no other event comes first.
func (c *Context) GetDeadline() (deadline time.Duration, ok bool) {
	for len(c.timers) > 0 && !c.timers[0].IsPending() {
		heap.Pop(&c.timers)
	}
	if len(c.timers) == 0 {
		return 0, false
	}
	return c.timers[0].deadline, true
}

type timerQueue []*Timer

func (q *timerQueue) runNextDue(now time.Duration) bool {
	if len(*q) == 0 || (*q)[0].deadline > now {
		return false
	}
	timer := (*q)[0]
	heap.Pop(q)
	if callback := timer.callback; callback != nil {
		timer.Stop()
		callback()
	}
	return true
}

func (q *timerQueue) Len() int      { return len(*q) }
func (q *timerQueue) Swap(i, j int) { (*q)[i], (*q)[j] = (*q)[j], (*q)[i] }

func (q *timerQueue) Less(i, j int) bool {
	a, b := (*q)[i], (*q)[j]
	return a.deadline < b.deadline || a.deadline == b.deadline && a.sequence < b.sequence
}

func (q *timerQueue) Push(value any) {
	if timer, ok := value.(*Timer); ok {
		*q = append(*q, timer)
	}
}

func (q *timerQueue) Pop() any {
	last := len(*q) - 1
	timer := (*q)[last]
	(*q)[last] = nil
	*q = (*q)[:last]
	return timer
}
