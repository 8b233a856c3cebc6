package checker

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
)

// storedRound is one entry of a node's inventory.
type storedRound struct {
	history.StoredRound
	node *nodeModel
	// isVerdictRequired is false for a round from before the node joined that nobody asked it about.
	isVerdictRequired bool
}

// CountOutstanding returns how many columns and verdicts the inventories of a sorted history
// lack, although the nodes can obtain them. A simulation runs on while that number falls.
func CountOutstanding(recorded *history.History) (count int) {
	newModel(recorded, defaultInterval).visitOutstanding(func(stored storedRound) {
		count += 1 + stored.Missing.Len()
		if !stored.IsSampled {
			count++
		}
	})
	return count
}

func (m *model) addInventories() {
	for _, inventory := range m.Inventories {
		m.inventoryAt, m.end = inventory.At, max(m.end, inventory.At)
		node := m.nodes[inventory.Node]
		if !node.isHonest() || !node.isReachable(span{inventory.At, inventory.At}) {
			continue
		}
		for _, stored := range inventory.Rounds {
			if _, variant := m.findVariant(round.ID{Number: stored.Round, Hash: stored.HeaderHash}); variant != nil {
				hasJoinedLater := slices.ContainsFunc(node.faults, func(fault history.Fault) bool {
					// FirstVerdictRound accounts for wipes.
					return fault.Action != scenario.ActionWipeDisk && m.isDiskEmptyAfter(node, fault) &&
						node.findLastFault(variant.At, scenario.ActionStart) < fault.At
				})
				isVerdictRequired := stored.Round >= inventory.FirstVerdictRound && !hasJoinedLater
				variant.stores = append(variant.stores, storedRound{stored, node, isVerdictRequired})
			}
		}
	}
}

// isObtainable reports whether the inventories offer enough intact columns to rebuild a variant.
func (m *model) isObtainable(variant *variantModel) bool {
	isRevealed := variant.RevealAt != 0 && variant.RevealAt <= m.inventoryAt
	var columns round.ColumnSet
	for _, stored := range variant.stores {
		isWithholding := stored.node.isPublisher() && variant.Behavior.IsRestricting()
		if !isWithholding || isRevealed && stored.node.Index == variant.Node {
			columns = columns.Union(stored.Intact.ColumnSet)
		}
	}
	return columns.Len() >= round.DataColumnCount
}

func (m *model) visitOutstanding(visit func(storedRound)) {
	now := span{m.inventoryAt, m.inventoryAt}
	for _, released := range m.roundList {
		for _, variant := range released.variants {
			// Nobody need learn of a round that is off the chain, unless it was accepted.
			isCurrent := !variant.isSuperseded && !variant.IsInterrupted
			if !m.isObtainable(variant) || !isCurrent && !variant.isAccepted {
				continue
			}
			for _, stored := range variant.stores {
				lacksColumns := !stored.Missing.IsEmpty()
				lacksVerdict := !stored.IsAccepted && stored.isVerdictRequired && isCurrent && !released.isEquivocated() &&
					m.isVerdictPossible(released, stored)
				if (lacksColumns || lacksVerdict) && !stored.node.diskFull.hasOverlap(now) {
					visit(stored)
				}
			}
		}
	}
}

// isVerdictPossible reports whether a node can advance toward the acceptance of an obtainable round.
func (m *model) isVerdictPossible(released *roundModel, stored storedRound) bool {
	if !released.Term.IsSealing() || isForger(stored.node, released) {
		return !stored.node.isPublisher()
	}
	return !stored.IsSampled ||
		m.canSeal(released, span{m.inventoryAt, m.inventoryAt}) && m.isContinuedByNewestTerm(released, m.inventoryAt) ||
		slices.ContainsFunc(released.variants[0].stores, func(other storedRound) bool { return other.IsAccepted })
}

// checkInventories verifies the stores at the end of a simulation.
func (c *checker) checkInventories() {
	if len(c.Inventories) == 0 {
		c.skipRule("final content of the stores", "only a simulation records it")
		return
	}
	c.visitOutstanding(func(stored storedRound) {
		switch node, number := stored.node, stored.Round; {
		case !stored.Missing.IsEmpty():
			c.addViolation(promiseCustody, node, number, c.inventoryAt,
				"never obtained %d columns, column %d among them, although the data is obtainable",
				stored.Missing.Len(), stored.Missing.List()[0])
		case !stored.IsSampled:
			c.addViolation(promiseAcceptance, node, number, c.inventoryAt, "never sampled, although the data is obtainable")
		default:
			c.addViolation(promiseAcceptance, node, number, c.inventoryAt, "never accepted, although a seal is obtainable")
		}
	})
	request := history.Request{At: c.inventoryAt, End: c.inventoryAt}
	for _, released := range c.roundList {
		for _, variant := range released.variants {
			recovery := history.Recovery{Request: request, Round: released.Round, HeaderHash: variant.HeaderHash}
			if (variant.isAccepted || released.isPreloaded) && !c.isObtainable(variant) && c.isRecoveryPromised(recovery) {
				c.addViolation(promiseRecovery, nil, released.Round, c.inventoryAt,
					"accepted round is lost with half of each column's custodians up: fewer than 64 columns remain")
			}
		}
	}
	for _, submission := range c.Submissions {
		if id := submission.Reference.Round; submission.Outcome == history.OutcomeOK {
			c.checkStoredReference(history.Recovery{
				Request: request, Round: id.Number, HeaderHash: id.Hash, Reference: submission.Reference,
			})
		}
	}
}

func (c *checker) checkStoredReference(recovery history.Recovery) {
	if !c.isRecoveryPromised(recovery) {
		return
	}
	hasCertificate := func(stored storedRound) bool { return stored.IsCertified && !stored.node.isPublisher() }
	for _, release := range c.ListReferenceRounds(recovery.Reference) {
		if _, variant := c.findVariant(release.GetID()); !c.isObtainable(variant) {
			c.addViolation(promiseAcknowledgement, nil, release.Round, recovery.At,
				"acknowledged data is lost with half of each column's custodians up: fewer than 64 columns remain")
		} else if !slices.ContainsFunc(variant.stores, hasCertificate) {
			c.addViolation(promiseAcknowledgement, nil, release.Round, recovery.At,
				"no reachable member stores the certificate of this acknowledged round")
		}
	}
}
