package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func TestShortIntervalMakesOnlyAFullDownlinkTooSlowForABacklog(t *testing.T) {
	for interval, limit := range map[time.Duration]time.Duration{
		time.Second: 850 * time.Millisecond, 2 * time.Second: 1500 * time.Millisecond, 24 * time.Second: 3 * time.Second,
	} {
		config := &Config{Parameters: round.Parameters{Interval: interval}}
		require.False(t, config.IsTooSlowForBacklog(limit), "interval %v", interval)
		require.True(t, config.IsTooSlowForBacklog(limit+1), "interval %v", interval)
	}
}
