package certification

import (
	"cmp"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/signature"
	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

// fullCustodyPushCount is the number of full-custody nodes in each push.
const fullCustodyPushCount = 2

// transferTimeRatio allows for retransmissions, and for the round's chunks, which can take most of a slow uplink.
const transferTimeRatio = 4

// A stall is a silence of 1/stallTimeDivisor of the time that the round has needed before its distribution, or of checkPeriod if that is longer.
const stallTimeDivisor = 3

// Forwarders get 1/forwardingTimeDivisor of the time until a distribution's deadline.
const forwardingTimeDivisor = 3

// distribution tracks the copies of a certificate, or of a checkpoint's proof. The publisher pushes a few
// itself. If an acknowledgement depends on them, all holders get one along the routes of planRoutes, and
// the publisher dials those that stay silent only if too few have confirmed. Holders that it misses fetch theirs.
//
// The first pushes are abbreviated. A receiver may lack what they omit, so those after a stall are whole.
type distribution struct {
	context   *core.Context
	scheduler *upload.Scheduler
	// abbreviation is sent instead of encoded until the first stall, and is nil from then on.
	encoded, abbreviation []byte
	// newMessage returns the push for holders of round number, and hash is what they confirm.
	newMessage func(content []byte, isAbbreviated bool, forwardTo []byte) wire.Control
	number     round.Number
	hash       round.Hash
	// onStored is called after each write or confirmation.
	onStored func()
	// Nodes that were heard since releasedAt are preferred, because others may have died.
	releasedAt time.Duration
	// deadline ends the wait for ordinary members.
	deadline time.Duration
	// forwardersDeadline ends the wait for the forwarders, which could otherwise feign progress until deadline.
	forwardersDeadline time.Duration
	// stallTimeout is how long unconfirmed pushes are awaited. It doubles with each repetition.
	stallTimeout time.Duration
	// majority is nil if no acknowledgement depends on the push, as for a round without rows.
	majority *custodianMajority

	// isWritten is set once the publisher's own write has ended, even if it failed.
	isWritten bool
	// sentUntil is when the uplink should have carried all pushes so far.
	sentUntil time.Duration
	// receivers has an entry for each node that was sent the push.
	receivers map[identity.NodeID]*receiver
	// forwarders maps each node that was sent the push through another to that one, until its confirmation arrives.
	forwarders map[identity.NodeID]identity.NodeID
	// requiredCount ordinary members must store a copy: most of the firstPushCount in the first push.
	requiredCount, firstPushCount int
	// storedCount counts the receivers that have stored it, and ordinaryCount the ordinary ones.
	storedCount, ordinaryCount int
}

type receiver struct {
	record *membership.Record
	// connection is the one that carried the push.
	connection               *core.Peer
	pushedAt, storedAt       time.Duration
	hasStored, isAbbreviated bool
}

// getDistributionDeadline is earlier for data that depends on the full-custody nodes anyway.
func getDistributionDeadline(context *core.Context, isDurabilityReduced bool) time.Duration {
	if isDurabilityReduced {
		return context.Now + retryPeriod
	}
	return context.Now + context.Config.GetVerdictTimeout()
}

func (d *distribution) start(needsMajority bool) {
	d.receivers, d.forwarders = map[identity.NodeID]*receiver{}, map[identity.NodeID]identity.NodeID{}
	d.stallTimeout = max(checkPeriod, min((d.context.Now-d.releasedAt)/stallTimeDivisor, d.context.Config.GetVerdictTimeout()/4))
	chosen, ordinaryCount := d.chooseFurtherReceivers()
	d.requiredCount, d.firstPushCount = min(ordinaryCount, membership.GetQuorum(ordinaryCount)), ordinaryCount
	if needsMajority {
		d.majority = newCustodianMajority(d.context, d.number, d.pushToForwarders(chosen))
	}
	if d.sendPushes(chosen); needsMajority {
		d.pushToTargets()
		d.forwardersDeadline = max(d.sentUntil, d.context.Now+(d.deadline-d.context.Now)/forwardingTimeDivisor)
	}
}

// pushToForwarders returns the nodes that have no forwarder. It leaves chosen to the publisher.
func (d *distribution) pushToForwarders(chosen []*membership.Record) (direct []*membership.Record) {
	for _, planned := range planRoutes(d.context, d.number, d.releasedAt) {
		direct = append(direct, planned.first)
		planned.forwardTo = slices.DeleteFunc(planned.forwardTo, func(record *membership.Record) bool { return slices.Contains(chosen, record) })
		for _, record := range planned.forwardTo {
			d.forwarders[record.NodeID] = planned.first.NodeID
		}
		if len(planned.forwardTo) > 0 {
			d.sendPush(planned.first, planned.encodeForwardTo())
		}
	}
	// The nearest half decides when a majority has confirmed, and its farthest nodes need the earliest pushes.
	sortByRoundTrip(d.context, direct)
	slices.Reverse(direct[:len(direct)*3/5])
	return direct
}

// pushToTargets pushes to the connected targets of majority, and dials the others.
func (d *distribution) pushToTargets() {
	for _, record := range d.majority.listTargets() {
		if d.isEligible(record) {
			d.sendPush(record, nil)
		} else if d.context.Peers.HasDialCapacity() {
			d.context.Peers.Connect(record)
		}
	}
}

// handleConnection pushes to a new peer if it is a target. d may be nil.
func (d *distribution) handleConnection(id identity.NodeID) {
	if d == nil || d.majority.isReached() {
		return
	}
	for _, record := range d.majority.listTargets() {
		if record.NodeID == id && d.isEligible(record) {
			d.sendPush(record, nil)
		}
	}
}

func (d *distribution) markWritten(err error) {
	d.isWritten = true
	if err == nil && d.majority != nil {
		d.majority.markStored(d.context.Config.NodeID)
	}
	d.onStored()
}

// isConfirmedBy reports whether stored is about d, which may be nil.
func (d *distribution) isConfirmedBy(stored *wire.CopyStored) bool {
	return d != nil && d.hash == round.Hash(stored.Hash)
}

func (d *distribution) handleConfirmation(sender identity.NodeID, stored *wire.CopyStored) {
	if len(stored.Holder) == 0 {
		d.markStored(sender)
		return
	}
	id := identity.NodeID(stored.Holder)
	holder := d.context.Directory.GetRecord(id)
	if holder == nil || d.forwarders[id] != sender {
		return
	}
	delete(d.forwarders, id)
	message, isValid := getConfirmationMessage(d.context, d.hash), false
	verify := func() { isValid = signature.Verify(holder.PublicKey, message, stored.Signature) }
	d.context.StartJob(&signatureJob{queue: core.QueueVerify, signatureCount: 1, verify: verify}, func() {
		// Either node may have made an invalid signature.
		if isValid {
			d.receivers[id] = cmp.Or(d.receivers[id], &receiver{record: holder})
			d.markStored(id)
		}
	})
}

func (d *distribution) markStored(id identity.NodeID) {
	target := d.receivers[id]
	if target == nil || target.hasStored {
		return
	}
	target.hasStored, target.storedAt = true, d.context.Now
	// Other traffic may have delayed this push, and the unanswered ones may all be behind it.
	d.sentUntil = max(d.sentUntil, d.context.Now+time.Duration(len(d.receivers)-d.storedCount-1)*d.getTransferTime())
	if d.majority != nil {
		d.majority.markStored(id)
	}
	if !target.record.IsPublisher {
		d.storedCount++
	}
	if !target.record.IsFullCustody() {
		d.ordinaryCount++
	}
	d.onStored()
}

// isEligible reports whether a node is connected and needs a push. One that has not
// answered gets another, because its write or its expansion may have failed.
func (d *distribution) isEligible(record *membership.Record) bool {
	peer, earlier := d.context.Peers.Get(record.NodeID), d.receivers[record.NodeID]
	return peer != nil &&
		(earlier == nil || !earlier.hasStored &&
			(earlier.connection != peer || earlier.isAbbreviated && d.abbreviation == nil || d.context.Now-earlier.pushedAt >= d.context.Config.GetVerdictTimeout()))
}

func (d *distribution) chooseReceivers(records []*membership.Record, count int) []*membership.Record {
	var heard, silent []*membership.Record
	for _, index := range d.context.Random.Perm(len(records)) {
		switch record := records[index]; {
		case !d.isEligible(record):
		case d.context.Peers.Get(record.NodeID).HeardAt >= d.releasedAt:
			heard = append(heard, record)
		default:
			silent = append(silent, record)
		}
	}
	return slices.Concat(heard, silent)[:min(count, len(heard)+len(silent))]
}

// chooseFurtherReceivers returns a few connected nodes that need a push, and the number of ordinary members among them.
func (d *distribution) chooseFurtherReceivers() (chosen []*membership.Record, ordinaryCount int) {
	directory := d.context.Directory
	// A search of the whole directory for connected holders can take 40 ms with 50,000 members.
	var eligible []*membership.Record
	for _, peer := range d.context.Peers.List() {
		if record := directory.GetRecord(peer.ID); record != nil && d.isEligible(record) {
			eligible = append(eligible, record)
		}
	}
	holders := certificate.ListHolders(membership.NewDirectory(eligible), d.number, certificate.MinHolderCount)
	ordinary := d.chooseReceivers(holders, certificate.MinHolderCount)
	fullCustody := d.chooseReceivers(directory.ListFullCustody(), fullCustodyPushCount)
	publishers := d.chooseReceivers(directory.ListPublishers(), len(directory.ListPublishers()))
	return slices.Concat(ordinary, fullCustody, publishers), len(ordinary)
}

// sendPushes skips those of chosen that have got their push as forwarders.
func (d *distribution) sendPushes(chosen []*membership.Record) {
	for _, record := range chosen {
		if d.isEligible(record) {
			d.sendPush(record, nil)
		}
	}
	d.sentUntil = max(d.sentUntil, d.context.Now)
}

func (d *distribution) newPush(forwardTo []byte) wire.Control {
	if d.abbreviation != nil {
		return d.newMessage(d.abbreviation, true, forwardTo)
	}
	return d.newMessage(d.encoded, false, forwardTo)
}

func (d *distribution) enqueuePush(record *membership.Record, forwardTo []byte) {
	d.scheduler.Enqueue(&upload.Item{Peer: record.NodeID, Class: upload.ClassCertificate, Message: d.newPush(forwardTo)})
}

func (d *distribution) sendPush(record *membership.Record, forwardTo []byte) {
	d.receivers[record.NodeID] = &receiver{
		record: record, connection: d.context.Peers.Get(record.NodeID), pushedAt: d.context.Now, isAbbreviated: d.abbreviation != nil,
	}
	d.enqueuePush(record, forwardTo)
	d.sentUntil = max(d.sentUntil, d.context.Now) + d.getTransferTime()
}

func (d *distribution) getTransferTime() time.Duration {
	return transferTimeRatio * upload.GetTransferTime(wire.GetFrameBytes(d.newPush(nil)), d.context.Link.GetUplink())
}

// repeatPushes adds no receivers while the earlier pushes may only be waiting for the uplink.
func (d *distribution) repeatPushes() {
	isOverdue := d.context.Now-d.sentUntil >= d.stallTimeout
	isStalled := isOverdue && d.majority != nil && d.context.Now-d.majority.progressAt >= d.stallTimeout
	if isOverdue {
		d.abbreviation, d.stallTimeout = nil, min(2*d.stallTimeout, d.context.Config.GetVerdictTimeout()/2)
		chosen, _ := d.chooseFurtherReceivers()
		d.sendPushes(chosen)
	}
	if d.majority.isReached() {
		return
	}
	// A publisher with many peers closes idle connections sooner than a slow holder answers.
	for _, target := range d.receivers {
		if !target.hasStored {
			d.context.Peers.KeepAlive(target.connection)
		}
	}
	if isStalled || len(d.forwarders) > 0 && d.context.Now >= d.forwardersDeadline {
		d.majority.widenTargets()
	}
	d.pushToTargets()
}

// isFinished reports whether enough nodes store a copy.
func (d *distribution) isFinished() bool {
	isComplete := d.ordinaryCount >= d.requiredCount && (d.majority.isReached() || d.majority.isExhausted())
	return d.isWritten && d.storedCount > 0 && (isComplete || d.context.Now >= d.deadline)
}

// isDurabilityReduced reports whether too few ordinary members store a copy.
func (d *distribution) isDurabilityReduced() bool {
	return d.ordinaryCount < max(1, d.requiredCount) || !d.majority.isReached()
}

// lacksOrdinaryCopies is core.CheckpointCommitted.LacksOrdinaryCopies.
func (d *distribution) lacksOrdinaryCopies() bool {
	return 2*d.ordinaryCount < max(1, d.firstPushCount)
}

// pushToFullCustody saves the remaining full-custody nodes, which hold every copy, a request.
func (d *distribution) pushToFullCustody() {
	for _, record := range d.context.Directory.ListFullCustody() {
		if _, isForwarded := d.forwarders[record.NodeID]; !isForwarded && d.isEligible(record) {
			d.enqueuePush(record, nil)
		}
	}
}
