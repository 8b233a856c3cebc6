package udp

import (
	"sync/atomic"
	"time"
)

// A socket is backlogged while its packets have waited for over backlogLag.
const backlogLag = 100 * time.Millisecond

// LagMeter follows how long packets wait to be read. Only the goroutine that reads may call
// RecordLag. The zero value is ready.
type LagMeter struct {
	peak         atomic.Int64
	isBacklogged atomic.Bool
}

// RecordLag takes the wait of one packet, or 0 if none is left to read.
func (m *LagMeter) RecordLag(lag time.Duration) {
	if int64(lag) > m.peak.Load() {
		m.peak.Store(int64(lag))
	}
	if isLate := lag > backlogLag; isLate != m.IsBacklogged() {
		m.isBacklogged.Store(isLate)
	}
}

// TakeLag returns the longest wait since the previous call.
func (m *LagMeter) TakeLag() time.Duration { return time.Duration(m.peak.Swap(0)) }

// IsBacklogged reports whether old packets are unread.
func (m *LagMeter) IsBacklogged() bool { return m.isBacklogged.Load() }
