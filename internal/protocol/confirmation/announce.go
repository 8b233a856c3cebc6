package confirmation

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// The only holder of a chunk announces it to more watchers every
// announcementPeriod, at most maxAnnouncementCount at a time.
const (
	announcementPeriod   = 100 * time.Millisecond
	maxAnnouncementCount = 16
)

// Behind a congested uplink, a watcher gets the announcements of congestedHaveDelay in one message.
const congestedHaveDelay = 1500 * time.Millisecond

func (c *Confirmer) addWatcher(state *roundState, chunk *chunkState, peer *core.Peer) {
	if chunk.isVerified() && !state.isAnnouncingGradually {
		c.sendHave(state, chunk, peer)
	} else if !slices.Contains(chunk.watchers, peer) {
		chunk.watchers = append(chunk.watchers, peer)
	}
}

func (c *Confirmer) sendHave(state *roundState, chunk *chunkState, peer *core.Peer) {
	if peerState := state.getPeer(peer); c.context.Link.IsUplinkCongested() && peerState.outgoingSlot == 0 {
		if peerState.deferredHaves = append(peerState.deferredHaves, chunk.getIndex()); len(peerState.deferredHaves) == 1 {
			c.context.After(congestedHaveDelay, func() { c.sendDeferredHaves(state, peer) })
		}
		return
	}
	control := c.editControl(state, peer)
	control.Have = append(control.Have, chunk.getIndex())
}

func (c *Confirmer) sendDeferredHaves(state *roundState, peer *core.Peer) {
	if peerState := state.peers[peer]; peerState != nil {
		control := c.editControl(state, peer)
		control.Have, peerState.deferredHaves = append(control.Have, peerState.deferredHaves...), nil
	}
}

// announceGradually announces each chunk to its full-custody watchers and to limit
// others, then repeats with a rising limit. Peers get most copies from each other in
// the meantime, so that the publisher or a rebuilder does not become the bottleneck.
func (c *Confirmer) announceGradually(state *roundState, limit int) {
	state.isAnnouncingGradually = state.stage != stageEvicted && !c.isPastDeadline(state)
	if !state.isAnnouncingGradually {
		return // The remaining watchers reach their own deadline, and backfill takes over.
	}
	// A rebuilder's uplink may be full of backfill, which yields to these chunks.
	isIdle := c.scheduler.IsIdle() || !state.isOwn && c.scheduler.GetBacklog() == 0
	for chunk := range state.listChunks {
		if !chunk.isVerified() {
			continue
		}
		remaining := limit
		chunk.watchers = slices.DeleteFunc(chunk.watchers, func(peer *core.Peer) bool {
			if peer.Record == nil || !peer.Record.IsFullCustody() {
				remaining--
				if remaining < 0 || !isIdle {
					return false
				}
			}
			c.sendHave(state, chunk, peer)
			return true
		})
	}
	if isIdle {
		limit = min(limit+1, maxAnnouncementCount)
	}
	c.context.After(announcementPeriod, func() { c.announceGradually(state, limit) })
}
