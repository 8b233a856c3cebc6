package fetch

import (
	"slices"
	"sort"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// Priority orders queries. Within one priority the oldest goes first, but in PriorityDue and PriorityRecent the newest round.
// A lower priority still gets a share of the downlink: see getShare.
type Priority int

// The priorities, highest first. All but the first pause for a new round.
const (
	// PriorityUrgent is for the round in progress and for small reads.
	PriorityUrgent Priority = iota
	// PriorityDue is for custody columns that must be stored within an interval. It is paced to most of the downlink.
	PriorityDue
	// PriorityRecent is for a node's other columns of the last few rounds. It is paced like PriorityRepair.
	PriorityRecent
	// PriorityGathering is for the 64 columns from which a node rebuilds its own. It is paced like PriorityRepair.
	PriorityGathering
	// PriorityRepair is for rounds with a deadline. It is paced to the spare downlink.
	PriorityRepair
	// PriorityRead is for large reads, which may fill the downlink.
	PriorityRead
	// PriorityBackground is paced like PriorityRepair, and is hedged later.
	PriorityBackground
	priorityCount
)

const (
	// pollPeriod is how often a query without a source looks for one.
	pollPeriod = 100 * time.Millisecond
	// silenceTimeout is twice the time in which each of a full window's sources delivers a chunk.
	silenceTimeout = 2 * time.Second
	// maxBlockedCount bounds the queries without a source that one pass skips.
	maxBlockedCount = 512
	// maxOverloadedAttempts leaves the CPU time of an overloaded node to the newest round.
	maxOverloadedAttempts = 4
	// maxUnverifiedCount replies wait for a core before requests stop.
	maxUnverifiedCount = 256
)

// Flow groups the requests of one download. The flows of a priority share the downlink equally.
type Flow struct {
	// ObtainedAt is when any of the requests last obtained a column.
	ObtainedAt time.Duration
	position   int64
}

// Call is an event that runs a function on the engine's event loop.
type Call struct {
	core.EventMarker
	Function func(*Engine)
}

// Engine is the fetch component.
type Engine struct {
	context  *core.Context
	verifier *Verifier
	window   window
	sources  map[identity.NodeID]*source
	// waiting holds the queries that need a further source. The capped ones are last.
	waiting [priorityCount][]*Query
	// capFreeAt is when the replies to capped queries so far would have arrived at the cap's rate.
	capFreeAt time.Duration
	// creditBytes is what each priority may request ahead of higher ones.
	creditBytes [priorityCount]float64
	// servedPosition is, for each priority, the highest position in a flow of any query that was sent.
	servedPosition [priorityCount]int64
	attempts       map[uint64]*attempt
	// firstID keeps request IDs apart from those of the peers' own requests.
	firstID uint64
	// queueingDelay is the mean wait for a reply's next message, beyond a round trip.
	queueingDelay time.Duration
	// peersChangedAt is when a dial last ended.
	peersChangedAt time.Duration
	lastChunkAt    [priorityCount]time.Duration
	timer          *core.Timer
	timerAt        time.Duration
	status         Status
}

// Status counts the work of requests since the start.
type Status struct {
	// ReadBytes of chunk data answered requests with IsRead, and RepairBytes all others.
	ReadBytes, RepairBytes int64
	RebuiltStripeCount     int
}

// NewEngine returns an idle engine.
func NewEngine(context *core.Context) *Engine {
	return &Engine{
		context: context, verifier: NewVerifier(context, core.QueueRebuild, maxBatchChunks, maxBatchChunks), window: window{context: context},
		sources: map[identity.NodeID]*source{}, attempts: map[uint64]*attempt{}, firstID: uint64(context.Random.Uint32()),
	}
}

// GetContext returns the context that the engine runs on.
func (e *Engine) GetContext() *core.Context { return e.context }

// GetStatus returns the counters.
func (e *Engine) GetStatus() Status { return e.status }

// IsBusy reports whether queries of priority wait for the downlink, or are getting their replies.
func (e *Engine) IsBusy(priority Priority) bool {
	isReceiving := e.window.loads[priority] > 0 && e.context.Now-e.window.deliveredAt < silenceTimeout
	return isReceiving || len(e.waiting[priority]) > 0 && e.window.getDelay(priority) > 0
}

// GetLastChunkTime returns when the last chunk for a query of priority arrived, or 0.
func (e *Engine) GetLastChunkTime(priority Priority) time.Duration { return e.lastChunkAt[priority] }

// Pause delays paced requests by at least duration.
func (e *Engine) Pause(duration time.Duration) {
	for priority, freeAt := range e.window.linkFreeAt {
		e.window.linkFreeAt[priority] = max(freeAt, e.context.Now+duration)
	}
}

// HandleEvent implements core.Component.
func (e *Engine) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case Call:
		event.Function(e)
	case core.MessageReceived:
		if _, isCloseRequest := event.Message.(*wire.CloseRequest); isCloseRequest {
			sender := e.getSource(e.context.Peers.Get(event.Peer))
			sender.isDraining = true
			e.closeIfDrained(sender)
		}
		if reply, hasID := event.Message.(interface{ GetRequestId() uint64 }); hasID {
			if answered := e.attempts[reply.GetRequestId()]; answered != nil && answered.source.peer.ID == event.Peer {
				e.handleReply(answered, event.Message)
			}
		}
	case core.PeerDisconnected:
		for lost := e.sources[event.Peer]; lost != nil && len(lost.attempts) > 0; {
			e.failAttempt(lost.attempts[0])
		}
		delete(e.sources, event.Peer)
	case core.PeerConnected, core.DialFailed, core.RelayRequired:
		if connected, isConnected := event.(core.PeerConnected); isConnected && e.context.Directory.GetRecord(connected.Peer) == nil {
			e.window.chargeClientHandshake()
		} else {
			e.window.chargeHandshake()
		}
		e.peersChangedAt = e.context.Now
		e.schedulePass(0)
	}
}

func (e *Engine) schedulePass(delay time.Duration) {
	if at := e.context.Now + delay; !e.timer.IsPending() || at < e.timerAt {
		e.timer.Stop()
		e.timer, e.timerAt = e.context.After(delay, e.runPass), at
	}
}

// runPass gives sources to the waiting queries, in order, until the downlink is full.
func (e *Engine) runPass() {
	var unsourced []*Query
	for priority := range priorityCount {
		if !e.serveQueue(priority, priority, &unsourced) {
			break
		}
	}
	for _, query := range unsourced {
		query.reportUnsourced()
	}
}

// serveQueue reports whether the downlink has capacity for a lower priority. It
// appends the queries that have no responsive source to unsourced. Its requests are
// charged to chargedPriority, and need credit if that is higher than priority.
func (e *Engine) serveQueue(priority, chargedPriority Priority, unsourced *[]*Query) (hasCapacity bool) {
	queue, blockedCount, index, isAtCap := e.waiting[priority], 0, 0, false
	for hasCapacity = true; index < len(queue) && blockedCount < maxBlockedCount; index++ {
		query := queue[index]
		if isAtCap = query.isCapped() && e.getCapDelay() > 0; isAtCap {
			e.schedulePass(e.getCapDelay())
			break
		}
		if query.needsSource() && !query.isBlocked() {
			if priority == chargedPriority {
				e.spendCredits(priority, unsourced)
			}
			hasCredit := priority == chargedPriority || e.creditBytes[priority] >= float64(query.ReplyBytes)
			hasCapacity = hasCredit && e.canSendRequest(chargedPriority)
			if !hasCapacity {
				break
			}
			if !e.assignSource(query, chargedPriority) {
				// It looks again later, so that many such queries do not block the queue.
				query.isWaiting, *unsourced = false, append(*unsourced, query)
				continue
			}
		}
		query.isWaiting = query.needsSource()
		if query.isWaiting {
			queue[blockedCount] = query
			blockedCount++
			e.schedulePass(pollPeriod)
		}
	}
	// Moving the blocked queries up to the unvisited ones costs no more than the pass did.
	copy(queue[index-blockedCount:], queue[:blockedCount])
	clear(queue[:index-blockedCount])
	e.waiting[priority] = queue[index-blockedCount:]
	if hasCapacity && !isAtCap {
		e.creditBytes[priority] = 0 // Credit that no query can use must not accumulate.
	}
	return hasCapacity
}

func (e *Engine) canSendRequest(priority Priority) bool {
	delay := e.window.getDelay(priority)
	if priority != PriorityUrgent && len(e.verifier.queue) >= maxUnverifiedCount {
		delay = max(delay, burstDuration)
	}
	if priority.isPaced() && len(e.attempts) >= maxOverloadedAttempts && e.context.Load.IsOverloaded() {
		delay = max(delay, e.context.Load.GetLag())
	}
	if delay > 0 {
		e.schedulePass(delay)
	}
	return delay <= 0 && e.window.hasCapacity(priority) && e.canAddSource(priority)
}

// canAddSource reports whether the downlink has room for the packets of one more source.
// Stalled sources may be dead, so they do not hold back the few urgent queries. They hold
// back no query once they have been silent for silenceTimeout while other peers were heard.
// The sources of lower priorities do not hold back PriorityDue.
func (e *Engine) canAddSource(priority Priority) bool {
	count, limit := e.window.sourceCount, e.window.getSourceLimit()
	if count <= limit {
		return true
	}
	var heardAt time.Duration
	for _, peer := range e.context.Peers.List() {
		heardAt = max(heardAt, peer.HeardAt)
	}
	silentSince := heardAt - silenceTimeout - stallRatio*max(e.queueingDelay, e.context.Peers.GetQueueingDelay())
	isDue := func(open *attempt) bool { return open.query.Priority <= PriorityDue }
	hasStalledSource := false
	for _, known := range e.sources {
		switch {
		case len(known.attempts) == 0:
		case priority == PriorityDue && !slices.ContainsFunc(known.attempts, isDue):
			count--
		case !known.hasStalled:
		case priority == PriorityUrgent || max(known.peer.HeardAt, known.attempts[0].sentAt) < silentSince:
			count--
		default:
			hasStalledSource = true
		}
	}
	if count > limit && hasStalledSource {
		e.schedulePass(pollPeriod)
	}
	return count <= limit
}

// enqueue makes query wait for a source. One that has had a source goes first.
// Flows are interleaved by start-time fair queueing. Repairs overtake them, and other queries go last.
func (e *Engine) enqueue(query *Query) {
	query.blockedUntil = 0
	e.schedulePass(0)
	if query.isWaiting || !query.needsSource() {
		return
	}
	queue, start, index := e.waiting[query.Priority], 0, 0
	if firstCapped := sort.Search(len(queue), func(index int) bool { return queue[index].isCapped() }); query.isCapped() {
		queue, start = queue[firstCapped:], firstCapped
	} else {
		queue = queue[:firstCapped]
	}
	switch {
	case len(query.tried) > 0 || query.IsMetadata:
		for index < len(queue) && queue[index].IsMetadata {
			index++
		}
	case query.Priority == PriorityDue || query.Priority == PriorityRecent:
		for index = len(queue); index > 0 && queue[index-1].number < query.number; {
			index--
		}
	default:
		query.position = e.servedPosition[query.Priority]
		if query.flow != nil {
			query.position = max(query.position, query.flow.position)
			query.flow.position = query.position + int64(query.ReplyBytes)
		} else if !query.isRepair && len(queue) > 0 {
			query.position = max(query.position, queue[len(queue)-1].position)
		}
		index = sort.Search(len(queue), func(index int) bool { return queue[index].position > query.position })
	}
	query.isWaiting, e.waiting[query.Priority] = true, slices.Insert(e.waiting[query.Priority], start+index, query)
}
