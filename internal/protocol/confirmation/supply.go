package confirmation

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/assignment"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/overlay"
	"github.com/cobalt-relay/colonnade/internal/protocol/sampling"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

// maxUncustodiedColumns bounds what a peer may ask for outside its custody in
// one round: its samples and its temporary custody.
const maxUncustodiedColumns = 2 * sampling.SampleCount

// maxAllowanceCount is how many connections of one member can use up their request limits in one round.
const maxAllowanceCount = 4

// requestKey identifies a member's requests inside or outside its custody, across its connections.
type requestKey struct {
	peer  identity.NodeID
	class upload.Class
}

// delivery is the commitment to send one chunk to one peer, at most once on each connection.
type delivery struct {
	item    upload.Item
	addedAt time.Duration
	// slotAt is the time that the receiver reserved on its downlink. The chunk is
	// sent sooner, but not before notBefore, if later ones would otherwise be late.
	notBefore, slotAt time.Duration
	// isDeferred is set while the delivery is in roundState.deferred.
	isDeferred bool
	// isPostponed is set once the receiver has moved slotAt.
	isPostponed bool
	// isRevocable is set for a reservation whose receiver has further attempts.
	isRevocable bool
}

// getBudgetCost is 0 for a delivery that only uses time which the others leave.
func (d *delivery) getBudgetCost() int {
	if d.item.Class >= upload.ClassRebuild {
		return 0
	}
	return 1
}

// isOwedTo ignores the deliveries to an earlier connection, which a restarted peer has not received.
func (c *chunkState) isOwedTo(peer *core.Peer) bool {
	return slices.ContainsFunc(c.deliveries, func(owed *delivery) bool {
		return owed.item.Peer == peer.ID && owed.addedAt >= peer.ConnectedAt
	})
}

// planDeliveries turns the overlay's subscriptions into deliveries and watchers.
func (c *Confirmer) planDeliveries(state *roundState) {
	for column := range state.custody.All() {
		for stripe := range state.stripeCount {
			chunk := &state.columns[column][stripe]
			for _, child := range c.overlay.ListChildren(column, stripe) {
				c.addDelivery(state, chunk, state.planDelivery(chunk, child, c.overlay.GetCapacity().AreHubCopiesAwaited))
			}
		}
	}
	c.planAnnouncements(state)
}

func (s *roundState) planDelivery(chunk *chunkState, child overlay.Child, areHubCopiesAwaited bool) *delivery {
	planned := &delivery{item: upload.Item{Peer: child.Peer.ID, Class: upload.ClassRelay}}
	record := child.Peer.Record
	if record == nil {
		return planned
	}
	arrivalAt := min(s.releasedAt+s.getSlotDelay(record, chunk, child.IsRelay), s.deadlineAt)
	planned.slotAt = arrivalAt - child.Peer.RoundTrip/2
	planned.notBefore, planned.item.DueAt = planned.slotAt, planned.slotAt
	switch {
	case child.IsRelay && !record.IsFullCustody() && !s.hasExactSlots(record):
		// It is sent at once, but first to the relays that have the fewest chunks before it.
		planned.item.DueAt += s.estimateLeafSlot(record, chunk)
	case child.IsRelay:
	case record.IsFullCustody() && !areHubCopiesAwaited:
		planned.item.Class = upload.ClassRebuild
	default:
		planned.item.Class = upload.ClassLeaf
	}
	return planned
}

func (c *Confirmer) planAnnouncements(state *roundState) {
	for _, subscriber := range c.overlay.ListSubscribers() {
		if subscriber.Peer.Record == nil {
			continue
		}
		for column := range subscriber.AnnouncedColumns.Intersect(state.custody).All() {
			for stripe := range state.stripeCount {
				c.addWatcher(state, &state.columns[column][stripe], subscriber.Peer)
			}
		}
	}
}

func (c *Confirmer) addDelivery(state *roundState, chunk *chunkState, added *delivery) {
	chunk.deliveries, added.addedAt = append(chunk.deliveries, added), c.context.Now
	state.deliveryCount += added.getBudgetCost()
	if added.slotAt > c.context.Now {
		c.deferDelivery(state, added)
	}
	if chunk.isVerified() {
		c.startDelivery(chunk, added)
	}
}

func (c *Confirmer) startDelivery(chunk *chunkState, started *delivery) {
	started.item.Chunk = chunk.verified
	if !started.isDeferred {
		c.scheduler.Enqueue(&started.item)
	}
}

// forwardChunk starts the deliveries and announcements of a chunk that was just verified.
func (c *Confirmer) forwardChunk(state *roundState, chunk *chunkState) {
	for _, pending := range chunk.deliveries {
		c.startDelivery(chunk, pending)
	}
	watchers := chunk.watchers
	chunk.watchers = nil
	for _, peer := range watchers {
		if !slices.Contains(chunk.fetch.announcers, peer) {
			c.addWatcher(state, chunk, peer)
		}
	}
}

// handleDemand handles the parts of a control message that ask for chunks.
func (c *Confirmer) handleDemand(state *roundState, peer *core.Peer, message *wire.ChunkControl) {
	requested := slices.Sorted(slices.Values(message.Request))
	for _, index := range message.Cancel {
		if chunk := state.findChunk(index); chunk != nil {
			_, isRequestedAgain := slices.BinarySearch(requested, index)
			c.cancelDelivery(state, chunk, peer, isRequestedAgain)
			if isRequestedAgain {
				continue
			}
			state.cancelCount++
			if state.cancelCount == 1+int(delayedShare*float64(state.deliveryCount)) {
				c.OnRoundDelayed()
			}
		}
	}
	for _, index := range message.Watch {
		if chunk := c.findOfferedChunk(state, peer, index); chunk != nil {
			c.addWatcher(state, chunk, peer)
		}
	}
	for position, index := range slices.Concat(message.Reserve, message.Request) {
		isReservation := position < len(message.Reserve)
		var delay time.Duration
		if isReservation {
			delay = min(time.Duration(message.ReserveDelays[position])*time.Millisecond, c.context.Config.Interval)
		}
		chunk := c.findOfferedChunk(state, peer, index)
		switch {
		case chunk != nil && isReservation && chunk.isOwedTo(peer):
			c.postponeDelivery(state, chunk, peer, c.context.Now+delay)
		case chunk == nil || isReservation && !message.IsLastAttempt && !c.canReserve(state, chunk, delay) || !c.acceptRequest(state, chunk, peer, delay, isReservation && !message.IsLastAttempt):
			control := c.editControl(state, peer)
			control.Decline = append(control.Decline, index)
		case !isReservation || c.getUploadExcess(state) > 0: // Where uplinks are the limit, another hub's copy comes last.
			c.bypassHub(state, chunk)
		}
	}
	if needsReply(message) {
		c.expediteArrivals()
	}
}

// findOfferedChunk returns the chunk with a wire index if this node serves it,
// or nil. A request for a thin column can make this node its temporary custodian.
// Sampled columns are not offered, so no peer can probe for them.
func (c *Confirmer) findOfferedChunk(state *roundState, peer *core.Peer, index uint32) *chunkState {
	column := int(index % round.ColumnCount)
	if state.custody.Has(column) {
		return state.findChunk(index)
	}
	if !c.overlay.RequestTemporaryCustody(peer, column) {
		return nil
	}
	if !state.temporary.Has(column) {
		state.temporary.Add(column)
		state.addColumn(column)
		c.requestReview(state)
	}
	return state.findChunk(index)
}

// canReserve reports whether this node expects a chunk in time, and has the uplink for a further copy.
func (c *Confirmer) canReserve(state *roundState, chunk *chunkState, delay time.Duration) bool {
	isOrphaned := c.context.Config.Design == core.DesignForest && state.custody.Has(chunk.column) && !chunk.hasArrived && chunk.fetch.source == nil
	return !state.isOwn && !isOrphaned && !state.isBehindQueue() && !c.overlay.IsSavingUploads() && !c.isShortOfCPU(state) &&
		float64(state.deliveryCount) < c.overlay.GetCapacity().UploadBudget*float64(state.stripeCount) &&
		c.hasFreeSlot(state, c.context.Now+delay, c.getUploadExcess(state))
}

func (c *Confirmer) acceptRequest(state *roundState, chunk *chunkState, peer *core.Peer, delay time.Duration, isRevocable bool) bool {
	if chunk.isOwedTo(peer) {
		return true
	}
	peerState := state.getPeer(peer)
	class, count, columnLimit := upload.ClassLeaf, &peerState.custodyRequestCount, peer.Record.Columns.Len()
	if !peer.Record.Columns.Has(chunk.column) {
		class, count, columnLimit = upload.ClassSample, &peerState.sampleRequestCount, maxUncustodiedColumns
	}
	key := requestKey{peer.ID, class}
	if limit := columnLimit * state.stripeCount; *count >= limit || state.requestCounts[key] >= maxAllowanceCount*limit {
		return false
	}
	*count++
	state.requestCounts[key]++
	switch {
	case state.isOwn && !peer.Record.IsFullCustody():
		class = upload.ClassRebuild
	case c.isForwarder(state, chunk, peer.Record), state.temporary.Has(chunk.column): // A thin column's samplers have no other source.
		class = upload.ClassRelay
	}
	slotAt := c.context.Now + delay
	c.addDelivery(state, chunk, &delivery{item: upload.Item{Peer: peer.ID, Class: class, DueAt: slotAt}, notBefore: slotAt - maxAdvance, slotAt: slotAt, isRevocable: isRevocable})
	return true
}

// isForwarder reports whether many other members wait for a member's copy of chunk.
func (c *Confirmer) isForwarder(state *roundState, chunk *chunkState, member *membership.Record) bool {
	if !member.Columns.Has(chunk.column) {
		return assignment.IsTemporaryCustodian(c.context.Directory, member, chunk.column)
	}
	return !member.IsFullCustody() && state.isRelay(member, chunk)
}

// cancelDelivery withdraws a queued delivery. With isRequestedAgain it also forgets a sent one, which peer has dropped.
func (c *Confirmer) cancelDelivery(state *roundState, chunk *chunkState, peer *core.Peer, isRequestedAgain bool) {
	chunk.watchers = slices.DeleteFunc(chunk.watchers, func(watcher *core.Peer) bool { return watcher == peer })
	chunk.deliveries = slices.DeleteFunc(chunk.deliveries, func(pending *delivery) bool {
		if pending.item.Peer != peer.ID || !pending.item.Cancel() && !isRequestedAgain {
			return false
		}
		state.deliveryCount -= pending.getBudgetCost()
		return true
	})
}
