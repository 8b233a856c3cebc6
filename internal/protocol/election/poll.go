package election

import (
	"maps"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

const (
	// silentVoterTimeout is how long the other voters are awaited if those that replied
	// know of no term or have just restarted. Safety rests on the overlap of the quorums:
	// the wait only helps when more disks were lost or rolled back than that tolerates.
	silentVoterTimeout = 2 * time.Second
	// A new committee takes over once it can lose one voter in marginRatio, or as
	// many as the incumbent. Members that never started thus cannot stop a network.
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
	// isRepeatDue is set once all would be enough, so that another poll can succeed.
	isRepeatDue bool
}

func (c *Candidate) startPoll() {
	// The timeout that an earlier quorum started says nothing about the voters that are silent now.
	if c.poll == nil || !c.poll.isRepeatDue {
		c.silentVoterDeadline = 0
	}
	c.poll = &poll{
		id: c.context.AllocateID(), startedAt: c.context.Now, sentAt: map[identity.NodeID]time.Duration{},
		knownNonces: maps.Clone(c.reportedNonces), all: replies{}, valid: replies{},
	}
	c.sendPolls()
}

// sendPolls asks the voters that have not been asked recently, and have not replied or were leased.
func (c *Candidate) sendPolls() {
	message := &wire.TermPoll{PollId: c.poll.id, Known: c.known.describe()}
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

func (p *poll) addReply(peer identity.NodeID, state *wire.VoterState) {
	p.all[peer] = reply{recoveryNonce: state.RecoveryNonce, isLeased: state.IsLeased, isRestarted: state.IsRestarted}
	if state.RecoveryNonce == 0 || state.RecoveryNonce == p.knownNonces[peer] {
		p.valid[peer] = p.all[peer]
	}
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
	current, directory := c.poll, c.context.Directory
	if committee := c.selectCommittee(current.valid); committee != nil {
		c.confirmNonces()
		c.claimTerm(committee)
		return
	}
	isLeading := c.phase == phaseLeading
	if isLeading && current.valid.countVotes(c.committee, directory).hasAllHistory() {
		for _, peer := range c.confirmNonces() {
			c.sendClaim(peer, false)
		}
	}
	if len(current.all) > len(current.valid) && (c.selectCommittee(current.all) != nil || isLeading && current.all.countVotes(c.committee, directory).hasAllHistory()) {
		current.isRepeatDue = true
	}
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
func (c *Candidate) selectCommittee(answers replies) *knownCommittee {
	directory := c.context.Directory
	incumbents, isComplete := c.known.listIncumbents()
	incumbent, successor := c.known.listEligible()
	if !isComplete || c.phase == phaseLeading && (successor == nil || !c.isBetweenSubmissions()) || c.membership.IsDirectoryBehind() {
		return nil
	}
	for _, committee := range incumbents {
		votes := answers.countVotes(committee, directory)
		if !votes.hasConsent() || !votes.hasAllHistory() && c.known.hasActed(committee) ||
			votes.dependsOnDisks() && !c.hasAwaitedSilentVoters(votes) {
			return nil
		}
	}
	if successor != nil {
		votes := answers.countVotes(successor, directory)
		isReady := incumbent == nil || votes.getMargin() >= min(votes.voterCount/marginRatio, answers.countVotes(incumbent, directory).getMargin())
		if votes.canElect() && isReady && (len(incumbents) > 0 || c.hasAwaitedSilentVoters(votes)) {
			return successor
		}
	}
	if incumbent != nil && c.phase != phaseLeading && answers.countVotes(incumbent, directory).canElect() {
		return incumbent
	}
	return nil
}

// hasAwaitedSilentVoters starts silentVoterTimeout, and reports whether it has passed or is needless.
func (c *Candidate) hasAwaitedSilentVoters(votes tally) bool {
	if c.silentVoterDeadline == 0 {
		c.silentVoterDeadline = c.context.Now + silentVoterTimeout
	}
	return votes.replyCount == votes.voterCount || c.context.Now >= c.silentVoterDeadline
}
