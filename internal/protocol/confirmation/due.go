package confirmation

import "time"

// A custodian has one interval to store a round. The rules that spare a busy downlink further requests
// would let one stalled source use all of it, so they end for a custody chunk that is due.
// journal/decisions/busy-links.md has the measurements.
const (
	// A chunk is due 1/dueDivisor of the interval after the header, or after its expected time, and at least minDueTime.
	// That doubles while the downlink is full.
	dueDivisor = 4
	minDueTime = 2 * time.Second
	// A request for it times out fullDownlinkMargin later on a full downlink.
	fullDownlinkMargin = time.Second
	// minDueWindow replaces minRequestWindow for such chunks.
	minDueWindow = 6
)

// isCustodyDue reports whether chunk belongs to this node's custody and is due.
func (c *Confirmer) isCustodyDue(state *roundState, chunk *chunkState) bool {
	startAt := state.startedAt
	if chunk.hedgeCount == 0 {
		startAt = max(startAt, chunk.expectedAt)
	}
	return state.custody.Has(chunk.column) && c.isDueSince(state, startAt)
}

// isDueSince is false while this node lacks CPU time or the publisher seeds, which no other source would change.
func (c *Confirmer) isDueSince(state *roundState, startAt time.Duration) bool {
	delay := max(c.context.Config.Interval/dueDivisor, minDueTime)
	if c.context.IsSlowDownlinkFull() {
		delay *= 2
	}
	// A link that a round fills for most of the interval would not recover from the duplicates.
	delay = max(delay, c.getDownloadTime(state, state.getRequiredColumns().Len()*state.stripeCount))
	return c.context.Now > max(startAt, state.startedAt+state.seedTime)+delay && !c.context.Load.IsStarved()
}

// getPullDeadline returns until when announced custody chunks are requested. After the round's
// deadline, backfill would first yield to the next round, and then download whole columns.
func (c *Confirmer) getPullDeadline(state *roundState) time.Duration {
	for chunk := range state.listChunks {
		if !chunk.hasArrived && len(chunk.fetch.announcers) > 0 && c.isCustodyDue(state, chunk) {
			return state.deadlineAt + c.context.Config.Interval/2
		}
	}
	return state.deadlineAt
}

func (c *Confirmer) isPullOver(state *roundState) bool {
	return c.isPastDeadline(state) && c.context.Now >= c.getPullDeadline(state)
}
