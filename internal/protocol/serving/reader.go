package serving

import (
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// readerState cycles through its first four values, in order.
type readerState uint8

const (
	readerIdle readerState = iota
	// readerReady is in group.ready. It may return to readerIdle without a read.
	readerReady
	readerReading
	// readerDelayed waits for reader.delayTimer.
	readerDelayed
	readerClosed
)

// reader is the state of one peer that has sent a request.
type reader struct {
	id               identity.NodeID
	group            *group
	metadataRequests []wire.Control
	requests         []*request
	unsentBytes      int
	// metadataReplies are enqueued and not yet sent, in order.
	metadataReplies []metadataReply
	// columnCount is the sum of countColumns over requests.
	columnCount int
	// canceledBytes were read and then discarded. They delay the next read.
	canceledBytes int
	state         readerState
	// isSuspended prevents reads until the peer's connection accepts data.
	isSuspended bool
	progressAt  time.Duration
	delayTimer  *core.Timer
	// keptAliveAt is when the reader began to wait for its turn, or last got a keep-alive.
	keptAliveAt time.Duration
}

func (r *reader) countRequests() int { return len(r.requests) + len(r.metadataRequests) }

func (r *reader) leaveReadyQueue() {
	if index := slices.Index(r.group.ready, r); index >= 0 {
		r.group.ready = slices.Delete(r.group.ready, index, index+1)
		r.state = readerIdle
	}
}

// admitRequest returns the peer's reader, or nil after banning the peer. A
// request finishes here before the peer can know it, so a peer that keeps to the
// limits is never counted above them, however slow it or this node is.
func (s *Server) admitRequest(peer identity.NodeID) *reader {
	admitted := s.readers[peer]
	if admitted == nil {
		admitted = &reader{id: peer}
		s.readers[peer] = admitted
	}
	if admitted.unsentBytes == 0 && admitted.state == readerIdle {
		admitted.group = &s.groups[0]
		if s.context.Peers.Get(peer).Record == nil {
			admitted.group = &s.groups[1]
		}
	}
	if admitted.countRequests() >= 2*MaxRequestsPerPeer || admitted.columnCount >= 2*MaxColumnsPerPeer {
		s.context.Peers.Ban(peer, fmt.Sprintf("%d unfinished requests for %d columns are twice the limit", admitted.countRequests(), admitted.columnCount))
		s.removeReader(peer)
		return nil
	}
	return admitted
}

func (s *Server) removeReader(peer identity.NodeID) {
	removed := s.readers[peer]
	if removed == nil {
		return
	}
	delete(s.readers, peer)
	if removed.delayTimer.IsPending() {
		removed.delayTimer.Stop()
		s.delayedCount--
	}
	removed.group.unsentBytes -= removed.unsentBytes
	removed.leaveReadyQueue()
	removed.state = readerClosed
	for _, request := range removed.requests {
		request.cancelItems()
	}
	s.startReads()
}

func (s *Server) cancelRequest(reader *reader, requestID uint64) {
	// A client that cancels a request no longer counts it against MaxRequestsPerPeer.
	reader.metadataRequests = slices.DeleteFunc(reader.metadataRequests, func(queued wire.Control) bool {
		headers, isHeaders := queued.(*wire.HeadersRequest)
		return isHeaders && headers.RequestId == requestID
	})
	index := slices.IndexFunc(reader.requests, func(r *request) bool { return r.message.RequestId == requestID })
	if index < 0 {
		return
	}
	canceled := reader.requests[index]
	reader.removeRequest(canceled)
	reader.canceledBytes += canceled.unsentBytes
	canceled.isCanceled = true
	canceled.cancelItems()
	s.releaseBytes(reader, canceled.unsentBytes)
}
