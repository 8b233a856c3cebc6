package fetch

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

// maxCapLead is how far flows may run ahead of the downlink's cap. It covers the round trip of their next requests.
const maxCapLead = 300 * time.Millisecond

// isCapped reports whether the configured cap on the downlink applies to q. All flows share that rate.
// No other query is charged to it or waits for it.
func (q *Query) isCapped() bool {
	return q.flow != nil && q.engine.context.Config.DownlinkBitsPerSecond > 0
}

// chargeCap counts received bytes instead of requested ones, so a source that fails takes nothing from the rate.
func (e *Engine) chargeCap(receivedBytes int) {
	e.capFreeAt = max(e.capFreeAt, e.context.Now) + upload.GetTransferTime(receivedBytes, e.context.Config.DownlinkBitsPerSecond)
}

// getCapDelay returns how long capped queries must wait.
func (e *Engine) getCapDelay() time.Duration { return e.capFreeAt - maxCapLead - e.context.Now }
