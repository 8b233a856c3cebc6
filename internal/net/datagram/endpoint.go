package datagram

import (
	"container/heap"
	"math"
	"slices"
	"time"
)

// never is later than every deadline.
const never = time.Duration(math.MaxInt64)

// Counters are an endpoint's totals.
type Counters struct {
	SentPacketCount     uint64 `json:"sent_packet_count"`
	ReceivedPacketCount uint64 `json:"received_packet_count"`
	// LostPacketCount counts the packets whose data was queued again.
	LostPacketCount uint64 `json:"lost_packet_count"`
	// TimeoutCount counts the acknowledgments that did not arrive in time.
	TimeoutCount uint64 `json:"timeout_count"`
	// FallbackCount counts the times that a connection began to divert its messages.
	FallbackCount uint64 `json:"fallback_count"`
}

// Add returns the sums of c and other.
func (c Counters) Add(other Counters) Counters {
	c.SentPacketCount += other.SentPacketCount
	c.ReceivedPacketCount += other.ReceivedPacketCount
	c.LostPacketCount += other.LostPacketCount
	c.TimeoutCount += other.TimeoutCount
	c.FallbackCount += other.FallbackCount
	return c
}

// Endpoint schedules the connections of one node. The zero value is ready.
type Endpoint struct {
	Counters Counters
	// IsStarved is set by a driver that is short of CPU time. Stalled peers are then probed less often.
	IsStarved bool

	// unflushed lists the connections that may have something to send, and blocked
	// those that wait for the node's window, in order of arrival.
	unflushed, blocked []*Connection
	deadlines          deadlineHeap
	window             uplinkWindow
	downlink           downlinkSampler
	flood              floodDetector
	spread             lossSpread
	controlLoss        controlLoss
	speculation        speculation
	queueDelay         queueDelayEstimator
	// congestedRate is that of SetCongestedRate. The packets so far have used its budget until budgetFreeAt.
	congestedRate int64
	budgetFreeAt  time.Duration
	// flightBytes is the sum of the connections' chargedBytes.
	flightBytes int
	// packet is reused for each call of Driver.WritePacket.
	packet Packet
}

// HandleDeadlines handles the deadlines up to now. Packets that have arrived must be
// received first, or they count as overdue. Flush must follow.
func (e *Endpoint) HandleDeadlines(now time.Duration) {
	for len(e.deadlines) > 0 && e.deadlines[0].deadline <= now {
		c := e.deadlines[0]
		c.handleDeadline(now)
		c.updateEndpoint()
	}
}

// Flush writes all packets that can be sent.
func (e *Endpoint) Flush(now time.Duration) {
	resumedCount := 0
	for ; resumedCount < len(e.blocked) && e.hasCapacity(now); resumedCount++ {
		e.blocked[resumedCount].isBlocked = false
		e.blocked[resumedCount].writePackets(now)
	}
	e.blocked = slices.Delete(e.blocked, 0, resumedCount)
	for _, c := range e.unflushed {
		c.isUnflushed = false
		c.writePackets(now)
	}
	e.unflushed = slices.Delete(e.unflushed, 0, len(e.unflushed))
}

// GetDeadline returns when the driver must next call HandleDeadlines. It is valid after a Flush.
func (e *Endpoint) GetDeadline() (deadline time.Duration, ok bool) {
	if len(e.deadlines) == 0 {
		return 0, false
	}
	return e.deadlines[0].deadline, true
}

func (e *Endpoint) hasCapacity(now time.Duration) bool {
	isFull := e.isUplinkCongested() && e.flightBytes >= congestedWindowBytes
	return !isFull && e.window.hasCapacity(now, e.flightBytes)
}

// updateEndpoint publishes the connection's deadline and bytes in flight.
func (c *Connection) updateEndpoint() {
	e := c.endpoint
	chargedBytes := 0
	if c.state == stateOpen && !c.isStalled() && c.isLossy() {
		chargedBytes = c.flightBytes[LaneBulk]
	}
	e.flightBytes += chargedBytes - c.chargedBytes
	c.chargedBytes = chargedBytes

	wasScheduled := c.deadline != never
	c.deadline = never
	if c.state != stateClosed {
		c.deadline = min(c.received.tailDeadline, c.received.ackDeadline, c.getRecoveryDeadline(), c.getRepeatTime())
		if c.isPacingWait {
			c.deadline = min(c.deadline, c.pacedUntil)
		}
	}
	switch {
	case wasScheduled && c.deadline == never:
		heap.Remove(&e.deadlines, c.heapIndex)
	case wasScheduled:
		heap.Fix(&e.deadlines, c.heapIndex)
	case c.deadline != never:
		heap.Push(&e.deadlines, c)
	}
}

// deadlineHeap holds the connections that have a deadline.
type deadlineHeap []*Connection

func (h *deadlineHeap) Len() int           { return len(*h) }
func (h *deadlineHeap) Less(i, j int) bool { return (*h)[i].deadline < (*h)[j].deadline }

func (h *deadlineHeap) Swap(i, j int) {
	(*h)[i], (*h)[j] = (*h)[j], (*h)[i]
	(*h)[i].heapIndex, (*h)[j].heapIndex = i, j
}

func (h *deadlineHeap) Push(value any) {
	c := value.(*Connection)
	c.heapIndex = len(*h)
	*h = append(*h, c)
}

func (h *deadlineHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return last
}
