package confirmation

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

const (
	// maxAdvance is how long before its slot a chunk may be sent. It waits for up to
	// that long in the receiver's router.
	maxAdvance = 60 * time.Millisecond
	// releaseGranularity lets one wake-up release several deliveries.
	releaseGranularity = 5 * time.Millisecond
	// maxComparedCount bounds the work of hasFreeSlot at a hub, which has thousands of deliveries.
	maxComparedCount = 64
)

// deferredDeliveries holds the deliveries of a round that wait for their slots.
type deferredDeliveries struct {
	// queue is ordered by slotAt.
	queue   []*delivery
	timer   *core.Timer
	timerAt time.Duration
}

func (c *Confirmer) deferDelivery(state *roundState, added *delivery) {
	d := &state.deferred
	index, _ := slices.BinarySearchFunc(d.queue, added.slotAt, compareSlot)
	d.queue, added.isDeferred = slices.Insert(d.queue, index, added), true
	if !d.timer.IsPending() || added.notBefore < d.timerAt {
		c.scheduleRelease(state, added.notBefore)
	}
}

func (c *Confirmer) scheduleRelease(state *roundState, at time.Duration) {
	d := &state.deferred
	d.timer.Stop()
	d.timer, d.timerAt = c.context.After(at-c.context.Now, func() { c.releaseDeliveries(state) }), at
}

// hasFreeSlot reports whether the uplink can send one more chunk at slotAt, or up to maxAdvance
// earlier, without making the deferred deliveries with that or a later slot over maxDelay late.
func (c *Confirmer) hasFreeSlot(state *roundState, slotAt, maxDelay time.Duration) bool {
	queue, sendTime := state.deferred.queue, upload.GetTransferTime(state.chunkBytes, c.context.Link.GetUplink())
	index, _ := slices.BinarySearchFunc(queue, slotAt, compareSlot)
	freeAt := time.Duration(0)
	for _, earlier := range queue[max(0, index-maxComparedCount):index] {
		freeAt = max(freeAt, earlier.notBefore) + sendTime
	}
	if freeAt = max(freeAt, slotAt-maxAdvance); freeAt > slotAt+maxDelay {
		return false
	}
	for _, later := range queue[index:min(len(queue), index+maxComparedCount)] {
		if freeAt += sendTime; freeAt <= later.notBefore {
			break
		}
		if freeAt > later.slotAt+maxDelay {
			return false
		}
	}
	return true
}

func compareSlot(queued *delivery, at time.Duration) int { return cmp.Compare(queued.slotAt, at) }

// releaseDeliveries starts each delivery at the latest time at which it and all
// later ones are on time. Receivers choose their slots independently, so slots
// collide, and waiting for each would delay the round's last chunks.
func (c *Confirmer) releaseDeliveries(state *roundState) {
	d, now := &state.deferred, c.context.Now+releaseGranularity
	sendTime := upload.GetTransferTime(state.chunkBytes, c.context.Link.GetUplink())
	startAt, nextAt := time.Duration(math.MaxInt64), time.Duration(math.MaxInt64)
	for _, queued := range slices.Backward(d.queue) {
		startAt = max(queued.notBefore, min(queued.slotAt, startAt-sendTime*time.Duration(queued.getBudgetCost())))
		queued.isDeferred = startAt > now
		if queued.isDeferred {
			nextAt = min(nextAt, startAt)
		}
	}
	d.queue = slices.DeleteFunc(d.queue, func(queued *delivery) bool {
		if !queued.isDeferred && !queued.item.Chunk.IsZero() {
			c.scheduler.Enqueue(&queued.item)
		}
		return !queued.isDeferred
	})
	if len(d.queue) > 0 {
		c.scheduleRelease(state, nextAt)
	}
}

// postponeDelivery moves a delivery to peer that still waits for its slot to a later slotAt.
// It does so once, since each move searches the whole queue.
func (c *Confirmer) postponeDelivery(state *roundState, chunk *chunkState, peer *core.Peer, slotAt time.Duration) {
	d := &state.deferred
	for _, owed := range chunk.deliveries {
		if owed.item.Peer == peer.ID && owed.isDeferred && !owed.isPostponed && slotAt > owed.slotAt {
			d.queue = slices.DeleteFunc(d.queue, func(queued *delivery) bool { return queued == owed })
			owed.notBefore, owed.slotAt, owed.item.DueAt, owed.isPostponed = slotAt-maxAdvance, slotAt, slotAt, true
			c.deferDelivery(state, owed)
		}
	}
}
