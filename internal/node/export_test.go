package node

import (
	"context"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/serving"
)

// ReadRoundState is the read of GetRound while the machine knows no round after newestRound.
func (n *Node) ReadRoundState(newestRound, number round.Number) (RoundState, error) {
	return n.readRoundState(serving.View{NewestRound: newestRound}, round.ID{Number: number})
}

// IsRoundLost is the loss monitor's read of a round that a checkpoint counts.
func (n *Node) IsRoundLost(ctx context.Context, number round.Number) (bool, error) {
	lost, err := lossMonitor{node: n}.findLostVariant(ctx, number, true)
	return lost.Number > 0, err
}

// IsLossKept reports whether the loss monitor reports lost, which a read has found absent.
func (n *Node) IsLossKept(lost round.ID) bool {
	m := lossMonitor{node: n, suspects: map[round.Number]*suspect{lost.Number: {isCounted: true, isRead: true, lost: lost}}}
	return len(m.getLoss().Rounds) > 0
}
