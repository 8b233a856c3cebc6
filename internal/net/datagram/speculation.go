package datagram

const (
	// maxCheapBytes is the size up to which a packet costs little more than a ping.
	maxCheapBytes = 256
	// Overdue packets are sent again unless maxNeedlessShare of the recent ones were not lost.
	maxNeedlessShare = 0.75
	needlessWeight   = 0.25
)

// speculation decides whether an overdue packet is sent again without proof of its loss.
// That saves a round trip on a lossy link, but adds to the queue of a congested one.
type speculation struct{ needlessShare float64 }

// markOverdue reports whether the packet's data is to be sent again at once.
func (s *speculation) markOverdue(overdue *sentPacket) bool {
	overdue.isOverdue = overdue.bytes > maxCheapBytes
	return !overdue.isOverdue || s.needlessShare < maxNeedlessShare
}

func (s *speculation) recordOutcome(resolved *sentPacket, isLost bool) {
	switch {
	case !resolved.isOverdue:
	case isLost:
		s.needlessShare -= needlessWeight * s.needlessShare
	default:
		s.needlessShare += needlessWeight * (1 - s.needlessShare)
	}
}
