package upload

import "time"

// overloadedBurstDuration is half of a router's usual queue.
const overloadedBurstDuration = 50 * time.Millisecond

// getBurstDuration returns the link time that one step may send. An overloaded node has few
// steps, so its uplink would otherwise be idle most of the time.
func (s *Scheduler) getBurstDuration() time.Duration {
	if s.context.Load.IsOverloaded() || s.context.Load.IsStarved() {
		return overloadedBurstDuration
	}
	return burstDuration
}
