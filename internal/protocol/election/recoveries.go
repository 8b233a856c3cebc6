package election

import (
	"maps"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// listRecoveries returns the voters of the term's committee and of its successor that have not confirmed their recovery.
// One that this process has not heard from keeps its entry of earlier.
func (c *Candidate) listRecoveries(earlier checkpoint.Recoveries) (listed []checkpoint.Recovery) {
	voters := c.committee.ListVoters(c.context.Directory)
	if _, successor := c.known.listEligible(); successor != nil {
		voters = append(voters, slices.DeleteFunc(successor.ListVoters(c.context.Directory), c.committee.HasSeat)...)
		slices.SortFunc(voters, identity.NodeID.Compare)
	}
	for _, id := range voters {
		prefix := checkpoint.GetVoterPrefix(id)
		if nonce, isKnown := c.unconfirmedNonces[id]; nonce != 0 {
			listed = append(listed, checkpoint.Recovery{Prefix: prefix, Nonce: nonce})
		} else if index := slices.IndexFunc(earlier.Voters, func(entry checkpoint.Recovery) bool { return entry.Prefix == prefix }); !isKnown && index >= 0 {
			listed = append(listed, earlier.Voters[index])
		}
	}
	return listed
}

// MergeRecoveries returns the section of a term's first checkpoint. It follows inherited, this node's proof and
// the last vote of each elector, so that no elector needs a proof before it can vote.
func (c *Candidate) MergeRecoveries(inherited checkpoint.Recoveries) checkpoint.Recoveries {
	otherIDs := []round.Hash{getRecoveries(c.context.Proof.GetCheckpoint()).GetID()}
	for _, id := range slices.SortedFunc(maps.Keys(c.grants), identity.NodeID.Compare) {
		if c.committee.HasSeat(id) {
			otherIDs = append(otherIDs, c.grants[id].recoveriesID)
		}
	}
	return inherited.Advance(c.listRecoveries(inherited), otherIDs...)
}

// AmendProposal implements certification.SectionSource. A new nonce is due at once, while the other voters are
// still up, but only once in each heartbeat period, because a voter can report any number of them.
func (c *Candidate) AmendProposal(committed checkpoint.Contents, next *checkpoint.Contents) (isDue bool) {
	earlier := committed.Recoveries
	next.Recoveries = earlier.Advance(c.listRecoveries(earlier))
	isDue = c.context.Now >= c.nextRecoveryRevisionAt &&
		slices.ContainsFunc(next.Recoveries.Voters, func(listed checkpoint.Recovery) bool { return !earlier.HasNonce(listed.Nonce) })
	if isDue {
		c.nextRecoveryRevisionAt = c.context.Now + getHeartbeatPeriod(c.context.Config)
	}
	return isDue
}

func getRecoveries(signed *checkpoint.Checkpoint) checkpoint.Recoveries {
	if signed == nil {
		return checkpoint.Recoveries{}
	}
	return signed.Recoveries
}

// confirmByProof confirms a recovery once the proof lists its nonce. A quorum has then voted after the loss of the
// disk, so every later commit keeps the lost votes that count, and no other lost vote can gain a quorum.
func (v *Voter) confirmByProof() {
	proven := v.context.Proof.GetCheckpoint()
	if v.recoveryNonce != 0 || !v.promised.isUnconfirmed() || !getRecoveries(proven).HasNonce(v.promised.UnconfirmedNonce) ||
		!isSinceRecovery(v.context.Config, proven.Term) {
		return
	}
	// The lost votes may be in any term up to that of proven, so no later vote may be older. An adopted
	// checkpoint gives way too: one of another committee would skip the historyCheck for that.
	if v.promised.VoterCount == 0 || proven.IsNewerThan(v.promised.signed) {
		v.promised.signed, v.promised.VoterCount = proven, 0
	}
	v.promised.UnconfirmedNonce = 0
	v.storeVote(nil)
}
