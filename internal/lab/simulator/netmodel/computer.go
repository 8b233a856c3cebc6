package netmodel

import "time"

// ComputerOptions describe the hardware under one or more hosts.
type ComputerOptions struct {
	CoreCount int
	// Slowdown multiplies the CPU time of the hosts' work; 0 means 1.
	Slowdown float64
	// TunnelCPU is the CPU time to pass one burst to or from another computer.
	// One thread for each direction does this for all hosts.
	TunnelCPU time.Duration
}

// Computer is a set of cores that serve the work of its hosts in arrival order.
type Computer struct {
	// BusyTime is the total CPU time of the hosts and the tunnel.
	BusyTime time.Duration

	options                      ComputerOptions
	index                        int
	coreFreeAt                   []time.Duration
	tunnelSender, tunnelReceiver thread
	hosts                        []*Host
	// nextTimes holds each host's next event time.
	nextTimes []time.Duration
}

// thread is work that cannot run in parallel. Its value is when that work ends.
type thread time.Duration

// serializeWork returns when work that is queued at now ends, if the cores alone
// would end it at coreEndsAt.
func (t *thread) serializeWork(now, cost, coreEndsAt time.Duration) time.Duration {
	*t = thread(max(max(time.Duration(*t), now)+cost, coreEndsAt))
	return time.Duration(*t)
}

// useCore occupies the first core to become free, and returns when the work ends.
func (c *Computer) useCore(now, cost time.Duration) time.Duration {
	core := &c.coreFreeAt[0]
	for index := 1; index < len(c.coreFreeAt) && *core > now; index++ {
		if c.coreFreeAt[index] < *core {
			core = &c.coreFreeAt[index]
		}
	}
	*core = max(*core, now) + cost
	c.BusyTime += cost
	return *core
}

// passTunnel returns when a burst that reaches the tunnel at now leaves it.
func (c *Computer) passTunnel(direction *thread, now time.Duration) time.Duration {
	cost := c.options.TunnelCPU
	if cost == 0 {
		return now
	}
	return direction.serializeWork(now, cost, c.useCore(now, cost))
}

// runEvents runs the hosts' events that are due before end, in order of time
// because they share the cores. It returns the time of the next event.
func (c *Computer) runEvents(w *worker, end time.Duration) time.Duration {
	for {
		first, secondTime := 0, never
		for index := 1; index < len(c.nextTimes); index++ {
			if c.nextTimes[index] < c.nextTimes[first] {
				first, secondTime = index, c.nextTimes[first]
			} else {
				secondTime = min(secondTime, c.nextTimes[index])
			}
		}
		if c.nextTimes[first] >= end {
			return c.nextTimes[first]
		}
		c.hosts[first].worker = w
		c.nextTimes[first] = c.hosts[first].runEvents(min(end-1, secondTime) + 1)
	}
}
