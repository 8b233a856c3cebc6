package confirmation

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// maxRatedLateShare is the share of overdue chunks up to which their sources are blamed.
const maxRatedLateShare = 0.25

// rateSources records which planned source failed to deliver a chunk first.
func (c *Confirmer) rateSources(state *roundState, chunk *chunkState, sender *core.Peer) {
	fetch := &chunk.fetch
	if fetch.parent == sender && c.context.Now < state.startedAt+state.expectedDuration {
		state.getPeer(sender).onTimeCount++
	}
	isOnTime := len(fetch.pending) == 1
	// If much of the round is late, the fault lies upstream of any one source.
	if c.context.Load.IsOverloaded() || !slices.Contains(fetch.pending, sender) || !isOnTime && state.lateShare > maxRatedLateShare {
		return
	}
	if fetch.parent != nil {
		c.overlay.ReportParent(chunk.column, chunk.stripe, fetch.parent == sender)
	} else if first := fetch.pending[0]; first != sender && !first.IsSuspect {
		c.engine.RecordDelivery(first, c.context.Now-max(fetch.slotAt, state.startedAt))
	}
}

// assessRound compares a round, well after its expected end, with what the link and
// the hubs were expected to deliver. A hub's record only claims its capacity.
func (c *Confirmer) assessRound(state *roundState) {
	c.overlay.RecordCPUShortage(c.isShortOfCPU(state))
	if c.context.Load.IsOverloaded() {
		return
	}
	if share := state.getMissingShare(); share > delayedShare && share < 1 {
		c.OnRoundDelayed()
	}
	var late, onTime []*core.Peer
	// An overloaded hub may be suspect by now, so the unresponsive ones count too.
	parents := []*core.Peer{c.overlay.GetPublisher()}
	for _, hub := range c.overlay.GetPlan().Hubs {
		parents = append(parents, c.context.Peers.Get(hub.Record.NodeID))
	}
	for _, hub := range parents {
		switch counts := state.peers[hub]; {
		case counts == nil || counts.plannedCount == 0:
		case 4*counts.onTimeCount >= 3*counts.plannedCount:
			onTime = append(onTime, hub)
		case 2*counts.onTimeCount < counts.plannedCount && hub != c.overlay.GetPublisher():
			late = append(late, hub)
		}
	}
	c.context.After(min(c.context.Config.Interval/4, 3*time.Second), func() {
		// A round that stays incomplete is no hub's fault, since other hubs get what one fails to forward.
		// If most hubs are late, the cause may be the publisher or this node, which only the publisher can rule out.
		if state.awaitedCount == 0 && len(late) <= len(onTime) {
			c.overlay.ReportHubs(onTime, late)
		}
	})
	c.complainAboutHubs(state, late)
}

// complainAboutHubs reports those of the late hubs that have sent nothing, once the round is complete without them.
func (c *Confirmer) complainAboutHubs(state *roundState, late []*core.Peer) {
	if len(late) == 0 || state.header.Number != c.context.GetChainHeight() || c.isPastDeadline(state) {
		return
	}
	if state.awaitedCount > 0 {
		c.context.After(watchPeriod, func() { c.complainAboutHubs(state, late) })
		return
	}
	var ids []identity.NodeID
	for _, hub := range late {
		if counts := state.peers[hub]; counts != nil && !counts.hasSentCustody {
			ids = append(ids, hub.ID)
		}
	}
	c.overlay.SendHubComplaint(state.header.Number, ids)
}
