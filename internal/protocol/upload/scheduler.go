package upload

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// Class is a priority class. Lower values go first.
type Class int

// The classes, in order of priority; the last two take turns. Small control messages bypass the scheduler.
const (
	// ClassReceipts is a publisher's receipt set for the root of a path. As a burst,
	// those would delay the seal in the router's queue, or displace it.
	ClassReceipts Class = iota
	// ClassCertificate is a publisher's push of a certificate or a proof.
	ClassCertificate
	// ClassSeed is the publisher's first copy of a chunk.
	ClassSeed
	// ClassRelay is a chunk that its receiver forwards.
	ClassRelay
	// ClassLeaf is a custody chunk that its receiver does not forward.
	ClassLeaf
	// ClassSample is a chunk for a sampler, or a second copy from the publisher.
	ClassSample
	// ClassRebuild is a rebuilt chunk, one requested from the publisher, or a
	// full-custody node's copy, for which no member waits.
	ClassRebuild
	// ClassClient is a reply to a peer that is not a member. It has a guaranteed share.
	ClassClient
	// ClassBulk is backfill and directory transfers. It has a guaranteed share.
	ClassBulk
	classCount
)

const (
	// WireOverhead is the ratio of bytes on the link, acknowledgments included,
	// to message bytes.
	WireOverhead = 1.05
	// ChunkOverheadBytes is the link traffic per live chunk that does not grow with
	// its size: its last packet's headers and its share of the control messages.
	ChunkOverheadBytes = 250
	// burstDuration is how far the scheduler runs ahead of the link.
	burstDuration = 10 * time.Millisecond
	// A client's reply that occupies the link for longer than routerQueueDelay leaves
	// the router's queue no room for another. It is charged 1/retransmissionDivisor
	// more, because retransmissions bypass the scheduler (journal/decisions/hostile-peers.md).
	routerQueueDelay      = 50 * time.Millisecond
	retransmissionDivisor = 5
	// Below slowUplinkRate, a single packet takes routerQueueDelay, so any two that meet can overflow
	// the queue. slowRetransmissionDivisor applies instead (P27).
	slowUplinkRate            = 240e3
	slowRetransmissionDivisor = 3
	// During a round, clients get 1/roundClientRatio of the spare rate. The gaps between its
	// chunks are what drains the router's queue.
	roundClientRatio = 3
	// Clients yield only until a full column takes maxColumnTime, because their reads have a timeout.
	maxColumnTime = 500 * time.Millisecond
	// A chunk that occupies a link for over maxUnpacedTime is paced, at no less than minPacingRate.
	maxUnpacedTime = 15 * time.Millisecond
	minPacingRate  = 100e3
	// So is a chunk to a member that has over maxPeerBacklog of this node's chunks to receive. After
	// a stall, a fast node's overdue chunks would otherwise overflow the member's queue.
	maxPeerBacklog = 25 * time.Millisecond
	// maxUnsentChunks bounds the chunks that wait in one connection's congestion
	// controller, so that a stalled peer does not consume the link's budget.
	maxUnsentChunks = 2
	// maxUnsentSeeds replaces that bound up to ClassSeed, because a core.ChunkSent
	// waits behind one event of every other peer. maxUnsentSeedBytes keeps
	// large stripes well below the transport's limit, which ends a session.
	maxUnsentSeeds     = 32
	maxUnsentSeedBytes = 1 << 20
	// No other class takes a share of the last maxExclusiveTime of ClassSeed's backlog.
	maxExclusiveTime = 250 * time.Millisecond
	// Each chunkEquivalentBytes of messages count as one such chunk. A message is
	// charged messageOverheadBytes beyond its size, for its memory.
	chunkEquivalentBytes = 64 << 10
	messageOverheadBytes = 256
	// While they wait, ClassClient and ClassBulk are each owed one byte for this
	// many of a live round, and of ClassRebuild. A round's burst is short, but a
	// rebuilder can fill the uplink for longer than a read's timeout.
	liveBytesPerCredit    = 31
	rebuildBytesPerCredit = 4
)

type peerQueue struct {
	items       [classCount][]*Item
	isScheduled [classCount]bool
	// turnAt orders the rotation of each class in which the peer is scheduled.
	turnAt      [classCount]time.Duration
	unsentCount int
	// uncountedBytes is the charge for the messages since the last one in unsentCount.
	uncountedBytes int
	// downlinkFreeAt is when the sent chunks have passed the downlink that the peer's record states.
	downlinkFreeAt time.Duration
}

// Scheduler sends items by class, and in order for one peer and class. The peers of a class are
// served by the DueAt of their next items. A peer that has just been served follows all that are
// due, so peers with a backlog take turns. Callers bound what they enqueue.
type Scheduler struct {
	// OnYieldingSent, if not nil, gets the link time of each item of ClassClient or ClassBulk.
	OnYieldingSent func(time.Duration)
	// SentBytes counts all sent items, and ReplySentAt is when a requested chunk last left on a stream.
	SentBytes   int
	ReplySentAt time.Duration

	context    *core.Context
	peers      map[identity.NodeID]*peerQueue
	rotation   [classCount][]*peerQueue
	linkFreeAt time.Duration
	timer      *core.Timer
	// ClassClient and ClassBulk have used their share of the link until spareFreeAt. spareTimer waits for that.
	spareFreeAt time.Duration
	spareTimer  *core.Timer
	isPaused    bool
	// credits holds the bytes that each guaranteed class is owed.
	credits [classCount]int
	// guaranteed lists those classes, the one that sent least recently first.
	guaranteed [2]Class
	// backlogBytes counts the queued chunks of the classes above ClassRebuild.
	backlogBytes int
	// controlTime is the link time charged for control messages since the last item or idle period.
	controlTime time.Duration
}

// NewScheduler returns an empty scheduler.
func NewScheduler(context *core.Context) *Scheduler {
	s := &Scheduler{context: context, peers: map[identity.NodeID]*peerQueue{}, guaranteed: [2]Class{ClassClient, ClassBulk}}
	if context.Config.IsPublisher && context.OnControlSent == nil {
		context.OnControlSent = s.chargeControl
	}
	return s
}

// GetTransferTime returns how long messageBytes occupy a link of the given rate.
func GetTransferTime(messageBytes int, bitsPerSecond int64) time.Duration {
	return time.Duration(float64(messageBytes) * 8 * WireOverhead / float64(bitsPerSecond) * float64(time.Second))
}

// GetBacklog returns the time needed to send the queued chunks of active rounds.
func (s *Scheduler) GetBacklog() time.Duration {
	return GetTransferTime(s.backlogBytes, s.context.Link.GetUplink())
}

// IsIdle reports whether the uplink has capacity that no queued item can use.
func (s *Scheduler) IsIdle() bool {
	return max(s.linkFreeAt, s.spareFreeAt)-s.context.Now < burstDuration/2
}

// SetPaused stops or resumes all sending, so that a link probe has the uplink alone.
func (s *Scheduler) SetPaused(isPaused bool) {
	s.isPaused = isPaused
	if !isPaused && !s.timer.IsPending() {
		s.timer = s.context.After(0, s.sendItems)
	}
}

// IsBlocked reports whether peer's items wait for its connection, not for the uplink.
func (s *Scheduler) IsBlocked(peer identity.NodeID) bool {
	return s.peers[peer] != nil && s.peers[peer].unsentCount >= maxUnsentChunks
}

// HasUnsentItems reports whether an item for peer is queued here or in its connection.
func (s *Scheduler) HasUnsentItems(peer identity.NodeID) bool {
	queue := s.peers[peer]
	return queue != nil && (queue.unsentCount > 0 || slices.Contains(queue.isScheduled[:], true))
}

// Enqueue queues item, or drops it if it is canceled or its peer is not connected.
func (s *Scheduler) Enqueue(item *Item) {
	if item.isDone || s.context.Peers.Get(item.Peer) == nil {
		item.Cancel()
		return
	}
	queue := s.peers[item.Peer]
	if queue == nil {
		queue = &peerQueue{}
		s.peers[item.Peer] = queue
	}
	chunk := item.Chunk.Chunk()
	item.messageBytes = len(chunk.Data) - wire.CountOmittedBytes(chunk.Data, chunk.Rows.Count)
	if item.Message != nil {
		item.messageBytes = wire.GetFrameBytes(item.Message)
	}
	if item.Class < ClassRebuild {
		item.backlogBytes = &s.backlogBytes
		s.backlogBytes += item.getLinkBytes()
	}
	items := queue.items[item.Class]
	if len(items) == cap(items) {
		// A stalled peer's queue is never read, so its canceled items are freed here.
		items = slices.DeleteFunc(items, func(queued *Item) bool { return queued.isDone })
	}
	queue.items[item.Class] = append(items, item)
	s.schedulePeer(queue, item.Class, cmp.Or(item.DueAt, s.context.Now))
}

// RemoveCanceledItems frees the canceled items of peer, which otherwise stay
// in memory for as long as its connection is blocked.
func (s *Scheduler) RemoveCanceledItems(peer identity.NodeID) {
	if queue := s.peers[peer]; queue != nil {
		for class, items := range queue.items {
			queue.items[class] = slices.DeleteFunc(items, func(queued *Item) bool { return queued.isDone })
			if len(queue.items[class]) == 0 {
				s.unschedulePeer(queue, Class(class))
			}
		}
	}
}

// HandleEvent implements core.Component.
func (s *Scheduler) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.ChunkSent:
		if queue := s.peers[event.Peer]; queue != nil {
			queue.unsentCount = max(0, queue.unsentCount-1)
			for class := range classCount {
				s.schedulePeer(queue, class, s.context.Now)
			}
		}
	case core.PeerDisconnected:
		if queue := s.peers[event.Peer]; queue != nil {
			for _, items := range queue.items {
				for _, item := range items {
					item.Cancel()
				}
			}
			for class := range classCount {
				s.unschedulePeer(queue, class)
			}
			delete(s.peers, event.Peer)
		}
	}
}

// schedulePeer gives a peer with items of class a turn when its next one is due, but not before earliestAt.
func (s *Scheduler) schedulePeer(queue *peerQueue, class Class, earliestAt time.Duration) {
	if queue.isScheduled[class] || len(queue.items[class]) == 0 {
		return
	}
	queue.isScheduled[class], queue.turnAt[class] = true, max(earliestAt, queue.items[class][0].DueAt)
	rotation := s.rotation[class]
	index := sort.Search(len(rotation), func(index int) bool { return rotation[index].turnAt[class] > queue.turnAt[class] })
	s.rotation[class] = slices.Insert(rotation, index, queue)
	if !s.timer.IsPending() {
		s.timer = s.context.After(0, s.sendItems)
	}
}

func (s *Scheduler) unschedulePeer(queue *peerQueue, class Class) {
	if queue.isScheduled[class] {
		queue.isScheduled[class] = false
		s.rotation[class] = slices.DeleteFunc(s.rotation[class], func(other *peerQueue) bool { return other == queue })
	}
}

func (s *Scheduler) sendItems() {
	if s.isPaused {
		return
	}
	now, burst := s.context.Now, s.getBurstDuration()
	for s.linkFreeAt-now < burst {
		queue, item := s.takeNextItem()
		if item == nil {
			s.waitForSpareShare()
			return
		}
		if item.Message != nil {
			s.context.Emit(core.Send{Peer: item.Peer, Message: item.Message, ReportsSent: queue.countMessage(item.messageBytes)})
		} else {
			queue.unsentCount++
			s.context.Emit(core.SendChunk{
				Peer: item.Peer, Chunk: item.Chunk, RequestID: item.RequestID, PacingRate: s.paceChunk(queue, item),
			})
		}
		s.updateCredits(item.Class, item.messageBytes)
		s.reserveLink(item)
		if item.OnSent != nil {
			item.OnSent()
		}
	}
	s.timer.Stop()
	s.timer = s.context.After(s.linkFreeAt-now-burst/2, s.sendItems)
}

// paceChunk charges a chunk to its receiver's downlink. It returns the rate of the slower link between
// the two nodes, or 0 if the queue in front of that link has room for the chunk as one burst.
func (s *Scheduler) paceChunk(queue *peerQueue, item *Item) int64 {
	now, rate, isBacklogged := s.context.Now, s.context.Link.GetPacingUplink(), false
	if record := s.context.Directory.GetRecord(item.Peer); record != nil {
		downlink := max(1, s.context.Directory.GetDownlink(record))
		// A hub's record can understate its link by far, and all of its trees would wait.
		// A starved node's late timers would pace far below the rate.
		isBacklogged = queue.downlinkFreeAt-now > maxPeerBacklog && downlink < rate && !record.IsFullCustody() &&
			!s.context.Load.IsStarved()
		queue.downlinkFreeAt = max(queue.downlinkFreeAt, now) + GetTransferTime(item.messageBytes, downlink)
		rate = min(rate, downlink)
	}
	if GetTransferTime(item.messageBytes, rate) <= maxUnpacedTime && !isBacklogged {
		return 0
	}
	return max(minPacingRate, rate)
}

func (s *Scheduler) hasSpareShare() bool { return s.spareFreeAt-s.context.Now < burstDuration }

func (s *Scheduler) waitForSpareShare() {
	if len(s.rotation[ClassClient])+len(s.rotation[ClassBulk]) > 0 && !s.spareTimer.IsPending() {
		s.spareTimer = s.context.After(s.spareFreeAt-s.context.Now-burstDuration/2, s.sendItems)
	}
}

// reserveLink charges a sent item against the uplink.
func (s *Scheduler) reserveLink(item *Item) {
	now, link := s.context.Now, s.context.Link
	s.SentBytes, s.controlTime = s.SentBytes+item.messageBytes, 0
	if item.RequestID != 0 {
		s.ReplySentAt = now
	}
	linkTime := GetTransferTime(item.getLinkBytes(), link.GetPacingUplink())
	if item.Class >= ClassClient {
		spareTime := GetTransferTime(item.getLinkBytes(), link.GetSpareUplink())
		if item.Class == ClassClient && spareTime > routerQueueDelay {
			spareTime = s.addRetransmissionTime(spareTime)
		}
		if s.backlogBytes == 0 {
			linkTime = min(linkTime, spareTime)
			if s.OnYieldingSent != nil {
				s.OnYieldingSent(spareTime)
			}
		}
		if item.Class == ClassClient && s.context.IsRoundInProgress() {
			spareTime = max(spareTime, roundClientRatio*linkTime)
		}
		if item.Class == ClassClient {
			spareTime = min(spareTime, max(s.addRetransmissionTime(linkTime), s.getMaxClientTime(item)))
		}
		s.spareFreeAt = max(s.spareFreeAt, now) + spareTime
	}
	s.linkFreeAt = max(s.linkFreeAt, now) + linkTime
}

// addRetransmissionTime returns transferTime with the share that a client's reply leaves for retransmissions.
func (s *Scheduler) addRetransmissionTime(transferTime time.Duration) time.Duration {
	if s.context.Link.GetUplink() < slowUplinkRate {
		return transferTime + transferTime/slowRetransmissionDivisor
	}
	return transferTime + transferTime/retransmissionDivisor
}

// getMaxClientTime returns an item's part of maxColumnTime.
func (s *Scheduler) getMaxClientTime(item *Item) time.Duration {
	config := s.context.Config
	return maxColumnTime * time.Duration(item.messageBytes) / time.Duration(max(1, config.GetChunkBytes(config.MaxRows)))
}

// countMessage charges a message and reports whether it adds to unsentCount.
func (q *peerQueue) countMessage(messageBytes int) bool {
	q.uncountedBytes += messageBytes + messageOverheadBytes
	if q.uncountedBytes < chunkEquivalentBytes {
		return false
	}
	q.uncountedBytes = 0
	q.unsentCount++
	return true
}

// updateCredits charges a sent message to its class, and credits the guaranteed
// classes that wait. Shares are in bytes, so a refusal costs almost nothing.
func (s *Scheduler) updateCredits(sentClass Class, messageBytes int) {
	bytesPerCredit := liveBytesPerCredit
	if sentClass == ClassRebuild {
		bytesPerCredit = rebuildBytesPerCredit
	}
	if sentClass == s.guaranteed[0] {
		slices.Reverse(s.guaranteed[:])
	}
	for _, class := range s.guaranteed {
		switch {
		case class == sentClass:
			s.credits[class] = max(0, s.credits[class]-messageBytes)
		case sentClass < ClassClient && len(s.rotation[class]) > 0:
			s.credits[class] += (messageBytes + bytesPerCredit - 1) / bytesPerCredit
		}
	}
}

func (s *Scheduler) takeNextItem() (*peerQueue, *Item) {
	for class := range ClassSeed + 1 {
		if len(s.rotation[class]) > 0 && (class < ClassSeed || s.GetBacklog() <= maxExclusiveTime) {
			if queue, item := s.takeFromClass(class); item != nil {
				return queue, item
			}
		}
	}
	for _, class := range s.guaranteed {
		if waiting := s.rotation[class]; len(waiting) == 0 || s.credits[class] < waiting[0].items[class][0].messageBytes {
			continue
		}
		queue, item := s.takeFromClass(class)
		if item != nil {
			return queue, item
		}
	}
	order := [...]Class{ClassSeed, ClassRelay, ClassLeaf, ClassSample, ClassRebuild, s.guaranteed[0], s.guaranteed[1]}
	for _, class := range order {
		if class >= ClassClient && !s.hasSpareShare() {
			break
		}
		queue, item := s.takeFromClass(class)
		if item != nil {
			return queue, item
		}
	}
	return nil, nil
}

func (s *Scheduler) takeFromClass(class Class) (*peerQueue, *Item) {
	maxUnsentCount := maxUnsentChunks
	if class <= ClassSeed {
		chunkBytes := max(1, s.context.Config.GetChunkBytes(s.context.Config.StripeRows))
		maxUnsentCount = max(maxUnsentChunks, min(maxUnsentSeeds, maxUnsentSeedBytes/chunkBytes))
	}
	for len(s.rotation[class]) > 0 {
		queue := s.rotation[class][0]
		s.rotation[class] = s.rotation[class][1:]
		queue.isScheduled[class] = false
		for queue.unsentCount < maxUnsentCount && len(queue.items[class]) > 0 {
			item := queue.items[class][0]
			queue.items[class][0] = nil
			queue.items[class] = queue.items[class][1:]
			if item.Cancel() {
				s.schedulePeer(queue, class, s.context.Now)
				return queue, item
			}
		}
	}
	return nil, nil
}
