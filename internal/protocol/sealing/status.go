package sealing

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/protocol/retention"
)

// Status describes the stored rounds whose seals have been missing for half a verdict timeout.
// It is zero if there are none.
type Status struct {
	// Round is the highest of those rounds.
	Round round.Number
	// HeldColumnCount, which must reach 64, and MissingSigners describe the attestations of
	// Round. They are set only on a publisher that has requested those.
	HeldColumnCount int
	MissingSigners  []identity.NodeID
}

// GetStatus returns the current status.
func (s *Service) GetStatus() Status {
	overdue := s.listOverdue(s.context.Config.GetVerdictTimeout() / 2)
	if len(overdue) == 0 {
		return Status{}
	}
	highest := overdue[0]
	status := Status{Round: highest.id.Number}
	c := s.findCollection(highest.id)
	if c == nil || highest.requestedAt == 0 {
		return status
	}
	status.HeldColumnCount = s.getOutcome(c).CountColumns()
	for _, record := range s.context.Directory.ListRecords() {
		if !c.signed[record.NodeID].Contains(record.GetColumns(c.id.Number)) {
			status.MissingSigners = append(status.MissingSigners, record.NodeID)
		}
	}
	return status
}

// ListProblems implements health.Reporter.
func (s *Service) ListProblems() []health.Problem {
	return append(s.listDirectoryProblems(), s.listGivenUpProblems()...)
}

// listGivenUpProblems describes the rounds whose verdicts await a seal that no publisher will sign.
func (s *Service) listGivenUpProblems() []health.Problem {
	admission := retention.GetAdmission(s.context)
	var numbers []round.Number
	for id, entry := range s.missing.byID {
		if entry.purpose == purposeVerdict && entry.requestCount >= prefetchPollCount && !admission.AllowsSeal(id.Number) {
			numbers = append(numbers, id.Number)
		}
	}
	if len(numbers) == 0 {
		return nil
	}
	return []health.Problem{health.RoundsGivenUp.NewProblem("%d sampled rounds, from round %d on, were given up and can get no seal any more. "+
		"They stay pending until they expire.", len(numbers), slices.Min(numbers))}
}

// listDirectoryProblems describes a round whose attestations would suffice if the voters knew no more custodians than this publisher.
func (s *Service) listDirectoryProblems() []health.Problem {
	if s.sealer == nil || s.sealer.quorum == nil {
		return nil
	}
	quorum := s.sealer.quorum
	voters := quorum.listVotersAhead()
	if len(voters) == 0 {
		return nil
	}
	for _, entry := range s.listOverdue(health.GetStallTimeout(s.context.Config.Interval)) {
		if c := s.findCollection(entry.id); c == nil || !s.getOutcome(c).CanSeal() {
			continue
		}
		if unknown, hasQuorum := quorum.countUnknownCustody(entry.id.Number); unknown.memberCount > 0 || !hasQuorum {
			return []health.Problem{health.NewStall(nil,
				"round %d has no seal while %d voters may know a newer registry or more custodians than this publisher",
				entry.id.Number, len(voters),
			).WithRemedy("Check this publisher's connections to the members, and run 'colonnade registry send'.")}
		}
	}
	return nil
}
