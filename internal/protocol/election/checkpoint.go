package election

import (
	"bytes"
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
	// repeats the proposal. committed holds the latest decisions that the node knows, or is nil.
	// The node may have missed any number of commits since.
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

// handleProposal votes for a checkpoint of the granted term. The publisher repeats a
// proposal that this node cannot check yet.
func (v *Voter) handleProposal(peer identity.NodeID, message *wire.CheckpointProposal) {
	if _, publisher, ok := v.GetReceiptTerm(); !ok || publisher != peer || v.isChecking || v.isCatchingUp {
		return
	}
	if v.promised.signed != nil && bytes.Equal(message.Checkpoint, v.promised.signed.Encode()) {
		v.voteIfDurable()
		return
	}
	proposed, err := checkpoint.Verify(v.context.Config.Network, message.Checkpoint)
	if err != nil {
		v.context.RejectInput(peer, err)
		return
	}
	committed := v.getCommittedContents(proposed.Term)
	if committed != nil && !proposed.Extends(v.context.Config.Parameters, *committed) {
		return
	}
	if !v.allowsVote(peer, proposed, committed) {
		return
	}
	if committed == nil {
		v.signCheckpoint(proposed, nil)
		return
	}
	newest, isValid := v.context.NewestHeader, false
	v.isChecking = true
	v.context.RunFunction(core.QueueRead, func(resources core.Resources) {
		isValid = hasAncestor(resources.Store, newest, proposed.Contents, committed.Round)
	}, func() {
		v.isChecking = false
		if isValid {
			v.signCheckpoint(proposed, committed)
		}
	})
}

func (v *Voter) allowsVote(publisher identity.NodeID, proposed *checkpoint.Checkpoint, committed *checkpoint.Contents) bool {
	return !slices.ContainsFunc(v.conditions, func(condition VoteCondition) bool { return !condition.AllowsVote(publisher, proposed, committed) })
}

// GetCommittedContents returns the decisions that the proposals of term must keep, which may be nil.
// isFollowed is false unless this node would vote for those of publisher.
func (v *Voter) GetCommittedContents(publisher identity.NodeID, term round.Term) (_ *checkpoint.Contents, isFollowed bool) {
	granted, holder, ok := v.GetReceiptTerm()
	return v.getCommittedContents(term), ok && granted == term && holder == publisher && !v.isCatchingUp
}

// getCommittedContents returns the decisions that a proposal of term must keep, or nil.
// A publisher makes a proposal only once its last one is committed.
func (v *Voter) getCommittedContents(term round.Term) *checkpoint.Contents {
	proven, newest := selectCheckpoint(v.context, nil), v.GetNewestCheckpoint()
	switch {
	case newest != nil && newest.Term == term:
		return &newest.Contents
	case newest.IsNewerThan(proven) && v.promised.isLaterThan(proven):
		return v.promised.restoreContents(newest)
	case proven != nil:
		return &proven.Contents
	default:
		return nil
	}
}

// hasAncestor reports whether the retained rounds that proposed counts descend from
// ancestor, and have the committees that it lists. newest, which may be nil, need not be stored yet.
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
		if err != nil || proposed.Committees.Contradicts(header) {
			return false
		}
		id = proposed.SkipGap(header.GetParentID())
	}
	return id == ancestor
}

func (v *Voter) signCheckpoint(proposed *checkpoint.Checkpoint, committed *checkpoint.Contents) {
	if term, _, ok := v.GetReceiptTerm(); ok && term == proposed.Term && proposed.IsNewerThan(v.promised.signed) {
		v.promised.signed, v.promised.committedPart = proposed, describeCommitted(committed, proposed)
		v.promised.MayLackRevocations = v.promised.MayLackRevocations && proposed.IsAtBase(v.context.Config.Network)
		v.voteIfDurable()
	}
}

// voteIfDurable sends the vote for the promised checkpoint, or first stores that. After
// the grant of a higher term it sends nothing.
func (v *Voter) voteIfDurable() {
	signed, config := v.promised.signed, v.context.Config
	switch term, publisher, ok := v.GetReceiptTerm(); {
	case !ok || signed == nil || signed.Term != term:
	case signed != v.durable.signed:
		v.storeVote(nil)
	case v.allowsVote(publisher, signed, &signed.Contents): // A recovery adopts a checkpoint without that check.
		vote := checkpoint.SignVote(config.PrivateKey, config.NetworkID, signed.Hash)
		v.context.Send(publisher, &wire.CheckpointVote{CheckpointHash: signed.Hash[:], Vote: vote[:]})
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
		v.promised.signed, v.promised.committedPart = adopted, committedPart{}
	}
	return true
}
