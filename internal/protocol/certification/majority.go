package certification

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// custodianMajority decides when a distribution is as durable as a sealed column: a node that
// clients ask keeps a copy, whichever half of each column's custodians is lost.
type custodianMajority struct {
	context *core.Context
	tally   *seal.Tally
	// missing holds the nodes that clients ask and that have stored no copy.
	missing []*membership.Record
	// firstTargets get a copy from the publisher first. It is nil once all of missing do.
	firstTargets []*membership.Record
	progressAt   time.Duration
}

func newCustodianMajority(context *core.Context, number round.Number, firstTargets []*membership.Record) *custodianMajority {
	sources, _ := certificate.ListSources(context.Directory, number, context.Random.Shuffle)
	return &custodianMajority{
		context: context, tally: seal.NewTally(context.Directory, number), missing: sources, progressAt: context.Now,
		firstTargets: firstTargets,
	}
}

func (m *custodianMajority) listTargets() []*membership.Record {
	if m.firstTargets != nil {
		return m.firstTargets
	}
	return m.missing
}

// widenTargets makes every source a target.
func (m *custodianMajority) widenTargets() { m.firstTargets = nil }

func (m *custodianMajority) markStored(id identity.NodeID) {
	if index := slices.IndexFunc(m.missing, func(record *membership.Record) bool { return record.NodeID == id }); index >= 0 {
		m.tally.AddSigner(m.missing[index], round.AllColumns())
		m.missing, m.progressAt = slices.Delete(m.missing, index, index+1), m.context.Now
	}
}

// isReached is true for a nil m.
func (m *custodianMajority) isReached() bool { return m == nil || !m.tally.GetOutcome().Held.IsEmpty() }

// isExhausted reports whether no node that could add a copy can be reached.
func (m *custodianMajority) isExhausted() bool {
	peers := m.context.Peers
	return !slices.ContainsFunc(m.missing, func(record *membership.Record) bool {
		id := record.NodeID
		return id != m.context.Config.NodeID && !peers.HasFailedDial(id) && !peers.IsBanned(id)
	})
}
