package core

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/network"
)

const (
	// A downlink on which a round takes 1/backlogDivisor of the storage deadline can miss the deadlines of a backlog.
	backlogDivisor = 8
	// So can one on which it takes maxBusyPercent of the interval, which leaves no time between the rounds.
	maxBusyPercent = 85
)

// IsTooSlowForBacklog reports whether a downlink that needs roundTime for a round must fetch missed custody before new samples.
func (c *Config) IsTooSlowForBacklog(roundTime time.Duration) bool {
	return roundTime > min(c.GetStorageDeadline()/backlogDivisor, c.Interval*maxBusyPercent/100)
}

// GetStorageDeadline returns how long a custodian has to store a round. A short interval does not shorten it.
func (c *Config) GetStorageDeadline() time.Duration { return max(network.DefaultInterval, c.Interval) }
