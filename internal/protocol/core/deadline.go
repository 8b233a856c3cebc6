package core

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/network"
)

// GetStorageDeadline returns how long a custodian has to store a round. A short interval does not shorten it.
func (c *Config) GetStorageDeadline() time.Duration { return max(network.DefaultInterval, c.Interval) }
