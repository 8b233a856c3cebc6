package udp

import "time"

const (
	// MaxReadInterval is the longest time by which a Coalescer delays a packet.
	MaxReadInterval = 4 * time.Millisecond
	// The interval is at most initialReadInterval for the first initialDuration of a transfer,
	// which covers a link probe and the chunks that a relay forwards first.
	initialReadInterval = 2 * time.Millisecond
	initialDuration     = 100 * time.Millisecond
	// A transfer ends with minIdleDuration without a packet.
	minIdleDuration = 20 * time.Millisecond
	// targetPacketCount shortens the interval at high packet rates, so that a read
	// overflows neither the socket's buffer nor the queue of a QUIC connection.
	targetPacketCount = 32
)

// Coalescer schedules the reads of a socket as a network card's interrupt
// coalescing does. An isolated packet is read at once. While packets arrive in
// close succession, they are read periodically. The zero value is ready.
type Coalescer struct {
	transferStartedAt, lastWakeAt time.Time
	packetCount                   int
}

// CountPackets records that packetCount packets were read.
func (c *Coalescer) CountPackets(packetCount int) { c.packetCount += packetCount }

// ScheduleRead is called when no packet is left to read at now. It returns the
// earliest time of the next read, or the zero time if that is not restricted.
func (c *Coalescer) ScheduleRead(now time.Time) time.Time {
	elapsed, packetCount := now.Sub(c.lastWakeAt), c.packetCount
	if packetCount == 0 {
		return time.Time{}
	}
	c.lastWakeAt, c.packetCount = now, 0
	spacing := elapsed / time.Duration(packetCount)
	if elapsed > minIdleDuration {
		c.transferStartedAt = now
	}
	interval := MaxReadInterval
	if now.Sub(c.transferStartedAt) < initialDuration {
		interval = initialReadInterval
	}
	if spacing > interval+interval/2 {
		return time.Time{}
	}
	return now.Add(min(interval, spacing*targetPacketCount))
}
