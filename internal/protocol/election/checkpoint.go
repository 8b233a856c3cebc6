package election

import (
	"bytes"
	"maps"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// VoteCondition is a rule for votes that depends on this node's state, and so is not part of checkpoint.Contents.Extends.
type VoteCondition interface {
	// AllowsVote reports whether this node may vote for proposed now. After a refusal the publisher
	// repeats the proposal. committed holds the decisions of Voter.GetNewestCheckpoint, which may be
	// committed, or is nil. The node may have missed any number of commits since.
	AllowsVote(publisher identity.NodeID, proposed *checkpoint.Checkpoint, committed *checkpoint.Contents) bool
}

// AddCondition makes every later vote depend on condition.
func (v *Voter) AddCondition(condition VoteCondition) { v.conditions = append(v.conditions, condition) }

// GetNewestCheckpoint returns the newest checkpoint that this node has signed, is about
// to sign, or knows to be committed, or nil.
func (v *Voter) GetNewestCheckpoint() *checkpoint.Checkpoint {
	return selectCheckpoint(v.context, v.promised.signed)
}

// GetSignedCheckpoint returns the last checkpoint for which this node has stored a vote, or nil.
func (v *Voter) GetSignedCheckpoint() *checkpoint.Checkpoint { return v.durable.signed }

// selectCheckpoint returns the newest of signed, which may be nil, and the checkpoints
// that the node's proof and the configuration commit.
func selectCheckpoint(context *core.Context, signed *checkpoint.Checkpoint) *checkpoint.Checkpoint {
	file := context.Config.Network
	if signed != nil && signed.IsReplaced(file) {
		signed = nil
	}
	return checkpoint.SelectNewest(checkpoint.GetBase(file), context.Proof.GetCheckpoint(), signed)
}

// handleProposal answers a checkpoint of the granted term with a vote or a refusal. The publisher
// repeats its proposal, so a refusal is not final.
func (v *Voter) handleProposal(peer identity.NodeID, message *wire.CheckpointProposal) {
	if _, publisher, ok := v.GetReceiptTerm(); !ok || publisher != peer || v.isChecking || v.isCatchingUp || !v.hasAnsweredClaim {
		return
	}
	v.updateHistoryCheck(message)
	if v.history == nil && v.promised.signed != nil && bytes.Equal(message.Checkpoint, v.promised.signed.Encode()) {
		v.voteIfDurable()
		return
	}
	proposed, err := checkpoint.Verify(v.context.Config.Network, message.Checkpoint)
	if err != nil {
		v.context.RejectInput(peer, err)
		return
	}
	locked, proven := v.GetNewestCheckpoint(), v.context.Proof.GetCheckpoint()
	switch {
	case v.context.Now < v.earlierLeaseEndsAt && (proven == nil || proposed.GetPosition().IsLongerThan(proven.GetPosition())):
		v.RequestProof(identity.NodeID{}) // That of an inherited checkpoint lets the term start.
	case locked != nil && !proposed.CanFollow(v.context.Config.Parameters, locked.Contents) || v.contradictsProof(proposed) ||
		!proposed.Recoveries.Follows(getRecoveries(locked)):
		v.refuseConflict(peer, proposed)
	case v.allowsVote(peer, proposed, getContents(locked)):
		v.signIfDescendant(peer, proposed, locked)
	case locked != nil && locked.Term != proposed.Term && locked.Tokens != proposed.Tokens: // CanFollow cannot tell whether the logs conflict.
		v.refuseConflict(peer, proposed)
	default:
		v.sendRefusal(peer, proposed)
	}
}

// contradictsProof reports whether proposed drops a decision of this node's proof. The last vote
// normally covers that, but it may have followed a rollback of the disk.
func (v *Voter) contradictsProof(proposed *checkpoint.Checkpoint) bool {
	proven, parameters := v.context.Proof.GetCheckpoint(), v.context.Config.Parameters
	return proven != nil && !proven.PrecedesLaunch(parameters) && !proposed.Extends(parameters, proven.Contents)
}

// signIfDescendant votes for proposed if its rounds descend from that of locked, which may be nil, and it passes any historyCheck.
func (v *Voter) signIfDescendant(publisher identity.NodeID, proposed, locked *checkpoint.Checkpoint) {
	newest, isValid := v.context.NewestHeader, false
	history, followed := v.history, v.listFollowedReports(publisher, proposed)
	v.isChecking = true
	v.context.RunFunction(core.QueueRead, func(resources core.Resources) {
		isValid = locked == nil || hasAncestor(resources.Store, newest, proposed.Contents, locked.Round)
		maps.DeleteFunc(followed, func(_ round.Hash, id round.ID) bool {
			return !hasAncestor(resources.Store, newest, proposed.Contents, id)
		})
	}, func() {
		v.isChecking = false
		if term, _, ok := v.GetReceiptTerm(); !ok || term != proposed.Term || v.history != history || history == nil && v.promised.isUnconfirmed() {
			return
		}
		canVote, confirmsRecovery := isValid, false
		if isValid && history != nil {
			canVote, confirmsRecovery = v.evaluateHistory(proposed, followed)
		}
		switch {
		case canVote:
			v.signCheckpoint(proposed, confirmsRecovery)
		case history != nil && history.isRepeatDue:
			v.repeatHistoryCheck()
		case isValid:
			v.requestReports(publisher, proposed)
		default:
			v.sendRefusal(publisher, proposed)
		}
	})
}

// refuseConflict also seeks the proof that would show that the last vote was never committed.
func (v *Voter) refuseConflict(publisher identity.NodeID, proposed *checkpoint.Checkpoint) {
	v.sendRefusal(publisher, proposed)
	v.requestProofInTurn(publisher)
}

// requestProofInTurn sends every second request to another node, because a new publisher may lack the proof.
func (v *Voter) requestProofInTurn(publisher identity.NodeID) {
	if v.proofRequestCount++; v.proofRequestCount%2 == 0 {
		publisher = identity.NodeID{}
	}
	v.RequestProof(publisher)
}

func (v *Voter) sendRefusal(publisher identity.NodeID, proposed *checkpoint.Checkpoint) {
	if v.context.Peers.Get(publisher) != nil {
		v.context.Send(publisher, &wire.CheckpointRefusal{CheckpointHash: proposed.Hash[:], IsRestarted: !v.isVoteCurrent})
	}
}

func (v *Voter) allowsVote(publisher identity.NodeID, proposed *checkpoint.Checkpoint, committed *checkpoint.Contents) bool {
	return !slices.ContainsFunc(v.conditions, func(condition VoteCondition) bool { return !condition.AllowsVote(publisher, proposed, committed) })
}

// GetCommittedContents returns the decisions that the proposals of term must keep, which may be nil.
// isFollowed is false unless this node would vote for those of publisher.
func (v *Voter) GetCommittedContents(publisher identity.NodeID, term round.Term) (_ *checkpoint.Contents, isFollowed bool) {
	granted, holder, ok := v.GetReceiptTerm()
	return getContents(v.GetNewestCheckpoint()), ok && granted == term && holder == publisher && !v.isCatchingUp
}

func getContents(signed *checkpoint.Checkpoint) *checkpoint.Contents {
	if signed == nil {
		return nil
	}
	return &signed.Contents
}

// hasAncestor reports whether the retained rounds that proposed counts descend from
// ancestor, and agree with its committees and continuations. newest, which may be nil, need not be stored yet.
func hasAncestor(source store.Store, newest *round.Header, proposed checkpoint.Contents, ancestor round.ID) bool {
	oldest, _ := source.GetBounds()
	id := proposed.Round
	for id.Number > ancestor.Number {
		if id.Number < max(oldest, proposed.FirstRound) {
			return true
		}
		header, err := newest, error(nil)
		if newest == nil || newest.ID != id {
			header, err = source.ReadHeader(id)
		}
		if err != nil || proposed.Committees.Contradicts(header) || proposed.Continuations.Contradicts(header) {
			return false
		}
		id = proposed.SkipGap(header.GetParentID())
	}
	return id == ancestor
}

func (v *Voter) signCheckpoint(proposed *checkpoint.Checkpoint, confirmsRecovery bool) {
	if signed := v.promised.signed; proposed.IsNewerThan(signed) || v.promised.isUnconfirmed() && proposed.Hash == signed.Hash {
		if v.history, v.checked = nil, proposed; confirmsRecovery {
			v.promised.UnconfirmedNonce = 0
		}
		v.promised.signed, v.promised.VoterCount = proposed, len(v.committee.ListVoters(v.context.Directory))
		v.recordCommitteeHeader()
		v.promised.MayLackRevocations = v.promised.MayLackRevocations && proposed.IsAtBase(v.context.Config.Network)
		v.voteIfDurable()
	}
}

// voteIfDurable sends the vote for the promised checkpoint, or first stores that. After
// the grant of a higher term it sends nothing.
func (v *Voter) voteIfDurable() {
	signed, config := v.promised.signed, v.context.Config
	switch term, publisher, ok := v.GetReceiptTerm(); {
	case !ok || signed == nil || signed.Term != term || v.promised.isUnconfirmed() && signed != v.checked:
	case signed != v.durable.signed:
		v.storeVote(nil)
	case v.allowsVote(publisher, signed, &signed.Contents):
		vote := checkpoint.SignVote(config.PrivateKey, config.NetworkID, signed.Hash)
		v.context.Send(publisher, &wire.CheckpointVote{CheckpointHash: signed.Hash[:], Vote: vote[:], IsUnconfirmed: v.promised.isUnconfirmed()})
		v.isVoteCurrent = true
	default:
		v.sendRefusal(publisher, signed)
	}
}

// adoptCheckpoint adds the checkpoint that ends a recovery to the promised vote, in
// place of those that the node has forgotten, and reports whether it is valid.
func (v *Voter) adoptCheckpoint(peer identity.NodeID, encoded []byte) bool {
	if len(encoded) == 0 {
		return true
	}
	adopted, err := checkpoint.Verify(v.context.Config.Network, encoded)
	if err != nil {
		v.context.RejectInput(peer, err)
		return false
	}
	if adopted.IsNewerThan(v.promised.signed) {
		if adopted.IsNewerThan(v.context.Proof.GetCheckpoint()) && v.contradictsProof(adopted) {
			v.RequestProof(peer)
			return false
		}
		v.promised.signed, v.promised.VoterCount = adopted, 0
	}
	return true
}
