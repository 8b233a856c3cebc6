package discovery

import (
	"fmt"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
)

// getConsentedCount returns the highest custody count that this node may start to advertise.
func getConsentedCount(config *core.Config, registry *membership.Registry) int {
	if config.IsPublisher {
		return round.ColumnCount
	}
	return registry.GetConsentedCount(config.NodeID)
}

// lacksConsent reports whether an offer of groupCount would raise history above the registry's consent.
func lacksConsent(config *core.Config, registry *membership.Registry, history custody.History, groupCount int) bool {
	return groupCount > max(history.GetCurrentCount(), getConsentedCount(config, registry))
}

func formatConsentCommand(config *core.Config, groupCount int) string {
	return fmt.Sprintf("'colonnade registry consent %s --group-count %d'", config.NodeID, groupCount)
}

// takeOffer removes the next offer that can be applied from the queue. It refuses those without
// consent, and keeps the configured one of them for the next registry.
func (a *advertiser) takeOffer(history custody.History) (_ offer, isFound bool) {
	config := a.context.Config
	for len(a.offers) > 0 && !a.isDeferred(a.offers[0]) {
		next := a.offers[0]
		a.offers = a.offers[1:]
		if !lacksConsent(config, a.registry, history, next.GroupCount) {
			return next, true
		}
		a.isConsentAwaited = a.isConsentAwaited || next.isConfigured
		next.reportResult(fmt.Errorf("%w: group count %d exceeds %d; ask the cooperative to run %s",
			ErrNoConsent, next.GroupCount, getConsentedCount(config, a.registry), formatConsentCommand(config, next.GroupCount)))
	}
	return offer{}, false
}

// repeatAwaitingOffer queues the configured offer again if it awaits the registry's consent.
func (a *advertiser) repeatAwaitingOffer() {
	if a.isConsentAwaited {
		a.offers, a.isConsentAwaited = append(a.offers, a.getConfiguredOffer()), false
	}
}

func (a *advertiser) getConfiguredOffer() offer {
	return offer{CustodyOffered: CustodyOffered{GroupCount: a.context.Config.OfferedGroupCount}, isConfigured: true}
}

// listConsentProblems describes a member's offer that awaits consent, or an advertisement
// that has lost it, as after the member was removed and added again.
func (a *advertiser) listConsentProblems() []health.Problem {
	config := a.context.Config
	if !a.registry.HasMember(config.NodeID) {
		return nil
	}
	var problem health.Problem
	groupCount, consented := a.context.Custody.GetCurrentCount(), getConsentedCount(config, a.registry)
	switch {
	case a.isConsentAwaited && config.OfferedGroupCount != a.durable.ConfiguredCount:
		groupCount = config.OfferedGroupCount
		problem = health.ConsentMissing.NewProblem("group_count is %d, but the registry consents to %d columns.", groupCount, consented)
	case groupCount > consented:
		problem = health.ConsentMissing.NewProblem("This node keeps %d columns, but is a custodian only of the %d to which the registry consents.", groupCount, consented)
	default:
		return nil
	}
	return []health.Problem{problem.WithRemedy("Ask the cooperative to run %s.", formatConsentCommand(config, groupCount))}
}
