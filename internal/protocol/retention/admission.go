package retention

import (
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// Admission decides for which rounds a node may sign evidence that leads to a verdict. It refuses
// those whose numbers have begun to age without them. It is immutable, so jobs may use it.
type Admission struct {
	parameters round.Parameters
	// committed is nil if the node knows of no decision.
	committed *checkpoint.Checkpoint
}

// GetAdmission returns the Admission that the node's proof and configuration imply now.
func GetAdmission(context *core.Context) Admission {
	config := context.Config
	committed := getProven(context)
	if committed == nil {
		committed = checkpoint.GetBase(config.Network)
	}
	if committed.PrecedesLaunch(config.Parameters) {
		committed = nil
	}
	return Admission{parameters: config.Parameters, committed: committed}
}

// AllowsSeal reports whether round number may get its first seal.
func (a Admission) AllowsSeal(number round.Number) bool {
	return a.committed == nil || !a.committed.IsInClosedGap(a.parameters, number)
}

// AllowsReceipt reports whether a voter may sign for round id, which source stores. It always may for
// a round that it has accepted, since that was admitted before. Members that were down need those receipts.
func (a Admission) AllowsReceipt(source store.Store, id round.ID) bool {
	if a.committed == nil || id.Number > a.committed.Round.Number {
		return true
	}
	stored, variant, isFound := store.FindVariant(source, id)
	if variant.IsAccepted {
		return true
	}
	// A second header for a decided number would expire with the first.
	if !isFound || variant.IsSuperseded || stored.IsEquivocated() || id.Number < a.committed.GetFloor() || !a.AllowsSeal(id.Number) {
		return false
	}
	header, err := source.ReadHeader(id)
	return err == nil && header.Term.Compare(a.committed.Term) <= 0
}
