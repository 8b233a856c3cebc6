// Package slew measures how much the monotonic clock gains while a time daemon corrects the wall clock.
//
// Linux applies frequency adjustments to CLOCK_MONOTONIC, which Go uses, and chrony adjusts by up to a twelfth.
// CLOCK_MONOTONIC_RAW is exempt. Other systems are taken to have no slew.
package slew

import "time"

// samplePeriod bounds the cost of Meter.Read, and its delay.
const samplePeriod = 100 * time.Millisecond

// Meter adds up the gains of the monotonic clock. Its losses do not offset them. It is not safe for concurrent use.
type Meter struct {
	// readOffset returns the monotonic clock minus the raw one. ok is false if that is unknown.
	readOffset func() (offset time.Duration, ok bool)

	hasSample                  bool
	offset, gain, nextSampleAt time.Duration
}

// NewMeter returns a meter of this machine's clock.
func NewMeter() *Meter { return &Meter{readOffset: readOffset} }

// Read returns the gain since its first call. now is the monotonic time, from any origin.
func (m *Meter) Read(now time.Duration) time.Duration {
	if m.hasSample && now < m.nextSampleAt {
		return m.gain
	}
	if offset, ok := m.readOffset(); ok {
		if m.hasSample {
			m.gain += max(0, offset-m.offset)
		}
		m.hasSample, m.offset, m.nextSampleAt = true, offset, now+samplePeriod
	}
	return m.gain
}
