package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func TestOnlyMissedRoundsAreCatchUp(t *testing.T) {
	const interval = 12 * time.Second
	header := &round.Header{ID: round.ID{Number: 5}, ReleasedAt: time.Unix(1000, 0)}
	for name, test := range map[string]struct {
		headerDelay, latency, uptime, clockOffset time.Duration
		expected                                  bool
	}{
		"slow confirmation":     {time.Second, time.Minute, time.Hour, 0, false},
		"wrong clock":           {time.Hour, time.Hour, time.Minute, time.Hour, false},
		"released in a pause":   {8 * time.Second, 9 * time.Second, time.Hour, 0, true},
		"released before start": {time.Second, time.Second, time.Millisecond, 0, true},
	} {
		var log arrivalLog
		log.recordHeader(header, header.ReleasedAt.Add(test.headerDelay), test.uptime, test.clockOffset, interval)
		require.Equal(t, test.expected, log.isCatchUp(header.ID, test.latency), name)
		require.True(t, log.isCatchUp(round.ID{Number: 4}, test.clockOffset+interval+1), name)
		require.False(t, log.isCatchUp(round.ID{Number: 4}, test.clockOffset+time.Second), name)
	}
}
