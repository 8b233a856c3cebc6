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
)

// maxChangeDelayIntervals bounds how long unfinished submissions delay a change of committee.
// Commits that lag behind the releases can delay it for as long again.
const maxChangeDelayIntervals = 64

// TermWon is the notice that this publisher is elected. The term starts once its first
// checkpoint is committed: see Candidate.StartTerm.
type TermWon struct {
	core.EventMarker
	// Term, Parent and Committee are those of core.TermStarted.
	Term      round.Term
	Parent    *round.Header
	Committee *membership.Committee
	// Checkpoint keeps the decisions of the newest that the grants reported, or is nil if the network has none.
	Checkpoint *checkpoint.Checkpoint
	// WasVoteIntact is false for the voters that were recovering during the election, or during an earlier one
	// with no round since a base. They may have lost any stored state. It is true for the others that have granted
	// the term. It lacks the silent ones, unless such an earlier election may have counted on them: then they are true.
	WasVoteIntact map[identity.NodeID]bool
}

// TermLost is the notice that the term of the last TermWon is over, started or not.
type TermLost struct{ core.EventMarker }

// termState is the state of a candidate's last claim. It is zero before the first.
type termState struct {
	claim     claim
	committee *knownCommittee
	// endedTerm was Candidate.wonTerm at the claim.
	endedTerm round.Term
	// isContinuation is set if canContinue justified the claim, and isEndedByUpdate once an update has ended its term.
	isContinuation, isEndedByUpdate bool
	// grants holds the connected voters that have granted the claim.
	grants      replies
	claimSentAt map[identity.NodeID]time.Duration
	// replyRequestedAt holds the time of the first claim that asked for a reply after a voter's last message.
	replyRequestedAt map[identity.NodeID]time.Duration
	// renewedAt holds the time at which the last claim was sent that a voter has renewed its lease for.
	renewedAt map[identity.NodeID]time.Duration
	// isCommitteeSent holds the voters whose last claim included the committee.
	isCommitteeSent map[identity.NodeID]bool
	// incumbents are the committees that could certify rounds before the claim.
	incumbents  []*knownCommittee
	handover    handover
	readmission readmission
	// isReadmitting is set once claims may end the recovery of voters.
	isReadmitting bool
	// isWorking is set while the heartbeats renew the lease. A publisher that lacks a
	// quorum, is stalled or has stopped releasing keeps its term, but lets a standby take over.
	isWorking bool
	// isStarted is set once core.TermStarted is raised.
	isStarted bool
	// progressAt is the time of the claim, of the last release or deliberate delay of one, or of RecordProgress.
	progressAt   time.Duration
	lastReleased *round.Header
	// committedRound is the round of the last checkpoint, which was committed at committedAt.
	committedRound round.Number
	committedAt    time.Duration
	// nextRecoveryRevisionAt is the earliest time at which a new recovery nonce causes a revision.
	nextRecoveryRevisionAt time.Duration
}

// claimTerm ends any current term and asks for a higher one.
func (c *Candidate) claimTerm(committee *knownCommittee, isContinuation bool) {
	config, now := c.context.Config, c.context.Now
	term := round.Term{
		Configuration: config.GetConfigurationVersion(), Counter: 1, Nonce: config.NewTermNonce(c.context.Random.Uint64()),
		Committee: committee.Hash, Publisher: round.Hash(config.NodeID),
	}
	if highest := c.known.highestTerm; highest.Configuration == term.Configuration {
		term.Counter = highest.Counter + 1
	}
	c.setPhase(phaseClaiming)
	c.termState = termState{
		claim: signClaim(config, term), committee: committee, endedTerm: c.wonTerm, isContinuation: isContinuation, grants: replies{}, isWorking: true,
		claimSentAt: map[identity.NodeID]time.Duration{}, isCommitteeSent: map[identity.NodeID]bool{}, renewedAt: map[identity.NodeID]time.Duration{},
		replyRequestedAt: map[identity.NodeID]time.Duration{}, progressAt: now, committedAt: now, handover: newHandover(c.confirmedNonces),
	}
	incumbents, _ := c.known.listIncumbents()
	c.incumbents = slices.DeleteFunc(incumbents, func(known *knownCommittee) bool { return !c.known.hasActed(known) })
	c.known.addTerm(term)
	c.startReadmission()
	c.readmitIfFenced()
	c.sendClaims()
}

// readmitIfFenced lets the recovering voters grant once the intact ones have. Until
// then, a receipt that one of them has forgotten could still complete a certificate
// of a lower term, with those of voters that only answered the poll.
func (c *Candidate) readmitIfFenced() {
	if c.isReadmitting {
		return
	}
	answers := maps.Clone(c.grants)
	for id, nonce := range c.confirmedNonces {
		answers[id] = reply{recoveryNonce: nonce}
	}
	c.isReadmitting = !slices.ContainsFunc(c.incumbents, func(incumbent *knownCommittee) bool {
		return !answers.countVotes(incumbent, c.getElectorate()).hasAllHistory()
	})
	if c.isReadmitting {
		for _, id := range slices.SortedFunc(maps.Keys(c.confirmedNonces), identity.NodeID.Compare) {
			c.sendClaim(id, false)
		}
	}
}

// sendClaims repeats the claim to the voters that have not granted it, and as a
// heartbeat to the others and to standbys.
func (c *Candidate) sendClaims() {
	peers := c.listVoterPeers()
	for _, record := range c.context.Directory.ListPublishers() {
		if peer := c.context.Peers.Get(record.NodeID); peer != nil {
			peers = append(peers, peer)
		}
	}
	if c.context.IsReleaseDelayed {
		c.progressAt = c.context.Now
	}
	if c.phase == phaseLeading && len(c.context.Directory.ListPublishers()) > 1 {
		c.probe.startIfDue(c.context)
	}
	c.isWorking = c.phase == phaseClaiming || !c.context.IsPublisherStalled && !c.probe.isOverdue(c.context) &&
		c.hasResponsiveQuorum() && c.context.Now-c.progressAt < 2*c.context.Config.GetVerdictTimeout()
	for _, peer := range peers {
		period := getHeartbeatPeriod(c.context.Config)
		if _, hasGranted := c.grants[peer.ID]; !hasGranted && c.phase == phaseClaiming {
			period = min(period, c.getRetryDelay(peer))
		}
		if sentAt, isSent := c.claimSentAt[peer.ID]; !isSent || c.context.Now-sentAt >= period {
			c.sendClaim(peer.ID, false)
		}
		c.sendHandoverRequest(peer.ID)
	}
	c.sendReadmissionRequests()
}

// getHeardAt returns the time of the last message from id, or 0 without a connection.
func (c *Candidate) getHeardAt(id identity.NodeID) time.Duration {
	if peer := c.context.Peers.Get(id); peer != nil {
		return peer.HeardAt
	}
	return 0
}

// hasResponsiveQuorum reports whether a quorum is connected and has left no claim unanswered
// for a heartbeat period, or for longer if it is overloaded. A connection that works only outbound stays open for much longer.
func (c *Candidate) hasResponsiveQuorum() bool {
	timeout := max(getHeartbeatPeriod(c.context.Config), minReplyTimeout, c.context.RoundLatency)
	return c.committee.GetQuorumStatus(c.context.Directory, func(record *membership.Record) bool {
		peer, requestedAt := c.context.Peers.Get(record.NodeID), c.replyRequestedAt[record.NodeID]
		return peer != nil && (requestedAt <= peer.HeardAt ||
			c.context.Now-requestedAt < max(timeout, c.getRetryDelay(peer)))
	}).Margin >= 0
}

func (c *Candidate) sendClaim(peer identity.NodeID, hasCommittee bool) {
	message := &wire.TermClaim{Claim: slices.Clone(c.claim[:]), RenewsLease: c.isWorking, RecoveryNonce: c.getReadmittedNonce(peer)}
	message.SentAtNanoseconds = int64(c.context.Now)
	_, hasGranted := c.grants[peer]
	if !hasGranted && !c.endedTerm.IsZero() {
		// Once the term is won, a voter's earlier grant has no effect on it.
		message.EndedTerm, message.IsContinuation = c.endedTerm.Encode(), c.isContinuation && c.phase == phaseClaiming
	}
	// Known makes the voter answer.
	if !hasGranted || c.context.Now-c.getHeardAt(peer) >= getHeartbeatPeriod(c.context.Config) {
		message.Known = c.known.describe()
		if c.replyRequestedAt[peer] <= c.getHeardAt(peer) {
			c.replyRequestedAt[peer] = c.context.Now
		}
	}
	if parent := c.known.getParent(); parent != nil && message.RecoveryNonce != 0 {
		message.NewestHeader = parent.Encode()
	}
	if message.RecoveryNonce != 0 {
		message.NewestCheckpoint = c.known.getCheckpoint().Encode()
	}
	if hasCommittee {
		message.Committee = c.committee.Encode()
	}
	c.claimSentAt[peer], c.isCommitteeSent[peer] = c.context.Now, hasCommittee
	c.context.Send(peer, message)
}

func (c *Candidate) handleClaimReply(peer identity.NodeID, state *wire.VoterState) {
	hasGranted := slices.ContainsFunc(state.Grants, func(granted *wire.Grant) bool { return slices.Equal(granted.GetClaim(), c.claim[:]) })
	_, wasCounted := c.grants[peer]
	switch {
	case c.phase == phaseLeading && hasGranted && !wasCounted && state.IsRestarted && state.RecoveryNonce == 0 && c.mayHaveForgottenSuccessor():
		c.setPhase(phaseWaiting)
	case hasGranted && state.RecoveryNonce == 0:
		granted := reply{mayLackRevocations: state.MayLackRevocations}
		copy(granted.recoveriesID[:], state.RecoveriesId)
		c.grants[peer] = granted
		c.readmitIfFenced()
		c.sendHandoverRequest(peer)
	case state.NeedsCommittee && !c.isCommitteeSent[peer]:
		c.sendClaim(peer, true)
	}
	c.leadIfElected()
}

func (c *Candidate) leadIfElected() {
	if c.phase == phaseClaiming && c.isElected() && c.isHandoverComplete() {
		c.setPhase(phaseLeading)
		c.progressAt = c.context.Now
		c.storeWonTerm()
		c.context.ObserveTerm(c.claim.getTerm())
		parent := c.known.getParent()
		if parent != nil {
			c.context.ObserveHeader(parent)
		}
		c.context.Notify(TermWon{
			Term: c.claim.getTerm(), Parent: parent, Committee: c.committee.Committee, Checkpoint: c.known.getInherited(),
			WasVoteIntact: c.classifyVotes(),
		})
	}
}

// classifyVotes returns TermWon.WasVoteIntact.
func (c *Candidate) classifyVotes() map[identity.NodeID]bool {
	wasIntact := map[identity.NodeID]bool{}
	for id := range c.reportedNonces {
		wasIntact[id] = false
	}
	isResumed := false
	for id, granted := range c.grants {
		isReadmitted := c.handover.recoveryNonces[id] != 0
		wasIntact[id] = !isReadmitted && !granted.mayLackRevocations
		isResumed = isResumed || !isReadmitted && granted.mayLackRevocations
	}
	for _, id := range c.committee.Seats {
		if _, isKnown := wasIntact[id]; !isKnown && isResumed && !c.isLaunchConfirmed {
			wasIntact[id] = true
		}
	}
	return wasIntact
}

// RecordCommit records that a later checkpoint of the term, whose round is number, is committed.
func (c *Candidate) RecordCommit(number round.Number) {
	c.committedRound, c.committedAt = number, c.context.Now
}

// StartTerm raises core.TermStarted for the term that was won with parent, and has
// now committed its first checkpoint.
func (c *Candidate) StartTerm(parent *round.Header, committed *checkpoint.Checkpoint, isDurabilityReduced bool) {
	c.isStarted, c.progressAt, c.known.assumesTokenPrefix = true, c.context.Now, false
	c.context.Notify(core.TermStarted{
		Term: c.claim.getTerm(), Parent: parent, Committee: c.committee.Committee, Checkpoint: committed, IsDurabilityReduced: isDurabilityReduced,
	})
}

// AddProposal records a checkpoint of the current term, which recovering voters must adopt.
func (c *Candidate) AddProposal(proposed *checkpoint.Checkpoint) {
	c.known.signed = checkpoint.SelectNewest(c.known.signed, proposed)
}

// EndTerm gives up the current term. This publisher can win the next one.
func (c *Candidate) EndTerm() { c.setPhase(phaseWaiting) }

// EndRefusedTerm is EndTerm for a term whose open proposal the voters refuse. That can no longer be committed, so
// the next term starts from what they report. One of them may lack the proof that would release it from its last vote.
func (c *Candidate) EndRefusedTerm() {
	c.known.signed, c.known.longest, c.known.assumesTokenPrefix = nil, nil, !c.known.assumesTokenPrefix
	c.setPhase(phaseWaiting)
	c.SearchProofs(func() {})
}

// RecordProgress keeps the lease during long work before the term's start.
func (c *Candidate) RecordProgress() { c.progressAt = c.context.Now }

func (c *Candidate) isElected() bool {
	if c.known.lacksCheckpointHeader() {
		return false
	}
	voters := c.getElectorate()
	if c.isContinuation {
		voters.continued = c.committee
	}
	incumbents, isComplete := c.known.listIncumbents()
	return isComplete && c.grants.countVotes(c.committee, voters).canElect() &&
		!slices.ContainsFunc(incumbents, func(incumbent *knownCommittee) bool {
			return incumbent.Version > c.committee.Version || !c.grants.countVotes(incumbent, voters).hasConsent()
		})
}

// isBetweenSubmissions reports whether a change of committee would make no
// submission start again, or waiting for that is pointless. A committee that has just taken over first commits a round:
// until then its predecessor must consent to every election, although the operator's commands no longer count it.
func (c *Candidate) isBetweenSubmissions() bool {
	last := c.lastReleased
	delay, maxDelay := c.context.Now-c.successorSeenAt, maxChangeDelayIntervals*c.context.Config.Interval
	if c.context.Now-c.committedAt > 2*c.context.Config.GetVerdictTimeout() || delay > 2*maxDelay {
		return true
	}
	if last == nil {
		return c.known.getParent() == nil || c.known.isActive(c.committee)
	}
	return c.committedRound == last.Number &&
		(delay > maxDelay || !slices.ContainsFunc(last.Fragments, func(fragment round.Fragment) bool { return fragment.RemainingBytes > 0 }))
}

// getQuorumStatus counts the voters that are connected.
func (c *Candidate) getQuorumStatus(committee *knownCommittee) membership.QuorumStatus {
	return committee.GetQuorumStatus(c.context.Directory, func(record *membership.Record) bool {
		return c.context.Peers.Get(record.NodeID) != nil
	})
}
