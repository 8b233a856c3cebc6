package wire

import "errors"

// The bounds of one link probe.
const (
	MaxProbeSegmentCount = 1024
	MaxProbeSegmentBytes = 3600
)

func init() {
	register[ProbeRequest](24)
	register[Probe](25)
	register[ProbeReport](26)
}

func (*ProbeRequest) isControl() {}
func (*Probe) isControl()        {}
func (*ProbeReport) isControl()  {}

// Validate implements Message.
func (m *ProbeRequest) Validate() error {
	return errors.Join(
		checkRange("segment_count", m.SegmentCount, 1, MaxProbeSegmentCount),
		checkRange("segment_bytes", m.SegmentBytes, 1, MaxProbeSegmentBytes))
}

// Validate implements Message.
func (m *Probe) Validate() error {
	return checkRange("zeros length", len(m.Zeros), 0, MaxProbeSegmentBytes)
}

// Validate implements Message.
func (m *ProbeReport) Validate() error {
	return checkRange("age_microseconds count", len(m.AgeMicroseconds), 1, MaxProbeSegmentCount)
}
