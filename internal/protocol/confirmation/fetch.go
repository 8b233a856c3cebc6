package confirmation

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// minExpectedDuration keeps small rounds on fast links from being hedged
	// before a few hops and their verification can have passed.
	minExpectedDuration = 400 * time.Millisecond
	// The missing chunks are reviewed every reviewPeriod, and every
	// slowReviewPeriod once the round is very late. Queueing delay lengthens both.
	reviewPeriod     = 25 * time.Millisecond
	slowReviewPeriod = 100 * time.Millisecond
	// Under gossipsub, custody columns are pulled after 1/gossipRepairShare of the
	// interval, which is the time that Ethereum allows for propagation.
	gossipRepairShare = 3
	// declinedLoad is the load, in chunks, attributed to a peer that declined one.
	declinedLoad = 4

	// overdueShare is the share of the expected duration after which planned
	// sources are hedged. While most hubs are lost, it grows by missingShareWeight times the share of
	// missing chunks: relays then repair the trees, and pulls by every member would slow that.
	overdueShare       = 1.1
	missingShareWeight = 2
	// pathDelayFactor converts the queueing delay of a reply to that of a chunk, which
	// takes several hops.
	pathDelayFactor = 6
	// A round is delayed if delayedShare of the chunks to or from this node are overdue.
	delayedShare = 0.1
	// idleThreshold is the time without a chunk that shows a downlink to be idle.
	// On a slow link it is the time of idleChunkCount chunks.
	idleThreshold  = 50 * time.Millisecond
	idleChunkCount = 4
)

type sourceKind uint8

const (
	sourceNone sourceKind = iota
	sourceParent
	sourceReservation
	sourceRequest
)

// fetchState is the progress of getting one chunk.
type fetchState struct {
	// source is the peer that was asked last, in the way that kind names.
	source *core.Peer
	kind   sourceKind
	// deadline is when a sourceRequest counts as stalled.
	deadline time.Duration
	// pending holds the peers that may still send the chunk, and tried all that
	// were ever asked.
	pending, tried []*core.Peer
	// parent is the tree parent, until it declines.
	parent *core.Peer
	// slotAt is when a sample chunk is scheduled to arrive.
	slotAt time.Duration
	// isPostponed is set once slotAt has moved to the end of the schedule.
	isPostponed bool
	// declinedCount is the number of reservations that were declined.
	declinedCount int

	// watched holds the peers asked to announce the chunk, and announcers those that did.
	watched, announcers []*core.Peer
	// decliners holds the announcers that declined, and the peers that declined a hedge. They are not asked again.
	decliners              []*core.Peer
	watchedAt, nextWatchAt time.Duration
	announcedAt            time.Duration
}

func (s *roundState) addSource(fetch *fetchState, peer *core.Peer, kind sourceKind) {
	fetch.source, fetch.kind = peer, kind
	if !slices.Contains(fetch.pending, peer) {
		fetch.pending, fetch.tried = append(fetch.pending, peer), append(fetch.tried, peer)
		s.getPeer(peer).pendingCount++
	}
}

func (s *roundState) removeSource(fetch *fetchState, peer *core.Peer) {
	if index := slices.Index(fetch.pending, peer); index >= 0 {
		fetch.pending = slices.Delete(fetch.pending, index, index+1)
		s.getPeer(peer).pendingCount--
	}
	if fetch.source == peer {
		fetch.source, fetch.kind = nil, sourceNone
	}
}

// cancelSources withdraws every request for a chunk. sender, which may be nil,
// has delivered it.
func (c *Confirmer) cancelSources(state *roundState, chunk *chunkState, sender *core.Peer) {
	fetch := &chunk.fetch
	for len(fetch.pending) > 0 {
		peer := fetch.pending[0]
		state.removeSource(fetch, peer)
		if peer != sender {
			control := c.editControl(state, peer)
			control.Cancel = append(control.Cancel, chunk.getIndex())
		}
	}
}

// handleOffers handles the parts of a control message that answer this node.
func (c *Confirmer) handleOffers(state *roundState, peer *core.Peer, message *wire.ChunkControl) {
	for _, index := range message.Have {
		chunk := state.findChunk(index)
		// An announcement that was not asked for would reveal a sample by the request.
		if chunk == nil || chunk.isVerified() || !slices.Contains(chunk.fetch.watched, peer) ||
			slices.Contains(chunk.fetch.announcers, peer) || slices.Contains(chunk.fetch.decliners, peer) {
			continue
		}
		chunk.fetch.announcers = append(chunk.fetch.announcers, peer)
		if len(chunk.fetch.announcers) == 1 {
			chunk.fetch.announcedAt = c.context.Now
		}
		if chunk.fetch.kind != sourceRequest {
			c.requestReview(state)
		}
	}
	for _, index := range message.Decline {
		if chunk := state.findChunk(index); chunk != nil && slices.Contains(chunk.fetch.pending, peer) {
			c.handleDecline(state, chunk, peer)
		}
	}
}

func (c *Confirmer) handleDecline(state *roundState, chunk *chunkState, peer *core.Peer) {
	fetch := &chunk.fetch
	wasReservation := fetch.source == peer && fetch.kind == sourceReservation
	wasRequest := fetch.source == peer && fetch.kind == sourceRequest
	state.removeSource(fetch, peer)
	state.getPeer(peer).hasDeclined = true
	if wasReservation {
		fetch.declinedCount++
	}
	if index := slices.Index(fetch.announcers, peer); index >= 0 {
		fetch.announcers, fetch.decliners = slices.Delete(fetch.announcers, index, index+1), append(fetch.decliners, peer)
	} else if wasRequest {
		fetch.decliners = append(fetch.decliners, peer)
	}
	if fetch.parent == peer {
		fetch.parent = nil
	}
	if !wasReservation || state.stage != stageActive || !c.reserveSample(state, chunk) {
		c.requestReview(state)
	}
}

// requestReview reviews the missing chunks at the end of this step.
func (c *Confirmer) requestReview(state *roundState) {
	if state.isReviewUrgent {
		return
	}
	state.isReviewUrgent = true
	state.reviewTimer.Stop()
	state.reviewTimer = c.context.After(0, func() { c.reviewFetches(state) })
}

// reviewFetches replaces the sources that failed and hedges those that are overdue.
func (c *Confirmer) reviewFetches(state *roundState) {
	state.isReviewUrgent = false
	isAbandoned := state.stage != stageActive && c.table.IsEquivocated(state.header.Number)
	if state.awaitedCount == 0 || state.stage == stageEvicted || isAbandoned || c.isPullOver(state) {
		return
	}
	// An overloaded node pulls for the newest round first.
	if c.context.Load.IsOverloaded() && c.context.IsRoundInProgress() && state.header.Number < c.context.GetChainHeight() {
		state.reviewTimer = c.context.After(c.context.Load.GetLag(), func() { c.reviewFetches(state) })
		return
	}
	isCustodyOnly := c.isPastDeadline(state) || c.reviewBacklog(state)
	if isCustodyOnly && !c.isCustodyStalled(state) {
		state.trackedRound.RecordProgress() // Backfill would fetch the other columns of a stalled round first.
	}
	status := c.getReviewStatus(state)
	if status.isOverdue && state.lateShare == 0 {
		state.lateShare = state.getMissingShare()
	}
	if !c.isPastDeadline(state) {
		c.hedgeStragglers(state, status)
		c.postponeSamples(state)
		c.revokeReservations(state)
		c.requestStripes(state, status)
	}
	custodyWindow, window := c.getRequestWindows(state)
	thinColumns := c.expandThinColumns(state, status)
	for chunk := range state.listChunks {
		isCustody := state.custody.Has(chunk.column)
		if !chunk.hasArrived && (isCustody || !isCustodyOnly) &&
			c.needsPull(state, chunk, status.isOverdue || thinColumns.Has(chunk.column) || c.isCustodyDue(state, chunk)) {
			if !c.isPastDeadline(state) {
				c.watchChunk(state, chunk, status)
			}
			hasCapacity := window > 0 || custodyWindow > 0 && isCustody
			if hasCapacity && c.requestChunk(state, chunk) {
				custodyWindow, window = custodyWindow-1, window-1
			}
		}
	}
	period := reviewPeriod
	if c.context.Now-state.startedAt > 4*state.expectedDuration {
		period = slowReviewPeriod
	}
	state.reviewTimer = c.context.After(period+c.context.Peers.GetQueueingDelay()/2, func() { c.reviewFetches(state) })
}

// reviewStatus holds for all chunks during one review.
type reviewStatus struct {
	// hubs holds the responsive hubs.
	hubs []*core.Peer
	// While areMostHubsLost, the others are asked only for what members do not offer.
	areMostHubsLost bool
	// isOverdue is set if pulls can help: the round is late, and the downlink is idle.
	isOverdue bool
}

func (c *Confirmer) getReviewStatus(state *roundState) reviewStatus {
	status := reviewStatus{hubs: c.overlay.ListFullCustody()}
	status.areMostHubsLost = c.overlay.GetCapacity().HasLostFullCustody ||
		2*len(status.hubs) < c.overlay.CountFullCustody()
	now, queueingDelay := c.context.Now, c.context.Peers.GetQueueingDelay()
	share := overdueShare
	if status.areMostHubsLost {
		share += missingShareWeight * state.getMissingShare()
	}
	isLate := float64(now-state.startedAt-pathDelayFactor*queueingDelay) > share*float64(state.expectedDuration)
	isIdle := now-state.lastArrivalAt > c.getIdleTime(state)+queueingDelay
	status.isOverdue = isLate && isIdle
	return status
}

// getIdleTime returns the time without a chunk that shows the downlink to be idle.
func (c *Confirmer) getIdleTime(state *roundState) time.Duration {
	return max(idleThreshold, c.getDownloadTime(state, idleChunkCount))
}

func (c *Confirmer) isDownlinkSlow(state *roundState) bool {
	return c.getDownloadTime(state, 1) > slowChunkTime
}

// getMissingShare returns the share of the verdict's chunks that have not arrived.
func (s *roundState) getMissingShare() float64 {
	return float64(s.awaitedCount) / float64(s.getRequiredColumns().Len()*s.stripeCount)
}

// maySeemSilent reports whether a live source of chunk may be suspect. A slow downlink
// loses replies, and a source need not send anything else before the chunk's slot.
func (c *Confirmer) maySeemSilent(state *roundState, chunk *chunkState) bool {
	isBeforeSlot := c.isDownlinkSlow(state) && c.context.Now < chunk.expectedAt+c.getIdleTime(state)
	return isBeforeSlot || c.context.IsSlowDownlinkFull()
}

// needsPull reports whether a missing chunk needs another source than its current one.
func (c *Confirmer) needsPull(state *roundState, chunk *chunkState, isOverdue bool) bool {
	fetch := &chunk.fetch
	if fetch.source != nil && fetch.source.IsSuspect && (!c.maySeemSilent(state, chunk) || !c.context.Peers.IsOpen(fetch.source)) {
		fetch.source, fetch.kind = nil, sourceNone
	}
	switch fetch.kind {
	case sourceRequest:
		if !c.hasTimedOut(state, chunk) {
			return false
		}
		state.getPeer(fetch.source).hasTimedOut = true
		fetch.source, fetch.kind = nil, sourceNone
	case sourceParent, sourceReservation:
		return isOverdue || len(fetch.watched) > 0
	case sourceNone:
		if c.context.Config.Design == core.DesignGossipsub && state.custody.Has(chunk.column) {
			return c.context.Now-state.startedAt > c.context.Config.Interval/gossipRepairShare
		}
	}
	return true
}

func (c *Confirmer) isPastDeadline(state *roundState) bool { return c.context.Now >= state.deadlineAt }
