package confirmation

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
)

// After an outage, a slow downlink has several rounds to fetch, and only their custody has a deadline of
// one interval. So it takes the custody of the rounds in memory, then that of backfill, and then the rest.
// journal/decisions/congested-downlinks.md has the measurements.
const (
	// A round's other columns wait for custody during at most maxDeferralPercent of the interval.
	maxDeferralPercent = 75
	// Nothing waits once no chunk has arrived for progressTimeout, or for
	// congestedProgressTimeout if a congested uplink delays the requests.
	progressTimeout, congestedProgressTimeout = time.Second, 2500 * time.Millisecond
)

// canDefer reports whether the link is too slow for a backlog, and a round has time to yield to one.
func (c *Confirmer) canDefer(state *roundState) bool {
	interval, chunkCount := c.context.Config.Interval, state.getRequiredColumns().Len()*state.stripeCount
	isSlow := c.context.Config.IsTooSlowForBacklog(c.getDownloadTime(state, chunkCount)) || c.context.IsSlowDownlinkFull() ||
		c.context.Link.IsUplinkCongested()
	return isSlow && c.context.Now-state.startedAt < interval*maxDeferralPercent/100
}

// hasBacklog reports whether a round that starts now finds custody of earlier rounds missing.
func (c *Confirmer) hasBacklog(state *roundState) bool {
	return c.missedRoundAt == state.startedAt || c.isBackfillBusy() ||
		slices.ContainsFunc(c.rounds, func(other *roundState) bool {
			return other != state && c.isReceivingCustody(other)
		})
}

// isBackfillBusy reports whether backfill has fetched recent rounds within progressTimeout.
// That bridges the time from the end of a pause to the first reply. Queries count only within a verdict timeout
// of a missed round or of a fetched chunk, because those for a withheld round use no downlink.
func (c *Confirmer) isBackfillBusy() bool {
	evidenceAt := max(c.missedRoundAt, c.engine.GetLastChunkTime(fetch.PriorityDue), c.engine.GetLastChunkTime(fetch.PriorityRecent))
	hasEvidence := evidenceAt > 0 && c.context.Now-evidenceAt < c.context.Config.GetVerdictTimeout()
	if hasEvidence && (c.engine.IsBusy(fetch.PriorityDue) || c.engine.IsBusy(fetch.PriorityRecent)) {
		c.backfillBusyUntil = c.context.Now + progressTimeout
	}
	return c.context.Now < c.backfillBusyUntil
}

// isReceivingCustody reports whether chunks arrive, and a source owes or offers one of a round's custody.
func (c *Confirmer) isReceivingCustody(state *roundState) bool {
	timeout := progressTimeout
	if c.context.Link.IsUplinkCongested() {
		timeout = congestedProgressTimeout
	}
	isIdle := !slices.ContainsFunc(c.rounds, func(other *roundState) bool {
		return c.context.Now-other.lastArrivalAt <= max(timeout, c.getIdleTime(state))
	})
	if c.isPullOver(state) || isIdle && !c.context.IsSlowDownlinkFull() {
		return false
	}
	for chunk := range state.listChunks {
		isOffered := chunk.fetch.source != nil || len(chunk.fetch.announcers) > 0
		if !chunk.hasArrived && isOffered && state.custody.Has(chunk.column) {
			return true
		}
	}
	return false
}

// isCustodyStalled reports whether a round lacks custody although no live chunk has arrived for
// congestedProgressTimeout. Its sources may count a chunk as sent that this node dropped, so backfill must ask.
func (c *Confirmer) isCustodyStalled(state *roundState) bool {
	if slices.ContainsFunc(c.rounds, func(other *roundState) bool {
		return c.context.Now-other.lastArrivalAt <= congestedProgressTimeout
	}) {
		return false
	}
	for chunk := range state.listChunks {
		if !chunk.hasArrived && state.custody.Has(chunk.column) {
			return true
		}
	}
	return false
}

// reviewBacklog pauses backfill, or reserves the deferred samples. It reports whether a round may pull only custody.
func (c *Confirmer) reviewBacklog(state *roundState) (isCustodyOnly bool) {
	if state.isOverlapping {
		c.reviewOverlap(state)
		return state.areSamplesDeferred
	}
	isCustodyOnly = c.canDefer(state) && c.isBackfillBusy()
	if !state.areSamplesDeferred {
		return isCustodyOnly
	}
	// The first requests for custody follow the announcements, which take a round trip.
	isStarting := c.context.Now-state.startedAt < watchPeriod
	if c.canDefer(state) && (isStarting || slices.ContainsFunc(c.rounds, c.isReceivingCustody)) {
		c.engine.Pause(fetch.DrainTime)
		return true
	}
	if !isCustodyOnly {
		c.reserveDeferredSamples(state, 0)
	}
	return isCustodyOnly
}

// reserveDeferredSamples gives the samples consecutive slots, from delay on or as soon as possible.
func (c *Confirmer) reserveDeferredSamples(state *roundState, delay time.Duration) {
	state.areSamplesDeferred = false
	slotAt := c.context.Now + max(delay, state.hopTime)
	for _, chunk := range state.sortByRelease(state.samples.Subtract(state.temporary)) {
		if !chunk.hasArrived {
			chunk.fetch.slotAt, slotAt = slotAt, slotAt+state.getSlotTime(chunk, c.context.Link.GetDownlink())
			c.reserveSample(state, chunk)
		}
	}
	state.lastSlotAt, state.expectedDuration = slotAt, max(state.expectedDuration, slotAt-state.startedAt)
}
