package reader

import (
	"context"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/coverage"
)

// checkMargins returns errMembersMissed if too few members answered for sealing, committing or electing, although enough
// are up. It marks an election margin as unconfirmed if only silence makes it negative, and the network still commits.
// It first waits until the network has had time to complete a round, even a delayed one, since the start of the audit.
func (a *auditRun) checkMargins(
	ctx context.Context, directory *membership.Directory, committees coverage.Committees, findings map[identity.NodeID]coverage.Finding,
	reported *coverage.Margins,
) error {
	if a.client == nil || !committees.IsSealing {
		return nil
	}
	committees.IsSuspended = false // A suspension does not depend on the members.
	isProvenLive := map[identity.NodeID]bool{}
	// Only members that did not answer can be this client's fault.
	getLiveness := func(id identity.NodeID) coverage.Finding {
		return coverage.Finding{IsLive: findings[id].IsLive || isProvenLive[id], Outcome: findings[id].Outcome}
	}
	isLost := func(kind coverage.RiskKind) bool {
		margins := coverage.AssessMargins(directory, committees, getLiveness)
		return slices.ContainsFunc(margins.Risks, func(risk coverage.Risk) bool { return risk.Kind == kind && risk.IsLost() })
	}
	isSealingLost, isCommittingLost, isElectingLost := isLost(coverage.RiskSealing), isLost(coverage.RiskCommitting), isLost(coverage.RiskElecting)
	dueAt := a.startedAt.Add(min(2*a.GetNetwork().Interval, maxReleaseWait))
	if !isSealingLost && !isCommittingLost && !isElectingLost {
		return nil
	}
	var signers []identity.NodeID
	for timeoutAt := a.startedAt.Add(a.getProgressTimeout()); ; dueAt = a.scheduler.getTime().Add(silentNodeDelay) {
		if err := a.Sleep(ctx, max(0, dueAt.Sub(a.scheduler.getTime()))); err != nil {
			return err
		}
		isLast := !a.scheduler.getTime().Before(timeoutAt)
		answers, _ := a.collectNewestHeaders(ctx, newestQuorum) // A failure refutes nothing.
		// A certificate shows no seal, but a commit does.
		signers = a.listNewSigners(ctx, a.newestRound, round.SelectNewest(answers.headers))
		if (isSealingLost || isCommittingLost) && len(signers) > 0 || isSealingLost && a.isNewestProven(ctx, answers, a.newestRound+1, a.hasSeal) {
			return errMembersMissed
		}
		if isLast || len(signers) > 0 {
			break
		}
	}
	for _, signer := range signers {
		isProvenLive[signer] = true
	}
	if !isElectingLost {
		return nil
	}
	silent := slices.DeleteFunc(slices.Clone(directory.ListRecords()), func(record *membership.Record) bool {
		return !committees.Acting.HasSeat(record.NodeID) || !getLiveness(record.NodeID).IsDown()
	})
	if isLost(coverage.RiskElecting) {
		for _, voter := range a.redialMembers(ctx, silent) {
			isProvenLive[voter.NodeID] = true
		}
	}
	if !isLost(coverage.RiskElecting) {
		return errMembersMissed
	}
	for _, voter := range silent {
		isProvenLive[voter.NodeID] = true
	}
	// Voters that never started, or that state that they have lost their votes, are missing for every auditor.
	getBestCase := func(id identity.NodeID) coverage.Finding {
		finding := getLiveness(id)
		finding.IsVoteRecovering = findings[id].IsVoteRecovering
		return finding
	}
	if len(signers) > 0 && coverage.AssessMargins(directory, committees, getBestCase).Quorum.ElectionState != coverage.QuorumLost {
		reported.MarkElectionUnconfirmed()
	}
	return nil
}

// listNewSigners returns the voters that have committed a round after knownRound. newest may be nil.
func (r *Reader) listNewSigners(ctx context.Context, knownRound round.Number, newest *round.Header) (signers []identity.NodeID) {
	if newest == nil || newest.Number <= knownRound {
		return nil
	}
	_, _ = r.readCheckpointAt(ctx, newest) // A failure leaves the earlier proof.
	if proof := r.GetProof(); proof != nil && proof.Checkpoint.Round.Number > knownRound {
		for _, vote := range proof.Votes {
			signers = append(signers, vote.GetSigner())
		}
	}
	return signers
}

// redialMembers returns those of members that are up now. The audit reports a canceled ctx.
func (r *Reader) redialMembers(ctx context.Context, members []*membership.Record) []*membership.Record {
	for _, member := range members {
		_ = r.prepareRedial(ctx, member.NodeID)
	}
	live, _ := r.ListLiveMembers(ctx, members)
	return live
}
