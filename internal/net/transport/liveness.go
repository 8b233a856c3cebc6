package transport

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/network"

	"github.com/cobalt-relay/colonnade/internal/base/timerfd"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

const (
	// One timer checks all sessions, so their keep-alives share a wake-up.
	livenessCheckPeriod = 5 * time.Second
	// A keep-alive follows 25 to 30 s of silence, which is after the protocol's ping. Behind NAT or a
	// firewall it follows 15 to 20 s, within the 30 s that mappings commonly last.
	keepAliveCheckCount, filteredKeepAliveCheckCount = 5, 3
	// A session ends after 40 to 45 s of silence.
	maxSilentCheckCount = 8
	// A relayed one ends after 10 to 15 s, because the peer may be reachable through another relay.
	relayedKeepAliveCheckCount, maxRelayedSilentCheckCount = 1, 2
)

var errSilent = errors.New("peer does not answer keep-alives")

// liveness detects a silent session. It replaces QUIC's keep-alive and idle timeout,
// which do not see datagrams. It counts checks, not time, so a pause of this process is not silence.
type liveness struct {
	datagramCount atomic.Uint64
	// mutex guards the results of the last check.
	mutex            sync.Mutex
	packetCount      uint64
	silentCheckCount int
	blackHole        blackHoleDetector
}

func (t *Transport) monitorSessions() {
	timerfd.RunPeriodically(t.context, livenessCheckPeriod, t.checkSessions)
}

func (t *Transport) checkSessions() {
	for _, s := range t.listSessions() {
		s.checkLiveness()
		s.updateQuota()
	}
	t.Flush()
}

func (t *Transport) listSessions() []*session {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	sessions := make([]*session, 0, len(t.peers))
	for _, state := range t.peers {
		if state.current != nil {
			sessions = append(sessions, state.current)
		}
	}
	return sessions
}

func (s *session) countReceivedPackets() uint64 {
	return s.liveness.datagramCount.Load() + s.connection.quic.ConnectionStats().PacketsReceived
}

func (s *session) checkLiveness() {
	l := &s.liveness
	l.mutex.Lock()
	defer l.mutex.Unlock()
	keepAliveCount, maxSilentCount := keepAliveCheckCount, maxSilentCheckCount
	if s.connection.isRelayed {
		keepAliveCount, maxSilentCount = relayedKeepAliveCheckCount, maxRelayedSilentCheckCount
	} else if !s.transport.isUnfiltered.Load() {
		keepAliveCount = filteredKeepAliveCheckCount
	}
	if s.transport.isStarved.Load() {
		maxSilentCount *= 2
	}
	l.silentCheckCount++
	packetCount := s.countReceivedPackets()
	if !s.transport.isStarved.Load() { // Otherwise the acknowledgments may be unread.
		s.checkBlackHoleLocked(packetCount != l.packetCount)
	}
	switch {
	case packetCount != l.packetCount:
		l.packetCount, l.silentCheckCount = packetCount, 0
	case l.silentCheckCount >= maxSilentCount:
		s.close(network.ConnNoError, errSilent)
	case l.silentCheckCount < keepAliveCount:
	case s.datagrams != nil:
		s.datagrams.queuePing()
	default:
		s.enqueueMessage(&wire.Padding{}, false)
	}
}
