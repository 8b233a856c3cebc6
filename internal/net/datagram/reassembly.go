package datagram

import (
	"slices"

	pool "github.com/libp2p/go-buffer-pool"
)

const (
	// pendingOverheadBytes is charged for each pending message, which bounds their count.
	pendingOverheadBytes = 256
	// maxRangeCount bounds the received ranges of one message, so that a fragment takes bounded time.
	maxRangeCount = 128
)

type byteRange struct{ start, end int }

// pendingMessage is incomplete, or follows an incomplete message of its lane.
type pendingMessage struct {
	Message
	// ranges are sorted, and no two are adjacent.
	ranges      []byteRange
	isDelivered bool
}

func (m *pendingMessage) isComplete() bool { return m.ranges[0] == byteRange{0, m.Bytes} }

// addRange reports whether added was accepted. One that starts the message or
// touches a received range always is.
func (m *pendingMessage) addRange(added byteRange) bool {
	first := 0
	for first < len(m.ranges) && m.ranges[first].end < added.start {
		first++
	}
	last := first
	for ; last < len(m.ranges) && m.ranges[last].start <= added.end; last++ {
		added = byteRange{min(added.start, m.ranges[last].start), max(added.end, m.ranges[last].end)}
	}
	if first == last && added.start > 0 && len(m.ranges) >= maxRangeCount {
		return false
	}
	m.ranges = slices.Replace(m.ranges, first, last, added)
	return true
}

type receiveLane struct {
	// All messages below nextSequence are delivered.
	nextSequence uint32
	pending      map[uint32]*pendingMessage
}

// reassembly turns a connection's fragments into messages.
type reassembly struct {
	lanes                    [LaneCount]receiveLane
	pendingBytes, limitBytes int
}

// addFragment delivers the messages that fragment completes. It returns false if the
// fragment is refused. The oldest message of a lane is exempt from limitBytes, so
// the lane always makes progress.
func (r *reassembly) addFragment(fragment *Fragment, driver Driver) bool {
	lane := &r.lanes[fragment.Lane]
	message := lane.pending[fragment.Sequence]
	switch isOldest := fragment.Sequence == lane.nextSequence; {
	case fragment.Sequence < lane.nextSequence, message != nil && message.isComplete():
		return true
	case message != nil:
	case isOldest && len(lane.pending) == 0 && fragment.End-fragment.Start == fragment.Bytes:
		lane.nextSequence++
		driver.DeliverMessage(fragment.Message)
		return true
	case !isOldest && r.pendingBytes+fragment.Bytes+pendingOverheadBytes > r.limitBytes:
		return false
	default:
		message = r.startMessage(lane, fragment.Message)
	}
	if message.Bytes != fragment.Bytes || !message.addRange(byteRange{fragment.Start, fragment.End}) {
		return false
	}
	if message.Data != nil {
		copy(message.Data[fragment.Start:], fragment.Data)
	}
	if message.Lane == LaneBulk && message.isComplete() {
		r.deliverMessage(message, driver)
	}
	for message = lane.pending[lane.nextSequence]; message != nil && message.isComplete(); message = lane.pending[lane.nextSequence] {
		if !message.isDelivered {
			r.deliverMessage(message, driver)
		}
		delete(lane.pending, lane.nextSequence)
		r.pendingBytes -= pendingOverheadBytes
		lane.nextSequence++
	}
	return true
}

func (r *reassembly) startMessage(lane *receiveLane, message Message) *pendingMessage {
	if message.Data != nil {
		message.Data = pool.Get(message.Bytes)
	}
	if lane.pending == nil {
		lane.pending = map[uint32]*pendingMessage{}
	}
	pending := &pendingMessage{Message: message}
	lane.pending[message.Sequence] = pending
	r.pendingBytes += message.Bytes + pendingOverheadBytes
	return pending
}

func (r *reassembly) deliverMessage(message *pendingMessage, driver Driver) {
	driver.DeliverMessage(message.Message)
	message.release()
	message.isDelivered = true
	r.pendingBytes -= message.Bytes
}

// release returns Data to the buffer pool.
func (m *Message) release() {
	pool.Put(m.Data)
	m.Data, m.Value = nil, nil
}
