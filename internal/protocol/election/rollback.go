package election

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// proofSearch is a call of Candidate.SearchProofs.
type proofSearch struct{ isFinished bool }

// hasForgottenVote reports whether the node's proof has a later vote of voter than the one at signed.
// A voter stores each vote before it sends it, so its volume was rolled back.
func hasForgottenVote(context *core.Context, voter identity.NodeID, signed checkpoint.Position) bool {
	proof := context.Proof
	return proof != nil && proof.Checkpoint.GetPosition().IsNewerThan(signed) &&
		!proof.Checkpoint.PrecedesLaunch(context.Config.Parameters) &&
		slices.ContainsFunc(proof.Votes, func(vote checkpoint.Vote) bool { return vote.GetSigner() == voter })
}

// detectRollback starts a recovery if the proof shows that this node has forgotten a vote, and so perhaps grants too.
func (v *Voter) detectRollback() {
	if v.isLoaded && v.recoveryNonce == 0 && hasForgottenVote(v.context, v.context.Config.NodeID, v.durable.signed.GetPosition()) {
		v.startRecovery()
	}
}

// exposeRollback reports whether a voter that takes its vote for intact has forgotten one, and sends it the proof of that.
func (c *Candidate) exposeRollback(peer identity.NodeID, state *wire.VoterState) bool {
	hasForgotten := state.RecoveryNonce == 0 && hasForgottenVote(c.context, peer, checkpoint.DecodePosition(state.SignedPosition))
	if hasForgotten {
		c.context.Send(peer, &wire.CheckpointPush{Proof: c.context.Proof.Encode()})
	}
	return hasForgotten
}

// dropExposedReplies has the poll ask those restarted voters again whose replies a new proof contradicts.
func (c *Candidate) dropExposedReplies() {
	if c.poll == nil {
		return
	}
	for id, answer := range c.poll.all {
		if answer.isRestarted && answer.recoveryNonce == 0 && hasForgottenVote(c.context, id, answer.lastVote.position) {
			c.poll.removePeer(id)
		}
	}
}

// hasSearchedProofs starts a search for a newer proof, once in each poll, and reports whether it has ended.
func (c *Candidate) hasSearchedProofs() bool {
	if c.proofSearch == nil {
		search := &proofSearch{}
		c.proofSearch = search
		c.SearchProofs(func() { search.isFinished = true })
	}
	return c.proofSearch.isFinished
}

// mayHaveForgottenSuccessor reports whether a voter of the running term that has just restarted may have elected another
// publisher before a rollback. An election and a quorum share only that voter if there are three, and one is absent.
func (c *Candidate) mayHaveForgottenSuccessor() bool {
	connected := replies{}
	for _, peer := range c.listVoterPeers() {
		connected[peer.ID] = reply{}
	}
	votes := connected.countVotes(c.committee, c.getElectorate())
	return votes.silentCount > 0 && !c.isLaunchConfirmed && len(c.listSilentPublishers()) > 0 &&
		membership.GetElectionQuorum(votes.voterCount)+membership.GetQuorum(votes.voterCount) < votes.voterCount+2
}
