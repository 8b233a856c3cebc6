package discovery

import (
	"errors"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

const (
	minAnnounceInterval = 200 * time.Millisecond
	// randomAnnounceCount is the number of other peers that hear of a change,
	// besides the neighbors.
	randomAnnounceCount = 4
	// recordCheckInterval limits the signature checks that one peer's summaries
	// cause on the event loop. A record that exceeds it is pulled later.
	recordCheckInterval = time.Second
)

// link is the state of a connection on which summaries are exchanged.
type link struct {
	peer identity.NodeID
	// head and digest are from the peer's last summary. head is verified if it
	// is newer than the own registry.
	head        membership.RegistryHead
	digest      uint64
	recordCount int
	summaryAt   time.Duration
	// pulledDigest is the peer's digest at the last finished pull. It is kept per
	// peer, so that one peer's empty answer cannot hide another's records.
	pulledDigest uint64
	// isNode is set once the peer sent a first summary, which clients do not.
	isNode, hasSentFirst bool
	// hasState is set if the peer's first summary carried a record.
	hasState          bool
	sentRecord        *membership.Record
	nextRecordCheckAt time.Duration
	skippedUntil      time.Duration
}

// exchange sends and handles summaries, and routes the other messages.
type exchange struct {
	context    *core.Context
	advertiser *advertiser
	replica    *replica
	responder  responder
	puller     puller
	dialer     dialer
	recovery   recovery

	links        map[identity.NodeID]*link
	orderedLinks []*link
	announcement throttle
	verifiedHead membership.RegistryHead
}

func newExchange(context *core.Context, scheduler *upload.Scheduler, advertiser *advertiser, initial core.InitialState) *exchange {
	e := &exchange{context: context, advertiser: advertiser, replica: newReplica(context, initial), links: map[identity.NodeID]*link{}}
	e.responder = responder{replica: e.replica, scheduler: scheduler, isServing: map[identity.NodeID]bool{}}
	e.puller = puller{exchange: e, start: throttle{context: context, runAction: e.puller.startPull}}
	e.dialer = newDialer(e)
	e.recovery = recovery{exchange: e}
	e.announcement = throttle{context: context, runAction: e.announceChange}
	advertiser.onRecordChanged = e.addOwnRecord
	return e
}

func (e *exchange) handleEvent(event core.Event) {
	switch event := event.(type) {
	case core.Started:
		e.addOwnRecord(e.advertiser.durable.Record)
		e.dialer.runMaintenance()
	case core.PeerConnected:
		if e.isTrusted(event.Peer) {
			e.sendSummary(e.getLink(event.Peer), false)
		}
	case core.PeerDisconnected:
		if l := e.links[event.Peer]; l != nil {
			delete(e.links, event.Peer)
			e.orderedLinks = slices.DeleteFunc(e.orderedLinks, func(other *link) bool { return other == l })
		}
		delete(e.responder.isServing, event.Peer)
		e.puller.handleDisconnect(event.Peer)
	case core.DirectoryChanged:
		e.dialer.selectNeighbors()
	case RegistryChanged:
		e.recovery.checkCompletion()
	case core.MessageReceived:
		e.handleMessage(event.Peer, event.Message)
	}
}

func (e *exchange) handleMessage(peer identity.NodeID, message wire.Message) {
	switch message := message.(type) {
	case *wire.DirectorySummary:
		if err := e.handleSummary(e.getLink(peer), message); err != nil {
			e.context.Peers.Ban(peer, err.Error())
		}
	case *wire.RegistryRequest, *wire.BucketsRequest, *wire.RecordsRequest:
		e.responder.answerRequest(peer, message)
	case *wire.RegistryPage:
		e.puller.handleRegistryPage(peer, message)
	case *wire.BucketsReply:
		e.puller.handleBuckets(peer, message)
	case *wire.RecordsPage:
		e.puller.handleRecordsPage(peer, message)
	}
}

// isTrusted reports whether peer is a member or a bootstrap node. Only those are
// relied on for progress; what they send is still verified.
func (e *exchange) isTrusted(peer identity.NodeID) bool {
	return e.replica.registry.HasMember(peer) || e.replica.getRecord(peer) != nil || e.dialer.isBootstrap[peer]
}

func (e *exchange) getLink(peer identity.NodeID) *link {
	if e.links[peer] == nil {
		e.links[peer] = &link{peer: peer}
		e.orderedLinks = append(e.orderedLinks, e.links[peer])
	}
	return e.links[peer]
}

func (e *exchange) sendSummary(l *link, expectsReply bool) {
	summary := &wire.DirectorySummary{
		RegistryHead: e.replica.registry.GetHead().Encode(), Digest: e.replica.getDigest(), ExpectsReply: expectsReply,
		RecordCount: uint32(e.replica.recordCount),
	}
	if !l.hasSentFirst {
		l.hasSentFirst, summary.IsFirst = true, true
		summary.ReceiverRecord = e.replica.getRecord(l.peer).Encode()
	}
	if own := e.advertiser.durable.Record; own != l.sentRecord {
		l.sentRecord, summary.SenderRecord = own, own.Encode()
	}
	e.puller.markCovered(summary.Digest)
	e.context.Send(l.peer, summary)
}

// handleSummary returns an error only for a provably invalid summary.
func (e *exchange) handleSummary(l *link, summary *wire.DirectorySummary) error {
	head, err := membership.DecodeRegistryHead(summary.RegistryHead)
	if err == nil && head != e.verifiedHead && head.Supersedes(e.replica.registry.GetHead()) {
		if err = head.Verify(e.context.Config.NetworkID, e.context.Config.Network.RegistryKey); err == nil {
			e.verifiedHead = head
		}
	}
	if err != nil {
		return err
	}
	l.head, l.digest, l.recordCount, l.summaryAt = head, summary.Digest, int(summary.RecordCount), e.context.Now
	// The reply goes first, so that it shows the peer's record as it was stored.
	if summary.ExpectsReply || !l.hasSentFirst {
		e.sendSummary(l, false)
	}
	if summary.IsFirst && !l.isNode {
		if _, err := e.checkRecord(summary.ReceiverRecord, e.context.Config.NodeID); err != nil {
			return err
		}
		l.isNode, l.hasState = true, len(summary.SenderRecord)+len(summary.ReceiverRecord) > 0
		e.recovery.checkCompletion()
	}
	if l.nextRecordCheckAt <= e.context.Now {
		isChecked, err := e.checkRecord(summary.SenderRecord, l.peer)
		if err != nil {
			return err
		}
		if isChecked {
			l.nextRecordCheckAt = e.context.Now + recordCheckInterval
		}
	}
	if e.puller.hasNewerRegistry(l) || e.puller.hasUnknownRecords(l) {
		e.puller.start.requestRun()
	}
	return nil
}

// checkRecord adds the record of owner from a summary, and reports whether that
// took a signature check.
func (e *exchange) checkRecord(encoded []byte, owner identity.NodeID) (bool, error) {
	if len(encoded) == 0 {
		return false, nil
	}
	record, err := membership.DecodeRecord(encoded)
	switch {
	case err != nil:
		return false, err
	case record.NodeID != owner:
		return false, errors.New("summary carries the record of another node")
	case !e.replica.isAdmissible(record) && (owner != e.context.Config.NodeID || !record.Supersedes(e.advertiser.durable.Record)):
		return false, nil
	}
	if err = record.Verify(e.context.Config.Parameters); err == nil {
		e.addRecord(record)
	}
	return true, err
}

// addRecord takes a verified record from a peer.
func (e *exchange) addRecord(record *membership.Record) {
	if record.NodeID == e.context.Config.NodeID {
		e.advertiser.observeOwnRecord(record)
	}
	if e.replica.addRecord(record) {
		e.announcement.requestRun()
	}
}

// addOwnRecord sends a new own record to every connected node at once, because
// those peers rely on it first.
func (e *exchange) addOwnRecord(record *membership.Record) {
	if record != nil && e.replica.addRecord(record) {
		e.sendSummaryToAll()
	}
}

func (e *exchange) sendSummaryToAll() {
	for _, l := range e.orderedLinks {
		e.sendSummary(l, false)
	}
}

func (e *exchange) adoptRegistry(job *registryJob) {
	e.replica.setRegistry(job.registry, job.difference)
	if e.replica.registryWriter.err = job.writeError; job.writeError != nil {
		e.replica.registryWriter.requestRun()
	}
	// Records that the old registry excluded may be admissible now.
	e.puller.coveredDigests = nil
	for _, l := range e.orderedLinks {
		l.pulledDigest = 0
	}
	if own := e.advertiser.durable.Record; own != nil {
		e.replica.addRecord(own)
	}
	for _, peer := range e.context.Peers.List() {
		if e.isTrusted(peer.ID) {
			e.getLink(peer.ID)
		}
	}
	e.sendSummaryToAll()
}

func (e *exchange) announceChange() time.Duration {
	var others []*link
	for _, l := range e.orderedLinks {
		if e.dialer.isNeighbor(l.peer) {
			e.sendSummary(l, false)
		} else if l.isNode {
			others = append(others, l)
		}
	}
	for _, index := range e.context.Random.Perm(len(others))[:min(len(others), randomAnnounceCount)] {
		e.sendSummary(others[index], false)
	}
	return minAnnounceInterval
}
