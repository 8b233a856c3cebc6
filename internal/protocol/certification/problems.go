package certification

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
)

func hasStalled(context *core.Context, startedAt time.Duration) bool {
	return context.Now-startedAt > health.GetStallTimeout(context.Config.Interval)
}

// ListProblems implements health.Reporter. It describes the oldest round without a stored certificate.
func (c *Collector) ListProblems() []health.Problem {
	if len(c.pending) == 0 || !hasStalled(c.context, c.pending[0].releasedAt) {
		return nil
	}
	oldest := c.pending[0]
	if oldest.distribution != nil {
		return []health.Problem{health.NewStall(nil, "too few members have stored the certificate of round %d",
			oldest.header.Number)}
	}
	var columns round.ColumnSet
	for _, receipt := range oldest.receipts {
		columns = columns.Union(receipt.GetColumns())
	}
	voters := c.current.Committee.ListVoters(c.context.Directory)
	return []health.Problem{health.NewStall(slices.DeleteFunc(slices.Clone(voters), oldest.hasReceipt),
		"round %d has %d receipts for %d columns, and a certificate needs %d for %d",
		oldest.header.Number, len(oldest.receipts), columns.Len(), membership.GetQuorum(len(voters)), round.DataColumnCount)}
}

// ListProblems implements health.Reporter. It describes a checkpoint that is not committed.
func (p *Proposer) ListProblems() []health.Problem {
	if problems := p.listRefusalProblems(); problems != nil {
		return problems
	}
	current := p.proposal
	if current == nil {
		return append(p.migration.listProblems(), p.listGapProblems()...)
	}
	if !hasStalled(p.context, current.releasedAt) {
		return nil
	}
	number := current.Checkpoint.Round.Number
	if current.distribution != nil {
		return []health.Problem{health.NewStall(nil, "too few members have stored the checkpoint of round %d", number)}
	}
	voters := p.Committee.ListVoters(p.context.Directory)
	missing := slices.DeleteFunc(slices.Clone(voters), func(id identity.NodeID) bool { return current.hasVoted[id] })
	return []health.Problem{health.NewStall(missing, "the checkpoint of round %d has %d votes, and needs %d",
		number, len(voters)-len(missing), membership.GetQuorum(len(voters)))}
}

// listGapProblems describes a complete round that the limit on gaps keeps from counting.
func (p *Proposer) listGapProblems() []health.Problem {
	index := p.findLastOverdueRound()
	if index < 0 || p.committed.CanAddRound(p.context.Config.Parameters, p.undecided[index].id.Number) {
		return nil
	}
	if len(p.committed.Gaps) == checkpoint.MaxGapCount {
		return []health.Problem{health.NewStall(nil, "the checkpoint has room for another gap only once round %d has expired", p.committed.Gaps[0].Last).
			WithRemedy("Keep the publisher and the voters running. If the gaps are not from restarts, rotate the publisher key with a --base-round before them.")}
	}
	return []health.Problem{health.NewStall(nil,
		"publishing was interrupted %d times, and the checkpoint has room for another gap only at round %d",
		len(p.committed.Gaps), p.committed.GetMinRoundAfterGap(p.context.Config.Parameters),
	).WithRemedy("Keep the publisher running until that round, and find out why it restarts or stalls so often.")}
}
