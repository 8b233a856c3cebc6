package overlay

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/assignment"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// fullTarget is the number of hubs that a member keeps connected, if they can carry that many connections.
	fullTarget = 6
	// coverageDialCount bounds the dials in progress that only add coverage, so
	// that inbound connections get the chance to supply it.
	coverageDialCount = 6
	// coverageChoiceCount is the number of custodians compared before a dial.
	coverageChoiceCount = 12
)

// sourceTarget is the number of custodians of each column that a node keeps connected.
const sourceTarget = 4

// sourceIndex lists the connected members by the columns that they advertise.
type sourceIndex struct {
	isStale    bool
	custodians [round.ColumnCount][]*core.Peer
	full       []*core.Peer
}

func (o *Overlay) getSources() *sourceIndex {
	index := &o.sources
	if !index.isStale {
		return index
	}
	index.isStale, index.full = false, index.full[:0]
	for column := range index.custodians {
		index.custodians[column] = index.custodians[column][:0]
	}
	for _, peer := range o.context.Peers.List() {
		switch {
		case peer.Record == nil || peer.IsRelayed:
		case o.plan.IsHub(peer.ID):
			index.full = append(index.full, peer)
		case peer.Record.IsFullCustody(): // Too slow to have a new round's chunks in time.
		default:
			for column := range peer.Record.Columns.All() {
				index.custodians[column] = append(index.custodians[column], peer)
			}
		}
	}
	return index
}

func listResponsive(peers []*core.Peer) []*core.Peer {
	return slices.DeleteFunc(slices.Clone(peers), isSuspect)
}

func (o *Overlay) isUsable(peer *core.Peer) bool {
	return !peer.IsSuspect && !o.isSpared(peer.Record)
}

// listSources returns the responsive peers that are kept alive, and further ones up to a total of
// minCount. Requests to any others would keep their connections from becoming idle.
func (o *Overlay) listSources(peers []*core.Peer, minCount int) []*core.Peer {
	sources := make([]*core.Peer, 0, len(peers))
	for _, peer := range peers {
		if peer.KeptAliveAt >= o.maintainedAt && o.isUsable(peer) {
			sources = append(sources, peer)
		}
	}
	for _, peer := range peers {
		if len(sources) < minCount && peer.KeptAliveAt < o.maintainedAt && o.isUsable(peer) {
			sources = append(sources, peer)
		}
	}
	return sources
}

// ListCustodians returns responsive connected members that hold column,
// without full-custody nodes. For a thin column they include its temporary custodians.
// The caller owns the slice.
func (o *Overlay) ListCustodians(column int) []*core.Peer {
	custodians := o.listSources(o.getSources().custodians[column], sourceTarget)
	if o.thin.columns.Has(column) {
		for _, peer := range o.context.Peers.List() {
			if !peer.IsSuspect && peer.Record != nil && assignment.IsTemporaryCustodian(o.context.Directory, peer.Record, column) {
				custodians = append(custodians, peer)
			}
		}
	}
	return custodians
}

// ListFullCustody returns responsive connected full-custody nodes. The
// caller owns the slice.
func (o *Overlay) ListFullCustody() []*core.Peer {
	return o.listSources(o.getSources().full, o.getHubTarget())
}

func (o *Overlay) getHubTarget() int {
	if o.isFullCustody() {
		return len(o.plan.Hubs)
	}
	if o.context.IsSelfConstrained() {
		return fullTarget // It has few other sources.
	}
	return min(fullTarget, o.roundShare(o.plan.HubsPerMember))
}

// roundShare rounds mean up or down by this node's ID, so that the results of all nodes have that mean.
func (o *Overlay) roundShare(mean float64) int {
	id := o.context.Config.NodeID
	return int(mean + float64(id[len(id)-2])/256)
}

// CountFullCustody returns the length of ListFullCustody plus the number of suspect full-custody nodes.
func (o *Overlay) CountFullCustody() int {
	connected := o.getSources().full
	return len(o.ListFullCustody()) + len(connected) - len(listResponsive(connected))
}

// GetPublisher returns the active publisher if it is connected, or nil.
func (o *Overlay) GetPublisher() *core.Peer {
	if record := o.context.GetPublisher(); record != nil {
		return o.context.Peers.Get(record.NodeID)
	}
	return nil
}

// isActivePublisher is false on a standby, which gets rounds as full-custody nodes do.
func (o *Overlay) isActivePublisher() bool {
	record := o.context.GetPublisher()
	return o.context.Config.IsPublisher && (record == nil || record.NodeID == o.context.Config.NodeID)
}

// maintainCoverage keeps enough custodians of every column, and some
// full-custody nodes, connected.
func (o *Overlay) maintainCoverage() {
	o.maintainFullCustody()
	var deficient round.ColumnSet
	lostCounts := o.countLostCustodians()
	reliesOnFullSource := o.reliesOnFullSource()
	for column, custodians := range o.getSources().custodians {
		target := o.getSourceTarget(column, reliesOnFullSource)
		liveCount := o.keepPeersAlive(custodians, target)
		o.updateThinColumn(column, liveCount, lostCounts[column])
		if liveCount+o.countPendingDials(column) < target {
			deficient.Add(column)
			o.isUnsettled = o.isUnsettled || o.hasUnconnectedCustodian(column)
		}
	}
	columns := deficient.List()
	o.context.Random.Shuffle(len(columns), func(i, j int) { columns[i], columns[j] = columns[j], columns[i] })
	for _, column := range columns {
		if len(o.dialer.pending) >= coverageDialCount {
			return
		}
		if !deficient.Has(column) {
			continue
		}
		if record := o.chooseCustodian(column, deficient); record != nil {
			o.dialer.dial(record)
			deficient = deficient.Subtract(record.Columns)
		}
	}
}

// hasUnconnectedCustodian is false if the network is too small to give column a further source.
func (o *Overlay) hasUnconnectedCustodian(column int) bool {
	return slices.ContainsFunc(o.context.Directory.ListCustodians(column), func(record *membership.Record) bool {
		return record.NodeID != o.context.Config.NodeID && o.context.Peers.Get(record.NodeID) == nil
	})
}

// keepPeersAlive calls KeepAlive until target of the responsive peers are kept alive, and returns their
// number. Peers kept alive since the last maintenance, such as parents and children, count first.
func (o *Overlay) keepPeersAlive(peers []*core.Peer, target int) int {
	keptAliveCount := 0
	for _, peer := range peers {
		if peer.KeptAliveAt > o.previousMaintenanceAt && o.isUsable(peer) {
			keptAliveCount++
		}
	}
	for _, peer := range peers {
		if keptAliveCount < target && peer.KeptAliveAt <= o.previousMaintenanceAt && o.isUsable(peer) {
			o.context.Peers.KeepAlive(peer)
			keptAliveCount++
		}
	}
	return keptAliveCount
}

func (o *Overlay) countPendingDials(column int) int {
	count := 0
	for _, record := range o.dialer.pending {
		if record.Columns.Has(column) && !record.IsFullCustody() {
			count++
		}
	}
	return count
}

// chooseCustodian returns the custodian of column, among a random few, that
// covers the largest share of deficient columns, or nil.
func (o *Overlay) chooseCustodian(column int, deficient round.ColumnSet) *membership.Record {
	if o.thin.columns.Has(column) && o.context.Random.IntN(thinProbeRatio) != 0 {
		return nil
	}
	var best *membership.Record
	bestShare, hasSources := 0.0, len(o.getSources().custodians[column]) >= sourceTarget/2
	o.dialer.dialRandom(o.context.Directory.ListCustodians(column), coverageChoiceCount, func(record *membership.Record) {
		if (hasSources || o.hasFullSource) && o.mayBeConstrained(record) {
			return
		}
		// A slow member serves few samples. Preferring the fastest would exhaust their connections.
		share := min(1, o.plan.GetWeight(o.plan.GetUplink(record))) * float64(record.Columns.Intersect(deficient).Len()) / float64(record.Columns.Len())
		if share > bestShare {
			best, bestShare = record, share
		}
	})
	return best
}

// maintainFullCustody connects a member to a few full-custody nodes, and a
// full-custody node to all of them and to the publisher.
func (o *Overlay) maintainFullCustody() {
	directory := o.context.Directory
	missingCount := o.getHubTarget() - o.keepPeersAlive(o.getSources().full, o.getHubTarget())
	for _, record := range o.dialer.pending {
		if record.IsFullCustody() {
			missingCount--
		}
	}
	// A member does not replace the ones that it lost, or all members would crowd
	// on the last few. It only tries those again.
	var candidates []*membership.Record
	for _, hub := range o.plan.Hubs {
		candidates = append(candidates, hub.Record)
	}
	if lost := slices.DeleteFunc(slices.Clone(candidates), func(record *membership.Record) bool {
		return !isLost(o.context.Peers, record.NodeID)
	}); !o.isFullCustody() && len(lost) >= fullTarget {
		candidates = lost
	}
	o.isUnsettled = o.isUnsettled || missingCount > 0 && o.hasFailedHub()
	o.dialer.dialRandom(candidates, missingCount, o.dialer.dial)
	// Without a full-custody node, only the publisher has the columns that no
	// member of a small network advertises.
	needsPublisher := o.isFullCustody() || len(directory.ListRecords()) <= round.ColumnCount && len(o.ListFullCustody()) == 0
	if publisher := o.context.GetPublisher(); publisher != nil && needsPublisher {
		o.dialer.dial(publisher)
		if peer := o.GetPublisher(); peer != nil {
			o.context.Peers.KeepAlive(peer)
		} else if !o.isActivePublisher() {
			o.isUnsettled = true
		}
	}
}

// hasFailedHub reports whether a hub is suspect, has closed its connection or has failed a dial.
func (o *Overlay) hasFailedHub() bool {
	return slices.ContainsFunc(o.plan.Hubs, func(hub assignment.Hub) bool {
		peers, id := o.context.Peers, hub.Record.NodeID
		isFailed := !peers.IsReachable(id) || peers.HasFailedDial(id) || peers.NeedsRelay(id)
		return isFailed && id != o.context.Config.NodeID
	})
}
