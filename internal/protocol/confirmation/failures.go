package confirmation

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// Peers fail together, and each request to a further failed one would cost another timeout. So after the
// first failure, a round prefers the peers that it has heard, and after minOutageCount it pings all others.
const (
	minOutageCount = 2
	// silencePenalty is about the time of that timeout and of the next request.
	silencePenalty = 300 * time.Millisecond
)

// countFailure records that a peer has become suspect.
func (c *Confirmer) countFailure(state *roundState) {
	if state.stage != stageActive || state.awaitedCount == 0 {
		return
	}
	state.failureCount++
	if state.failureCount == minOutageCount && !c.isDownlinkSlow(state) {
		c.overlay.CheckPeers(state.releasedAt)
	}
	c.requestReview(state)
}

// isDoubtful reports whether peer has been silent in a round in which another has failed.
func (s *roundState) isDoubtful(peer *core.Peer) bool {
	return s.failureCount > 0 && peer.HeardAt < s.releasedAt
}

func (s *roundState) getSilencePenalty(peer *core.Peer) time.Duration {
	if s.isDoubtful(peer) {
		return silencePenalty
	}
	return 0
}

// expandThinColumns dials further holders of the incomplete samples whose custodians have failed
// together with most hubs, and returns those columns. They are pulled before the round is overdue.
func (c *Confirmer) expandThinColumns(state *roundState, status reviewStatus) (thin round.ColumnSet) {
	if !status.areMostHubsLost || state.failureCount < minOutageCount {
		return thin
	}
	for column := range state.failedColumns.All() {
		custodians := slices.DeleteFunc(c.overlay.ListCustodians(column), func(peer *core.Peer) bool {
			return !peer.Record.Columns.Has(column) || state.isDoubtful(peer)
		})
		if len(custodians) >= minSourceCount || !slices.ContainsFunc(state.columns[column], func(chunk chunkState) bool { return !chunk.hasArrived }) {
			continue
		}
		thin.Add(column)
		if _, isExpanded := state.expandedAt[column]; !isExpanded {
			c.expandSources(state, column, state.temporary.Has(column))
		}
	}
	return thin
}
