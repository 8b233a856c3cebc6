package overlay

import (
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// gossipNeighborCount is Ethereum's mesh degree D.
const gossipNeighborCount = 8

// gossipsub joins the topic of each own column. The driver's libp2p router
// builds the meshes from the connections that the overlay keeps.
type gossipsub struct {
	overlay *Overlay
	joined  round.ColumnSet
}

func (*gossipsub) getNeighborTarget() int { return gossipNeighborCount }

func (g *gossipsub) maintain() {
	if columns := g.overlay.columns; columns != g.joined {
		g.joined = columns
		g.overlay.context.Emit(core.JoinTopics{Columns: columns})
	}
}
