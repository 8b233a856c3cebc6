package overlay

import (
	"cmp"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/assignment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// A node takes each header from headerSourceCount peers. Up to earlySourceCount
	// of them get it early, and the others are random members in case those fail.
	headerSourceCount = 5
	earlySourceCount  = 3
	// At most hubHeaderSourceCount are hubs, and one in hubsPerHeaderSource of a
	// member's hubs. A header costs a hub a seventh of a chunk, and delays all its chunks.
	hubHeaderSourceCount = 2
	hubsPerHeaderSource  = 4
	// The publisher sends the header to its children in the first maxDirectHeaderShare of the release.
	// The others get it from members before their chunk arrives.
	maxDirectHeaderShare = 0.5
	// A tier delays a chunk about as much as releaseSharePerTier of the release does.
	releaseSharePerTier = 0.5
)

// maintainHeaderSources subscribes to headers at the peers that get them first, and at random members.
func (o *Overlay) maintainHeaderSources() {
	if o.isActivePublisher() {
		return
	}
	sources := o.listHeaderHubs()
	if publisher := o.GetPublisher(); publisher != nil && !publisher.IsSuspect && o.isFullCustody() {
		sources = append(sources, publisher)
	}
	if len(sources) < hubHeaderSourceCount {
		sources = o.appendEarlyParents(sources)
	}
	for _, entry := range o.upstream.ordered {
		switch {
		case !entry.wantsHeaders || slices.Contains(sources, entry.peer):
		case len(sources) < headerSourceCount && !entry.peer.Record.IsFullCustody():
			sources = append(sources, entry.peer)
		default:
			entry.wantsHeaders, entry.isChanged = false, true
		}
	}
	for range headerSourceCount - len(sources) {
		if members := o.ListCustodians(o.context.Random.IntN(round.ColumnCount)); len(members) > 0 {
			sources = append(sources, members[o.context.Random.IntN(len(members))])
		}
	}
	for _, peer := range sources {
		if entry := o.upstream.subscriptions[peer]; entry == nil || !entry.wantsHeaders {
			o.editSubscription(peer).wantsHeaders = true
		}
	}
}

// listHeaderHubs returns the nearest hubs, as many as they have the capacity for.
// Parents come first, because the plan spreads them evenly over the hubs.
func (o *Overlay) listHeaderHubs() []*core.Peer {
	getRank := func(peer *core.Peer) int {
		if entry := o.upstream.subscriptions[peer]; entry != nil && len(entry.relayTrees)+len(entry.leafTrees) > 0 {
			return 0
		}
		return 1
	}
	hubs, count := o.ListFullCustody(), hubHeaderSourceCount
	slices.SortStableFunc(hubs, func(a, b *core.Peer) int { return cmp.Or(getRank(a)-getRank(b), cmp.Compare(a.RoundTrip, b.RoundTrip)) })
	if !o.isFullCustody() && !o.context.IsSelfConstrained() {
		count = min(count, o.roundShare(o.plan.HubsPerMember/hubsPerHeaderSource))
	}
	return hubs[:min(len(hubs), count)]
}

// appendEarlyParents adds to sources, up to earlySourceCount, the parents of
// the trees whose chunks this member gets first. None of them is a hub.
func (o *Overlay) appendEarlyParents(sources []*core.Peer) []*core.Peer {
	own := o.context.Directory.GetRecord(o.context.Config.NodeID)
	if own == nil || own.IsFullCustody() {
		return sources
	}
	type timedParent struct {
		peer  *core.Peer
		delay float64
	}
	var parents []timedParent
	for _, entry := range o.upstream.ordered {
		for _, value := range slices.Concat(entry.relayTrees, entry.leafTrees) {
			tree, record := assignment.Tree(value), entry.peer.Record
			delay := tree.GetReleaseShare()
			switch {
			case record.IsPublisher && delay < maxDirectHeaderShare:
			case record.IsFullCustody() || o.plan.GetTier(record, tree) == 0:
				continue
			default:
				delay += releaseSharePerTier * float64(o.plan.GetTier(record, tree))
			}
			parents = append(parents, timedParent{entry.peer, delay})
		}
	}
	slices.SortStableFunc(parents, func(a, b timedParent) int { return cmp.Compare(a.delay, b.delay) })
	for _, parent := range parents {
		if len(sources) < earlySourceCount && !slices.Contains(sources, parent.peer) {
			sources = append(sources, parent.peer)
		}
	}
	return sources
}
