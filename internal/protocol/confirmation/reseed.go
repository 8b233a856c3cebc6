package confirmation

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/assignment"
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
	// A hub that only answers late is replaced if most answer within promptPongMargin. That
	// applies to one hub in a round, and to one more for every hubsPerLateHub.
	promptPongMargin = 30 * time.Millisecond
	hubsPerLateHub   = 16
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

// checkHub pings hub, which becomes suspect if it is silent, and is replaced if only its pong is late.
func (c *Confirmer) checkHub(state *roundState, hub *core.Peer) {
	peerState, isAnswered, timeout := state.getPeer(hub), false, hub.RoundTrip+hubCheckMargin
	peerState.isChecked = true
	c.context.Peers.Ping(hub, func(roundTrip time.Duration) {
		if isAnswered = true; roundTrip < hub.RoundTrip+promptPongMargin {
			peerState.promptPongAt = c.context.Now
		}
	})
	c.context.Peers.ExpectReply(hub, timeout)
	c.context.After(timeout, func() {
		if !isAnswered && !c.overlay.IsLateHub(hub.ID, state.header.Number) && c.canReplaceLateHub(state) {
			c.replaceLateHub(state, hub)
		}
	})
}

// canReplaceLateHub reports whether most hubs are prompt, so that neither this node nor
// the round's load is the cause, and whether they can take the work of one more.
func (c *Confirmer) canReplaceLateHub(state *roundState) bool {
	promptCount, lateCount := 0, 0
	for peer, peerState := range state.peers {
		if c.overlay.IsLateHub(peer.ID, state.header.Number) {
			lateCount++
		} else if peerState.promptPongAt > c.context.Now-hubCheckMargin {
			promptCount++
		}
	}
	return 2*promptCount > len(state.plan.Hubs) && lateCount <= len(state.plan.Hubs)/hubsPerLateHub && !c.context.Peers.AreHubsBusy()
}

// replaceLateHub reports hub, and seeds each of its chunks to the substitute that the relays prefer.
func (c *Confirmer) replaceLateHub(state *roundState, hub *core.Peer) {
	c.overlay.ReportLateHub(hub.ID, state.header.Number)
	for _, chunk := range state.sortByRelease(state.custody) {
		tree := assignment.GetTree(chunk.column, chunk.stripe)
		if state.plan.GetHub(tree).NodeID != hub.ID || !state.plan.IsFedByHub(tree) || !chunk.isOwedTo(hub) {
			continue
		}
		for substitute := range state.plan.IterateHubs(tree) {
			if peer := c.context.Peers.Get(substitute.NodeID); peer != nil && !peer.IsSuspect && !c.overlay.IsLateHub(peer.ID, state.header.Number) {
				if !chunk.isOwedTo(peer) {
					c.addDelivery(state, chunk, &delivery{item: upload.Item{Peer: peer.ID, Class: upload.ClassSeed}})
				}
				break
			}
		}
	}
}

// reseedChunks gives the chunks that were seeded only to suspect peers to other receivers, if failed is a checked hub.
func (c *Confirmer) reseedChunks(state *roundState, failed *core.Peer) {
	peerState := state.peers[failed]
	if !state.isOwn || peerState == nil || !peerState.isChecked || c.context.Now > c.getSeedEndAt(state)+slowSeedTime {
		return
	}
	peerState.isChecked = false
	c.overlay.ReportLateHub(failed.ID, state.header.Number)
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
