package overlay

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// constrainedNeighborTarget is the number of custodians of a column that a constrained member
	// keeps connected. With a full source, it keeps them only for its own columns.
	constrainedNeighborTarget = 1
	// A suspect full source counts until it has been silent for this long. A congested uplink makes every peer suspect.
	fullSourceTimeout = 3 * time.Second
	// A member gives up its leaves after minShortageRounds consecutive rounds in which it lacked CPU time.
	minShortageRounds = 2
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

// directoryHistory tells the members that have joined a running network within the last one or two intervals.
type directoryHistory struct {
	older, newer *membership.Directory
	rotatedAt    time.Duration
}

func (h *directoryHistory) rotateIfDue(context *core.Context) {
	if h.rotatedAt == 0 {
		h.rotatedAt = context.Now
	} else if context.Now-h.rotatedAt >= context.Config.Interval {
		h.older, h.newer, h.rotatedAt = h.newer, context.Directory, context.Now
	}
}

// isUnmeasuredJoiner is true for a new member that has not stated its rates. The handshakes of all
// members would keep a slow one from measuring them, and it dials its own sources anyway.
func (o *Overlay) isUnmeasuredJoiner(record *membership.Record) bool {
	older := o.history.older
	return record.HasTypicalRates && !record.IsFullCustody() && older != nil && older.GetRecord(record.NodeID) == nil
}

func (o *Overlay) mayBeConstrained(record *membership.Record) bool {
	return o.isUnmeasuredJoiner(record) || o.context.IsConstrained(record)
}

// seekFullSource lets a member that is constrained or has just started dial one during a round too. It has few other sources for that round.
func (o *Overlay) seekFullSource() {
	if !o.context.IsSelfConstrained() && !o.context.Peers.IsStarting() || o.isDirectoryFilling() {
		return
	}
	if o.updateFullSource(); !o.hasFullSource {
		o.updatePlan()
		o.dialer.removeFinished()
		o.maintainFullCustody()
	}
}

// isRefusingLeaves reports whether this member is behind a deep queue, lacks CPU time or saves traffic, and hubs can take its leaves.
func (o *Overlay) isRefusingLeaves() bool {
	return (o.context.Link.GetQueuedRoundTrip() > 0 || o.shortageRoundCount >= minShortageRounds) && o.isReplaceable() || o.IsSavingUploads()
}

// RecordCPUShortage takes whether this member was short of CPU time in a round.
func (o *Overlay) RecordCPUShortage(isShort bool) {
	if o.shortageRoundCount++; !isShort {
		o.shortageRoundCount = 0
	} else if o.shortageRoundCount == minShortageRounds {
		o.scheduleMaintenance()
	}
}

// IsSavingUploads reports whether this member leaves the uploads that it may decline to others, because of its traffic budget.
func (o *Overlay) IsSavingUploads() bool { return o.context.IsTrafficLimited && o.isReplaceable() }

func (o *Overlay) isReplaceable() bool { return !o.isFullCustody() && o.CanRelyOnHubs() }
