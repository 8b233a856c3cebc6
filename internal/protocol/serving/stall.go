package serving

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

const (
	// stallTimeout disconnects a peer whose connection accepts none of its data.
	stallTimeout = time.Minute
	// suspendTimeout suspends such a peer while its group's budget is exhausted. It must
	// not disconnect: losses on this node's own uplink also block a connection this long.
	suspendTimeout = 2 * time.Second
	reviewPeriod   = suspendTimeout / 2
	// keepAlivePeriod is the longest silence toward a client that waits for the uplink. A full uplink
	// drops the acknowledgments of the client's own keep-alives, and those are not retransmitted.
	keepAlivePeriod = 12 * time.Second
)

func (s *Server) scheduleReview() {
	if !s.reviewTimer.IsPending() {
		s.reviewTimer = s.context.After(reviewPeriod, s.reviewReaders)
	}
}

// reviewReaders suspends or disconnects stalled readers, and keeps the connection
// of any other reader with an unfinished request from being closed as idle.
func (s *Server) reviewReaders() {
	isContended := map[*group]bool{}
	for index := range s.groups {
		isContended[&s.groups[index]] = s.groups[index].unsentBytes >= s.getGroupBudget()
	}
	for index, peer := range s.context.Peers.List() {
		reader := s.readers[peer.ID]
		if reader == nil {
			continue
		}
		if reader.countRequests() > 0 || reader.unsentBytes > 0 {
			peer.UsedAt = s.context.Now
		}
		if reader.state != readerReady || reader.unsentBytes > 0 || reader.keptAliveAt == 0 {
			// The offset spreads the keep-alives, because a burst overflows the router's queue at the same peers each time.
			reader.keptAliveAt = s.context.Now - time.Duration(index)*reviewPeriod%keepAlivePeriod
		} else if s.context.Now-reader.keptAliveAt >= keepAlivePeriod && isContended[reader.group] && peer.Record == nil {
			reader.keptAliveAt = s.context.Now
			s.scheduler.Enqueue(&upload.Item{Peer: peer.ID, Class: upload.ClassClient, Message: &wire.Pong{}})
		}
		if reader.unsentBytes == 0 && !reader.isSuspended {
			continue
		}
		s.scheduleReview()
		switch stallDuration := s.context.Now - reader.progressAt; {
		case !s.scheduler.IsBlocked(peer.ID):
			// The replies wait for this node's uplink, which is not the peer's stall.
			reader.progressAt = s.context.Now
		case stallDuration > stallTimeout:
			s.context.Peers.Disconnect(peer.ID, "peer does not read its replies")
			s.removeReader(peer.ID)
		case stallDuration > suspendTimeout && isContended[reader.group] && !reader.isSuspended && reader.state != readerReading:
			s.suspendReader(reader)
		}
	}
	s.startReads()
}

// suspendReader discards the reader's unsent replies, to be read again after
// recordProgress. The reader must have no read job, which would advance a cursor.
func (s *Server) suspendReader(reader *reader) {
	reader.isSuspended = true
	reader.leaveReadyQueue()
	reader.rewindMetadataRequests()
	for _, request := range reader.requests {
		request.rewindCursor()
	}
	s.scheduler.RemoveCanceledItems(reader.id)
	reader.canceledBytes += reader.unsentBytes
	reader.group.unsentBytes -= reader.unsentBytes
	reader.unsentBytes = 0
}

// recordProgress is called when the reader's connection has accepted data.
func (s *Server) recordProgress(reader *reader) {
	reader.progressAt = s.context.Now
	if reader.isSuspended {
		reader.isSuspended = false
		s.scheduleReader(reader)
	}
}
