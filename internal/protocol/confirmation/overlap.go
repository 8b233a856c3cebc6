package confirmation

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// At a short interval, a round takes most of a fast downlink's time too. If it starts late or without parents, as
// after a restart, its samples' usual slots collide with its custody and with the round before. The router's queue then
// overflows, and the duplicates keep the following rounds late. So those samples get the slots after the chunks that
// are still awaited, and backfill waits for them. journal/decisions/faults-at-peak-load.md has the measurements.
const (
	// That applies if a round takes 1/overlapDivisor of the interval, and the chunks without a slot over maxBacklog.
	overlapDivisor = 8
	// The samples are reserved once the chunks before them take under reservationLead, and after an interval at the latest.
	// That allows for one declined reservation. A member that has just started has no estimate of a hop yet.
	reservationLead = 250 * time.Millisecond
)

// isOverlapping reports whether a round that starts now must wait for chunks that its schedule has no slots for.
func (c *Confirmer) isOverlapping(state *roundState) bool {
	chunkCount := state.getRequiredColumns().Len() * state.stripeCount
	if c.context.Config.Design != core.DesignForest || state.samples.IsEmpty() || !c.isDownlinkTheLimit(state) || c.canDefer(state) ||
		c.getDownloadTime(state, chunkCount) <= c.context.Config.Interval/overlapDivisor {
		return false
	}
	orphanCount := 0
	for chunk := range state.listChunks {
		if state.custody.Has(chunk.column) && chunk.fetch.parent == nil {
			orphanCount++
		}
	}
	return c.getDownloadTime(state, orphanCount)+c.getEarlierRoundsTime(state) > maxBacklog
}

// getEarlierRoundsTime returns how long the downlink needs for the earlier rounds whose chunks are still arriving.
func (c *Confirmer) getEarlierRoundsTime(state *roundState) (total time.Duration) {
	for _, other := range c.rounds {
		if other.header.Number < state.header.Number && c.isArriving(other) {
			total += c.getDownloadTime(other, other.awaitedCount)
		}
	}
	return total
}

// isArriving is false for a round that is complete or withheld.
func (c *Confirmer) isArriving(state *roundState) bool {
	return state.awaitedCount > 0 && state.trace.ChunkCount > 0 && c.context.Now-state.lastArrivalAt < watchPeriod
}

// reviewOverlap pauses backfill, and reserves the deferred samples when their turn is near.
func (c *Confirmer) reviewOverlap(state *roundState) {
	if c.isArriving(state) {
		c.engine.Pause(2 * reviewPeriod)
	}
	if !state.areSamplesDeferred {
		return
	}
	custodyCount := 0
	for chunk := range state.listChunks {
		if !chunk.hasArrived && state.custody.Has(chunk.column) {
			custodyCount++
		}
	}
	busyTime := c.getDownloadTime(state, custodyCount) + c.getEarlierRoundsTime(state)
	switch {
	case busyTime < reservationLead, c.context.Now-state.startedAt > c.context.Config.Interval:
		c.reserveDeferredSamples(state, busyTime-state.hopTime)
	case c.context.Now-state.lastArrivalAt > watchPeriod && c.getEarlierRoundsTime(state) == 0:
		c.reserveDeferredSamples(state, 0)
	}
}
