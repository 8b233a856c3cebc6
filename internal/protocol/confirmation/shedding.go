package confirmation

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// A member whose CPU is slow or shared is the last to accept, and so are those that sample from it. Serving
// samples is the part of its work that can move within a round, so it declines them while it is much
// slower than its peers. If that lasts, it also gives up its leaves.
// journal/decisions/hub-supervision.md has the measurements.
const (
	// A member is short of CPU time if its batches take over minSlowBatchTime, and slowBatchRatio times the median of its
	// peers'. It must also be among the slowest maxSlowShare of them, or the other uplinks would become the limit.
	minSlowBatchTime = 15 * time.Millisecond
	slowBatchRatio   = 4
	maxSlowShare     = 0.1
	// Until minReportCount peers have reported in a round, the last threshold applies.
	minReportCount = 5
	// A reservation is revoked until revokeHops before its slot, which leaves the time for another.
	revokeHops = 2
)

// isShortOfCPU is false on a hub, whose share of the samples no other node could take.
func (c *Confirmer) isShortOfCPU(state *roundState) bool {
	ownTime := c.verifier.GetBatchTime()
	if ownTime <= minSlowBatchTime || state.custody == round.AllColumns() {
		return false
	}
	var peerTimes []time.Duration
	for _, peerState := range state.peers {
		if peerState.batchTime > 0 {
			peerTimes = append(peerTimes, peerState.batchTime)
		}
	}
	if slices.Sort(peerTimes); len(peerTimes) >= minReportCount {
		c.slowBatchTime = max(slowBatchRatio*peerTimes[len(peerTimes)/2], peerTimes[int((1-maxSlowShare)*float64(len(peerTimes)))])
	}
	return c.slowBatchTime > 0 && ownTime > c.slowBatchTime
}

// revokeReservations declines the accepted reservations that another custodian can still serve in time, if this node is short of CPU time.
func (c *Confirmer) revokeReservations(state *roundState) {
	if !c.isShortOfCPU(state) {
		return
	}
	for chunk := range state.listChunks {
		for _, owed := range slices.Clone(chunk.deliveries) {
			peer := c.context.Peers.Get(owed.item.Peer)
			if peer != nil && owed.isRevocable && owed.isDeferred && owed.slotAt > c.context.Now+state.getHopTime(revokeHops) {
				c.cancelDelivery(state, chunk, peer, false)
				control := c.editControl(state, peer)
				control.Decline = append(control.Decline, chunk.getIndex())
			}
		}
	}
}
