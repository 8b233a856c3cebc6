package certification

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
)

// Voters also refuse while they download headers or the token log. So the timeout for a refused
// proposal doubles with each term that it has ended, up to maxRefusalDoublings times.
const maxRefusalDoublings = 3

// refusalHistory describes the terms that have ended with a refused proposal since this publisher's last commit.
type refusalHistory struct {
	termCount int
	// number is the round of the last such proposal, and voters holds those that refused it.
	number round.Number
	voters []identity.NodeID
	// hasRestartedVoter is set if a voter that has not voted since its start has refused the open proposal.
	hasRestartedVoter bool
}

func (p *Proposer) addRefusal(peer identity.NodeID, refusal *wire.CheckpointRefusal) {
	if current := p.proposal; p.Committee.HasSeat(peer) && !current.hasAnswered[peer] {
		current.hasAnswered[peer], current.answeredAt = true, p.context.Now
		p.refusals.hasRestartedVoter = p.refusals.hasRestartedVoter || refusal.IsRestarted
	}
}

// isRefused reports whether the open proposal has gained no vote for its timeout, although the voters that
// have answered it could elect a publisher. Without them, a new term would only end the certificates too.
func (p *Proposer) isRefused() bool {
	current, timeout := p.proposal, 2*p.context.Config.GetVerdictTimeout()
	if p.context.Now-current.answeredAt < timeout<<min(p.refusals.termCount, maxRefusalDoublings) {
		return false
	}
	answered := p.Committee.GetQuorumStatus(p.context.Directory, func(record *membership.Record) bool {
		return current.hasAnswered[record.NodeID] && p.context.Peers.Get(record.NodeID) != nil
	})
	// An election does not count on one restarted voter. If it then needs a launch, a refusal that ends by itself is awaited for longest.
	needsLaunch := p.refusals.hasRestartedVoter && answered.LiveCount < answered.VoterCount &&
		!membership.IntersectsEveryQuorum(answered.LiveCount-1, answered.VoterCount)
	return answered.ElectionMargin >= 0 && (!needsLaunch || p.context.Now-current.answeredAt >= timeout<<maxRefusalDoublings)
}

// endRefusedTerm lets an election replace the proposal. No other may follow it in this term, because its voters keep its decisions.
func (p *Proposer) endRefusedTerm() {
	current := p.proposal
	p.refusals = refusalHistory{
		termCount: p.refusals.termCount + 1, number: current.Checkpoint.Round.Number,
		voters: slices.DeleteFunc(p.Committee.ListVoters(p.context.Directory), func(id identity.NodeID) bool {
			return current.hasVoted[id] || !current.hasAnswered[id]
		}),
	}
	p.candidate.EndRefusedTerm()
}

// listRefusalProblems describes a refusal that has outlasted a new election, while this publisher holds a term.
func (p *Proposer) listRefusalProblems() []health.Problem {
	if p.refusals.termCount < 2 || p.proposal == nil {
		return nil
	}
	return []health.Problem{health.NewStall(p.refusals.voters, "voters have refused the checkpoint in %d terms, last that of round %d",
		p.refusals.termCount, p.refusals.number,
	).WithRemedy("Start the members that are down. If all are up, another holder of the publisher key may have left conflicting votes: " +
		"run 'colonnade network update --rotate-publisher-key'.")}
}
