package overlay

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/signature"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// A member would notice a failure between rounds only in the next round, and knows only its own few hubs.
// So the active publisher polls the hubs and a sample of the members, and floods a wire.OutageReport. All nodes
// then plan without the same hubs, and check their own peers. journal/decisions/fault-repair.md has the measurements.
const (
	outageReportDomain = "colonnade/outage-report/v1"
	// A report counts until the chain is reportRoundCount rounds past it. The publisher repeats it in every round.
	reportRoundCount = 3
	// A peer must answer a poll or a check within its round trip and pollMargin.
	pollMargin = 130 * time.Millisecond
	// A check omits the peers that were heard within recentContactTime, such as those that have checked this node.
	recentContactTime = 200 * time.Millisecond
)

// outageState holds the newest valid report.
type outageState struct {
	report    *wire.OutageReport
	publisher identity.NodeID
	// lateHubs is the decoded report.LateHubPrefixes.
	lateHubs []identity.NodeID
}

func (o *Overlay) getSignedMessage(report *wire.OutageReport) []byte {
	message := slices.Concat([]byte(outageReportDomain), o.context.Config.NetworkID[:])
	message = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(message, report.Round), report.Sequence)
	message = append(binary.BigEndian.AppendUint16(message, uint16(len(report.LateHubPrefixes))), report.LateHubPrefixes...)
	if report.IsNewOutage {
		return slices.Concat(message, []byte{1}, report.HubPrefixes)
	}
	return slices.Concat(message, []byte{0}, report.HubPrefixes)
}

// isCurrent also ends a report that a rewind of the chain has left far ahead.
func (o *Overlay) isCurrent(report *wire.OutageReport) bool {
	height := o.context.GetChainHeight()
	return report != nil && max(height, report.Round)-min(height, report.Round) < reportRoundCount
}

// listFailedHubs returns the full-custody nodes that the current report names.
func (o *Overlay) listFailedHubs() []identity.NodeID {
	if !o.isCurrent(o.outages.report) {
		return nil
	}
	return o.decodeHubs(o.outages.report.HubPrefixes)
}

func encodeHubs(ids []identity.NodeID) (prefixes []byte) {
	for _, id := range ids[:min(len(ids), wire.MaxFailedHubCount)] {
		prefixes = append(prefixes, id[:wire.HubPrefixBytes]...)
	}
	return prefixes
}

// decodeHubs returns the full-custody nodes whose IDs start with one of prefixes.
func (o *Overlay) decodeHubs(prefixes []byte) (ids []identity.NodeID) {
	for prefix := range slices.Chunk(prefixes, wire.HubPrefixBytes) {
		for _, record := range o.context.Directory.ListFullCustody() {
			if bytes.HasPrefix(record.NodeID[:], prefix) {
				ids = append(ids, record.NodeID)
			}
		}
	}
	return ids
}

// handleOutageReport ignores a wrong signature, since sender may know another active publisher.
func (o *Overlay) handleOutageReport(sender *core.Peer, report *wire.OutageReport) {
	publisher, newest := o.context.GetPublisher(), o.outages.report
	if publisher == nil || sender.Record == nil || o.isActivePublisher() || !o.isCurrent(report) {
		return
	}
	isOld := o.isCurrent(newest) && o.outages.publisher == publisher.NodeID &&
		cmp.Or(cmp.Compare(report.Round, newest.Round), cmp.Compare(report.Sequence, newest.Sequence)) <= 0
	if isOld || !signature.Verify(publisher.PublicKey, o.getSignedMessage(report), report.Signature) {
		return
	}
	// The header sources of a subscriber may all have failed in a new outage.
	for _, subscriber := range o.downstream.subscribers {
		if subscriber.Peer != sender && !subscriber.Peer.IsSuspect && (subscriber.WantsHeaders || report.IsNewOutage) {
			o.context.Send(subscriber.Peer.ID, report)
		}
	}
	previous := o.listFailedHubs()
	o.applyOutageReport(publisher.NodeID, report)
	// The plan does not change near a release, so that round must replace failed hubs chunk by chunk.
	failed := o.listFailedHubs()
	if 2*len(o.outages.lateHubs) > len(o.plan.Hubs) {
		failed = append(failed, o.outages.lateHubs...) // That many are reported only if they are silent.
	}
	for _, id := range failed {
		if peer := o.context.Peers.Get(id); peer != nil && !slices.Contains(previous, id) {
			o.context.Peers.MarkSuspect(peer)
		}
	}
	if report.IsNewOutage && !o.context.IsRoundInProgress() {
		o.CheckPeers(o.context.Now - recentContactTime)
	}
}

func (o *Overlay) applyOutageReport(publisher identity.NodeID, report *wire.OutageReport) {
	previous := o.listFailedHubs()
	o.outages = outageState{report: report, publisher: publisher, lateHubs: o.decodeHubs(report.LateHubPrefixes)}
	if !slices.Equal(previous, o.listFailedHubs()) {
		o.scheduleMaintenance()
	}
}

// CheckPeers pings the possible sources of a round, or a publisher's receivers, unless they have been heard since heardSince. It is optional work, so it yields to any congestion.
func (o *Overlay) CheckPeers(heardSince time.Duration) {
	context := o.context
	if o.isCongested() || context.Link.GetUplink() < core.SlowUplink {
		return
	}
	longestRoundTrip := time.Duration(0)
	for _, peer := range context.Peers.List() {
		isSource := peer.Record != nil && !peer.IsRelayed && !context.IsConstrained(peer.Record) && (!o.isFullCustody() || o.isActivePublisher() || peer.Record.IsFullCustody())
		if isSource && !peer.IsSuspect && peer.HeardAt < heardSince {
			context.Peers.CheckLiveness(peer, pollMargin)
			longestRoundTrip = max(longestRoundTrip, peer.RoundTrip)
		}
	}
	context.After(longestRoundTrip+pollMargin, o.scheduleMaintenance)
}

// isCongested reports whether this node's link or CPU has no time for optional messages.
func (o *Overlay) isCongested() bool {
	context := o.context
	return context.IsSelfConstrained() || context.Link.IsUplinkCongested() || context.Load.IsOverloaded() || context.Link.GetQueuedRoundTrip() > 0
}
