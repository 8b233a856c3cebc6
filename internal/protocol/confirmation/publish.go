package confirmation

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/assignment"
	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/overlay"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

const (
	// seedCopyCount is the number of copies of a chunk without a tree.
	seedCopyCount = 3
	// seedStallTimeout is how long the second half of a round waits for a
	// stalled receiver of the first.
	seedStallTimeout = 100 * time.Millisecond
)

// publishRound disseminates a round that this node encoded and stored.
func (c *Confirmer) publishRound(header *round.Header, columns []commitment.VerifiedChunk) {
	if c.findRound(header.ID) != nil {
		return
	}
	state := c.addRound(header)
	state.isAnnouncingGradually = true
	state.trackedRound.MarkStored(round.AllColumns())
	for _, column := range columns {
		state.gossiped.Add(column.Chunk().Column)
	}
	state.isOwn = true
	c.relayHeader(state)
	for _, peer := range c.context.Peers.List() {
		if peer.Record != nil && !state.getPeer(peer).hasHeader {
			c.editControl(state, peer)
		}
	}
	c.addChunks(state, columns)
	if c.context.Config.Design == core.DesignGossipsub {
		for _, index := range c.context.Random.Perm(len(columns)) {
			c.context.Emit(core.GossipColumn{Header: header, Chunks: columns[index : index+1]})
		}
		c.announceGradually(state, 1)
	} else {
		c.seedChunks(state)
	}
}

// seedChunks queues one copy of every chunk before any second copy, and the first
// half of those copies before the second.
func (c *Confirmer) seedChunks(state *roundState) {
	order := state.sortByRelease(round.AllColumns())
	state.seedTime = overlay.GetSeedTimeAt(c.context.Config, state.header.RowCount(), c.context.Link.GetUplink())
	if state.stripeCount > 0 && state.seedTime <= slowSeedTime { // A slow publisher's own queue delays its pings.
		c.checkHubs(state)
	}
	halfTime := state.seedTime / 2
	seedSecondHalf := func() {
		c.seedHalf(state, order, 1, nil)
		c.context.After(halfTime, func() { c.announceGradually(state, 1) })
	}
	timer := c.context.After(halfTime+seedStallTimeout, seedSecondHalf)
	unsentCount := round.DataColumnCount * state.stripeCount
	c.seedHalf(state, order, 0, func() {
		unsentCount--
		if unsentCount == 0 && timer.IsPending() {
			timer.Stop()
			seedSecondHalf()
		}
	})
}

// seedHalf queues half 0 or 1 of order. onSent, if not nil, is called as the first
// copy of each chunk leaves.
func (c *Confirmer) seedHalf(state *roundState, order []*chunkState, half int, onSent func()) {
	for _, chunk := range order[half*len(order)/2:][:len(order)/2] {
		item := upload.Item{Class: upload.ClassSeed, OnSent: onSent}
		for _, peer := range c.listSeedReceivers(chunk) {
			item.Peer = peer.ID
			c.addDelivery(state, chunk, &delivery{item: item})
			item = upload.Item{Class: upload.ClassSample}
		}
	}
}

// listSeedReceivers returns a chunk's tree children, or else its planned hub, or its first responsive hub
// and random custodians, relays first. A hub comes first, since it can rebuild,
// unless it does not feed the tree or most hubs are lost: then a member root has the larger subtree.
func (c *Confirmer) listSeedReceivers(chunk *chunkState) []*core.Peer {
	children := slices.DeleteFunc(slices.Clone(c.overlay.ListChildren(chunk.column, chunk.stripe)), func(child overlay.Child) bool {
		return child.Peer.IsSuspect || child.Peer.Record == nil
	})
	var receivers []*core.Peer
	tree := assignment.GetTree(chunk.column, chunk.stripe)
	isHubFirst := c.overlay.GetPlan().IsFedByHub(tree) && !c.overlay.GetCapacity().HasLostFullCustody
	for _, child := range children {
		if child.Peer.Record.IsFullCustody() == isHubFirst {
			receivers = slices.Insert(receivers, 0, child.Peer)
		} else {
			receivers = append(receivers, child.Peer)
		}
	}
	if len(receivers) > 0 {
		return receivers
	}
	// Hubs whose plans differ can subscribe at each other. The head in this plan is one of them.
	for hub := range c.overlay.GetPlan().IterateHubs(tree) {
		if peer := c.context.Peers.Get(hub.NodeID); peer != nil && !peer.IsSuspect {
			// Before a term's first header, only the hubs that are voters have subscribed. The others have their children too.
			if isHubFirst && hub == c.overlay.GetPlan().GetHub(tree) && c.context.Config.Design == core.DesignForest {
				return []*core.Peer{peer}
			}
			receivers = append(receivers, peer)
			break
		}
	}
	custodians := c.overlay.ListCustodians(chunk.column)
	var leaves []*core.Peer
	for _, index := range c.context.Random.Perm(len(custodians)) {
		if peer := custodians[index]; c.overlay.GetPlan().IsRelay(peer.Record, tree) {
			receivers = append(receivers, peer)
		} else {
			leaves = append(leaves, peer)
		}
	}
	receivers = append(receivers, leaves...)
	return receivers[:min(len(receivers), seedCopyCount)]
}
