package certification

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

const (
	// A publisher sends up to minDirectCount copies itself. It sends up to maxDirectCount if its uplink
	// carries the half that it awaits within detourTime, which a forwarder adds to a copy and its confirmation.
	minDirectCount, maxDirectCount = 32, 128
	detourTime                     = 70 * time.Millisecond
	// minForwarderCount forwarders share the targets at least, so that a majority does not depend on one.
	minForwarderCount = 3
	// typicalCopyBytes is the size of an abbreviated certificate with 255 seats, and a little more than that of a proof.
	typicalCopyBytes = 12 << 10
)

// route is a node to which the publisher pushes a copy, and the nodes to which that one forwards it.
type route struct {
	first     *membership.Record
	forwardTo []*membership.Record
}

func (r route) encodeForwardTo() (encoded []byte) {
	for _, record := range r.forwardTo {
		encoded = append(encoded, record.NodeID[:]...)
	}
	return encoded
}

// planRoutes reaches each holder of round number and each full-custody node once. Beyond what the
// publisher sends itself, n of them get √n forwarders, so that its upload barely grows with the network.
// The routes change little between calls, so the connections of prepareRoutes serve both distributions.
func planRoutes(context *core.Context, number round.Number, releasedAt time.Duration) (routes []route) {
	directory := context.Directory
	targets := slices.Concat(directory.ListFullCustody(), certificate.ListHolders(directory, number, certificate.MinHolderCount))
	isDirect := len(targets) <= minDirectCount ||
		len(targets) <= maxDirectCount && upload.GetTransferTime(len(targets)/2*typicalCopyBytes, context.Link.GetUplink()) <= detourTime
	var forwarders []*membership.Record
	if !isDirect {
		forwarders = chooseForwarders(context, targets, releasedAt)
	}
	for _, forwarder := range forwarders {
		routes = append(routes, route{first: forwarder})
	}
	maxForwardCount := min(wire.MaxForwardCount, len(targets)/minForwarderCount)
	for _, target := range targets {
		if slices.Contains(forwarders, target) {
			continue
		}
		best, bestWeight := -1, uint64(0)
		for index, forwarder := range forwarders {
			weight := getWeight(forwarder, binary.BigEndian.Uint64(target.NodeID[8:])) >> 1
			if forwarder.IsFullCustody() { // An ordinary member's uplink takes only what remains.
				weight |= 1 << 63
			}
			if weight >= bestWeight && len(routes[index].forwardTo) < maxForwardCount {
				best, bestWeight = index, weight
			}
		}
		if best < 0 {
			routes = append(routes, route{first: target})
		} else {
			routes[best].forwardTo = append(routes[best].forwardTo, target)
		}
	}
	return routes
}

// chooseForwarders returns connected targets. It prefers those that were heard
// since releasedAt, because others may have died, then full-custody nodes, and then the nearest, whose detours are shortest.
func chooseForwarders(context *core.Context, targets []*membership.Record, releasedAt time.Duration) []*membership.Record {
	var groups [4][]*membership.Record
	for _, target := range targets {
		peer, rank := context.Peers.Get(target.NodeID), 0
		if peer == nil || peer.IsSuspect || peer.IsRelayed {
			continue
		}
		if peer.HeardAt < releasedAt {
			rank += 2
		}
		if !target.IsFullCustody() {
			rank++
		}
		groups[rank] = append(groups[rank], target)
	}
	for _, group := range groups {
		sortByRoundTrip(context, group)
	}
	candidates := slices.Concat(groups[:]...)
	return candidates[:min(len(candidates), int(math.Ceil(math.Sqrt(float64(len(targets))))))]
}

// sortByRoundTrip puts the nearest of records first, and those that are not connected last.
func sortByRoundTrip(context *core.Context, records []*membership.Record) {
	getRoundTrip := func(record *membership.Record) time.Duration {
		if peer := context.Peers.Get(record.NodeID); peer != nil {
			return peer.RoundTrip
		}
		return core.MaxRoundTrip
	}
	slices.SortStableFunc(records, func(a, b *membership.Record) int { return cmp.Compare(getRoundTrip(a), getRoundTrip(b)) })
}

// getWeight is the rendezvous hash of a node and a key.
func getWeight(record *membership.Record, key uint64) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	mixed := (binary.BigEndian.Uint64(record.NodeID[:]) ^ key) * multiplier
	return (mixed ^ mixed>>32) * multiplier
}

// prepareRoutes opens the connections for the distributions of the next round, which has this number.
func (c *Collector) prepareRoutes(number round.Number) {
	if c.current.Committee == nil {
		return
	}
	var firsts []*membership.Record
	for _, planned := range planRoutes(c.context, number, 0) {
		firsts = append(firsts, planned.first)
		if len(planned.forwardTo) > 0 {
			c.context.Send(planned.first.NodeID, &wire.ForwardNotice{ForwardTo: planned.encodeForwardTo()})
		}
	}
	c.forwarder.addTask(&forwardTask{unsent: firsts})
}
