package node

import (
	"slices"
	"sync/atomic"
	"time"
)

// loadView shows core.Load to other goroutines, which must not wait for a starved event loop.
type loadView struct {
	stallTime          atomic.Int64
	wasRecentlyStarved atomic.Bool
}

// observeStep runs on the event loop.
func (n *Node) observeStep(duration time.Duration) {
	n.instruments.observeStep(duration)
	load := n.machine.Load
	n.load.stallTime.Store(int64(load.GetStallTime()))
	if wasStarved := load.WasRecentlyStarved(); wasStarved != n.WasRecentlyStarved() {
		n.load.wasRecentlyStarved.Store(wasStarved)
		n.Transport.SetStarved(wasStarved)
	}
}

// GetStallTime returns core.Load.GetStallTime as of the last step.
func (n *Node) GetStallTime() time.Duration { return time.Duration(n.load.stallTime.Load()) }

// WasRecentlyStarved returns core.Load.WasRecentlyStarved as of the last step.
func (n *Node) WasRecentlyStarved() bool { return n.load.wasRecentlyStarved.Load() }

// HasRunningJob reports whether a worker is within a job, and so may be waiting for the disk.
func (n *Node) HasRunningJob() bool {
	return slices.ContainsFunc(n.pools[:], func(pool *jobPool) bool { return pool.runningCount.Load() > 0 })
}
