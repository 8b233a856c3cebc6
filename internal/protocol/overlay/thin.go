package overlay

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/assignment"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// A column is thin if fewer than thinLiveCount custodians respond while
	// thinLostCount, or half of those listed, do not.
	thinLiveCount = 2
	thinLostCount = 5
	// thinProbeRatio slows the search for the custodians of a thin column.
	thinProbeRatio = 8
	// temporaryCustodyRounds is how long one request assigns a column to a temporary custodian.
	temporaryCustodyRounds = 3
	// temporaryDialSpread is the inverse of the share of a temporary custodian's handshake
	// budget that members use. All members notice a thin column at the same time. That share
	// is the mean, whose peaks must stay within a quarter of the link.
	temporaryDialSpread = 3
	// expansionDialCount is the number of nodes of each kind that ExpandSources dials.
	expansionDialCount = 3
)

type thinColumnState struct {
	columns   round.ColumnSet
	expiresAt map[int]time.Duration
	// dialAt is when a temporary custodian of each thin column may be dialed next.
	dialAt map[int]time.Duration
}

// RequestTemporaryCustody handles a member's interest in a column outside this node's
// custody, and reports whether this node is a temporary custodian of it.
func (o *Overlay) RequestTemporaryCustody(requester *core.Peer, column int) bool {
	directory := o.context.Directory
	own := directory.GetRecord(o.context.Config.NodeID)
	if own == nil || !assignment.IsTemporaryCustodian(directory, own, column) {
		return false
	}
	if o.thin.expiresAt[column] <= o.context.Now {
		if !o.context.Load.TrySpend(core.CostTemporaryColumn) {
			return false
		}
		o.isUnsettled = true // The next maintenance ends the custody if the column's custodians are up.
	}
	// Temporary custodians ask each other, which must not extend expiresAt forever.
	if !assignment.IsTemporaryCustodian(directory, requester.Record, column) {
		o.thin.expiresAt[column] = o.context.Now + temporaryCustodyRounds*o.context.Config.Interval
	}
	return true
}

// GetTemporaryColumns returns the columns of which this node is a temporary custodian.
func (o *Overlay) GetTemporaryColumns() round.ColumnSet {
	var columns round.ColumnSet
	for column, until := range o.thin.expiresAt {
		if until > o.context.Now {
			columns.Add(column)
		}
	}
	return columns
}

// GetThinColumns returns the columns whose custodians this node cannot reach.
func (o *Overlay) GetThinColumns() round.ColumnSet { return o.thin.columns }

// countLostCustodians returns the number of lost custodians of each column. It
// walks the peer table, since the directory grows with the network.
func (o *Overlay) countLostCustodians() (counts [round.ColumnCount]int) {
	for id := range o.context.Peers.IterateKnown() {
		if !isLost(o.context.Peers, id) {
			continue
		}
		if record := o.context.Directory.GetRecord(id); record != nil && !record.IsPublisher && !record.IsFullCustody() {
			for column := range record.Columns.All() {
				counts[column]++
			}
		}
	}
	return counts
}

func (o *Overlay) updateThinColumn(column, liveCount, lostCount int) {
	o.thin.columns.Remove(column)
	hasManyLost := lostCount > 0 && lostCount >= min(thinLostCount, (len(o.context.Directory.ListCustodians(column))+1)/2)
	if liveCount >= thinLiveCount && !hasManyLost {
		delete(o.thin.expiresAt, column) // The custodians are back.
	}
	if liveCount >= thinLiveCount || !hasManyLost {
		return
	}
	o.thin.columns.Add(column)
	sources := o.ListCustodians(column)
	if o.keepPeersAlive(sources, sourceTarget) < sourceTarget {
		for _, peer := range sources { // A thin column needs its constrained members too.
			o.context.Peers.KeepAlive(peer)
		}
	}
	if len(sources) < sourceTarget && len(o.dialer.pending) < coverageDialCount {
		o.dialTemporaryCustodian(column)
	}
}

// dialTemporaryCustodian dials a temporary custodian of column when it is this node's turn. All
// members need the same few, so each spaces its dials by what their links carry.
func (o *Overlay) dialTemporaryCustodian(column int) {
	dialAt, isScheduled := o.thin.dialAt[column]
	if isScheduled && o.context.Now < dialAt {
		return
	}
	temporaryCustodians := o.plan.ListTemporaryCustodians(column)
	if others := slices.DeleteFunc(slices.Clone(temporaryCustodians), o.mayBeConstrained); len(others) >= sourceTarget {
		temporaryCustodians = others
	}
	if len(temporaryCustodians) == 0 {
		return
	}
	// A turn that passed long ago belongs to an earlier failure.
	if isScheduled && o.context.Now < dialAt+o.context.Config.Interval {
		o.dialer.dialRandom(temporaryCustodians, 1, o.dialer.dial)
	}
	dialerCount := len(o.context.Directory.ListRecords()) / len(temporaryCustodians)
	custodian := temporaryCustodians[o.context.Random.IntN(len(temporaryCustodians))]
	handshakeTime := core.GetHandshakeTime(o.plan.GetUplink(custodian))
	period := min(temporaryDialSpread*time.Duration(dialerCount)*handshakeTime, o.context.Config.Interval*5/4)
	// Members take turns in the order of the directory, by their clocks. Random times would make their dials peak.
	records, period := o.context.Directory.ListRecords(), max(1, period)
	index, _ := slices.BinarySearchFunc(records, o.context.Config.NodeID, func(record *membership.Record, id identity.NodeID) int { return record.NodeID.Compare(id) })
	phase := period / time.Duration(len(records)) * time.Duration(index+column)
	o.thin.dialAt[column] = o.context.Now + period - (time.Duration(o.context.Wall.UnixNano())+phase).Abs()%period
}

// hasUntriedCustodians reports whether this node lacks sources of column only because it has not connected to them yet,
// as after a start. Its requests to temporary custodians would make those download the column for nothing.
func (o *Overlay) hasUntriedCustodians(column int) bool {
	return len(o.getSources().custodians[column]) < sourceTarget && o.hasUnconnectedCustodian(column) &&
		!slices.ContainsFunc(o.context.Directory.ListCustodians(column), func(record *membership.Record) bool {
			return isLost(o.context.Peers, record.NodeID)
		})
}

// ExpandSources dials further holders of a column during a round, because the
// connected ones do not respond. isRelay is set if other nodes get the column
// from this one, which justifies load on full-custody nodes and the publisher.
func (o *Overlay) ExpandSources(column int, isRelay bool) {
	if o.updateFullSource(); o.reliesOnFullSource() {
		return
	}
	directory := o.context.Directory
	connect := func(record *membership.Record) {
		peers := o.context.Peers
		if (peers.HasDialCapacity() || isRelay && peers.HasUrgentDialCapacity()) && !o.isSpared(record) {
			peers.ConnectDirectly(record)
		}
	}
	if !o.hasUntriedCustodians(column) {
		o.thin.columns.Add(column)
	}
	o.dialer.dialRandom(directory.ListCustodians(column), expansionDialCount, connect)
	if o.thin.columns.Has(column) {
		o.dialer.dialRandom(o.plan.ListTemporaryCustodians(column), expansionDialCount, connect)
	}
	if !isRelay || len(o.ListFullCustody()) > 0 {
		return
	}
	o.dialer.dialRandom(directory.ListFullCustody(), expansionDialCount, connect)
	// A member that has just started has no hub either, but has lost none.
	areHubsLost := len(o.plan.Hubs) == 0 || o.isFullCustody() || o.hasFailedHub()
	if publisher := o.context.GetPublisher(); publisher != nil && areHubsLost {
		o.context.Peers.Connect(publisher)
	}
}
