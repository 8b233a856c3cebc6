package election

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// TermGranted is the notice that this node's grant of a term is durable.
type TermGranted struct{ core.EventMarker }

// Membership is what the package needs of the discovery component.
type Membership interface {
	GetRegistry() *membership.Registry
	IsDirectoryBehind() bool
}

// Voter is the component that grants terms and votes for checkpoints. Every node but a publisher has one.
type Voter struct {
	// RequestProof asks one node for a newer proof, preferably the given one.
	RequestProof func(preferred identity.NodeID)

	context    *core.Context
	membership Membership
	conditions []VoteCondition
	isLoaded   bool
	// promised is ahead of durable while a write is in progress or has failed.
	promised, durable vote
	isWriting         bool
	isTestingStore    bool
	// isChecking is set while the headers of a proposal are read.
	isChecking bool
	// proofRequestCount counts the calls of requestProofInTurn.
	proofRequestCount int
	// history is nil unless the last proposal has needed the reports of other voters, and has no vote yet.
	history *historyCheck
	// checked is nil, or the last checkpoint that has passed a historyCheck in this process.
	checked *checkpoint.Checkpoint
	// deferredReports holds the calls of sendReport that wait for the end of a write.
	deferredReports []func()
	// committee is that of the durable claim, or nil. hasSeat is set if it has this node.
	committee *membership.Committee
	hasSeat   bool
	// isCatchingUp is set while the stored vote may be older than what other nodes know.
	isCatchingUp bool
	// recoveryNonce is not 0 while the node is recovering.
	recoveryNonce uint64
	// isNonceLoaded is set if an earlier process drew recoveryNonce.
	isNonceLoaded bool
	// isVoteUnreadable is set while the stored vote may become readable again.
	isVoteUnreadable bool
	// isRecoveryConfirmed is set from a claim with recoveryNonce until the promised vote is durable.
	isRecoveryConfirmed bool
	// polledAt is the time of the first poll that this process answered, or 0.
	polledAt time.Duration
	// isVoteCurrent is set once this process has voted or recovered, which makes up for any rollback of the volume.
	isVoteCurrent bool
	// hasAnsweredClaim is set once the holder of the granted term can know that this process has started.
	hasAnsweredClaim bool
	// leaseEndsAt is the end of the lease of the promised claim.
	leaseEndsAt time.Duration
	// earlierLeaseEndsAt is the end of the lease that another process's started term had at a later grant.
	// That process may confirm the end of lists until then, so this node votes for nothing beyond its proof.
	earlierLeaseEndsAt time.Duration
}

// NewVoter returns a voter that reads its vote at core.Started.
func NewVoter(context *core.Context, membership Membership) *Voter {
	return &Voter{context: context, membership: membership}
}

// HasSeat reports whether this node is in the committee of the last term that it granted.
func (v *Voter) HasSeat() bool { return v.hasSeat }

// GetRecoveryNonce returns 0 unless this node is recovering.
func (v *Voter) GetRecoveryNonce() uint64 { return v.recoveryNonce }

// StoreRecoveryNonce lets a recovery keep its nonce across restarts, since a replacement's update may list that.
func (v *Voter) StoreRecoveryNonce() {
	if v.recoveryNonce != v.promised.RecoveryNonce && !v.isRecoveryConfirmed && !v.isVoteUnreadable {
		v.promised.RecoveryNonce = v.recoveryNonce
		v.storeVote(nil)
	}
}

// IsRestarted reports whether this process has neither voted nor recovered, so that its volume may have been rolled back.
func (v *Voter) IsRestarted() bool { return !v.isVoteCurrent }

// SetCatchingUp suspends or resumes a voter that started with an intact vote. One without it recovers instead.
func (v *Voter) SetCatchingUp(isCatchingUp bool) { v.isCatchingUp = isCatchingUp }

// GetReceiptTerm returns the last granted term and the publisher that holds it. ok is
// set if this node may now sign that term's receipts and checkpoints.
func (v *Voter) GetReceiptTerm() (term round.Term, publisher identity.NodeID, ok bool) {
	granted, newest := v.durable.getClaim(), v.context.NewestHeader
	term = granted.getTerm()
	ok = v.hasSeat && v.recoveryNonce == 0 && granted == v.promised.getClaim() &&
		term.Configuration == v.context.Config.GetConfigurationVersion() && (newest == nil || newest.Term.Compare(term) <= 0)
	return term, granted.getNodeID(), ok
}

// HandleEvent implements core.Component.
func (v *Voter) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.Started:
		v.context.LoadNewestHeader(v.loadVote)
	case core.CheckpointLearned:
		v.detectRollback()
		v.confirmByProof()
		v.context.Defer(v.repeatHistoryCheck)
	case core.MessageReceived:
		switch message := event.Message.(type) {
		case *wire.TermPoll:
			if v.canAnswer(event.Peer) && message.TestsStore {
				v.testStore(event.Peer, message)
			} else if v.canAnswer(event.Peer) {
				v.handlePoll(event.Peer, message, false)
			}
		case *wire.TermClaim:
			if v.canAnswer(event.Peer) {
				v.handleClaim(event.Peer, message)
			}
		case *wire.CheckpointProposal:
			v.handleProposal(event.Peer, message)
		case *wire.VoteReportRequest:
			if v.canAnswer(event.Peer) {
				v.sendReport(event.Peer, message)
			}
		case *wire.VoteReport:
			v.handleReport(event.Peer, message)
		case *wire.ActingCommittees:
			v.handleCommittees(event.Peer, message)
		}
	}
}

// canAnswer is false until a publisher's record has arrived, without which its
// rounds would be ignored too. Publishers repeat their messages.
func (v *Voter) canAnswer(peer identity.NodeID) bool {
	return v.isLoaded && !v.isCatchingUp && v.isPublisher(peer)
}

func (v *Voter) isPublisher(peer identity.NodeID) bool {
	record := v.context.Directory.GetRecord(peer)
	return record != nil && record.IsPublisher
}

// loadVote starts a recovery if the vote stays unreadable, and keeps reading it until that promises a term.
func (v *Voter) loadVote() {
	var stored vote
	var isIntact bool
	var err error
	v.context.RunFunction(core.QueueVote, func(resources core.Resources) {
		stored, isIntact, err = readVote(resources.Store)
	}, func() {
		if v.isLoaded && len(v.promised.Grants) > 0 {
			return
		}
		if err != nil {
			v.context.After(v.context.Config.Interval, v.loadVote)
			if v.isLoaded || !store.MayBecomeReadable(err) {
				return
			}
		}
		recovered, _ := round.DecodeHeader(stored.RecoveredHeader) // It is nil if there was none.
		if recovered.IsNewerThan(v.context.NewestHeader) {
			v.context.ObserveHeader(recovered)
		}
		v.promised, v.isLoaded, v.isVoteUnreadable, v.context.IsVoteIntact = stored, true, err != nil, isIntact
		v.setDurable(stored)
		v.earlierLeaseEndsAt = v.context.Now + stored.EarlierLeaseTime
		if len(stored.Grants) > 0 { // The last process may have renewed the lease just before it ended.
			v.leaseEndsAt = v.context.Now + getGrantedLeaseDuration(v.context.Config, stored.getClaim().getTerm())
		}
		v.isCatchingUp = v.isCatchingUp && v.hasSeat && isIntact
		if v.recoveryNonce, v.isNonceLoaded = stored.RecoveryNonce, stored.RecoveryNonce != 0; !isIntact && !v.isNonceLoaded {
			v.startRecovery()
		}
		v.detectRollback()
		v.confirmByProof()
	})
}

func (v *Voter) startRecovery() {
	v.recoveryNonce, v.context.IsVoteIntact = v.context.Random.Uint64()|1, false
}

func (v *Voter) setDurable(stored vote) {
	committee, _ := membership.DecodeCommittee(stored.findCommittee(stored.getClaim().getTerm().Committee)) // It is nil without a grant.
	v.durable, v.committee, v.hasSeat = stored, committee, committee.HasSeat(v.context.Config.NodeID)
}

func (v *Voter) handlePoll(peer identity.NodeID, poll *wire.TermPoll, isStoreFailing bool) {
	holder, ownTerm := v.promised.getClaim(), round.DecodeTerm(poll.OwnTerm)
	// A restarted publisher need not wait for its own lease. One that was replaced
	// by a process with the same identity must, or the two would take turns.
	isHolder := peer == holder.getNodeID() && (ownTerm.IsZero() || ownTerm.Compare(holder.getTerm()) >= 0)
	state := v.describeState(poll.Known)
	state.IsStoreFailing, v.polledAt = isStoreFailing, cmp.Or(v.polledAt, v.context.Now)
	state.PollId, state.IsLeased = poll.PollId, !isHolder && v.context.Now < v.leaseEndsAt
	v.context.Send(peer, state)
}

// testStore answers a poll after a write. A disk that hangs leaves it unanswered.
func (v *Voter) testStore(peer identity.NodeID, poll *wire.TermPoll) {
	if v.isTestingStore {
		return
	}
	v.isTestingStore = true
	testWrite(v.context, func(err error) {
		if v.isTestingStore = false; v.context.Peers.Get(peer) != nil {
			v.handlePoll(peer, poll, err != nil)
		}
	})
}

func (v *Voter) isCurrent(term round.Term) bool {
	return term.Configuration == v.context.Config.GetConfigurationVersion()
}

func (v *Voter) handleClaim(peer identity.NodeID, message *wire.TermClaim) {
	claimed := v.promised.getClaim()
	if !bytes.Equal(message.Claim, claimed[:]) || claimed.getTerm().IsZero() {
		var err error
		claimed, err = verifyClaim(v.context.Config.Parameters, message.Claim)
		if err != nil {
			v.context.RejectInput(peer, err)
			return
		}
	}
	term := claimed.getTerm()
	if claimed.getNodeID() != peer || !v.isCurrent(term) || v.context.Config.Network.IsSuspended || !term.IsSealing() ||
		term.Compare(v.promised.getClaim().getTerm()) < 0 || v.recoveryNonce != 0 && v.recoveryNonce != message.RecoveryNonce {
		v.context.Send(peer, v.describeState(message.Known))
		return
	}
	if claimed != v.promised.getClaim() && !v.promiseTerm(claimed, message) {
		return
	}
	if v.recoveryNonce != 0 &&
		(!v.adoptHeader(peer, message.NewestHeader) || !v.adoptCheckpoint(peer, message.NewestCheckpoint)) {
		return
	}
	if v.recoveryNonce != 0 {
		v.promised.MayLackRevocations, v.promised.UnconfirmedNonce = v.context.Config.Network.Base.Version > 0, v.recoveryNonce
		v.promised.RecoveryNonce, v.history, v.checked = 0, nil, nil
	}
	if message.RenewsLease {
		v.leaseEndsAt = v.context.Now + getLeaseDuration(v.context.Config)
	}
	if message.RenewsLease && message.SentAtNanoseconds > 0 {
		v.context.Send(peer, &wire.LeaseRenewal{SentAtNanoseconds: message.SentAtNanoseconds})
	}
	v.isRecoveryConfirmed = v.recoveryNonce != 0
	if claimed != v.durable.getClaim() || v.recoveryNonce != 0 {
		v.storeVote(message.Known)
	} else if message.Known != nil {
		v.context.Send(peer, v.describeState(message.Known))
	}
	v.hasAnsweredClaim = true
}

// promiseTerm adds a higher claim to the promised vote, or refuses it and returns false.
func (v *Voter) promiseTerm(claimed claim, message *wire.TermClaim) bool {
	term := claimed.getTerm()
	encoded := v.promised.findCommittee(term.Committee)
	if registered := v.membership.GetRegistry().GetCommittee(); registered != nil && registered.Hash == term.Committee {
		encoded = registered.Encode()
	} else if encoded == nil {
		encoded = message.Committee
	}
	committee, err := certificate.VerifyCommittee(v.context.Config.Network, term, encoded)
	earlier, ended := v.promised.getClaim().getTerm(), round.DecodeTerm(message.EndedTerm)
	if err != nil || v.isRetired(committee) || message.IsContinuation && earlier.Compare(ended) > 0 {
		refusal := v.describeState(message.Known)
		refusal.NeedsCommittee = len(encoded) == 0
		v.context.Send(claimed.getNodeID(), refusal)
		return false
	}
	// The candidate's poll has checked the lease, but a heartbeat may have renewed it since.
	if earlier != ended && (v.GetNewestCheckpoint().GetPosition().Term == earlier || getHeaderTerm(v.context.NewestHeader) == earlier) {
		v.earlierLeaseEndsAt = max(v.earlierLeaseEndsAt, v.leaseEndsAt)
	}
	v.promised, v.leaseEndsAt = v.promised.addGrant(claimed, encoded), 0
	return true
}

// isRetired reports whether this node's proof or last grant is of a later committee. A member that has lost its seat
// gets no further claims, so an update must not erase that. Only a proof of a higher term shows that the grant led nowhere.
func (v *Voter) isRetired(committee *membership.Committee) bool {
	file, proof, granted := v.context.Config.Network, v.context.Proof, v.promised.getClaim().getTerm()
	previous, _ := membership.DecodeCommittee(v.promised.findCommittee(granted.Committee)) // It is nil without a grant.
	isBinding := v.isCurrent(granted) ||
		checkpoint.AreCommitteesOrdered(file, granted.Configuration) && proof.GetCheckpoint().GetPosition().Term.Compare(granted) <= 0
	return proof.RetiresCommittee(file, committee) || previous != nil && isBinding && committee.Version < previous.Version
}

// adoptHeader adds the header that ends a recovery to the promised vote, and
// reports whether it is valid.
func (v *Voter) adoptHeader(peer identity.NodeID, encoded []byte) bool {
	if len(encoded) == 0 {
		return true
	}
	header, err := v.context.Config.VerifyHeader(encoded)
	if err != nil {
		v.context.RejectInput(peer, err)
		return false
	}
	v.context.ObserveHeader(header)
	v.promised.RecoveredHeader = encoded
	return true
}

// storeVote makes the promised vote durable, and answers its claim and its proposal.
// After an error, the next heartbeat or proposal repeats the write.
func (v *Voter) storeVote(known *wire.KnownState) {
	if v.isWriting {
		return
	}
	v.promised.EarlierLeaseTime = max(0, v.earlierLeaseEndsAt-v.context.Now)
	written, endsRecovery := v.promised, v.isRecoveryConfirmed
	v.isWriting = true
	var err error
	v.context.RunFunction(core.QueueVote, func(resources core.Resources) {
		err = writeVote(resources.Store, written)
	}, func() {
		v.isWriting = false
		if err != nil {
			v.sendDeferredReports()
			v.context.Notify(core.CommitFailed{Err: err})
			return
		}
		granted := written.getClaim()
		isNewGrant := granted != v.durable.getClaim() || endsRecovery
		v.setDurable(written)
		if endsRecovery {
			v.recoveryNonce, v.isRecoveryConfirmed, v.isVoteCurrent, v.context.IsVoteIntact = 0, false, true, true
		}
		if isNewGrant {
			v.context.ObserveTerm(granted.getTerm())
			v.context.Notify(TermGranted{})
		}
		v.sendDeferredReports()
		if isNewGrant && granted == v.promised.getClaim() {
			v.context.Send(granted.getNodeID(), v.describeState(known))
		}
		v.confirmByProof()
		if granted != v.promised.getClaim() || written.UnconfirmedNonce != v.promised.UnconfirmedNonce {
			v.storeVote(nil)
		}
		if adopted := v.promised.signed; endsRecovery && adopted != nil && adopted.Term == granted.getTerm() {
			v.handleProposal(granted.getNodeID(), &wire.CheckpointProposal{Checkpoint: adopted.Encode()})
		}
		v.voteIfDurable()
	})
}

// describeState returns the durable vote and the newest header and checkpoint, without
// what is known, which may be nil.
func (v *Voter) describeState(known *wire.KnownState) *wire.VoterState {
	state := &wire.VoterState{
		RecoveryNonce: v.recoveryNonce, IsRestarted: !v.isVoteCurrent && (v.recoveryNonce == 0 || v.isNonceLoaded),
		MayBeCopied: v.durable.MayBeCopied, MayLackRevocations: v.durable.MayLackRevocations,
		SignedPosition: v.durable.signed.GetPosition().Encode(), VoterCount: uint32(v.durable.VoterCount), UnconfirmedNonce: v.durable.UnconfirmedNonce,
	}
	knownHeader := &round.Header{ID: round.ID{Number: known.GetNewestRound()}, Term: round.DecodeTerm(known.GetNewestTerm())}
	if v.context.NewestHeader.IsNewerThan(knownHeader) {
		state.NewestHeader = v.context.NewestHeader.Encode()
	}
	newest, knownPosition := v.GetNewestCheckpoint(), checkpoint.DecodePosition(known.GetCheckpointPosition())
	if id := getRecoveries(newest).GetID(); id != (round.Hash{}) {
		state.RecoveriesId = id[:]
	}
	if position := newest.GetPosition(); position.IsNewerThan(knownPosition) || position.IsLongerThan(knownPosition) {
		state.NewestCheckpoint = newest.Encode()
	}
	for _, granted := range v.durable.Grants {
		term := claim(granted.Claim).getTerm()
		if term.Compare(knownHeader.Term) < 0 {
			continue
		}
		described := &wire.Grant{Claim: granted.Claim}
		if !slices.ContainsFunc(known.GetCommitteeHashes(), func(hash []byte) bool { return bytes.Equal(hash, term.Committee[:]) }) {
			described.Committee = granted.Committee
		}
		state.Grants = append(state.Grants, described)
	}
	return state
}
