package coverage

import (
	"fmt"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// RiskKind names what a Risk endangers.
type RiskKind string

// The kinds of risk.
const (
	// RiskSealing concerns the acceptance of new rounds.
	RiskSealing RiskKind = "sealing"
	// RiskCommitting concerns acknowledgements.
	RiskCommitting RiskKind = "committing"
	// RiskElecting concerns the start of a publisher, and the takeover by another committee.
	RiskElecting RiskKind = "electing"
	// RiskCommittee is an acting committee that is much smaller than the live members allow.
	RiskCommittee RiskKind = "committee"
)

const reseatCommand = "'colonnade registry committee --reseat'"

// Risk is a margin that is neither safe nor unknown, with what the cooperative can do about it.
type Risk struct {
	Kind    RiskKind    `json:"kind"`
	State   QuorumState `json:"state"`
	Message string      `json:"message"`
	Remedy  string      `json:"remedy"`
}

// IsLost reports whether the step cannot succeed now.
func (r Risk) IsLost() bool { return r.State == QuorumLost }

// MarkElectionUnconfirmed replaces the verdict that no publisher can be elected. A proof holds only the
// first quorum of votes, so a voter that is in none and out of an auditor's reach may still be up.
func (m *Margins) MarkElectionUnconfirmed() {
	m.Quorum.ElectionState = QuorumUnconfirmed
	for index := range m.Risks {
		if risk := &m.Risks[index]; risk.Kind == RiskElecting {
			risk.State = QuorumUnconfirmed
			risk.Remedy = "The network still commits, so the others may be up. Repeat the audit from another link, and start those that are down."
		}
	}
}

func (m Margins) listRisks(isSuspended bool) []Risk {
	quorum := m.Quorum
	voters := fmt.Sprintf("%d of the acting committee's %d voters are up and reachable", quorum.LiveCount, quorum.VoterCount)
	committing := Risk{
		RiskCommitting, quorum.State, fmt.Sprintf("%s, and the publisher needs %d to acknowledge data.", voters, quorum.Quorum),
		m.getVoterRemedy(),
	}
	if quorum.Margin >= 0 && quorum.ColumnCount < round.DataColumnCount {
		committing.Message = fmt.Sprintf("The voters that are up and reachable hold %d columns, and the publisher needs %d to acknowledge data.",
			quorum.ColumnCount, round.DataColumnCount)
	}
	if isSuspended {
		committing = Risk{
			RiskCommitting, QuorumLost, "A configuration update has suspended publishing.",
			"Repeat the interrupted 'colonnade network update', or run it without a change.",
		}
	}
	all := []Risk{committing, {
		RiskElecting, quorum.ElectionState,
		fmt.Sprintf("%s, and %d must agree before a publisher starts or another committee takes over.", voters, quorum.ElectionQuorum),
		m.getVoterRemedy(),
	}, {
		RiskSealing, m.Sealing.State,
		fmt.Sprintf("%d columns have most of their custodians up and reachable, and a round needs %d to be accepted. Members that can still fail: %d.",
			m.Sealing.ColumnCount, round.DataColumnCount, max(0, m.Sealing.Margin)),
		"Start the members that 'colonnade audit' lists as down, and run 'colonnade registry remove' for those that have left.",
	}}
	if quorum.State != QuorumUnknown && quorum.VoterCount > 0 && 3*quorum.VoterCount <= 2*m.Committee.SeatableCount {
		message := fmt.Sprintf("Publishing depends on only %d voters, although %d members could be seated.",
			quorum.VoterCount, m.Committee.SeatableCount)
		all = append(all, Risk{RiskCommittee, QuorumAtRisk, message, m.getVoterRemedy()})
	}
	risks := []Risk{}
	for _, state := range []QuorumState{QuorumLost, QuorumAtRisk} {
		risks = append(risks, slices.DeleteFunc(slices.Clone(all), func(risk Risk) bool { return risk.State != state })...)
	}
	return risks
}

func (m Margins) getVoterRemedy() string {
	switch {
	case m.Quorum.VoterCount == 0:
		return "Run " + reseatCommand + "."
	case m.Quorum.ElectionMargin < 0:
		return fmt.Sprintf("Start %d more of the voters that 'colonnade audit' lists, since a reseat needs their consent. "+
			"If they are gone for good, run 'colonnade network update --replace-committee'.", -m.Quorum.ElectionMargin)
	default:
		return "Run " + reseatCommand + " while the acting committee can still consent."
	}
}
