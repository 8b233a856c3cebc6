package fetch

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// A dial that has taken staleDialTime no longer holds back others. Each batch
	// of dials is twice the last, up to maxTierDials in all for each tier.
	staleDialTime = core.NormalDialDuration
	maxTierDials  = 7
	// maxJoinDials more are allowed while the engine has no connection and the query has an ExtraDialCount.
	maxJoinDials = 256
	// enoughSourceCount busy sources are waited for without dialing another.
	enoughSourceCount = 8
	// rankJitter spreads the load over sources of about equal rank.
	rankJitter = 20 * time.Millisecond
)

// Sources yields tiers of nodes in order of preference, each with a try limit. A
// query uses the first tier that has a responsive node, and skips a tier once it
// has asked that many nodes in all. It is iterated again for each choice.
type Sources = iter.Seq2[[]*membership.Record, int]

// NewSources returns records as one tier, each of which may be asked.
func NewSources(records ...*membership.Record) Sources {
	return func(yield func([]*membership.Record, int) bool) { yield(records, len(records)) }
}

// candidates sorts the nodes of one tier that a query has not asked.
type candidates struct {
	// best is the first in rank of the responsive sources with capacity.
	best *core.Peer
	busy []*source
	// dialing holds the dials that are not stale.
	dialing  []identity.NodeID
	dialable []*membership.Record
	// stalled is an idle source that has stalled, and lost a node whose dial has
	// failed or is stale.
	stalled *core.Peer
	lost    *membership.Record
}

// findSource returns the peer to ask now, or nil, and dials as necessary.
// expectsSource is false if only stalled sources and failed dials remain.
func (e *Engine) findSource(query *Query) (peer *core.Peer, expectsSource bool) {
	var lost *membership.Record
	dialLimit := 0
	if query.ExtraDialCount > 0 && len(e.context.Peers.List()) == 0 {
		dialLimit = maxJoinDials
	}
	query.busySource = nil
	for records, tryLimit := range query.Sources {
		dialLimit += maxTierDials
		if len(query.tried) >= tryLimit {
			continue
		}
		found := e.sortCandidates(query, records)
		if found.best != nil {
			return found.best, true
		}
		if len(found.busy) > 0 {
			query.busySource = found.busy[e.context.Random.IntN(len(found.busy))]
		}
		// Most records are unconnected, and a blocked query repeats its search, so they are left out unless it may dial.
		if len(found.busy) >= enoughSourceCount || len(found.busy) > 0 && (query.isUnsourced || len(query.dials) >= dialLimit) {
			return nil, true
		}
		if e.addUnconnected(&found, records, query.tried); e.dialCandidates(query, found, dialLimit) || len(found.busy) > 0 {
			return nil, true
		}
		peer, lost = cmp.Or(peer, found.stalled), cmp.Or(lost, found.lost)
	}
	// Joining a pending dial needs no dial capacity.
	if lost != nil && len(query.dials) == 0 && (e.trySpendDial() || e.context.Peers.IsDialing(lost.NodeID)) {
		e.context.Peers.Connect(lost)
		query.addDial(lost.NodeID)
	}
	return peer, false
}

// sortCandidates sorts the connected nodes among records.
func (e *Engine) sortCandidates(query *Query, records []*membership.Record) (found candidates) {
	peers, jitter := e.context.Peers, rankJitter
	if query.Priority == PriorityBackground {
		jitter += maxSourceBacklog // Latency does not matter, and no neighbor should carry it all.
	}
	var bestArrival time.Duration
	for _, record := range records {
		switch peer := peers.Get(record.NodeID); {
		case peer == nil || slices.Contains(query.tried, record.NodeID):
		case !e.IsResponsive(peer):
			if peers.IsOpen(peer) && len(e.getSource(peer).attempts) == 0 {
				found.stalled = peer
			}
		case e.isBusy(e.getSource(peer)):
			found.busy = append(found.busy, e.getSource(peer))
		default:
			known := e.getSource(peer)
			arrival := e.EstimateTransfer(peer, known.pendingBytes+query.ReplyBytes) + known.delay + time.Duration(e.context.Random.Int64N(int64(jitter)))
			if known.refusedAt > 0 && known.refusedAt >= known.measuredAt {
				arrival += maxSourceBacklog // Quick refusals must not attract more requests.
			}
			if found.best == nil || arrival < bestArrival {
				found.best, bestArrival = peer, arrival
			}
		}
	}
	return found
}

// addUnconnected sorts the unconnected nodes among records, other than tried. It leaves constrained members to be dialed last.
func (e *Engine) addUnconnected(found *candidates, records []*membership.Record, tried []identity.NodeID) {
	peers := e.context.Peers
	staleDuration := staleDialTime + 2*max(e.queueingDelay, peers.GetQueueingDelay(), peers.GetDialDelay())
	var constrained []*membership.Record
	for _, record := range records {
		switch id := record.NodeID; {
		case peers.Get(id) != nil || slices.Contains(tried, id) || !peers.IsReachable(id):
		case peers.HasFailedDial(id) || peers.GetDialDuration(id) >= staleDuration:
			found.lost = record
		case peers.IsDialing(id):
			found.dialing = append(found.dialing, id)
		case e.context.IsConstrained(record):
			constrained = append(constrained, record)
		default:
			found.dialable = append(found.dialable, record)
		}
	}
	if len(found.dialable)+len(found.dialing)+len(found.busy) == 0 {
		found.dialable = constrained
	}
}

func (e *Engine) trySpendDial() bool {
	return e.context.Peers.HasSpareDialCapacity() && e.context.Peers.TrySpendDial()
}

// dialCandidates joins or starts dials, and reports whether to wait for this tier.
func (e *Engine) dialCandidates(query *Query, found candidates, dialLimit int) bool {
	if query.isUnsourced {
		return false // Nodes whose backoff has ended since are left to the caller's retry.
	}
	// A query waits for one dial to each node. Queries that share dead nodes would
	// otherwise keep waiting for each other's redials.
	isOwn := func(id identity.NodeID) bool { return slices.Contains(query.dials, id) }
	found.dialable = slices.DeleteFunc(found.dialable, func(r *membership.Record) bool { return isOwn(r.NodeID) })
	found.dialing = slices.DeleteFunc(found.dialing, func(id identity.NodeID) bool {
		return isOwn(id) && !query.awaitsDial(id)
	})
	if len(found.dialing) > 0 && len(query.dials) < dialLimit && !slices.ContainsFunc(found.dialing, isOwn) {
		query.addDial(found.dialing[0])
	}
	for len(found.dialable) > 0 && len(query.dials) < dialLimit && 2*len(found.dialing) <= len(query.dials)+query.ExtraDialCount {
		isUrgent := query.Priority <= PriorityRepair && len(found.busy) == 0 && e.context.Peers.HasUrgentDialCapacity()
		if !isUrgent && !e.trySpendDial() {
			return true
		}
		index := e.context.Random.IntN(len(found.dialable))
		record := found.dialable[index]
		e.context.Peers.Connect(record)
		found.dialable = slices.Delete(found.dialable, index, index+1)
		found.dialing = append(found.dialing, record.NodeID)
		query.addDial(record.NodeID)
	}
	return slices.ContainsFunc(found.dialing, isOwn)
}
