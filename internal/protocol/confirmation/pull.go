package confirmation

import (
	"math"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

const (
	// watchPeriod is the time between two checks that enough holders are watched.
	watchPeriod = 300 * time.Millisecond
	// Behind a saturated uplink, one more member is watched after each saturatedWatchPeriod.
	saturatedWatchPeriod = 4 * time.Second
	// expansionPeriod is the time between two rounds of dials for one column.
	expansionPeriod = 500 * time.Millisecond
	// maxExpansionCount bounds those rounds of dials in one round.
	maxExpansionCount = 12
	// minSourceCount is the number of responsive holders below which more are dialed.
	minSourceCount = 2
	// maxThinSourceCount bounds the holders dialed for a thin column.
	maxThinSourceCount = 12
	// minRequestWindow is the least number of chunks that may be requested at once.
	minRequestWindow = 2
	// timeoutPenalty ranks an announcer that already timed out, or the publisher,
	// behind the others.
	timeoutPenalty = time.Second

	// This many members, and this many full-custody nodes, owe the announcement of a late chunk.
	watchMemberCount = 4
	watchFullCount   = 2
	// requestWindow bounds the requested chunks, as downlink time: a round trip
	// plus most of the router's queue.
	requestWindow = 200 * time.Millisecond
	// Behind a congested uplink, a request's round trip is about congestedWindowRatio times that.
	congestedWindowRatio = 4
	// requestMargin is added to the expected arrival to give a request's deadline. It
	// doubles with each source that has not delivered, up to maxBackoffShift times.
	maxBackoffShift = 3
	requestMargin   = 200 * time.Millisecond
	// The margin is at least the downlink time of minMarginBytes. Where the router's
	// queue holds few packets, a late chunk is more often lost there than stalled,
	// and a second source adds to the loss.
	minMarginBytes = 64 << 10
)

func (c *Confirmer) getDownlinkLoad() time.Duration {
	return time.Duration(float64(c.downlinkLoad) * math.Exp(float64(c.downlinkLoadAt-c.context.Now)/float64(requestWindow)))
}

// getRequestWindows returns how many more chunks of custody columns, and of any, may be requested now:
// what the downlink carries in requestWindow beside the chunks that planned sources send. After an outage
// several rounds are pulled at once. Custody has the earliest deadlines, so it goes first, from the
// oldest round on. Other columns follow from the newest round on.
func (c *Confirmer) getRequestWindows(state *roundState) (custodyWindow, window int) {
	window = max(minRequestWindow, int((requestWindow-c.getDownlinkLoad())/max(1, c.getDownloadTime(state, 1))))
	if c.context.Link.IsUplinkCongested() && !c.context.IsSlowDownlinkFull() {
		window *= congestedWindowRatio
	}
	custodyWindow = window
	if c.isDueSince(state, state.startedAt) {
		custodyWindow = max(window, minDueWindow)
	}
	for _, other := range c.rounds {
		if other.awaitedCount == 0 || c.isPullOver(other) {
			continue
		}
		for chunk := range other.listChunks {
			if chunk.fetch.kind != sourceRequest || other != state && c.hasTimedOut(other, chunk) {
				continue
			}
			isCustody, isOlder := other.custody.Has(chunk.column), other.header.Number < state.header.Number
			if other == state || isCustody && isOlder {
				custodyWindow--
			}
			if isCustody || !isOlder {
				window--
			}
		}
	}
	return custodyWindow, window
}

// hasTimedOut reports whether a request has stalled. On a full downlink its chunk is still on its way.
func (c *Confirmer) hasTimedOut(state *roundState, chunk *chunkState) bool {
	if c.context.IsSlowDownlinkFull() {
		return c.context.Now >= chunk.fetch.deadline+fullDownlinkMargin && c.isCustodyDue(state, chunk)
	}
	return c.context.Now >= chunk.fetch.deadline
}

// watchLimits are how many peers of each kind owe the announcement of a chunk.
type watchLimits struct{ memberCount, hubCount, publisherCount int }

// watchChunk asks more holders to announce a chunk, unless an announcer that has
// not been tried is known. It dials holders if too few respond.
func (c *Confirmer) watchChunk(state *roundState, chunk *chunkState, status reviewStatus) {
	fetch, now := &chunk.fetch, c.context.Now
	if now < fetch.nextWatchAt || c.chooseAnnouncer(state, fetch) != nil {
		return
	}
	isRepeat := len(fetch.watched) > 0
	if !isRepeat {
		if !c.trySpendHedge(state, chunk) {
			return
		}
		fetch.watchedAt = now
	}
	members := c.overlay.ListCustodians(chunk.column)
	limits := c.chooseWatchLimits(state, chunk, len(members), status)
	c.addWatches(state, chunk, status.hubs, limits.hubCount)
	c.addWatches(state, chunk, members, limits.memberCount)
	if publisher := c.overlay.GetPublisher(); publisher != nil {
		c.addWatches(state, chunk, []*core.Peer{publisher}, limits.publisherCount)
	}
	queueingDelay := c.context.Peers.GetQueueingDelay()
	if c.context.Link.IsUplinkCongested() {
		queueingDelay /= pathDelayFactor // It is that of one hop: this node's own.
	}
	fetch.nextWatchAt = now + watchPeriod + pathDelayFactor*queueingDelay
	// On a busy downlink, replies time out although their senders are alive.
	isCutOff := len(members)+len(status.hubs) < minSourceCount && c.getDownlinkLoad() < requestWindow/2
	// The temporary custodians of a thin column may all be waiting for each other.
	isThin := len(members) < 2*minSourceCount ||
		len(members) < maxThinSourceCount && c.overlay.GetThinColumns().Has(chunk.column)
	if isCutOff || isRepeat && isThin && len(status.hubs) == 0 && status.isOverdue {
		fetch.nextWatchAt = now + slowReviewPeriod + queueingDelay
		c.expandSources(state, chunk.column, state.getKeptColumns().Has(chunk.column))
	}
}

// chooseWatchLimits returns the limits for the next watches of a chunk that memberCount responsive members hold.
func (c *Confirmer) chooseWatchLimits(
	state *roundState, chunk *chunkState, memberCount int, status reviewStatus,
) (limits watchLimits) {
	hubCount, isRelay, isRepeat := len(status.hubs), chunk.role == roleRelay, len(chunk.fetch.watched) > 0
	isStuck, isThin := isRepeat && status.isOverdue, c.overlay.GetThinColumns().Has(chunk.column)
	switch {
	case state.custody == round.AllColumns():
		limits.hubCount = hubCount // Any one of them may be the only one that has rebuilt the chunk.
	case isRelay || isStuck || isThin || memberCount < minSourceCount || !status.areMostHubsLost:
		limits.hubCount = watchFullCount
	}
	limits.memberCount = watchMemberCount
	if isRelay || isStuck && hubCount == 0 || isRepeat && isThin {
		limits.memberCount = maxThinSourceCount // Few of them may get the chunk.
	}
	if c.context.Peers.IsUplinkSaturated() && !status.areMostHubsLost && hubCount > 0 {
		// The watches of all chunks share a few messages to hubs.
		limits.memberCount = min(limits.memberCount, int((c.context.Now-chunk.fetch.watchedAt)/saturatedWatchPeriod))
	}
	if state.getKeptColumns().Has(chunk.column) || hubCount == 0 && (memberCount == 0 || isRepeat) {
		limits.publisherCount = 1
	}
	return limits
}

// addWatches makes limit of candidates owe an announcement of a chunk. A watch stands until
// the holder has the chunk, so only those that have announced or failed are replaced.
func (c *Confirmer) addWatches(state *roundState, chunk *chunkState, candidates []*core.Peer, limit int) {
	fetch := &chunk.fetch
	for _, peer := range fetch.watched {
		if slices.Contains(candidates, peer) && !slices.Contains(fetch.announcers, peer) && !slices.Contains(fetch.decliners, peer) {
			limit--
		}
	}
	// Chunks of one column prefer the same candidates, so their watches share messages.
	start := int(state.getHashPrefix()>>40) + int(c.context.Config.NodeID[0]) + chunk.column
	for offset := 0; offset < len(candidates) && limit > 0; offset++ {
		peer := candidates[(start+offset)%len(candidates)]
		if slices.Contains(fetch.watched, peer) || slices.Contains(fetch.pending, peer) || chunk.isOwedTo(peer) {
			continue
		}
		limit--
		fetch.watched = append(fetch.watched, peer)
		control := c.editControl(state, peer)
		control.Watch = append(control.Watch, chunk.getIndex())
	}
}

func (c *Confirmer) expandSources(state *roundState, column int, isKept bool) {
	if c.context.Load.IsOverloaded() {
		return // The holders may only seem silent.
	}
	if expandedAt, ok := state.expandedAt[column]; ok && c.context.Now-expandedAt < expansionPeriod || state.expansionCount >= maxExpansionCount {
		return
	}
	if state.expandedAt == nil {
		state.expandedAt = map[int]time.Duration{}
	}
	state.expandedAt[column] = c.context.Now
	state.expansionCount++
	c.overlay.ExpandSources(column, isKept)
}

// requestChunk requests a chunk from its best announcer and reports whether it did.
func (c *Confirmer) requestChunk(state *roundState, chunk *chunkState) bool {
	fetch, now := &chunk.fetch, c.context.Now
	announcer := c.chooseAnnouncer(state, fetch)
	if announcer == nil || now+announcer.RoundTrip < fetch.slotAt {
		return false
	}
	if c.isCustodyDue(state, chunk) {
		// The publisher announces only what its uplink can carry, and the members' uplinks may have fallen.
		publisher := c.overlay.GetPublisher()
		if slices.Contains(fetch.announcers, publisher) && !publisher.IsSuspect &&
			!slices.Contains(fetch.tried, publisher) {
			announcer = publisher
		}
	} else if fetch.kind != sourceNone {
		// An announcement long after the watch means that the whole round is late,
		// and that the planned source is about to get the chunk too.
		grace := min(state.expectedDuration/2, fetch.announcedAt-fetch.watchedAt-fetch.announcers[0].RoundTrip-idleThreshold)
		if now < fetch.announcedAt+grace {
			return false
		}
	}
	return c.requestFrom(state, chunk, announcer)
}

// trySpendHedge reports whether a further source may be sought. That is optional work
// while a responsive one is still to send the chunk. A pull pays for its watches and again for its
// request, because the messages to and from six holders cost about as much as the duplicate.
func (c *Confirmer) trySpendHedge(state *roundState, chunk *chunkState) bool {
	fetch := &chunk.fetch
	if c.context.IsSlowDownlinkFull() && !c.isCustodyDue(state, chunk) {
		return !slices.ContainsFunc(fetch.pending, c.context.Peers.IsOpen) // Its losses make any source suspect.
	}
	isAwaited := slices.ContainsFunc(fetch.pending, func(peer *core.Peer) bool { return !peer.IsSuspect })
	return !isAwaited || c.context.Load.TrySpend(core.CostHedge)
}

// requestFrom requests a chunk from source, and reports whether the budget for hedges allowed that.
func (c *Confirmer) requestFrom(state *roundState, chunk *chunkState, source *core.Peer) bool {
	fetch := &chunk.fetch
	if !c.trySpendHedge(state, chunk) {
		return false
	}
	margin := max(requestMargin, upload.GetTransferTime(minMarginBytes, c.context.Link.GetDownlink()))
	margin += c.context.GetRequestDelay()
	fetch.deadline = c.context.Now + min(c.estimateArrival(state, source), state.expectedDuration) +
		(margin+2*c.context.Peers.GetQueueingDelay())<<min(max(0, len(fetch.pending)-1), maxBackoffShift)
	state.addSource(fetch, source, sourceRequest)
	control := c.editControl(state, source)
	control.Request = append(control.Request, chunk.getIndex())
	return true
}

// chooseAnnouncer returns the best announcer that is not being waited for, or nil.
func (c *Confirmer) chooseAnnouncer(state *roundState, fetch *fetchState) *core.Peer {
	return c.chooseSource(state, slices.DeleteFunc(slices.Clone(fetch.announcers), func(peer *core.Peer) bool { return slices.Contains(fetch.pending, peer) }))
}

// chooseSource returns the responsive candidate that is expected to deliver first, or nil.
func (c *Confirmer) chooseSource(state *roundState, candidates []*core.Peer) *core.Peer {
	var best *core.Peer
	var bestDelay time.Duration
	for _, peer := range candidates {
		if peer.IsSuspect || peer.Record == nil {
			continue
		}
		delay := c.estimateArrival(state, peer) + c.engine.GetPenalty(peer) + state.getSilencePenalty(peer)
		if state.getPeer(peer).hasTimedOut || peer.Record.IsPublisher || c.overlay.IsAvoided(peer.ID) {
			delay += timeoutPenalty
		}
		if best == nil || delay < bestDelay {
			best, bestDelay = peer, delay
		}
	}
	return best
}

// estimateArrival returns how long a chunk requested from peer now would take.
func (c *Confirmer) estimateArrival(state *roundState, peer *core.Peer) time.Duration {
	peerState := state.getPeer(peer)
	return peerState.backlog + c.engine.EstimateTransfer(peer, (peerState.pendingCount+1)*state.chunkBytes)
}
