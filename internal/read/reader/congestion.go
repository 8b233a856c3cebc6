package reader

import (
	"fmt"
	"sync"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

var errCongested = fmt.Errorf("many nodes took over %s to answer this client, so the link is too congested to tell whether data is lost", silentNodeDelay)

// congestionMonitor records which connected peers answer a client late. Unlike silence, that shows
// that a peer is up, and that a read may have given up on it too soon.
type congestionMonitor struct {
	mutex sync.Mutex
	peers map[identity.NodeID]*replyTimes
}

type replyTimes struct {
	// requestedAt is the time of the first request since repliedAt, or zero.
	requestedAt, repliedAt, repliedLateAt time.Time
}

// recordAction ignores all but the requests whose failure ConfirmAbsence judges.
func (m *congestionMonitor) recordAction(action core.Action, now time.Time) {
	send, _ := action.(core.Send)
	switch send.Message.(type) {
	case *wire.HeadersRequest, *wire.CertificateRequest, *wire.ColumnsRequest:
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if times := m.peers[send.Peer]; times != nil && times.requestedAt.IsZero() {
			times.requestedAt = now
		}
	}
}

func (m *congestionMonitor) recordEvent(event core.Event, now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch event := event.(type) {
	case core.PeerConnected:
		m.peers[event.Peer] = &replyTimes{}
	case core.PeerDisconnected:
		delete(m.peers, event.Peer)
	case core.MessageReceived:
		_, isReply := event.Message.(interface{ GetRequestId() uint64 })
		if times := m.peers[event.Peer]; times != nil && isReply {
			if !times.requestedAt.IsZero() && now.Sub(times.requestedAt) >= silentNodeDelay {
				times.repliedLateAt = now
			}
			times.requestedAt, times.repliedAt = time.Time{}, now
		}
	}
}

// isCongestedSince reports whether over a quarter of the peers that have replied since start did so late. One slow peer is never enough.
func (m *congestionMonitor) isCongestedSince(start time.Time) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	repliedCount, lateCount := 0, 0
	for _, times := range m.peers {
		if !times.repliedAt.Before(start) {
			repliedCount++
		}
		if !times.repliedLateAt.Before(start) {
			lateCount++
		}
	}
	return lateCount > 1 && 4*lateCount > repliedCount
}
