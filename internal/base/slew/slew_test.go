package slew

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMeterAddsUpGainsAndIgnoresLosses(t *testing.T) {
	offset, isKnown := time.Hour, true
	meter := &Meter{readOffset: func() (time.Duration, bool) { return offset, isKnown }}
	require.Zero(t, meter.Read(0))
	offset += 80 * time.Millisecond
	require.Equal(t, 80*time.Millisecond, meter.Read(time.Second))
	offset -= 50 * time.Millisecond
	require.Equal(t, 80*time.Millisecond, meter.Read(2*time.Second))
	offset, isKnown = offset+10*time.Millisecond, false
	require.Equal(t, 80*time.Millisecond, meter.Read(3*time.Second))
	isKnown = true
	require.Equal(t, 90*time.Millisecond, meter.Read(3*time.Second), "a failed sample is repeated at once")
}
