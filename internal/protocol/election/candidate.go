package election

import (
	"cmp"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// tickPeriod is the period of a candidate's dials, retries and timeouts.
const tickPeriod = 100 * time.Millisecond

type phase int

const (
	// phaseWaiting is the phase of a standby, and of a publisher that polls for a term.
	phaseWaiting phase = iota
	phaseClaiming
	phaseLeading
)

// Candidate is the component with which a publisher obtains and keeps a term. It
// is the only source of core.TermStarted and core.TermEnded.
type Candidate struct {
	// SearchProofs asks several nodes for a newer proof, and then calls onFinished.
	SearchProofs func(onFinished func())
	// FetchHeader asks a member for the headers of a round, which then raise core.HeaderVerified.
	FetchHeader func(round.Number)

	context    *core.Context
	membership Membership
	known      knownState
	phase      phase
	// termChangedAt is when the process started, or its last term started or ended.
	termChangedAt time.Duration
	// successorSeenAt is the last time at which no new committee was waiting.
	successorSeenAt time.Duration
	// otherLeaseEndsAt is when another publisher stops counting as alive.
	otherLeaseEndsAt time.Duration
	// silentVoterDeadline is the end of silentVoterTimeout, or 0 before its start.
	silentVoterDeadline time.Duration
	// headerFetchedAt is the time of the last call of FetchHeader.
	headerFetchedAt time.Duration
	// proofSearch is nil until the poll's replies rest on restarted voters.
	proofSearch *proofSearch
	// poll is nil unless needsPoll was true at the last tick.
	poll *poll
	// reportedNonces holds the nonce of each connected voter that is recovering,
	// and confirmedNonces those of them that a claim may return.
	reportedNonces, confirmedNonces map[identity.NodeID]uint64
	// unconfirmedNonces holds the nonce that each voter needs in a checkpoint, or 0. It has only what was heard since the last proof of another term.
	unconfirmedNonces map[identity.NodeID]uint64
	// pendingLaunch, if not nil, described the poll at pendingLaunchAt.
	pendingLaunch   *PendingLaunch
	pendingLaunchAt time.Duration
	// knownRegistryVersion is the version of the last registry whose committee was added to known.
	knownRegistryVersion uint64
	// holders is zero unless the current term computes the network's first checkpoint.
	holders holderWait
	// isLaunchConfirmed is set from LaunchConfirmed until the next checkpoint.
	isLaunchConfirmed bool
	// waivedVoters holds the silent voters that the confirmed launch has named.
	waivedVoters []identity.NodeID
	// wonTerm is the last term that was won from this store, or zero.
	wonTerm round.Term
	// probe runs while this process holds a term that another publisher could take over.
	probe writeProbe
	// suspensions voids the renewals of the lease from before a suspension.
	suspensions core.SuspensionDetector
	termState
}

// NewCandidate returns a candidate without a term.
func NewCandidate(context *core.Context, membership Membership) *Candidate {
	return &Candidate{
		context: context, membership: membership, known: knownState{context: context},
		reportedNonces: map[identity.NodeID]uint64{}, confirmedNonces: map[identity.NodeID]uint64{}, unconfirmedNonces: map[identity.NodeID]uint64{},
	}
}

// HandleEvent implements core.Component.
func (c *Candidate) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.Started:
		c.start()
	case core.ConfigurationChanged:
		c.known.applyConfiguration()
		if !c.canClaim() || c.claim.getTerm().Configuration != event.Config.GetConfigurationVersion() {
			c.isEndedByUpdate = c.isEndedByUpdate || c.phase == phaseLeading
			c.setPhase(phaseWaiting)
		}
	case core.HeaderVerified:
		c.observeHeader(event.Header)
	case core.RoundReleased:
		c.lastReleased, c.progressAt = event.Header, c.context.Now
	case core.CheckpointLearned:
		c.isLaunchConfirmed, c.waivedVoters = false, nil
		c.dropExposedReplies()
		// The voters report a committee only while they have their votes.
		c.known.addCommittee(event.Proof.Committee)
		c.known.addTerm(event.Proof.Checkpoint.Term)
		if c.yieldToHigherTerm(); c.phase == phaseWaiting {
			clear(c.unconfirmedNonces)
		}
	case LaunchConfirmed:
		c.confirmLaunch(event)
	case core.PeerDisconnected:
		c.removePeer(event.Peer)
	case core.MessageReceived:
		switch message := event.Message.(type) {
		case *wire.VoterState:
			c.handleState(event.Peer, message)
		case *wire.CheckpointVote:
			if c.phase == phaseLeading && !message.IsUnconfirmed && c.committee.HasSeat(event.Peer) {
				c.unconfirmedNonces[event.Peer] = 0
			}
		case *wire.LeaseRenewal:
			c.handleRenewal(event.Peer, message)
		case *wire.TermClaim:
			c.handleOtherClaim(event.Peer, message)
		case *wire.ReservationReply:
			if message.RequestId == 0 {
				c.handleHandoverReply(event.Peer, message)
			} else {
				c.handleReadmissionReply(event.Peer, message)
			}
		}
	}
}

func (c *Candidate) start() {
	c.termChangedAt = c.context.Now
	c.known.applyConfiguration()
	c.loadWonTerm()
	c.context.LoadNewestHeader(func() {
		c.known.addHeader(c.context.NewestHeader)
		c.context.Every(tickPeriod, c.handleTick)
	})
}

func (c *Candidate) canClaim() bool {
	config, registry := c.context.Config, c.membership.GetRegistry()
	return config.HasPublisherKey() && !config.Network.IsSuspended && (registry == nil || registry.HasMember(config.NodeID))
}

func (c *Candidate) setPhase(next phase) {
	if c.phase == phaseLeading {
		c.context.Notify(TermLost{})
	}
	if c.isStarted {
		c.isStarted = false
		c.context.Notify(core.TermEnded{Term: c.claim.getTerm()})
	}
	if c.phase == phaseLeading || next == phaseLeading {
		c.termChangedAt = c.context.Now
	}
	c.phase, c.poll, c.silentVoterDeadline, c.pendingLaunch, c.holders = next, nil, 0, nil, holderWait{}
}

func (c *Candidate) getElectorate() electorate {
	voters := electorate{directory: c.context.Directory, registry: c.membership.GetRegistry(), isLaunchConfirmed: c.isLaunchConfirmed, waived: c.waivedVoters}
	if proof := c.context.Proof; proof != nil {
		voters.proven = voteSummary{position: proof.Checkpoint.GetPosition(), voterCount: proof.CountVoters()}
	}
	return voters
}

func (c *Candidate) handleTick() {
	now, timeout := c.context.Now, c.context.Config.GetVerdictTimeout()
	c.suspensions.DetectResume(c.context.Clock)
	c.known.addCommittee(c.membership.GetRegistry().GetCommittee())
	c.knownRegistryVersion = c.membership.GetRegistry().GetHead().Version
	if c.known.getParent() == nil {
		c.known.addCommittee(c.membership.GetRegistry().GetFirstCommittee())
	}
	if _, successor := c.known.listEligible(); successor == nil {
		c.successorSeenAt = now
	}
	c.connectVoters()
	if !c.canClaim() || c.phase == phaseClaiming && now-c.progressAt > timeout {
		c.setPhase(phaseWaiting)
	}
	if c.phase != phaseWaiting {
		c.sendClaims()
	}
	if c.phase == phaseClaiming && c.known.lacksCheckpointHeader() && now-c.headerFetchedAt >= getRetryPeriod(c.context.Config) {
		c.headerFetchedAt = now
		c.FetchHeader(c.known.getCheckpoint().Round.Number)
	}
	switch {
	case !c.needsPoll():
		c.poll = nil
	case c.poll == nil || c.poll.isRepeatDue && now-c.poll.startedAt >= getRetryPeriod(c.context.Config) || now-c.poll.startedAt > timeout:
		c.startPoll()
	default:
		c.sendPolls()
		c.evaluatePoll()
	}
}

// listRelevantCommittees returns those whose replies can count.
func (c *Candidate) listRelevantCommittees() (committees []*knownCommittee, isComplete bool) {
	committees, isComplete = c.known.listIncumbents()
	_, successor := c.known.listEligible()
	if successor != nil {
		committees = append(committees, successor)
	}
	if c.phase != phaseWaiting && !slices.Contains(committees, c.committee) {
		committees = append(committees, c.committee)
	}
	return committees, isComplete
}

// listVoterPeers returns the connected voters, or all connected members while the
// active committee is unknown.
func (c *Candidate) listVoterPeers() []*core.Peer {
	committees, isComplete := c.listRelevantCommittees()
	return slices.DeleteFunc(slices.Clone(c.context.Peers.List()), func(peer *core.Peer) bool {
		if peer.Record != nil && (!peer.Record.CanVote() || !isComplete) {
			return !peer.Record.CanVote()
		}
		return !slices.ContainsFunc(committees, func(committee *knownCommittee) bool { return committee.HasSeat(peer.ID) })
	})
}

// connectVoters keeps the voters and the other publishers connected. A standby
// does so too, so that a failover needs no handshakes.
func (c *Candidate) connectVoters() {
	peers, directory := c.context.Peers, c.context.Directory
	connect := func(id identity.NodeID) {
		if peer := peers.Get(id); peer != nil {
			peers.KeepAlive(peer)
		} else if record := directory.GetRecord(id); record != nil && peers.HasDialCapacity() {
			peers.Connect(record)
		}
	}
	for _, record := range directory.ListPublishers() {
		connect(record.NodeID)
	}
	committees, _ := c.listRelevantCommittees()
	for _, committee := range committees {
		for _, id := range committee.Seats {
			connect(id)
		}
	}
}

// getRetryDelay returns the time after which an unanswered poll or claim is repeated.
func (c *Candidate) getRetryDelay(peer *core.Peer) time.Duration {
	return getRetryPeriod(c.context.Config) + 2*peer.RoundTrip
}

func (c *Candidate) removePeer(peer identity.NodeID) {
	delete(c.reportedNonces, peer)
	delete(c.confirmedNonces, peer)
	// A voter may come back without its disk, so a grant counts only while it stays connected.
	delete(c.grants, peer)
	delete(c.handover.stored, peer)
	delete(c.readmission.stored, peer)
	delete(c.claimSentAt, peer)
	delete(c.replyRequestedAt, peer)
	delete(c.isCommitteeSent, peer)
	if c.poll != nil {
		c.poll.removePeer(peer)
	}
}

func (c *Candidate) handleState(peer identity.NodeID, state *wire.VoterState) {
	_, isClaimed := c.claimSentAt[peer]
	isPolled := false
	if c.poll != nil && state.PollId == c.poll.id {
		_, isPolled = c.poll.sentAt[peer]
	}
	if !isPolled && !isClaimed {
		return
	}
	if err := c.known.addState(state); err != nil {
		c.context.RejectInput(peer, err)
		return
	}
	c.reportedNonces[peer], c.unconfirmedNonces[peer] = state.RecoveryNonce, cmp.Or(state.RecoveryNonce, state.UnconfirmedNonce)
	if state.RecoveryNonce == 0 {
		delete(c.reportedNonces, peer)
		delete(c.confirmedNonces, peer)
		if c.poll != nil && !isPolled && c.poll.all[peer].recoveryNonce != 0 {
			c.poll.removePeer(peer) // It is asked again, and then counts as intact.
		}
	}
	c.yieldToHigherTerm()
	if isPolled && c.poll != nil {
		if c.poll.addReply(peer, state, c.exposeRollback(peer, state)) {
			c.evaluatePoll()
		}
	} else if state.PollId == 0 && c.phase != phaseWaiting {
		c.handleClaimReply(peer, state)
	}
}

// observeHeader takes a new header as a heartbeat if a process with the same identity has
// replaced this one, since the two cannot connect. Any other publisher sends claims, and
// keeps releasing rounds while it is stalled.
func (c *Candidate) observeHeader(header *round.Header) {
	if own := c.claim.getTerm(); !own.IsZero() && header.Term.Publisher == own.Publisher &&
		header.Term.Compare(own) > 0 && header.IsNewerThan(c.known.newestHeader) {
		c.renewOtherLease()
	}
	c.known.addHeader(header)
	c.yieldToHigherTerm()
	if header == c.known.decidedHeader {
		c.leadIfElected()
	}
}

// handleOtherClaim handles the claim or heartbeat of another publisher.
func (c *Candidate) handleOtherClaim(peer identity.NodeID, message *wire.TermClaim) {
	claimed, err := verifyClaim(c.context.Config.Parameters, message.Claim)
	if err != nil {
		c.context.RejectInput(peer, err)
		return
	}
	c.known.addTerm(claimed.getTerm())
	c.yieldToHigherTerm()
	// The voters ignore a publisher without a record, such as one that has left the registry.
	if record := c.context.Directory.GetRecord(peer); record == nil || !record.IsPublisher {
		return
	}
	if message.RenewsLease && claimed.getNodeID() == peer && claimed.getTerm() == c.known.highestTerm &&
		claimed.getTerm().Configuration == c.context.Config.GetConfigurationVersion() {
		c.renewOtherLease()
	}
}

func (c *Candidate) renewOtherLease() {
	c.otherLeaseEndsAt, c.poll = c.context.Now+getLeaseDuration(c.context.Config), nil
}

// yieldToHigherTerm ends this process's claim or term if a higher one is known.
// The next poll shows whether its claimant is alive.
func (c *Candidate) yieldToHigherTerm() {
	if c.phase == phaseWaiting || c.known.highestTerm.Compare(c.claim.getTerm()) <= 0 {
		return
	}
	c.setPhase(phaseWaiting)
	// The higher claim may not have reached a quorum yet.
	c.otherLeaseEndsAt = max(c.otherLeaseEndsAt, c.context.Now+getHeartbeatPeriod(c.context.Config))
}
