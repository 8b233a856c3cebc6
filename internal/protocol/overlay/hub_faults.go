package overlay

import (
	"maps"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/assignment"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// A hub has a fault in a round in which it is lost, or sends most of its relays nothing. Each such round is
// slow for everybody, so the publisher's outage reports exclude a hub whose faults recur, for an exponentially
// growing time. journal/decisions/hub-supervision.md has the measurements.
const (
	// A fault recurs if it follows the previous one, or the end of an exclusion, within probationRounds.
	probationRounds = 4
	// An exclusion lasts exclusionRatio rounds, and that many times the previous one, up to maxExclusionRounds.
	exclusionRatio     = 4
	maxExclusionRounds = 256
	// Complaints count if they exceed the other relays among the voters by minComplaintMargin, which a few hostile ones do not reach.
	minComplaintMargin = 4
	// lateReportPeriod is the least time between two reports of late hubs.
	lateReportPeriod = 30 * time.Millisecond
)

// hubHistory is what the publisher remembers of a hub until its probation ends.
type hubHistory struct {
	// The last fault was in faultRound. The hub is excluded from the next exclusionRounds rounds,
	// and its probation follows both those and the last round in which it was reported as failed.
	faultRound, exclusionRounds, failedRound round.Number
	// hasWithheld is set if complaints showed one of its faults.
	hasWithheld bool
}

// hubFaults is the publisher's evidence against hubs.
type hubFaults struct {
	histories map[identity.NodeID]*hubHistory
	// committee is that of this publisher's last term, or nil.
	committee *membership.Committee
	// lostHubs have failed since the release of lostRound.
	lostHubs  []identity.NodeID
	lostRound round.Number
	// lateHubs are late in lateRound. lateTimer delays their next report until lateReportPeriod after lateReportAt.
	lateHubs     []identity.NodeID
	lateRound    round.Number
	lateReportAt time.Duration
	lateTimer    *core.Timer
	// complaints holds the hubs that each member has named for complaintRound, and hasNewComplaint is set until they are counted.
	complaints      map[identity.NodeID][]identity.NodeID
	complaintRound  round.Number
	hasNewComplaint bool
}

// ReportLateHub tells all nodes that a hub is late in the round that this node is seeding, so that its relays need no timeout.
func (o *Overlay) ReportLateHub(id identity.NodeID, number round.Number) {
	f := &o.monitor.faults
	if o.context.Config.Design != core.DesignForest || number != o.context.GetChainHeight() || o.IsLateHub(id, number) {
		return
	}
	if f.lateRound != number {
		f.lateRound, f.lateHubs = number, nil
	}
	if f.lateHubs = append(f.lateHubs, id); f.lateTimer.IsPending() {
		return
	}
	f.lateTimer = o.context.After(max(0, f.lateReportAt+lateReportPeriod-o.context.Now), func() {
		if o.isActivePublisher() && f.lateRound == o.context.GetChainHeight() {
			o.sendOutageReport(&wire.OutageReport{HubPrefixes: encodeHubs(o.listFailedHubs()), LateHubPrefixes: encodeHubs(f.lateHubs)})
		}
		f.lateReportAt = o.context.Now
	})
}

// IsLateHub reports whether the publisher has named id as late in a round.
func (o *Overlay) IsLateHub(id identity.NodeID, number round.Number) bool {
	f := &o.monitor.faults
	return o.outages.report.GetRound() == number && slices.Contains(o.outages.lateHubs, id) || f.lateRound == number && slices.Contains(f.lateHubs, id)
}

// recordHubFault counts at most one fault in a round.
func (o *Overlay) recordHubFault(id identity.NodeID, number round.Number) {
	f := &o.monitor.faults
	switch history := f.histories[id]; {
	case history == nil:
		f.histories[id] = &hubHistory{faultRound: number}
	case number > history.faultRound+history.exclusionRounds:
		history.faultRound, history.exclusionRounds = number, min(exclusionRatio*max(1, history.exclusionRounds), maxExclusionRounds)
	}
}

// isExcluded reports whether a hub must stay out of the next round's plan. One that has only failed is needed while most others are lost or busy.
func (o *Overlay) isExcluded(id identity.NodeID) bool {
	history := o.monitor.faults.histories[id]
	if history == nil || o.context.GetChainHeight() >= history.faultRound+history.exclusionRounds {
		return false
	}
	hubs, lostCount := o.context.Directory.ListFullCustody(), 0
	for _, hub := range hubs {
		if isLost(o.context.Peers, hub.NodeID) || o.context.Peers.Get(hub.NodeID) == nil {
			lostCount++
		}
	}
	return history.hasWithheld || 2*lostCount < len(hubs) && !o.context.Peers.AreHubsBusy()
}

// reviewHubFaults records the faults that polls and complaints show, and ends probations. failed holds the hubs of the current report.
func (o *Overlay) reviewHubFaults(failed []identity.NodeID) {
	f, height := &o.monitor.faults, o.context.GetChainHeight()
	if o.context.Peers.AreHubsBusy() { // Their relays' hedges win, and an exclusion would make the others later still.
		f.lostHubs, f.hasNewComplaint = nil, false
	}
	if f.lostRound != height {
		// Hubs that fail together have a common cause, and the loss of most of them costs more than their failures.
		if 2*len(failed) <= len(o.context.Directory.ListFullCustody()) {
			for _, id := range f.lostHubs {
				o.recordHubFault(id, f.lostRound)
			}
		}
		f.lostRound, f.lostHubs = height, nil
	}
	for _, hub := range o.plan.Hubs {
		if id := hub.Record.NodeID; isLost(o.context.Peers, id) && !slices.Contains(failed, id) && !slices.Contains(f.lostHubs, id) {
			f.lostHubs = append(f.lostHubs, id)
		}
	}
	if f.hasNewComplaint && f.complaintRound == height {
		f.hasNewComplaint = false
		o.countComplaints()
	}
	maps.DeleteFunc(f.histories, func(id identity.NodeID, history *hubHistory) bool {
		if slices.Contains(failed, id) {
			history.failedRound = height
		}
		isRewound := height < history.faultRound
		return isRewound || height > max(history.faultRound, history.failedRound)+max(probationRounds, history.exclusionRounds)
	})
}

// SendHubComplaint tells the publisher, if it is connected, that hubs have sent this member none of their chunks of a round.
func (o *Overlay) SendHubComplaint(number round.Number, hubs []identity.NodeID) {
	if publisher := o.GetPublisher(); publisher != nil && len(hubs) > 0 && !o.isFullCustody() {
		o.context.Send(publisher.ID, &wire.HubComplaint{Round: number, HubPrefixes: encodeHubs(hubs)})
	}
}

func (o *Overlay) handleHubComplaint(peer *core.Peer, complaint *wire.HubComplaint) {
	f := &o.monitor.faults
	if !o.isActivePublisher() || !o.isCountedMember(peer) || complaint.Round != o.context.GetChainHeight() {
		return
	}
	if f.complaintRound != complaint.Round {
		f.complaintRound, f.complaints = complaint.Round, map[identity.NodeID][]identity.NodeID{}
	}
	if _, isKnown := f.complaints[peer.ID]; !isKnown {
		f.complaints[peer.ID], f.hasNewComplaint = o.decodeHubs(complaint.HubPrefixes), true
	}
}

// isCountedMember reports whether peer is an ordinary member with a seat. Hostile members could be most of the other peers.
func (o *Overlay) isCountedMember(peer *core.Peer) bool {
	committee := o.monitor.faults.committee
	return committee != nil && peer.Record != nil && !peer.Record.IsFullCustody() && committee.HasSeat(peer.ID)
}

// countComplaints records a fault of each responsive hub that most of its relays among the connected voters have named.
func (o *Overlay) countComplaints() {
	margins := map[identity.NodeID]int{}
	for _, peer := range o.context.Peers.List() {
		if !o.isCountedMember(peer) {
			continue
		}
		for _, id := range o.listPlannedHubs(peer) {
			if slices.Contains(o.monitor.faults.complaints[peer.ID], id) {
				margins[id]++
			} else {
				margins[id]--
			}
		}
	}
	totalMargin := 0
	for _, margin := range margins {
		totalMargin += margin
	}
	// In a large network, each hub has only a few such relays, but hostile voters cannot be most of all of them.
	for id, margin := range margins {
		if margin > 0 && max(margin, totalMargin) >= minComplaintMargin && !isLost(o.context.Peers, id) {
			o.recordHubFault(id, o.monitor.faults.complaintRound)
			o.monitor.faults.histories[id].hasWithheld = true
		}
	}
}

// listPlannedHubs returns the distinct hubs that the plan gives member as parents.
func (o *Overlay) listPlannedHubs(member *core.Peer) (ids []identity.NodeID) {
	for column := range member.Record.Columns.All() {
		for lane := range countLanes(o.context.Config) {
			tree := assignment.GetTree(column, lane)
			if hub := o.plan.GetHub(tree); hub != nil && !slices.Contains(ids, hub.NodeID) && o.plan.IsFirstTier(member.Record, tree) {
				ids = append(ids, hub.NodeID)
			}
		}
	}
	return ids
}
