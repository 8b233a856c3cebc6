package confirmation

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// replyMargin is added to a peer's round trip to give the timeout of a reply. It
// covers a full router queue.
const replyMargin = 130 * time.Millisecond

type outgoingControl struct {
	state   *roundState
	peer    *core.Peer
	message *wire.ChunkControl
}

// editControl returns the message that peer gets at the end of this step.
func (c *Confirmer) editControl(state *roundState, peer *core.Peer) *wire.ChunkControl {
	peerState := state.getPeer(peer)
	if peerState.outgoingSlot == 0 {
		if len(c.outbox) == 0 {
			c.context.After(0, c.sendControls)
		}
		message := &wire.ChunkControl{Round: state.header.Number, HashPrefix: state.getHashPrefix()}
		c.outbox = append(c.outbox, outgoingControl{state, peer, message})
		peerState.outgoingSlot = len(c.outbox)
	}
	return c.outbox[peerState.outgoingSlot-1].message
}

func (c *Confirmer) sendControls() {
	backlog := uint32(c.scheduler.GetBacklog().Milliseconds())
	batchTime := uint32((c.verifier.GetBatchTime() + time.Millisecond - 1).Milliseconds())
	for _, control := range c.outbox {
		control.state.getPeer(control.peer).outgoingSlot = 0
		control.message.Backlog, control.message.BatchTime = backlog, batchTime
		// A peer that repeats entries must not make the reply exceed its bounds.
		control.message.Have, control.message.Decline = removeDuplicates(control.message.Have), removeDuplicates(control.message.Decline)
		c.context.Send(control.peer.ID, control.message)
		if needsReply(control.message) {
			margin := max(replyMargin, control.state.queuedRoundTrip/2)
			c.context.Peers.ExpectReply(control.peer, control.state.getRoundTrip(control.peer)+margin)
		}
	}
	c.outbox = nil
}

// removeDuplicates sorts indexes in place and returns the distinct ones.
func removeDuplicates(indexes []uint32) []uint32 {
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

func needsReply(message *wire.ChunkControl) bool {
	return len(message.Reserve)+len(message.Request)+len(message.Watch) > 0
}

func (c *Confirmer) handleControl(peer *core.Peer, message *wire.ChunkControl) {
	index := slices.IndexFunc(c.rounds, func(state *roundState) bool {
		return state.header.Number == message.Round && state.getHashPrefix() == message.HashPrefix
	})
	if index < 0 {
		if !c.bufferEarlyMessage(peer, message, message.Round) && needsReply(message) {
			declined := removeDuplicates(slices.Concat(message.Reserve, message.Request))
			c.context.Send(peer.ID, &wire.ChunkControl{Round: message.Round, HashPrefix: message.HashPrefix, Decline: declined})
		}
		return
	}
	state := c.rounds[index]
	peerState := state.getPeer(peer)
	peerState.hasHeader = true
	peerState.backlog = time.Duration(message.Backlog) * time.Millisecond
	peerState.batchTime = time.Duration(message.BatchTime) * time.Millisecond
	if needsReply(message) {
		c.editControl(state, peer)
	}
	c.handleDemand(state, peer, message)
	c.handleOffers(state, peer, message)
}
