package node

import (
	"context"

	"github.com/cobalt-relay/colonnade/internal/round"
)

// IsRoundLost is the loss monitor's read of a round that a checkpoint counts.
func (n *Node) IsRoundLost(ctx context.Context, number round.Number) (bool, error) {
	return lossMonitor{node: n}.isRoundLost(ctx, number, true)
}
