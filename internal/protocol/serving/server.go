package serving

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/headers"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

const (
	// MaxRequestsPerPeer is the number of unfinished requests that one peer may
	// have. Further ColumnsRequests are throttled, and twice as many ban the peer.
	MaxRequestsPerPeer = 256
	// MaxColumnsPerPeer is the same limit for the sum of those requests' rounds
	// times their columns.
	MaxColumnsPerPeer = 2 * wire.MaxRoundsPerRequest * round.ColumnCount
	// readBatchBytes ends a read job. It is also the unsent data below which a
	// peer's next read starts.
	readBatchBytes = 64 << 10
	// groupBudgetBytes bounds the unsent data of members, and that of other peers.
	groupBudgetBytes = 12 << 20
	// maxYieldTime bounds the time for which a new round limits the reads.
	maxYieldTime = 1500 * time.Millisecond
	// resultBytes is the memory charged for a queued ColumnResult.
	resultBytes = 256
	// The uplink does not limit work that sends almost nothing, so a reader waits
	// this long for each result and each byte that is read and not sent, times
	// the number of readers that wait. That bounds the total rate of such work.
	resultDelay     = 100 * time.Microsecond
	unusedByteDelay = 5 * time.Nanosecond
)

// Status describes the server's load.
type Status struct {
	QueuedRequestCount int
	UnsentBytes        int
	// ServedBytes counts the chunk data sent since the start.
	ServedBytes int64
}

// group is the peers that share a budget.
type group struct {
	class       upload.Class
	ready       []*reader
	unsentBytes int
}

// Server is the serving component.
type Server struct {
	context         *core.Context
	scheduler       *upload.Scheduler
	syncer          *headers.Syncer
	readers         map[identity.NodeID]*reader
	groups          [2]group
	turn            int
	runningJobCount int
	delayedCount    int
	columns         round.ColumnSet
	reviewTimer     *core.Timer
	yieldTimer      *core.Timer
	servedBytes     int64
	clientLoad      clientLoad
	clients         clientSet
}

// NewServer returns a server without readers.
func NewServer(context *core.Context, scheduler *upload.Scheduler, syncer *headers.Syncer) *Server {
	return &Server{
		context: context, scheduler: scheduler, syncer: syncer, clientLoad: clientLoad{context: context},
		groups:  [2]group{{class: upload.ClassBulk}, {class: upload.ClassClient}},
		readers: map[identity.NodeID]*reader{}, clients: newClientSet(),
	}
}

// GetView returns the current state for classifying reads.
func (s *Server) GetView() View {
	return View{
		columns: s.getAdvertisedColumns(), parameters: s.context.Config.Parameters,
		NodeID: s.context.Config.NodeID, Custody: s.context.Custody, IsCustodyUnconfirmed: !s.context.CustodyState.IsConfirmed(),
		UnprovenRounds: s.syncer.ListUnprovenRounds(), FloorRound: s.syncer.GetFloorRound(), NewestRound: s.context.NewestRound,
	}
}

// getAdvertisedColumns returns the columns of the highest advertised count.
func (s *Server) getAdvertisedColumns() round.ColumnSet {
	if s.columns.Len() != s.context.Custody.GetCount(0) {
		s.columns = s.context.GetCustodyColumns(0)
	}
	return s.columns
}

// GetStatus returns the server's load.
func (s *Server) GetStatus() Status {
	status := Status{UnsentBytes: s.groups[0].unsentBytes + s.groups[1].unsentBytes, ServedBytes: s.servedBytes}
	for _, reader := range s.readers {
		status.QueuedRequestCount += reader.countRequests()
	}
	return status
}

// HandleEvent implements core.Component.
func (s *Server) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.MessageReceived:
		s.handleMessage(event.Peer, event.Message)
	case core.RoundActivated:
		s.clientLoad.addRound()
	case core.ChunkSent:
		s.recordClientChunk(event.Peer)
		if reader := s.readers[event.Peer]; reader != nil {
			s.recordProgress(reader)
		}
	case core.ClientLoadChanged:
		s.handleClientLoad(event.IsHigh)
	case core.ConnectionRefused:
		s.clients.demandEndsAt = s.context.Now + demandLifetime
	case core.PeerConnected:
		s.addClient(event)
	case core.PeerDisconnected:
		s.removeReader(event.Peer)
		delete(s.clients.byID, event.Peer)
	case headers.AwaitedProofsChanged:
		for _, peer := range s.context.Peers.List() {
			if reader := s.readers[peer.ID]; reader != nil {
				s.scheduleReader(reader)
			}
		}
	case RepairNeeded:
		if event.UnseenHash != (round.Hash{}) {
			s.syncer.SeekHeader(round.ID{Number: event.Number, Hash: event.UnseenHash})
		}
	}
}

func (s *Server) handleMessage(peer identity.NodeID, message wire.Message) {
	switch message := message.(type) {
	case *wire.HeadersRequest:
		s.addMetadataRequest(peer, message)
	case *wire.InventoryRequest:
		s.addMetadataRequest(peer, message)
	case *wire.AttachmentsRequest:
		s.addMetadataRequest(peer, message)
	case *wire.ColumnsRequest:
		if reader := s.admitRequest(peer); reader != nil {
			reader.columnCount += countColumns(message)
			reader.requests = append(reader.requests, s.newRequest(reader, message))
			s.scheduleReader(reader)
		}
	case *wire.ColumnsCancel:
		if reader := s.readers[peer]; reader != nil {
			s.cancelRequest(reader, message.RequestId)
		}
	}
}

func (s *Server) addMetadataRequest(peer identity.NodeID, request wire.Control) {
	if reader := s.admitRequest(peer); reader != nil {
		reader.metadataRequests = append(reader.metadataRequests, request)
		s.scheduleReader(reader)
	}
}

func (s *Server) scheduleReader(reader *reader) {
	hasWork := len(reader.metadataRequests) > 0 || s.getNextRequest(reader) != nil
	if hasWork && reader.state == readerIdle && !reader.isSuspended && reader.unsentBytes < readBatchBytes {
		reader.state = readerReady
		reader.group.ready = append(reader.group.ready, reader)
	}
	s.startReads()
}

// getGroupBudget is at most 5 s of the uplink, or 1 s of a guessed one. Readers then take
// turns by column: on a slow link, the retransmissions of many connections would starve some.
func (s *Server) getGroupBudget() int {
	budgetBytes := s.context.Link.GetSpareUplink() / 8
	if s.context.Link.IsUplinkKnown() {
		budgetBytes *= 5
	}
	return int(min(groupBudgetBytes, max(2*readBatchBytes, budgetBytes)))
}

// startReads keeps the read workers busy, alternating between the groups. During a new round
// it uses one, because on a hard disk each of that round's fsyncs waits for all running reads.
func (s *Server) startReads() {
	workerCount := core.ReadWorkerCount
	if s.isYielding() {
		if workerCount = 1; s.runningJobCount > 0 && !s.yieldTimer.IsPending() { // The running read may hang.
			s.yieldTimer = s.context.After(maxYieldTime/8, s.startReads)
		}
	}
	for idleCount := 0; idleCount < len(s.groups) && s.runningJobCount < workerCount; {
		s.turn = (s.turn + 1) % len(s.groups)
		group := &s.groups[s.turn]
		if len(group.ready) == 0 || group.unsentBytes >= s.getGroupBudget() {
			idleCount++
			continue
		}
		idleCount = 0
		next := group.ready[0]
		group.ready = group.ready[1:]
		s.startRead(next)
	}
}

// isYielding reports whether reads must leave the disk to a new round. A late round may depend on them.
func (s *Server) isYielding() bool {
	return s.context.IsRoundInProgress() && !s.context.HasRoundLasted(min(maxYieldTime, s.context.Config.Interval/8))
}

func (s *Server) startRead(reader *reader) {
	core.Assert(reader.state == readerReady, "serving: reader in group.ready is not readerReady")
	var job core.Job
	var sendReply func() (delay time.Duration)
	if len(reader.metadataRequests) > 0 {
		job, sendReply = s.prepareMetadataRead(reader)
	} else if request := s.getNextRequest(reader); request != nil {
		job, sendReply = s.prepareColumnsRead(reader, request)
	} else {
		reader.state = readerIdle
		return
	}
	s.runningJobCount++
	reader.state = readerReading
	s.context.StartJob(job, func() {
		s.runningJobCount--
		if reader.state != readerClosed {
			s.delayReader(reader, sendReply())
		}
		s.startReads()
	})
}

func (s *Server) delayReader(reader *reader, delay time.Duration) {
	delay += time.Duration(reader.canceledBytes) * unusedByteDelay
	reader.state, reader.canceledBytes = readerDelayed, 0
	s.delayedCount++
	reader.delayTimer = s.context.After(time.Duration(s.delayedCount)*delay, func() {
		s.delayedCount--
		reader.state = readerIdle
		s.scheduleReader(reader)
	})
}

// enqueueItem charges itemBytes to the reader until item is sent, then calls onSent.
func (s *Server) enqueueItem(reader *reader, item *upload.Item, itemBytes int, onSent func()) {
	if reader.unsentBytes == 0 {
		reader.progressAt = s.context.Now
	}
	reader.unsentBytes += itemBytes
	reader.group.unsentBytes += itemBytes
	item.Peer = reader.id
	item.OnSent = func() {
		if reader.state == readerClosed {
			return
		}
		reader.progressAt = s.context.Now
		if item.Message == nil {
			s.servedBytes += int64(len(item.Chunk.Chunk().Data))
		}
		onSent()
		s.releaseBytes(reader, itemBytes)
	}
	s.scheduler.Enqueue(item)
	s.scheduleReview()
}

func (s *Server) releaseBytes(reader *reader, releasedBytes int) {
	reader.unsentBytes -= releasedBytes
	reader.group.unsentBytes -= releasedBytes
	s.scheduleReader(reader)
}
