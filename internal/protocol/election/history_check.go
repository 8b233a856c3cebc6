package election

import (
	"maps"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
)

// historyCheck precedes each vote until a recovery is confirmed, and the first in another committee. The voter's own last vote
// then fails to cover the commits of the quorums that it shares, so it relies on the signed reports of other voters.
// It lasts for one term, and counts only the reports of voters that have granted that term.
type historyCheck struct {
	term round.Term
	// nonce was drawn after the recovery, so no report can be older than that.
	nonce   uint64
	reports map[identity.NodeID]*voteReport
	// supplied holds the verified committees of the last wire.ActingCommittees.
	supplied []*membership.Committee
	// lacksCommittee is set if the last evaluation needed a committee that this node does not have.
	lacksCommittee bool
	// proposal is the last that has arrived. It is checked again whenever reports arrive.
	proposal *wire.CheckpointProposal
	// isRepeatDue is set if reports have arrived while the proposal was checked.
	isRepeatDue bool
	startedAt   time.Duration
	// nextRequestAt is the earliest time of the next request, and requestDelay the pause before it.
	nextRequestAt, requestDelay time.Duration
}

// reportJob verifies a wire.VoteReport.
type reportJob struct {
	config  *core.Config
	message *wire.VoteReport
	report  *voteReport
	signers []identity.NodeID
}

func (*reportJob) GetQueue() core.Queue { return core.QueueRead }

func (j *reportJob) CountSignatures() int {
	return len(j.message.Signatures) / wire.ReportSignatureBytes
}

func (j *reportJob) Run(core.Resources) {
	if report, err := verifyReport(j.config, j.message); err == nil {
		j.report, j.signers = report, listReportSigners(getReportDigest(j.config.NetworkID, j.message), j.message.Signatures)
	}
}

// updateHistoryCheck starts, continues or ends the check for a proposal of the granted term.
func (v *Voter) updateHistoryCheck(proposal *wire.CheckpointProposal) {
	term := v.durable.getClaim().getTerm()
	own := checkpoint.SelectNewest(v.context.Proof.GetCheckpoint(), v.promised.signed)
	if !v.promised.isUnconfirmed() && own.GetPosition().Term.Committee == term.Committee {
		v.history = nil
		return
	}
	if v.history == nil || v.history.term != term {
		startedAt := v.context.Now
		if v.history != nil { // A stalled check ends each term before it would be reported.
			startedAt = v.history.startedAt
		}
		v.history = &historyCheck{term: term, nonce: v.context.Random.Uint64(), reports: map[identity.NodeID]*voteReport{}, startedAt: startedAt}
	}
	v.history.proposal = proposal
}

// requestReports repeats the request with a growing pause, because each one involves all voters. A repetition
// also refuses proposed, since another voter may have a vote that only a newer proof or a new election can settle.
func (v *Voter) requestReports(publisher identity.NodeID, proposed *checkpoint.Checkpoint) {
	check, config := v.history, v.context.Config
	if v.context.Now < check.nextRequestAt || v.context.Peers.Get(publisher) == nil {
		return
	}
	if check.requestDelay > 0 {
		v.sendRefusal(publisher, proposed)
		v.requestProofInTurn(publisher)
	}
	check.requestDelay = min(max(2*check.requestDelay, 2*getRetryPeriod(config)), config.GetVerdictTimeout())
	check.nextRequestAt = v.context.Now + check.requestDelay
	v.context.After(check.requestDelay, func() { // The publisher repeats no proposal that the others have committed.
		if v.history == check {
			v.repeatHistoryCheck()
		}
	})
	v.context.Send(publisher, &wire.VoteReportRequest{Nonces: []uint64{check.nonce}, NeedsCommittees: check.lacksCommittee})
}

// isAwaitingReports reports whether a historyCheck is open for a term of peer.
func (v *Voter) isAwaitingReports(peer identity.NodeID) bool {
	return v.history != nil && identity.NodeID(v.history.term.Publisher) == peer
}

func (v *Voter) handleReport(peer identity.NodeID, message *wire.VoteReport) {
	if !v.isAwaitingReports(peer) || !slices.Contains(message.Nonces, v.history.nonce) {
		return
	}
	check, job := v.history, &reportJob{config: v.context.Config, message: message}
	v.context.StartJob(job, func() {
		for _, signer := range job.signers {
			if job.report.getTerm() == check.term && (check.reports[signer] != nil || len(check.reports) < wire.MaxReportSignerCount) {
				check.reports[signer] = job.report
			}
		}
		v.repeatHistoryCheck()
	})
}

func (v *Voter) handleCommittees(peer identity.NodeID, message *wire.ActingCommittees) {
	if !v.isAwaitingReports(peer) {
		return
	}
	// A signed term names every other committee by its hash.
	v.history.supplied = nil
	for _, encoded := range message.Committees {
		committee, err := membership.DecodeCommittee(encoded)
		if err == nil && (!committee.IsFirst() || committee.Verify(v.context.Config.NetworkID, v.context.Config.Network.GetRegistryKey(0)) == nil) {
			v.history.supplied = append(v.history.supplied, committee)
		}
	}
}

func (v *Voter) repeatHistoryCheck() {
	if check := v.history; check != nil {
		if check.isRepeatDue = v.isChecking; !v.isChecking && check.term == v.durable.getClaim().getTerm() {
			v.handleProposal(identity.NodeID(check.term.Publisher), check.proposal)
		}
	}
}

// listHistoryProblems describes a check that has lasted much longer than its few round trips.
func (v *Voter) listHistoryProblems() []health.Problem {
	if v.history == nil || v.history.term != v.durable.getClaim().getTerm() || v.context.Now-v.history.startedAt < 2*v.context.Config.GetVerdictTimeout() {
		return nil
	}
	return []health.Problem{health.AwaitingVoteReports.NewProblem("This node does not vote yet, because its disk or its committee is new, " +
		"and too few other voters have reported their last votes.")}
}

// isSettled reports whether proposed keeps reported, which may be nil, without a comparison of the two.
func (v *Voter) isSettled(proposed, reported *checkpoint.Checkpoint) bool {
	return !reported.IsNewerThan(v.context.Proof.GetCheckpoint()) || reported.Hash == proposed.Hash
}

// listFollowedReports returns the reported checkpoints that are not settled, and that proposed keeps if it descends from their rounds.
func (v *Voter) listFollowedReports(publisher identity.NodeID, proposed *checkpoint.Checkpoint) map[round.Hash]round.ID {
	if v.history == nil {
		return nil
	}
	followed := map[round.Hash]round.ID{}
	for _, id := range v.history.listSigners() {
		reported := v.history.reports[id].newest
		if v.isSettled(proposed, reported) {
			continue
		}
		if _, isFollowed := followed[reported.Hash]; !isFollowed && proposed.CanFollow(v.context.Config.Parameters, reported.Contents) &&
			(proposed.Tokens == reported.Tokens || v.allowsVote(publisher, proposed, &reported.Contents)) {
			followed[reported.Hash] = reported.Round
		}
	}
	return followed
}

func (c *historyCheck) listSigners() []identity.NodeID {
	return slices.SortedFunc(maps.Keys(c.reports), identity.NodeID.Compare)
}

// evaluateHistory reports whether this node may vote for proposed, which keeps the checkpoints in followed, and
// whether that vote confirms its recovery.
//
// The publisher key may hold lost votes of this node that are in no proof yet. So in its own committee, the node
// only joins half of the voters in their vote. Once that is for a checkpoint with its nonce, they refuse every older one.
func (v *Voter) evaluateHistory(proposed *checkpoint.Checkpoint, followed map[round.Hash]round.ID) (canVote, confirmsRecovery bool) {
	history := v.summarizeReports(proposed, followed)
	committees, isComplete := v.listRequiredCommittees(history)
	voters := electorate{directory: v.context.Directory, registry: v.membership.GetRegistry()}
	canVote = isComplete && !slices.ContainsFunc(committees, func(committee *membership.Committee) bool {
		counted := history.kept
		if committee == v.committee {
			counted = history.joined
		}
		return !counted.countVotes(&knownCommittee{Committee: committee}, voters).hasAllHistory() && !history.isUnstarted(committee, voters)
	})
	return canVote, proposed.Recoveries.HasNonce(v.promised.UnconfirmedNonce) || history.isUnstarted(v.committee, voters)
}

// reportedHistory is what this node and the reports show about the time since the last base or launch.
type reportedHistory struct {
	// kept holds the voters whose checkpoint the proposal keeps. An unconfirmed one counts as recovering.
	kept replies
	// joined is kept without the confirmed voters whose checkpoint is not the proposal itself.
	joined replies
	// lastTerm is that of the newest proof or confirmed vote, or zero.
	lastTerm round.Term
	// startedTerms have a proof or a header, and grantedTerms a grant that is not below lastTerm.
	startedTerms, grantedTerms []round.Term
}

func (v *Voter) summarizeReports(proposed *checkpoint.Checkpoint, followed map[round.Hash]round.ID) reportedHistory {
	history, newest := reportedHistory{kept: replies{}, joined: replies{}}, v.context.Proof.GetCheckpoint()
	history.startedTerms = []round.Term{newest.GetPosition().Term, getHeaderTerm(v.context.NewestHeader)}
	if !v.promised.isUnconfirmed() {
		newest = checkpoint.SelectNewest(newest, v.promised.signed)
	}
	for id, report := range v.history.reports {
		history.startedTerms = append(history.startedTerms, getHeaderTerm(report.newestHeader), getHeaderTerm(report.committeeHeader))
		if !v.isSettled(proposed, report.newest) {
			if _, isFollowed := followed[report.newest.Hash]; !isFollowed {
				continue
			}
		}
		history.kept[id] = reply{recoveryNonce: uint64(countIf(report.isUnconfirmed))}
		if report.isUnconfirmed || report.newest != nil && report.newest.Hash == proposed.Hash {
			history.joined[id] = history.kept[id]
		}
		if history.grantedTerms = append(history.grantedTerms, report.grantedTerms...); !report.isUnconfirmed {
			newest = checkpoint.SelectNewest(newest, report.newest)
		}
	}
	if term := newest.GetPosition().Term; isSinceRecovery(v.context.Config, term) {
		history.lastTerm = term
	}
	history.startedTerms = slices.DeleteFunc(history.startedTerms, func(term round.Term) bool { return !isSinceRecovery(v.context.Config, term) })
	history.grantedTerms = slices.DeleteFunc(history.grantedTerms, func(term round.Term) bool {
		return !isSinceRecovery(v.context.Config, term) || term.Compare(history.lastTerm) < 0
	})
	return history
}

func getHeaderTerm(header *round.Header) round.Term {
	if header == nil {
		return round.Term{}
	}
	return header.Term
}

// isUnstarted reports whether a quorum of committee shows no round. None of the voters of a new committee, or after
// a launch, may have a confirmed vote.
func (h reportedHistory) isUnstarted(committee *membership.Committee, voters electorate) bool {
	voters.isLaunchConfirmed = true
	votes := h.kept.countVotes(&knownCommittee{Committee: committee}, voters)
	return !h.mayHaveStarted(committee) && (votes.replyCount >= membership.GetQuorum(votes.voterCount) || votes.hasConsent())
}

// mayHaveStarted reports whether committee may have committed a round. Its terms below lastTerm count too, because the
// publisher key can raise lastTerm with the vote of one stale voter. From lastTerm on, a header of any committee
// but the last proves nothing else, because the publisher key can sign one that hides a genuine header.
func (h reportedHistory) mayHaveStarted(committee *membership.Committee) bool {
	return slices.ContainsFunc(h.startedTerms, func(term round.Term) bool {
		return term.Committee == committee.Hash || term.Committee != h.lastTerm.Committee && term.Compare(h.lastTerm) >= 0
	})
}

// listRequiredCommittees returns those that may have committed since history.lastTerm, without this node's own if its vote
// covers that. isComplete is false while one of them is unknown.
func (v *Voter) listRequiredCommittees(history reportedHistory) (committees []*membership.Committee, isComplete bool) {
	if history.lastTerm.IsZero() && len(history.startedTerms) > 0 {
		return nil, false // Only a proof shows which committee has acted.
	}
	known, isComplete := v.listKnownCommittees(), true
	addCommittee := func(isRequired func(*membership.Committee) bool) {
		if index := slices.IndexFunc(known, isRequired); index < 0 {
			isComplete = false
		} else if !slices.Contains(committees, known[index]) && (known[index] != v.committee || v.promised.isUnconfirmed()) {
			committees = append(committees, known[index])
		}
	}
	for _, term := range append(history.grantedTerms, v.history.term, history.lastTerm) {
		if !term.IsZero() {
			addCommittee(func(committee *membership.Committee) bool { return committee.Hash == term.Committee })
		}
	}
	if history.lastTerm.IsZero() && v.context.NewestHeader == nil && v.context.Config.Network.Base.Version == 0 {
		addCommittee((*membership.Committee).IsFirst) // Only that one may start a chain.
	}
	v.history.lacksCommittee = !isComplete
	return committees, isComplete
}

// listKnownCommittees starts with the committee of the granted term.
func (v *Voter) listKnownCommittees() []*membership.Committee {
	known := append([]*membership.Committee{v.committee, v.membership.GetRegistry().GetFirstCommittee()}, v.history.supplied...)
	if proof := v.context.Proof; proof != nil {
		known = append(known, proof.Committee)
	}
	for _, granted := range v.durable.Grants[:len(v.durable.Grants)-1] {
		committee, _ := membership.DecodeCommittee(granted.Committee) // It was verified before the grant.
		known = append(known, committee)
	}
	return slices.DeleteFunc(known, func(committee *membership.Committee) bool { return committee == nil })
}
