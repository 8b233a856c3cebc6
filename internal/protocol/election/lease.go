package election

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// GetMinRemainingLease returns how long a voter's lease lasts just before the heartbeat that renews it.
func GetMinRemainingLease(config *core.Config) time.Duration {
	return getLeaseDuration(config) - getHeartbeatPeriod(config)
}
