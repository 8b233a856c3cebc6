package election

import (
	"cmp"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
)

// State is a publisher's part in the election.
type State string

// The states of a publisher.
const (
	// StateActive means that the publisher holds the current term.
	StateActive State = "active"
	// StateStandby means that another publisher is alive.
	StateStandby State = "standby"
	// StateElecting means that the publisher seeks a term.
	StateElecting State = "electing"
)

const lostVotersRemedy = "Start the members that are down. If they are gone for good, name them in 'colonnade network update --replace-committee'."

// Status describes a candidate.
type Status struct {
	State State `json:"state"`
	// Term is the highest term that the publisher knows.
	Term round.Term `json:"term"`
	// Committee counts the connected voters of the current committee.
	Committee membership.QuorumStatus `json:"committee"`
	// PendingLaunch is nil unless the publisher waits for LaunchConfirmed.
	PendingLaunch *PendingLaunch `json:"pending_launch,omitempty"`
}

// GetStatus returns the current status.
func (c *Candidate) GetStatus() Status {
	status := Status{State: StateElecting, Term: c.known.highestTerm, PendingLaunch: c.getPendingLaunch()}
	committee, successor := c.known.listEligible()
	if committee == nil || len(committee.ListVoters(c.context.Directory)) == 0 {
		committee = cmp.Or(successor, committee)
	}
	if c.phase != phaseWaiting {
		committee = c.committee
	}
	if committee == nil {
		return status
	}
	status.Committee = c.getQuorumStatus(committee)
	isLeased := false
	if c.poll != nil {
		votes := c.poll.all.countVotes(committee, c.getElectorate())
		isLeased = votes.replyCount-votes.supportCount > max(0, votes.voterCount-status.Committee.ElectionQuorum)
	}
	if c.phase == phaseLeading {
		status.State = StateActive
	} else if isLeased || c.context.Now < c.otherLeaseEndsAt {
		status.State = StateStandby
	}
	return status
}

// ListProblems implements health.Reporter.
func (c *Candidate) ListProblems() []health.Problem {
	status := c.GetStatus()
	quorum := status.Committee
	if status.State == StateStandby || !c.canClaim() || c.context.Now-max(c.termChangedAt, c.otherLeaseEndsAt) < c.context.Config.GetVerdictTimeout() {
		return nil
	}
	var problem health.Problem
	_, isCommitteeKnown := c.known.listIncumbents()
	awaitsRecovery := len(c.listUnrecoveredVoters()) > 0 && (c.phase == phaseClaiming || c.phase == phaseLeading && c.isAwaitingReadmission())
	awaitsHandover := c.phase == phaseClaiming && (c.isElected() || awaitsRecovery && len(c.listOutgoingCommittees()) > 0)
	switch {
	case status.PendingLaunch != nil && len(status.PendingLaunch.SilentHolders) > 0:
		return nil // Package certification reports that wait.
	case status.PendingLaunch != nil && status.PendingLaunch.NewestRound == 0:
		problem = health.TooFewMembers.NewProblem("The publisher signs nothing, because it knows no round, and only the operator may start a chain.").
			WithRemedy("Start all members that have ever run, and run 'colonnade network launch'.")
	case status.PendingLaunch != nil && len(status.PendingLaunch.SilentVoters) > 0:
		silent := status.PendingLaunch.SilentVoters
		problem = health.TooFewMembers.NewProblem("No submission is acknowledged, because too many voters have restarted or have new or restored disks, "+
			"and %d that may know newer rounds have not answered, such as %s.", len(silent), silent[0]).
			WithRemedy("Start those members. If you cannot, 'colonnade network launch' gives up what only they know.")
	case status.PendingLaunch != nil:
		problem = health.TooFewMembers.NewProblem("The publisher signs nothing, because most voters have new or restored disks, so other members may know newer rounds.").
			WithRemedy("Start all members, and run 'colonnade network launch' with the newest registry.")
	case quorum.Quorum == 0:
		problem = health.TooFewMembers.NewProblem("The publisher signs nothing, because it knows no committee.").
			WithRemedy("Send the registry with 'colonnade registry send'. One of more than %d members needs 'colonnade registry committee --reseat'.", membership.MaxCommitteeSize)
	case status.State == StateElecting && quorum.ElectionMargin >= 0 && c.known.lacksCheckpointHeader():
		problem = health.TooFewMembers.NewProblem("The publisher signs nothing, because no connected node can read the header of round %d, "+
			"which may be acknowledged.", c.known.getCheckpoint().Round.Number).
			WithRemedy("Start a node that has the round, or repair a disk that has its log. " +
				"If every copy is gone for good, run 'colonnade network update --replace-committee'.")
	case awaitsHandover && !c.hasOutgoingReports():
		problem = health.TooFewMembers.NewProblem("The publisher signs nothing, because too few voters of the outgoing committee have supplied their registry and configuration.").
			WithRemedy("Repeat any interrupted 'colonnade network update'. " + lostVotersRemedy)
	case awaitsHandover:
		problem = health.TooFewMembers.NewProblem("The publisher signs nothing, because too few voters of the new committee have stored registry version %d and the reservations.",
			c.handover.required.registry.Version).WithRemedy("Check the disks and the status of those voters.")
	case awaitsRecovery:
		problem = health.TooFewMembers.NewProblem("No submission is acknowledged, because %d voters with new or restored disks have not regained "+
			"the registry and the reservations of the others.", len(c.listUnrecoveredVoters())).
			WithRemedy("Repeat any interrupted 'colonnade network update', and check the disks and the status of the voters.")
	case status.State == StateElecting && c.lacksFirstCommittee() && c.known.getParent() != nil:
		problem = health.TooFewMembers.NewProblem("The publisher signs nothing, because too few members of the committee " +
			"that the last replacement seated are connected, and they may know newer rounds.").WithRemedy(lostVotersRemedy)
	case status.State == StateElecting && c.lacksFirstCommittee() && c.known.findFirstCommittee() == nil:
		problem = health.TooFewMembers.NewProblem("The publisher signs nothing, because it knows no round, " +
			"and the registry does not name the network's first committee, which alone may start a chain.").
			WithRemedy("Start any member that has a round. If none has one, use 'colonnade network update --replace-committee'.")
	case status.State == StateElecting && c.lacksFirstCommittee():
		problem = health.TooFewMembers.NewProblem("The publisher signs nothing, because it knows no round, " +
			"and too few members of the network's first committee are connected to start a chain.").
			WithRemedy("Start the members that were registered first, or any that has a round. " +
				"If those are gone for good, use 'colonnade network update --replace-committee'.")
	case status.State == StateElecting && !isCommitteeKnown && quorum.ElectionMargin >= 0:
		problem = health.TooFewMembers.NewProblem("The publisher signs nothing, because no connected member knows the committee of the newest round.").
			WithRemedy(lostVotersRemedy)
	case status.State == StateElecting && quorum.ElectionMargin < 0:
		problem = health.TooFewMembers.NewProblem(
			"The publisher signs nothing, because %d of the committee's %d members are connected and an election needs %d.",
			quorum.LiveCount, quorum.VoterCount, quorum.ElectionQuorum)
	case quorum.Margin < 0:
		problem = health.TooFewMembers.NewProblem("No submission is acknowledged, because %d of the committee's %d members are connected and a quorum is %d.",
			quorum.LiveCount, quorum.VoterCount, quorum.Quorum)
	case status.State == StateElecting:
		problem = health.TooFewMembers.NewProblem("The publisher signs nothing, because too few members of the last committee have answered from an intact, writable disk.").
			WithRemedy(lostVotersRemedy)
	case c.isAwaitingReadmission():
		problem = health.TooFewMembers.NewProblem("No submission is acknowledged, because members with new, restored or moved disks vote only once half of the committee has answered from an intact disk.").
			WithRemedy(lostVotersRemedy)
	case quorum.ColumnCount < round.DataColumnCount:
		problem = health.TooFewMembers.NewProblem("No submission is acknowledged, because the connected committee members custody %d columns and a certificate needs %d.",
			quorum.ColumnCount, round.DataColumnCount).WithRemedy("Start or register a full-custody node, or more members.")
	default:
		return c.listSuccessorProblems()
	}
	return []health.Problem{problem}
}

// listSuccessorProblems describes a new committee whose voters the running term cannot readmit.
func (c *Candidate) listSuccessorProblems() []health.Problem {
	_, successor := c.known.listEligible()
	if successor == nil || c.context.Now-c.successorSeenAt < 3*c.context.Config.GetVerdictTimeout() ||
		!slices.ContainsFunc(c.listUnrecoveredVoters(), successor.HasSeat) {
		return nil
	}
	reason := "too few voters of the outgoing committee have supplied their registry and configuration"
	if c.hasReadmissionReports() {
		reason = "some voters of the new committee have not stored the registry and the reservations"
	}
	return []health.Problem{health.QuorumAtRisk.NewProblem("The registry's committee has not taken over, and %s.", reason).
		WithRemedy("Repeat any interrupted 'colonnade network update', and check the disks and the status of the voters.")}
}

func (c *Candidate) lacksFirstCommittee() bool {
	first := c.known.findFirstCommittee()
	return c.known.needsFirstCommittee() && (first == nil || c.getQuorumStatus(first).ElectionMargin < 0)
}

// isAwaitingReadmission reports whether the term's quorum needs voters that are recovering.
func (c *Candidate) isAwaitingReadmission() bool {
	return c.committee.GetQuorumStatus(c.context.Directory, func(record *membership.Record) bool {
		return c.context.Peers.Get(record.NodeID) != nil && c.reportedNonces[record.NodeID] == 0
	}).Margin < 0
}

// ListProblems implements health.Reporter. A readmission normally takes less than one lease.
func (v *Voter) ListProblems() []health.Problem {
	context := v.context
	hasSeat := v.hasSeat || context.Proof != nil && context.Proof.Committee.HasSeat(context.Config.NodeID)
	if v.recoveryNonce == 0 || !hasSeat || v.polledAt == 0 || context.Now-v.polledAt < 3*context.Config.GetVerdictTimeout() {
		return v.listHistoryProblems()
	}
	return []health.Problem{health.QuorumAtRisk.NewProblem("This node does not vote, because its disk is new, restored or moved, and no publisher has readmitted it.").
		WithRemedy("Keep this node running and tell the cooperative. The publisher's status names what it awaits.")}
}
