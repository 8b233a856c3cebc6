package overlay

import (
	"cmp"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// A node takes each header from headerSourceCount peers, of which at most
// hubHeaderSourceCount are hubs. A header costs a hub a seventh of a chunk.
const (
	headerSourceCount    = 5
	hubHeaderSourceCount = 2
)

// maintainHeaderSources subscribes to headers at the nearest hubs, which get them
// first, and at members in case those fail.
func (o *Overlay) maintainHeaderSources() {
	if o.isActivePublisher() {
		return
	}
	sources := o.ListFullCustody()
	// Parents come first, because the plan spreads them evenly over the hubs.
	slices.SortStableFunc(sources, func(a, b *core.Peer) int { return cmp.Compare(a.RoundTrip, b.RoundTrip) })
	sources = o.sortParentsFirst(sources)[:min(len(sources), hubHeaderSourceCount)]
	if publisher := o.GetPublisher(); publisher != nil && !publisher.IsSuspect && o.isFullCustody() {
		sources = append(sources, publisher)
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

// sortParentsFirst reorders peers, and otherwise keeps their order.
func (o *Overlay) sortParentsFirst(peers []*core.Peer) []*core.Peer {
	getRank := func(peer *core.Peer) int {
		if entry := o.upstream.subscriptions[peer]; entry != nil && len(entry.relayTrees)+len(entry.leafTrees) > 0 {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(peers, func(a, b *core.Peer) int { return getRank(a) - getRank(b) })
	return peers
}
