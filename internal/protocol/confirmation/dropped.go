package confirmation

import (
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// droppedChunks are those of one round that a peer sent before this node could keep them.
// The peer counts them as delivered.
type droppedChunks struct {
	id round.ID
	// columnsByStripe has an entry for each possible stripe.
	columnsByStripe []round.ColumnSet
}

// recordDroppedMessage remembers message if it is a chunk. Only each peer's last round is kept.
func (c *Confirmer) recordDroppedMessage(peer *core.Peer, message wire.Message) {
	carrier, isChunk := message.(*wire.Chunk)
	if !isChunk || !c.context.Peers.IsOpen(peer) {
		return
	}
	config, chunk := c.context.Config, carrier.ToChunk()
	if c.dropped == nil {
		c.dropped = map[identity.NodeID]droppedChunks{}
	}
	if c.dropped[peer.ID].id != chunk.Round {
		c.dropped[peer.ID] = droppedChunks{chunk.Round, make([]round.ColumnSet, config.CountStripes(config.MaxRows))}
	}
	if columns, stripe := c.dropped[peer.ID].columnsByStripe, chunk.Rows.First/config.StripeRows; stripe < len(columns) {
		columns[stripe].Add(chunk.Column)
	}
}

// requestDroppedChunks asks the parents of a round that has just been activated to repeat the dropped chunks.
func (c *Confirmer) requestDroppedChunks(state *roundState) {
	for chunk := range state.listChunks {
		parent := chunk.fetch.parent
		if parent == nil || chunk.hasArrived {
			continue
		}
		dropped := c.dropped[parent.ID]
		if dropped.id == state.header.ID && chunk.stripe < len(dropped.columnsByStripe) &&
			dropped.columnsByStripe[chunk.stripe].Has(chunk.column) {
			control := c.editControl(state, parent)
			control.Cancel = append(control.Cancel, chunk.getIndex())
			control.Request = append(control.Request, chunk.getIndex())
		}
	}
}
