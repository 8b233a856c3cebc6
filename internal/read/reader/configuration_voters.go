package reader

import (
	"cmp"
	"context"
	"fmt"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
)

// ErrUnconfirmed reports that a later update may have revoked a key which a result trusts.
var ErrUnconfirmed = fmt.Errorf("%w: the configuration is unconfirmed, because under half of the voters answered", ErrUnavailable)

// ConfirmWithVoters follows ConfirmConfiguration. If its sample has not confirmed the configuration, half of the voters
// must do so, or it fails with ErrUnconfirmed. They are up in every network that commits, however many other members are down,
// and include one of every quorum that has continued under a later update. It adopts their updates.
func (r *Reader) ConfirmWithVoters(ctx context.Context) error {
	check := r.GetConfigurationCheck()
	if check.IsConfirmed {
		return nil
	}
	if check.AnswerCount == 0 || !r.pollVoters(ctx) {
		return cmp.Or(context.Cause(ctx), context.Cause(r.lifetime), ErrUnconfirmed)
	}
	check.IsConfirmed = true
	r.configurationCheck.Store(&check)
	return nil
}

// pollVoters reports whether half of the voters have no further update.
func (r *Reader) pollVoters(ctx context.Context) bool {
	directory, err := r.GetDirectory(ctx)
	if err != nil {
		return false
	}
	if r.GetProof() == nil {
		_, _ = r.ReadCheckpoint(ctx) // Without a checkpoint, the registry's committee is the acting one.
	}
	proof, committee := r.GetProof(), directory.GetRegistry().GetCommittee()
	if proof != nil {
		committee = proof.Committee
	}
	var voters []*membership.Record
	for _, id := range committee.ListVoters(directory) {
		if record := directory.GetRecord(id); record != nil {
			voters = append(voters, record)
		}
	}
	var tally branchTally
	isSufficient := func() bool {
		matchCount, _ := tally.countBranches(r.GetNetwork())
		return membership.IntersectsEveryQuorum(matchCount, proof.CountPossibleSigners(committee, directory))
	}
	ctx, cancel := r.withTimeoutCause(ctx, max(r.timeout, DefaultTimeout/2), errNoReply)
	defer cancel()
	r.Poll(ctx, Poll{Nodes: voters}, func(ctx context.Context, voter *membership.Record) bool {
		if branch, err := r.readUpdatesFrom(ctx, voter); err == nil {
			tally.addBranch(branch)
		}
		return isSufficient()
	})
	return isSufficient()
}
