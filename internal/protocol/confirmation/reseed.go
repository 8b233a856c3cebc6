package confirmation

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

// A hub has the only copy of its chunks until it has forwarded them, so the publisher checks its hubs
// while it seeds. It reports one that is silent or late, and seeds that hub's chunks again, so the relays hedge at once
// and find them at their substitutes. journal/decisions/fault-repair.md and hub-supervision.md have the measurements.
const (
	// A hub is pinged every hubCheckPeriod, and must answer within its round trip and hubCheckMargin.
	hubCheckPeriod = 50 * time.Millisecond
	hubCheckMargin = 70 * time.Millisecond
	// A hub has forwarded its chunks hubForwardHops after the last one left the publisher.
	hubForwardHops = 2
)

// getSeedEndAt returns when the hubs have forwarded a round that this node published.
func (c *Confirmer) getSeedEndAt(state *roundState) time.Duration {
	return state.startedAt + state.seedTime + state.getHopTime(hubForwardHops)
}

// checkHubs pings the connected hubs until getSeedEndAt.
func (c *Confirmer) checkHubs(state *roundState) {
	for _, hub := range state.plan.Hubs {
		if peer := c.context.Peers.Get(hub.Record.NodeID); peer != nil && !peer.IsSuspect {
			c.checkHub(state, peer)
		}
	}
	if c.context.Now+hubCheckPeriod < c.getSeedEndAt(state) {
		c.context.After(hubCheckPeriod, func() { c.checkHubs(state) })
	}
}

// checkHub pings hub, and makes it suspect if it is silent, or if only its pong is late.
func (c *Confirmer) checkHub(state *roundState, hub *core.Peer) {
	peerState, isAnswered, timeout := state.getPeer(hub), false, hub.RoundTrip+hubCheckMargin
	if peerState.isLate {
		return
	}
	peerState.isChecked = true
	c.context.Peers.Ping(hub, func(roundTrip time.Duration) {
		if isAnswered = true; roundTrip < timeout {
			peerState.promptPongAt = c.context.Now
		}
	})
	c.context.Peers.ExpectReply(hub, timeout)
	c.context.After(timeout, func() {
		// The pongs of most hubs show that neither this node nor the round's load is the cause.
		promptCount := 0
		for _, other := range state.peers {
			if other.promptPongAt > c.context.Now-hubCheckMargin {
				promptCount++
			}
		}
		if !isAnswered && 2*promptCount > len(state.plan.Hubs) && peerState.isChecked {
			c.context.Peers.MarkSuspect(hub)
		}
	})
}

// reseedChunks gives the chunks that were seeded only to suspect peers to other receivers, if failed is a checked hub.
func (c *Confirmer) reseedChunks(state *roundState, failed *core.Peer) {
	peerState := state.peers[failed]
	if !state.isOwn || peerState == nil || !peerState.isChecked || c.context.Now > c.getSeedEndAt(state)+slowSeedTime {
		return
	}
	peerState.isChecked, peerState.isLate = false, true
	c.overlay.ReportLateHub(failed.ID)
	isResponsive := func(owed *delivery) bool {
		peer := c.context.Peers.Get(owed.item.Peer)
		return peer != nil && !peer.IsSuspect
	}
	for _, chunk := range state.sortByRelease(state.custody) {
		if !chunk.isOwedTo(failed) || slices.ContainsFunc(chunk.deliveries, isResponsive) {
			continue
		}
		class := upload.ClassSeed
		for _, peer := range c.listSeedReceivers(chunk) {
			c.addDelivery(state, chunk, &delivery{item: upload.Item{Peer: peer.ID, Class: class}})
			class = upload.ClassSample
		}
	}
}
