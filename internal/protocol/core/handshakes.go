package core

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
)

const (
	// HandshakeBytes is the budget for opening a connection, in each direction:
	// TLS, the hello, the first directory summary and one retransmitted flight.
	HandshakeBytes = 6000
	// handshakePercent is the share of the slower link direction that handshakes may take.
	handshakePercent = 50
	// handshakeBurst is how far dials may run ahead of that share. Their first
	// flights then fill about half of a router's queue of 100 ms.
	handshakeBurst = 200 * time.Millisecond
	// Inbound connections delay dials by up to maxHandshakeBacklog or, on a slow
	// link, the time of maxBacklogCount handshakes.
	maxHandshakeBacklog = time.Second
	maxBacklogCount     = 8
	// failedDialCost is the number of further handshakes that a failed dial is charged.
	failedDialCost = 2
	// saturationBackoff postpones dials while the uplink loses most packets. Each handshake would be sent many times.
	saturationBackoff = 3 * time.Second
	// Until the uplink is known, finished handshakes pace the dials: at most dialWindow
	// are pending. One stops counting after dialWindowTimeout, since its peer may be down.
	dialWindow        = 8
	dialWindowTimeout = 3 * time.Second
	// With dialWindow connections, dials wait up to measurementTimeout for the
	// uplink's first measurement, which handshakes would lower. A burst at
	// fastBurstRate ends the wait, since all handshakes then take a few seconds.
	measurementTimeout = 7 * time.Second
	fastBurstRate      = 2e6
	// A slow uplink has one pending dial for each uplinkPerDialSlot, and at least minDialSlotCount.
	uplinkPerDialSlot, minDialSlotCount = 50_000, 3
	// A node tries essentialFullSourceCount full sources at a time, each for fullSourceDialTime.
	fullSourceDialTime       = 2 * time.Second
	essentialFullSourceCount = 2
	// Dials that a verdict waits for may exceed the budget once per extraDialInterval, in bursts of extraDialBurstCount.
	extraDialInterval   = time.Second
	extraDialBurstCount = 4
	// typicalPeerCount is the number of a member's connections in a large network.
	typicalPeerCount = 150
	// redialSpread allows for the redials that a round postpones, which then start together.
	redialSpread    = 2
	maxRedialJitter = 20 * time.Second
)

// HasDialCapacity reports whether the link has capacity for another handshake.
// Handshakes share no congestion control, so a burst of them overflows the
// router's queue for every connection. Connect does not enforce this budget:
// components that dial many peers must check it.
func (t *PeerTable) HasDialCapacity() bool {
	return t.handshakesEndAt-t.context.Now <= handshakeBurst && (t.context.Link.IsUplinkKnown() || t.isDialWindowOpen())
}

// HasUrgentDialCapacity reports whether a dial that a deadline depends on may exceed that budget. On a
// congested uplink, inbound handshakes use it up for seconds, and the shaper puts this node's own first.
func (t *PeerTable) HasUrgentDialCapacity() bool {
	return t.context.Link.IsUplinkCongested() && t.hasDialSlot()
}

// TrySpendExtraDial reports whether an overdue verdict may dial id without spare capacity. On
// a slow uplink, the other dials never leave any.
func (t *PeerTable) TrySpendExtraDial(id identity.NodeID) bool {
	now := t.context.Now
	if !t.canDial(id) || !t.hasDialSlot() || t.extraDialsEndAt-now > (extraDialBurstCount-1)*extraDialInterval {
		return false
	}
	t.extraDialsEndAt = max(t.extraDialsEndAt, now) + extraDialInterval
	return true
}

// IsFirstFullSource reports whether a dial to record would give a node that has just started, or has a slow uplink, its
// first sources of every column. That replaces many other dials, so it does not wait for the budget that they have used.
func (t *PeerTable) IsFirstFullSource(record *membership.Record) bool {
	link := t.context.Link
	isUrgent := link.GetUplink() < SlowUplink || t.IsStarting() && link.IsUplinkKnown() // A first measurement needs an idle uplink.
	if !isUrgent || !record.IsFullCustody() {
		return false
	}
	count := 0
	for _, full := range slices.Concat(t.context.Directory.ListFullCustody(), t.context.Directory.ListPublishers()) {
		id := full.NodeID
		isExpected := t.IsDialing(id) && !t.HasFailedDial(id) && t.GetDialDuration(id) < fullSourceDialTime
		if peer := t.byID[id]; peer != nil && !peer.IsSuspect || isExpected {
			count++
		}
	}
	return count < essentialFullSourceCount
}

// IsStarting reports whether this node's first handshake was within the last interval, so that its connections may be incomplete.
func (t *PeerTable) IsStarting() bool {
	return t.context.Now < t.firstHandshakeAt+t.context.Config.Interval || t.handshakesEndAt == 0
}

// hasDialSlot reports whether the first flights of one more dial fit the uplink. A dial without an
// answer sends nine packets, so even the dials that no budget delays must wait for each other.
func (t *PeerTable) hasDialSlot() bool {
	uplink := t.context.Link.GetUplink()
	return uplink >= SlowUplink || t.countRecentDials() < max(minDialSlotCount, int(uplink/uplinkPerDialSlot))
}

func (t *PeerTable) countRecentDials() (count int) {
	for _, dial := range t.dials {
		if dial.isPending && t.context.Now < dial.startedAt+dialWindowTimeout {
			count++
		}
	}
	return count
}

func (t *PeerTable) isDialWindowOpen() bool {
	link := t.context.Link
	isMeasuring := t.handshakesEndAt == 0 || t.context.Now < t.firstHandshakeAt+measurementTimeout
	if len(t.byID) >= dialWindow && isMeasuring && link.provisional.Uplink < fastBurstRate {
		return false
	}
	// A publisher at peak load may stay unmeasured, and a failover awaits its connections to voters and holders.
	return t.countRecentDials() < dialWindow || !isMeasuring && link.initialRate > InitialLinkRate
}

// HasSpareDialCapacity is HasDialCapacity for downloads of stored rounds. It
// leaves half of a burst to the dials that the next round needs. It does not wait for the uplink's first
// measurement, but until then a member has at most dialWindow dials pending, or half as many if they are slow.
func (t *PeerTable) HasSpareDialCapacity() bool {
	if t.handshakesEndAt-t.context.Now > handshakeBurst/2 {
		return false
	}
	if t.context.Link.IsUplinkKnown() || t.context.Custody.GetCurrentCount() == 0 { // A client never measures its link.
		return true
	}
	count := t.countRecentDials()
	return count < dialWindow/2 || count < dialWindow && t.GetDialDelay() == 0
}

// GetHandshakeTime returns the time per handshake at handshakePercent of a link,
// or 0 if the rate is not known.
func GetHandshakeTime(bitsPerSecond int64) time.Duration {
	if bitsPerSecond <= 0 {
		return 0
	}
	return HandshakeBytes * 8 * time.Second * 100 / handshakePercent / time.Duration(bitsPerSecond)
}

// IsUplinkSaturated reports whether the uplink lost most of its small packets within the last interval.
// Each further message then delays the others, so optional ones are omitted.
func (t *PeerTable) IsUplinkSaturated() bool { return t.context.Now < t.saturatedUntil }

func (t *PeerTable) recordSaturation() {
	now := t.context.Now
	t.saturatedUntil = now + t.context.Config.Interval
	if len(t.byID) >= essentialPeerCount {
		t.handshakesEndAt = max(t.handshakesEndAt, now+saturationBackoff)
	}
}

// chargeHandshake accounts for one outbound or inbound handshake.
func (t *PeerTable) chargeHandshake() {
	link, now := t.context.Link, t.context.Now
	if t.handshakesEndAt == 0 {
		t.firstHandshakeAt = now
	}
	duration := GetHandshakeTime(min(link.GetUplink(), link.GetDownlink()))
	maxBacklog := max(maxHandshakeBacklog, maxBacklogCount*duration)
	t.handshakesEndAt = min(max(t.handshakesEndAt, now)+duration, now+maxBacklog)
}

// chargeInboundHandshake leaves half of the budget to members, whatever the rate of the clients' handshakes.
func (t *PeerTable) chargeInboundHandshake(id identity.NodeID) {
	if link, now := t.context.Link, t.context.Now; t.context.Directory.GetRecord(id) == nil {
		if now < t.nextClientChargeAt {
			return
		}
		t.nextClientChargeAt = now + 2*GetHandshakeTime(min(link.GetUplink(), link.GetDownlink()))
	}
	t.chargeHandshake()
}

// chargeFailedDial accounts for the repeated first flights of a dial, where the uplink is slow enough to notice.
func (t *PeerTable) chargeFailedDial() {
	if t.context.Link.GetUplink() < SlowUplink {
		for range failedDialCost {
			t.chargeHandshake()
		}
	}
}

// GetDialJitter returns this node's offset in the time that the link of id
// needs for the handshakes of all its peers. They notice its restart together,
// and it cannot pace their first packets. A client has no offset, because its calls have shorter timeouts.
func (t *PeerTable) GetDialJitter(id identity.NodeID) time.Duration {
	directory := t.context.Directory
	record := directory.GetRecord(id)
	if record == nil || directory.GetRecord(t.context.Config.NodeID) == nil {
		return 0
	}
	peerCount := min(len(directory.ListRecords()), typicalPeerCount)
	window := min(redialSpread*time.Duration(peerCount)*GetHandshakeTime(directory.GetUplink(record)), maxRedialJitter)
	return window * time.Duration(id[len(id)-1]^t.context.Config.NodeID[len(id)-1]) / 256
}
