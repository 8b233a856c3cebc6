package confirmation

import "time"

// Repaired custody chunks arrive in the slots of samples. Together they would overflow the router's queue,
// and a dropped chunk takes 300 ms longer. So each moves one sample to the end of the schedule, while
// the downlink is over maxBacklog behind it. journal/decisions/fault-repair.md has the measurements.
const maxBacklog = 50 * time.Millisecond

// isOverbooked reports whether the downlink is the limit, and cannot take the awaited chunks within maxBacklog of the last slot.
func (c *Confirmer) isOverbooked(state *roundState) bool {
	backlog := c.context.Now + c.getDownloadTime(state, state.awaitedCount) - state.lastSlotAt
	return backlog > maxBacklog && c.isDownlinkTheLimit(state)
}

// isDownlinkTheLimit reports whether chunks follow their slots, rather than the senders' uplinks or other traffic.
func (c *Confirmer) isDownlinkTheLimit(state *roundState) bool {
	return c.getUploadExcess(state) == 0 && !c.isDownlinkSlow(state) && !state.isBehindQueue()
}

// moveToLastSlot extends the schedule by a slot for a sample chunk.
func (c *Confirmer) moveToLastSlot(state *roundState, chunk *chunkState) {
	chunk.fetch.slotAt, chunk.fetch.isPostponed = state.lastSlotAt-tailAdvance, true
	state.lastSlotAt += state.getSlotTime(chunk, c.context.Link.GetDownlink())
	state.displacedCount--
}

// postponeSamples moves the earliest reservations that their sources cannot have started to send.
func (c *Confirmer) postponeSamples(state *roundState) {
	for state.displacedCount > 0 && c.isOverbooked(state) {
		var next *chunkState
		for chunk := range state.listChunks {
			fetch := &chunk.fetch
			if chunk.hasArrived || fetch.kind != sourceReservation || fetch.isPostponed || fetch.slotAt-maxAdvance-fetch.source.RoundTrip <= c.context.Now {
				continue
			}
			if next == nil || fetch.slotAt < next.fetch.slotAt {
				next = chunk
			}
		}
		if next == nil {
			return
		}
		c.moveToLastSlot(state, next)
		c.sendReservation(state, next, next.fetch.source, false)
	}
}
