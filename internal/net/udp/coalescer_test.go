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
		{"close succession", 400 * time.Microsecond, 1, initialReadInterval},
		{"25 Mbit/s", initialReadInterval, 5, initialReadInterval},
		{"1 Gbit/s", initialReadInterval, 200, 320 * time.Microsecond},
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

func TestSustainedTransferIsReadLessOften(t *testing.T) {
	var coalescer Coalescer
	now := time.Unix(1000, 0)
	for range 2 {
		now = now.Add(time.Second)
		for elapsed := time.Duration(0); elapsed < 2*initialDuration; elapsed += time.Millisecond {
			coalescer.CountPackets(2)
			readAt := coalescer.ScheduleRead(now.Add(elapsed))
			assert.Equal(t, elapsed >= initialDuration, readAt.Equal(now.Add(elapsed+MaxReadInterval)), elapsed)
		}
	}
}
