package core

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
)

// essentialPeerCount connections reach some hub, and so every column.
const essentialPeerCount = 12

const (
	// NormalDialDuration bounds a handshake on idle links.
	NormalDialDuration = 400 * time.Millisecond
	// GetDialDelay follows the dials to the last dialSampleCount peers.
	dialSampleCount = 4
)

type dialState struct {
	isPending bool
	startedAt time.Duration
	backoff   time.Duration
	retryAt   time.Duration
	// relayedDial is set if Connect was called during a dial of ConnectDirectly.
	relayedDial *membership.Record
	// refusalCount is the number of consecutive connections that ended without a message.
	refusalCount int
}

// IsReachable reports whether id is another node that is connected and not
// suspect, or else neither banned nor in dial backoff.
func (t *PeerTable) IsReachable(id identity.NodeID) bool {
	if peer := t.byID[id]; peer != nil {
		return !peer.IsSuspect
	}
	dial := t.dials[id]
	return id != t.context.Config.NodeID && !t.IsBanned(id) && (dial == nil || dial.retryAt <= t.context.Now)
}

// IsDialing reports whether a dial to id is in progress.
func (t *PeerTable) IsDialing(id identity.NodeID) bool {
	return t.dials[id] != nil && t.dials[id].isPending
}

// GetDialDuration returns how long the dial to id has been in progress, or 0.
func (t *PeerTable) GetDialDuration(id identity.NodeID) time.Duration {
	if !t.IsDialing(id) {
		return 0
	}
	return t.context.Now - t.dials[id].startedAt
}

// dialSample is the duration of the last successful direct dial to peer.
type dialSample struct {
	peer     identity.NodeID
	duration time.Duration
}

// recordDialSample keeps one sample per peer, so that a slow one which keeps reconnecting cannot supply all.
func (t *PeerTable) recordDialSample(id identity.NodeID) {
	others := slices.DeleteFunc(t.dialSamples, func(sample dialSample) bool { return sample.peer == id })
	t.dialSamples = AppendBounded(others, dialSampleCount, dialSample{id, t.GetDialDuration(id)})
	t.dialEndedAt = t.context.Now
}

// GetDialDelay returns how far the shortest of the recent successful dials exceeds NormalDialDuration. It halves each interval.
// A node that has just started has no other evidence that its own link, and not each peer, is slow.
func (t *PeerTable) GetDialDelay() time.Duration {
	if len(t.dialSamples) == 0 {
		return 0
	}
	shortest := slices.MinFunc(t.dialSamples, func(a, b dialSample) int { return cmp.Compare(a.duration, b.duration) })
	delay := min(max(0, shortest.duration-NormalDialDuration), maxExtension)
	return time.Duration(float64(delay) * math.Exp2(float64(t.dialEndedAt-t.context.Now)/float64(t.context.Config.Interval)))
}

// HasFailedDial reports whether the last finished dial to id failed, with no
// connection since.
func (t *PeerTable) HasFailedDial(id identity.NodeID) bool {
	return t.dials[id] != nil && t.dials[id].backoff > 0
}

// ResetDialBackoff forgets the failed dials to id, as after its addresses changed.
func (t *PeerTable) ResetDialBackoff(id identity.NodeID) {
	delete(t.needsRelayUntil, id)
	if dial := t.dials[id]; dial != nil {
		dial.backoff, dial.retryAt = 0, t.context.Now+t.GetDialJitter(id)
	}
}

// AllowDial is ResetDialBackoff without the jitter, for a caller that takes the next dial's result as evidence.
func (t *PeerTable) AllowDial(id identity.NodeID) {
	if t.ResetDialBackoff(id); t.dials[id] != nil {
		t.dials[id].retryAt = t.context.Now
	}
}

// Connect dials a peer unless it is connected, being dialed or not reachable.
// Only NodeID, PublicKey and Addresses of record are used.
func (t *PeerTable) Connect(record *membership.Record) {
	if t.IsDialing(record.NodeID) {
		t.dials[record.NodeID].relayedDial = record
	}
	t.startDial(record, false)
}

// ConnectDirectly is Connect for a caller that can use another peer instead.
// It uses no NAT relay, and is subject to the budget for optional work.
func (t *PeerTable) ConnectDirectly(record *membership.Record) {
	if !t.NeedsRelay(record.NodeID) && t.canDial(record.NodeID) &&
		(t.hasDialSlot() || t.IsFirstFullSource(record)) && t.TrySpendDial() {
		t.startDial(record, true)
	}
}

// ConnectEssential is ConnectDirectly for one of the few members whose replies all verdicts of this node wait for.
// It precedes the other dials, so neither the budget for optional work nor the jitter of a backoff delays it.
// The handshake budget applies only to an uplink that is slow or unknown.
func (t *PeerTable) ConnectEssential(record *membership.Record) {
	id, link := record.NodeID, t.context.Link
	isUplinkFast := link.IsUplinkKnown() && link.GetUplink() >= SlowUplink
	if t.NeedsRelay(id) || !t.hasDialSlot() || !isUplinkFast && !t.HasSpareDialCapacity() {
		return
	}
	if dial := t.dials[id]; dial != nil && dial.retryAt <= t.context.Now+t.GetDialJitter(id) {
		dial.retryAt = min(dial.retryAt, t.context.Now)
	}
	t.startDial(record, true)
}

// TrySpendDial is Load.TrySpend for a dial. The first essentialPeerCount connections are not optional.
// The handshakes of nodes that start together make each of them starved, which outlasts those handshakes. So
// only a present overload delays the first typicalPeerCount dials, without which every round costs more.
func (t *PeerTable) TrySpendDial() bool {
	load := t.context.Load
	return len(t.byID) < essentialPeerCount || t.dialCount < typicalPeerCount && !load.IsOverloaded() || load.TrySpend(CostDial)
}

func (t *PeerTable) canDial(id identity.NodeID) bool {
	return t.byID[id] == nil && !t.IsDialing(id) && t.IsReachable(id)
}

// NeedsRelay reports whether a recent dial to id ended with RelayRequired.
func (t *PeerTable) NeedsRelay(id identity.NodeID) bool { return t.needsRelayUntil[id] > t.context.Now }

func (t *PeerTable) startDial(record *membership.Record, isDirectOnly bool) {
	id := record.NodeID
	if !t.canDial(id) {
		return
	}
	isUrgent := t.IsFirstFullSource(record)
	if t.dials[id] == nil {
		t.dials[id] = &dialState{}
	}
	t.dials[id].isPending, t.dials[id].startedAt, t.dials[id].relayedDial = true, t.context.Now, nil
	t.dialCount++
	t.chargeHandshake()
	t.context.Emit(Dial{
		Peer: id, PublicKey: record.PublicKey, Addresses: record.Addresses, IsDirectOnly: isDirectOnly, IsUrgent: isUrgent,
	})
}
