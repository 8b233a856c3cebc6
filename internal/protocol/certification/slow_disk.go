package certification

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// slowDiskRatio is how many times faster a standby must store a proof. That includes its
	// queue and the network, so of two publishers at most one finds the other faster.
	slowDiskRatio = 4
	// handoverBackoffTimeouts is the least number of verdict timeouts between two handovers of
	// one publisher, since its successor may have another fault and return the term.
	handoverBackoffTimeouts = 50
)

// diskComparison decides whether a standby should take over because of this publisher's disk.
type diskComparison struct {
	// isSlow is the result for the last commit of the current term.
	isSlow bool
	// backoffEndsAt is the earliest time of the next handover.
	backoffEndsAt time.Duration
}

// compareDisks handles a proposal whose distribution is finished, and returns core.CheckpointCommitted.IsDiskSlow.
func (c *diskComparison) compareDisks(context *core.Context, committed *proposal) bool {
	timeout, copies := context.Config.GetVerdictTimeout(), committed.distribution
	c.isSlow = context.Now >= c.backoffEndsAt && context.Now-committed.releasedAt > 2*timeout && committed.writeTime > timeout/8 &&
		copies.hasStandbyStoredWithin(committed.writeTime/slowDiskRatio)
	return c.isSlow
}

func (c *diskComparison) endTerm(context *core.Context) {
	if c.isSlow {
		c.isSlow, c.backoffEndsAt = false, context.Now+handoverBackoffTimeouts*context.Config.GetVerdictTimeout()
	}
}

// hasStandbyStoredWithin reports whether another publisher confirmed its copy at most limit after the push.
func (d *distribution) hasStandbyStoredWithin(limit time.Duration) bool {
	for _, target := range d.receivers {
		if target.record.IsPublisher && target.hasStored && target.storedAt-target.pushedAt <= limit {
			return true
		}
	}
	return false
}
