package udp

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestScheduleRead(t *testing.T) {
	var coalescer Coalescer
	now := time.Unix(1000, 0)
	for _, step := range []struct {
		name          string
		elapsed       time.Duration
		packetCount   int
		expectedDelay time.Duration // 0 means that the read is not restricted.
	}{
		{"first packet", 0, 1, 0},
		{"isolated packet", time.Second, 1, 0},
		{"burst after silence", time.Second, 10, 0},
		{"close succession", 400 * time.Microsecond, 1, MaxReadInterval},
		{"25 Mbit/s", MaxReadInterval, 5, MaxReadInterval},
		{"1 Gbit/s", MaxReadInterval, 200, 320 * time.Microsecond},
		{"empty read", MaxReadInterval, 0, 0},
	} {
		now = now.Add(step.elapsed)
		coalescer.CountPackets(step.packetCount)
		var expected time.Time
		if step.expectedDelay > 0 {
			expected = now.Add(step.expectedDelay)
		}
		assert.Equal(t, expected, coalescer.ScheduleRead(now), step.name)
	}
}
