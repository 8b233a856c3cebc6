package reader

import (
	"context"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/coverage"
)

// checkCommits sets result.AreCommitsStalled, unless a loss already fails the audit.
func (a *auditRun) checkCommits(ctx context.Context, result *Audit) {
	hasLoss := len(result.LostRounds)+len(result.UndecidedRounds) > 0 || slices.ContainsFunc(result.Risks, coverage.Risk.IsLost)
	if a.client != nil && !hasLoss && a.areCommitsStalled(ctx) {
		result.AreCommitsStalled, result.Quorum.State = true, coverage.QuorumUnconfirmed
	}
}

// areCommitsStalled reports whether a publisher is up, and no round has been committed for two progress timeouts. A voter that
// answers may still be unable to vote. The local clock may be ahead, so one of those timeouts must pass during the audit.
func (a *auditRun) areCommitsStalled(ctx context.Context) bool {
	if a.committed == nil || a.GetNetwork().IsSuspended || !slices.ContainsFunc(a.liveMembers, func(member *membership.Record) bool { return member.IsPublisher }) {
		return false
	}
	last, timeout := a.committed.Round, a.getProgressTimeout()
	if last.Number > 0 {
		if header, err := a.ReadHeader(ctx, last); err == nil && a.startedAt.Sub(header.ReleasedAt) < timeout {
			return false
		}
	}
	for {
		isLast := a.scheduler.getTime().Sub(a.startedAt) >= timeout
		answers, _ := a.collectNewestHeaders(ctx, newestQuorum) // A failure shows no commit.
		if len(a.listNewSigners(ctx, last.Number, round.SelectNewest(answers.headers))) > 0 {
			return false
		} else if isLast || a.Sleep(ctx, silentNodeDelay) != nil {
			return isLast
		}
	}
}
