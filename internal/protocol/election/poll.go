package election

import (
	"maps"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

const (
	// silentVoterTimeout is how long the other voters are awaited if those that replied
	// know of no term or have just restarted. No rule is relaxed when it passes: the wait
	// only helps when more volumes were rolled back than the overlap of the quorums tolerates.
	silentVoterTimeout = 2 * time.Second
	// waiverDelay keeps a launch from offering to give up voters that are only slower than the others. It is shorter than a poll.
	waiverDelay = 3 * time.Second
	// A new committee takes over once it can lose as many voters as the incumbent or, if
	// all of them have started, one in marginRatio.
	marginRatio = 8
)

// poll is one round of TermPoll messages.
type poll struct {
	id        uint64
	startedAt time.Duration
	// sentAt has an entry for each voter that was asked.
	sentAt map[identity.NodeID]time.Duration
	// knownNonces holds the recovery nonces that had arrived when the poll began.
	knownNonces map[identity.NodeID]uint64
	// valid is all without the voters whose nonce is not in knownNonces. They may
	// have lost a grant after the others had replied.
	all, valid replies
	// replyCount was the size of all at the last evaluation, and has been since countedAt.
	replyCount int
	countedAt  time.Duration
	// testsStores is set if the poll may end a working term, which voters that cannot write could not replace.
	testsStores bool
	// isDirectoryBehind is that of Membership at the last tick. It takes a search for each peer, which is too much for each reply.
	isDirectoryBehind bool
	// isRepeatDue is set once all would be enough, so that another poll can succeed.
	isRepeatDue bool
}

func (c *Candidate) startPoll() {
	// The timeout that an earlier quorum started says nothing about the voters that are silent now.
	if c.poll == nil || !c.poll.isRepeatDue {
		c.silentVoterDeadline, c.proofSearch = 0, nil
	}
	_, successor := c.known.listEligible()
	c.poll = &poll{
		id: c.context.AllocateID(), startedAt: c.context.Now, sentAt: map[identity.NodeID]time.Duration{},
		knownNonces: maps.Clone(c.reportedNonces), all: replies{}, valid: replies{}, testsStores: c.phase == phaseLeading && successor != nil,
	}
	c.sendPolls()
}

// sendPolls asks the voters that have not been asked recently, and have not replied or were leased.
func (c *Candidate) sendPolls() {
	c.poll.isDirectoryBehind = c.membership.IsDirectoryBehind()
	message := &wire.TermPoll{PollId: c.poll.id, Known: c.known.describe(), TestsStore: c.poll.testsStores}
	if term := c.claim.getTerm(); !term.IsZero() {
		message.OwnTerm = term.Encode()
	}
	for _, peer := range c.listVoterPeers() {
		answer, hasReplied := c.poll.all[peer.ID]
		sentAt, isSent := c.poll.sentAt[peer.ID]
		if (!hasReplied || answer.isLeased) && (!isSent || c.context.Now-sentAt >= c.getRetryDelay(peer)) {
			c.poll.sentAt[peer.ID] = c.context.Now
			c.context.Send(peer.ID, message)
		}
	}
}

// addReply reports whether the reply differs from the voter's last. A leased voter repeats its own at every retry.
func (p *poll) addReply(peer identity.NodeID, state *wire.VoterState, hasForgotten bool) (isNew bool) {
	previous, hasReplied := p.all[peer]
	p.all[peer] = reply{
		recoveryNonce: state.RecoveryNonce, isLeased: state.IsLeased, isRestarted: state.IsRestarted, isStoreFailing: state.IsStoreFailing,
		mayBeCopied: state.MayBeCopied, hasForgotten: hasForgotten,
		lastVote: voteSummary{position: checkpoint.DecodePosition(state.SignedPosition), voterCount: int(state.VoterCount)},
	}
	if state.RecoveryNonce == 0 || state.RecoveryNonce == p.knownNonces[peer] {
		p.valid[peer] = p.all[peer]
	}
	return !hasReplied || previous != p.all[peer]
}

func (p *poll) removePeer(peer identity.NodeID) {
	delete(p.sentAt, peer)
	delete(p.all, peer)
	delete(p.valid, peer)
}

// needsPoll reports whether this process seeks a term, a new committee for its
// term, or the confirmation that recovering voters need.
func (c *Candidate) needsPoll() bool {
	switch c.phase {
	case phaseWaiting:
		return c.canClaim() && c.context.Now >= c.otherLeaseEndsAt
	case phaseLeading:
		_, successor := c.known.listEligible()
		return successor != nil || !maps.Equal(c.reportedNonces, c.confirmedNonces)
	default:
		return false
	}
}

// evaluatePoll acts on the replies so far.
func (c *Candidate) evaluatePoll() {
	current, voters := c.poll, c.getElectorate()
	if current.replyCount != len(current.all) {
		current.replyCount, current.countedAt = len(current.all), c.context.Now
	}
	committee := c.selectCommittee(current.valid, voters)
	isContinuation := (committee == nil || committee == c.committee) && c.canContinue(current.valid, voters)
	if isContinuation {
		committee = c.committee
	}
	if committee != nil {
		c.confirmNonces()
		c.claimTerm(committee, isContinuation)
		return
	}
	if c.canReadmit(current.valid, voters) {
		if confirmed := c.confirmNonces(); len(confirmed) > 0 {
			c.startReadmission()
			for _, peer := range confirmed {
				c.sendClaim(peer, false)
			}
			c.sendReadmissionRequests()
		}
	}
	if c.canProceed(voters) {
		current.isRepeatDue, c.pendingLaunch = current.isRepeatDue || len(current.all) > len(current.valid), nil
	} else {
		c.offerLaunch(voters)
	}
}

// canProceed reports whether the replies would allow a claim or a readmission if all of them were valid.
func (c *Candidate) canProceed(voters electorate) bool {
	return c.canReadmit(c.poll.all, voters) || c.selectCommittee(c.poll.all, voters) != nil || c.canContinue(c.poll.all, voters)
}

// offerLaunch records a pending launch if its confirmation is all that the poll lacks.
func (c *Candidate) offerLaunch(voters electorate) {
	voters.isLaunchConfirmed = true
	if !c.canProceed(voters) {
		voters.waived = c.listSilentVoters(voters)
		if !c.canProceed(voters) || c.context.Now-c.poll.countedAt < waiverDelay {
			return
		}
	}
	if c.phase == phaseLeading && c.poll.all.countVotes(c.committee, voters).canElect() && c.isAwaitingReadmission() {
		// Absent nodes may know a higher term. Only the launch of an election signs an update, which supersedes that.
		c.setPhase(phaseWaiting)
		return
	}
	c.recordPendingLaunch()
}

// canReadmit reports whether answers let recovering voters grant the running term. As in an election, replies
// without half of the voters intact prove nothing: the voters may have forgotten a later term and committee.
func (c *Candidate) canReadmit(answers replies, voters electorate) bool {
	if c.phase != phaseLeading {
		return false
	}
	votes := answers.countVotes(c.committee, voters)
	return votes.hasAllHistory() && (votes.isHalfIntact() || voters.isLaunchConfirmed) && votes.replyCount >= membership.GetQuorum(votes.voterCount)
}

// hasAllHistory extends votes.hasAllHistory to the registry's committee, because voters
// that lost their disks may have forgotten that it took over.
func (c *Candidate) hasAllHistory(votes tally, answers replies, voters electorate) bool {
	_, successor := c.known.listEligible()
	return votes.hasAllHistory() && (votes.isHalfIntact() || successor == nil || voters.isLaunchConfirmed ||
		answers.countVotes(successor, voters).hasAllHistory())
}

// confirmNonces lets the poll's recovering voters grant, and returns those that could not before.
func (c *Candidate) confirmNonces() (confirmed []identity.NodeID) {
	for id, answer := range c.poll.valid {
		if nonce := answer.recoveryNonce; nonce != 0 && nonce == c.reportedNonces[id] && nonce != c.confirmedNonces[id] {
			c.confirmedNonces[id] = nonce
			confirmed = append(confirmed, id)
		}
	}
	slices.SortFunc(confirmed, identity.NodeID.Compare)
	return confirmed
}

// selectCommittee returns the committee for which answers justify a new claim, or nil.
func (c *Candidate) selectCommittee(answers replies, voters electorate) *knownCommittee {
	incumbents, isComplete := c.known.listIncumbents()
	incumbent, successor := c.known.listEligible()
	if !isComplete || c.phase == phaseLeading && (successor == nil || !c.poll.testsStores || !c.isBetweenSubmissions()) || c.poll.isDirectoryBehind {
		return nil
	}
	for _, committee := range incumbents {
		if !c.hasInformedConsent(committee, answers, voters) {
			return nil
		}
	}
	if successor != nil {
		votes := answers.countVotes(successor, voters)
		isReady := incumbent == nil || c.isSuccessorReady(votes, incumbent, answers, voters)
		if votes.canElect() && isReady && (len(incumbents) > 0 || c.canStartWithoutIncumbent(votes, voters)) {
			return successor
		}
	}
	if incumbent != nil && c.phase != phaseLeading && answers.countVotes(incumbent, voters).canElect() {
		return incumbent
	}
	return nil
}

// isSuccessorReady reports whether a new committee with these votes should take over from incumbent now. A member that
// has never voted looks like a wiped one. So a term of incumbent readmits the new voters first, if it can. Otherwise
// a failover right after the claim would find their committee acting, and need the reply of every one of them.
func (c *Candidate) isSuccessorReady(votes tally, incumbent *knownCommittee, answers replies, voters electorate) bool {
	outgoing := answers.countVotes(incumbent, voters)
	canReadmit := !voters.isLaunchConfirmed && outgoing.canElect() && outgoing.isHalfIntact()
	return votes.canReplace(outgoing) && (!canReadmit || votes.intactCount >= membership.GetElectionQuorum(votes.voterCount))
}

// hasInformedConsent reports whether an incumbent consents to a new term, and no silent node can know more.
func (c *Candidate) hasInformedConsent(incumbent *knownCommittee, answers replies, voters electorate) bool {
	votes := answers.countVotes(incumbent, voters)
	isInformed := c.hasAllHistory(votes, answers, voters)
	if isInformed && !votes.isHalfIntact() && !voters.isLaunchConfirmed {
		// The registry may be restored too, and the few intact voters may have missed a later committee.
		// Without a round, a new network looks like a wiped one whose updates are lost.
		isInformed = !c.known.isActive(incumbent) && c.known.getParent() != nil && c.known.newestHeader != nil
	}
	if !c.known.hasActed(incumbent) {
		isInformed = isInformed || voters.isLaunchConfirmed
	}
	return votes.hasConsent() && isInformed && (!votes.dependsOnDisks() || c.hasSoughtEvidence(votes))
}

// canStartWithoutIncumbent reports whether a committee with these votes may continue from a round of
// term 0. Voters that have no vote yet cannot be told from those that have lost theirs, or whose
// committee followed another, so only the operator knows that no later term exists.
func (c *Candidate) canStartWithoutIncumbent(votes tally, voters electorate) bool {
	return voters.isLaunchConfirmed && c.hasAwaitedSilentVoters(votes)
}

// hasSoughtEvidence reports whether the silent voters and other nodes have had the time to expose a rollback.
func (c *Candidate) hasSoughtEvidence(votes tally) bool {
	hasAwaited := votes.silentCount == 0 || c.hasAwaitedSilentVoters(votes)
	return (votes.restartedCount == 0 || c.hasSearchedProofs()) && hasAwaited
}

// hasAwaitedSilentVoters starts silentVoterTimeout, and reports whether it has passed or is needless.
func (c *Candidate) hasAwaitedSilentVoters(votes tally) bool {
	if c.silentVoterDeadline == 0 {
		c.silentVoterDeadline = c.context.Now + silentVoterTimeout
	}
	return votes.replyCount == votes.voterCount || c.context.Now >= c.silentVoterDeadline
}
