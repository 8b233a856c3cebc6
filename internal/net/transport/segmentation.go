package transport

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/net/datagram"
)

// After maxLostWriteCount segmented writes in a row are lost whole, a session writes single packets for segmentationBackoff.
const (
	maxLostWriteCount   = 2
	segmentationBackoff = 10 * time.Minute
)

// segmentationMonitor finds a network driver that accepts segmented writes (GSO) and loses them.
// It follows one write at a time. An outage looks the same, and then costs only system calls.
type segmentationMonitor struct {
	// The followed write has the packets from firstNumber to lastNumber, which is 0 if there is none.
	firstNumber, lastNumber uint32
	lostWriteCount          int
	disabledUntil           time.Duration
}

func (m *segmentationMonitor) recordWrite(firstNumber, lastNumber uint32) {
	if m.lastNumber == 0 && lastNumber > firstNumber {
		m.firstNumber, m.lastNumber = firstNumber, lastNumber
	}
}

func (m *segmentationMonitor) recordAck(now time.Duration, ack datagram.Ack) {
	if now >= m.disabledUntil {
		m.disabledUntil = 0
	}
	if m.lastNumber == 0 {
		return
	}
	for number := m.firstNumber; number <= min(m.lastNumber, ack.Largest); number++ {
		if ack.HasReceived(number) {
			m.lastNumber, m.lostWriteCount = 0, 0
			return
		}
	}
	if ack.Largest > m.lastNumber {
		m.lastNumber = 0
		if m.lostWriteCount++; m.lostWriteCount >= maxLostWriteCount {
			m.disabledUntil = now + segmentationBackoff
		}
	}
}

func (m *segmentationMonitor) getMaxPacketCount() int {
	if m.disabledUntil != 0 {
		return 1
	}
	return datagram.MaxBurstPackets
}
