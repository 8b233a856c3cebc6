package transport

import (
	"fmt"
	"sync/atomic"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/quic-go/quic-go"
)

const (
	// A session ends 15 to 25 s after its path has begun to drop full packets.
	maxBlackHoleCheckCount = 3
	// collapsedWindowBytes is twice QUIC's least congestion window.
	collapsedWindowBytes = 4 * minPacketBytes
)

var errBlackHole = fmt.Errorf("peer answers small packets, but the path drops those of %d bytes", minPacketBytes)

// blackHoleDetector finds a path that passes keep-alives and no data (RFC 8899, section 4.3).
type blackHoleDetector struct {
	// isSuspected is set from a check that finds no progress until an echo of full packets returns.
	isSuspected atomic.Bool
	// previous is from the last check. failedCheckCount counts the checks of the current
	// suspicion that found new packets from the peer. liveness.mutex guards both.
	previous         quic.ConnectionStats
	failedCheckCount int
}

// hasNoProgress reports whether data was sent between two checks, and none or hardly any arrived.
func hasNoProgress(previous, current quic.ConnectionStats) bool {
	isUnacknowledged := current.LatestRTT == previous.LatestRTT
	hasCollapsed := current.PacketsLost > previous.PacketsLost && current.CongestionWindow < collapsedWindowBytes
	return current.BytesSent-previous.BytesSent >= minPacketBytes && (isUnacknowledged || hasCollapsed)
}

// checkBlackHoleLocked counts no check without hasNewPackets, so a paused peer has the whole timeout for silence.
func (s *session) checkBlackHoleLocked(hasNewPackets bool) {
	d, current := &s.liveness.blackHole, s.connection.quic.ConnectionStats()
	if !d.isSuspected.Load() {
		d.failedCheckCount = 0
		d.isSuspected.Store(hasNoProgress(d.previous, current))
	} else if hasNewPackets {
		d.failedCheckCount++
	}
	d.previous = current
	switch {
	case d.failedCheckCount >= maxBlackHoleCheckCount:
		s.close(network.ConnNoError, errBlackHole)
	case d.isSuspected.Load():
		s.startFullPacketEcho()
	}
}

func (s *session) startFullPacketEcho() {
	if s.datagrams != nil {
		s.datagrams.queuePing()
	}
	s.transport.mutex.Lock()
	defer s.transport.mutex.Unlock()
	s.transport.startGoroutineLocked(func() {
		if _, err := s.callPeer(protocolAddress, make([]byte, maxControlBytes)); err == nil {
			s.liveness.blackHole.isSuspected.Store(false)
		}
	})
}
