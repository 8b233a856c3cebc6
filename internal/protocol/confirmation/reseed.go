package confirmation

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

// A hub has the only copy of its chunks until it has forwarded them, so the publisher checks its hubs
// while it seeds, and seeds again what it gave to one that fails. The relays' hedges then find the
// chunks at their substitutes. journal/decisions/fault-repair.md has the measurements.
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
			c.context.Peers.CheckLiveness(peer, hubCheckMargin)
			state.getPeer(peer).isChecked = true
		}
	}
	if c.context.Now+hubCheckPeriod < c.getSeedEndAt(state) {
		c.context.After(hubCheckPeriod, func() { c.checkHubs(state) })
	}
}

// reseedChunks gives the chunks that were seeded only to suspect peers to other receivers, if failed is a checked hub.
func (c *Confirmer) reseedChunks(state *roundState, failed *core.Peer) {
	peerState := state.peers[failed]
	if !state.isOwn || peerState == nil || !peerState.isChecked || c.context.Now > c.getSeedEndAt(state)+slowSeedTime {
		return
	}
	peerState.isChecked = false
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
