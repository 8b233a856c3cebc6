package election

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// minWriteTimeout keeps a busy disk from causing a failover at a short interval.
const minWriteTimeout = 10 * time.Second

// writeProbe detects a volume whose writes hang without an error. The writes of the rounds would show
// that up to an interval later, which is too late for a failover within three.
type writeProbe struct {
	isOpen    bool
	startedAt time.Duration
}

// startIfDue starts a write in each heartbeat period, unless the last one is open.
func (p *writeProbe) startIfDue(context *core.Context) {
	if !p.isOpen && context.Now-p.startedAt >= getHeartbeatPeriod(context.Config) {
		p.isOpen, p.startedAt = true, context.Now
		testWrite(context, func(error) { p.isOpen = false })
	}
}

// isOverdue reports whether the open write has lasted for a lease.
func (p *writeProbe) isOverdue(context *core.Context) bool {
	return p.isOpen && context.Now-p.startedAt >= max(minWriteTimeout, getLeaseDuration(context.Config))
}

func testWrite(context *core.Context, onFinished func(error)) {
	context.WriteState(core.QueueVote, writeTestKey, func() ([]byte, error) { return nil, nil }, onFinished)
}
