package overlay

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// constrainedNeighborTarget is the number of custodians of a column that a constrained member
	// keeps connected. With a full source, it keeps them only for its own columns.
	constrainedNeighborTarget = 1
	// A suspect full source counts until it has been silent for this long. A congested uplink makes every peer suspect.
	fullSourceTimeout = 3 * time.Second
)

// updateFullSource records whether a hub or the publisher is connected and alive.
func (o *Overlay) updateFullSource() {
	isAlive := func(peer *core.Peer) bool {
		return peer != nil && (!peer.IsSuspect || o.context.Now-peer.HeardAt < fullSourceTimeout)
	}
	o.hasFullSource = slices.ContainsFunc(o.getSources().full, isAlive) || isAlive(o.GetPublisher())
}

// isSpared reports whether record is a constrained member whose columns a full source can supply instead.
func (o *Overlay) isSpared(record *membership.Record) bool {
	return o.hasFullSource && o.context.IsConstrained(record)
}

// reliesOnFullSource reports whether this node is constrained, and so connects to no custodians for its samples.
func (o *Overlay) reliesOnFullSource() bool {
	return o.hasFullSource && o.context.IsSelfConstrained()
}

// getSourceTarget returns the number of custodians of column to keep connected.
func (o *Overlay) getSourceTarget(column int, reliesOnFullSource bool) int {
	switch isOwn := o.columns.Has(column); {
	case reliesOnFullSource && isOwn:
		return constrainedNeighborTarget
	case reliesOnFullSource:
		return 0
	case o.context.IsSelfConstrained():
		return constrainedNeighborTarget
	case isOwn:
		return o.design.getNeighborTarget()
	default:
		return sourceTarget
	}
}
