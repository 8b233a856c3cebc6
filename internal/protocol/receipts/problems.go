package receipts

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
)

func (s *Service) isOverdue(current *search) bool {
	return current.waitedDuration > health.GetStallTimeout(s.context.Config.Interval)
}

// recordTimeout records a failed attempt. When the search becomes overdue, it asks whether the round counts.
func (s *Service) recordTimeout(current *search, timeout time.Duration) {
	wasOverdue, decided := s.isOverdue(current), s.context.Proof.GetCheckpoint()
	current.waitedDuration += timeout
	if !wasOverdue && s.isOverdue(current) && (decided == nil || decided.Round.Number < current.header.Number) {
		s.RequestProof(identity.NodeID{})
	}
}

// ListProblems implements health.Reporter. It reports the overdue searches below the highest accepted
// round, where health.Progress ends. It omits rounds that do not count, which may never get receipts.
func (s *Service) ListProblems() []health.Problem {
	decided := s.context.Proof.GetCheckpoint()
	var overdue []round.Number
	for id, current := range s.searches.byRound {
		if id.Number < s.acceptedRound && s.isOverdue(current) && decided != nil && decided.CountsRound(id.Number) {
			overdue = append(overdue, id.Number)
		}
	}
	if len(overdue) == 0 {
		return nil
	}
	return []health.Problem{health.RoundsNotSealed.NewProblem("%d earlier rounds, from round %d on, stay pending because no peer supplies "+
		"the receipts of a quorum of voters for 64 columns.", len(overdue), slices.Min(overdue)).
		WithRemedy("Keep this node running, and ask the cooperative to start the publishers and voters that are down.")}
}
