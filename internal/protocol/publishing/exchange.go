package publishing

import (
	"fmt"
	"time"

	"github.com/cobalt-relay/colonnade/internal/health"
	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

const exchangePeriod = time.Second

// sendUnwritten gives the other publishers what only this one has: the
// tokens from before rounds had records. It repeats each until the chain holds it, so no reply is needed.
func (p *Publisher) sendUnwritten() {
	var message *wire.UnwrittenRecords
	for _, record := range p.context.Directory.ListPublishers() {
		if p.follower.applied == nil || p.context.Peers.Get(record.NodeID) == nil {
			continue
		}
		if message == nil {
			message = &wire.UnwrittenRecords{AppliedTerm: p.follower.applied.Term.Encode()}
			unwritten := p.tokens.ListUnwritten()
			message.HasWrittenRevocations = len(unwritten) == 0
			if p.grant == nil {
				message.Tokens = unwritten[:min(len(unwritten), wire.MaxUnwrittenCount)].EncodeEntries()
			}
		}
		p.context.Send(record.NodeID, message)
	}
}

func (p *Publisher) handleUnwritten(sender identity.NodeID, message *wire.UnwrittenRecords) {
	if record := p.context.Directory.GetRecord(sender); record == nil || !record.IsPublisher {
		return
	}
	// A sender that has not read the earlier terms may lack a revocation that has expired since, or have tokens of given-up rounds.
	if p.isReady() && round.DecodeTerm(message.AppliedTerm) == p.grant.Term {
		p.tokens.MergeUnwritten(tokens.DecodeEntries(message.Tokens))
		p.tokens.ApplyNameRevocations()
		p.tokens.RevokeSuperseded(nil)
		p.queue.dropRevoked(p.tokens)
	}
	if awaited, _ := p.tokens.GetAwaitedPublisher(); awaited == sender && message.HasWrittenRevocations &&
		p.follower.isCurrent(round.DecodeTerm(message.AppliedTerm)) {
		p.tokens.ClearAwaitedPublisher()
	}
}

// handleTokenList sends no reply, so a publisher of 0c6ec55 repeats its table every second.
// The wait for the former leader continues, because it may revoke another token after any list.
func (p *Publisher) handleTokenList(sender identity.NodeID, message *wire.TokenList) {
	if record := p.context.Directory.GetRecord(sender); record == nil || !record.IsPublisher {
		return
	}
	p.tokens.MergeRevocations(tokens.DecodeEntries(message.Entries))
	if p.isReady() {
		p.queue.dropRevoked(p.tokens)
	}
}

// checkFormerLeader returns ErrNotReady while a customer's token may have a change that only another publisher's disk has.
func (p *Publisher) checkFormerLeader() error {
	if awaited, isAwaited := p.tokens.GetAwaitedPublisher(); isAwaited {
		return fmt.Errorf("%w: publisher %s led before the upgrade and may have revoked tokens; upgrade and start it, or remove it from the registry",
			ErrNotReady, awaited)
	}
	return nil
}

// ListProblems implements health.Reporter.
func (p *Publisher) ListProblems() []health.Problem {
	if p.tokens == nil {
		return nil
	}
	if awaited, isAwaited := p.tokens.GetAwaitedPublisher(); isAwaited {
		return []health.Problem{health.FormerLeaderAwaited.NewProblem(
			"Customers' tokens are refused, because publisher %s led before the upgrade and may have revoked some.", awaited)}
	}
	return nil
}
