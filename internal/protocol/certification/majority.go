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

// firstTargetPercent of the holders are still a majority if a tenth of the members is down.
const firstTargetPercent = 63

// custodianMajority decides when a distribution is as durable as a sealed column: a node that
// clients ask keeps a copy, whichever half of each column's custodians is lost.
type custodianMajority struct {
	context *core.Context
	tally   *seal.Tally
	// missing holds the nodes that clients ask and that have stored no copy.
	missing []*membership.Record
	// firstTargets get a copy first. It is nil once all of missing do.
	firstTargets []*membership.Record
	progressAt   time.Duration
}

// newCustodianMajority prefers receivers, which were sent a copy already, and then connected holders.
func newCustodianMajority(
	context *core.Context, number round.Number, receivers map[identity.NodeID]*receiver,
) *custodianMajority {
	directory := context.Directory
	sources, _ := certificate.ListSources(directory, number, context.Random.Shuffle)
	holders := certificate.ListHolders(directory, number, certificate.MinHolderCount, nil)
	var pushed, connected, others []*membership.Record
	for _, index := range context.Random.Perm(len(holders)) {
		if holder := holders[index]; receivers[holder.NodeID] != nil {
			pushed = append(pushed, holder)
		} else if context.Peers.Get(holder.NodeID) != nil {
			connected = append(connected, holder)
		} else if !context.Peers.HasFailedDial(holder.NodeID) {
			others = append(others, holder)
		}
	}
	ordered := slices.Concat(pushed, connected, others)
	count := min(max(certificate.MinHolderCount, len(holders)*firstTargetPercent/100+1), len(ordered))
	return &custodianMajority{
		context: context, tally: seal.NewTally(directory, context.Assignment, number), missing: sources, progressAt: context.Now,
		firstTargets: slices.Concat(ordered[:count], directory.ListFullCustody()),
	}
}

func (m *custodianMajority) listTargets() []*membership.Record {
	if m.firstTargets != nil {
		return m.firstTargets
	}
	return m.missing
}

// widenIfStalled makes every source a target once no copy has been stored for checkPeriod.
func (m *custodianMajority) widenIfStalled() {
	if m.context.Now-m.progressAt >= checkPeriod {
		m.firstTargets = nil
	}
}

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
