package discovery

import (
	"crypto/ed25519"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

const (
	// Announcements are further apart by announceDelayPerChange for each change that the last one had.
	minAnnounceInterval, maxAnnounceInterval = 200 * time.Millisecond, 800 * time.Millisecond
	announceDelayPerChange                   = 20 * time.Millisecond
	// maxAnnouncedLinks bounds the receivers of an announcement, besides the own neighbors. The others poll.
	maxAnnouncedLinks = 3 * neighborCount
	// pollLifetime is how long a poll makes a connection an exchanging one.
	pollLifetime = 3 * neighborCount * pollInterval
	// recordCheckInterval limits the signature checks that one peer's summaries
	// cause on the event loop. A record that exceeds it is checked later.
	recordCheckInterval = time.Second
	// A summary with a record takes about summaryBytes on the link. Those for a minor
	// change take 1/pushLinkRatio of the uplink.
	summaryBytes, pushLinkRatio = 500, 32
)

// syncState says whether the changes that a peer listed cover all that it has and this node lacks.
type syncState int

const (
	// syncUnknown needs a comparison of the buckets.
	syncUnknown syncState = iota
	syncComparing
	syncComplete
)

// peerState is the state of a connection on which summaries are exchanged.
type peerState struct {
	peer identity.NodeID
	// head, configurationVersion, digest and recordCount are from the peer's last summary.
	head                 membership.RegistryHead
	configurationVersion uint64
	digest               uint64
	recordCount          int
	summaryAt            time.Duration
	configurationHash    uint64
	isVoteIntact         bool
	// custodyDigest is from that summary too, or 0.
	custodyDigest uint64
	// headKey is the registry key with which head was verified, or nil.
	headKey ed25519.PublicKey
	// sync is kept per peer, so that one peer's empty answer cannot hide another's records.
	sync syncState
	// missing holds listed changes that this node lacked.
	missing []change
	// listedByPeer holds the fingerprints of those, until this node's next list would repeat them.
	listedByPeer map[uint64]bool
	// listedCount is changeLog.totalCount at the last summary to the peer.
	listedCount int
	// polledUntil is pollLifetime after the last poll in either direction, and subscribedUntil after the peer's.
	polledUntil, subscribedUntil time.Duration
	// awaitedSince is the time of the first poll after a message from the peer.
	awaitedSince time.Duration
	// isNode is set once the peer sent a first summary, which clients do not.
	isNode, hasSentFirst bool
	// hasState is set if the peer's first summary carried a record.
	hasState bool
	// diskTrust is the highest that the peer has reported, and sentDiskTrust the highest that was sent to it.
	diskTrust, sentDiskTrust diskTrust
	// isDirectoryUnchecked and isRecordUnconfirmed are from the peer's last summary.
	isDirectoryUnchecked, isRecordUnconfirmed bool
	// hasSentUnchecked is IsDirectoryUnchecked of the last summary to the peer.
	hasSentUnchecked bool
	// storedGroupCount is from the peer's last summary, and sentGroupCount from the last to the peer.
	storedGroupCount, sentGroupCount int
	// storedSequence and sentSequence are the custody sequences of those records.
	storedSequence, sentSequence uint64
	sentRecord                   *membership.Record
	nextRecordCheckAt            time.Duration
	skippedUntil                 time.Duration
	// deferredRecord is the peer's own record if that awaits nextRecordCheckAt, or nil.
	deferredRecord []byte
}

// exchange sends and handles summaries, and routes the other messages.
type exchange struct {
	context     *core.Context
	advertiser  *advertiser
	replica     *replica
	responder   responder
	puller      puller
	dialer      dialer
	recovery    recovery
	recordCheck recordCheck
	riseCheck   riseCheck
	sampler     sampler
	updater     *updater

	peerStates   map[identity.NodeID]*peerState
	orderedPeers []*peerState
	announcement throttle
	recordPush   throttle
	// announcedCount is changeLog.totalCount at the last announcement.
	announcedCount int
	// verifiedHead is the last head that was verified, with verifiedHeadKey.
	verifiedHead    membership.RegistryHead
	verifiedHeadKey ed25519.PublicKey
}

func newExchange(context *core.Context, scheduler *upload.Scheduler, advertiser *advertiser, initial core.InitialState) *exchange {
	e := &exchange{
		context: context, advertiser: advertiser,
		peerStates: map[identity.NodeID]*peerState{},
	}
	e.replica = newReplica(context, initial, e.reportStoredCounts)
	e.riseCheck, e.sampler = riseCheck{exchange: e}, sampler{replica: e.replica}
	e.responder = responder{replica: e.replica, scheduler: scheduler, isServing: map[identity.NodeID]bool{}}
	e.puller = puller{
		exchange: e, start: throttle{context: context, runAction: e.puller.startPull},
		demotedUntil: map[identity.NodeID]time.Duration{},
	}
	e.dialer = newDialer(e)
	e.recovery = recovery{exchange: e}
	e.recordCheck, e.updater = newRecordCheck(e), newUpdater(e)
	e.announcement = throttle{context: context, runAction: e.announceChanges}
	e.recordPush = throttle{context: context, runAction: e.pushOwnRecord}
	advertiser.onRecordChanged = e.addOwnRecord
	return e
}

func (e *exchange) handleEvent(event core.Event) {
	e.updater.downloader.HandleEvent(event)
	switch event := event.(type) {
	case core.Started:
		e.addOwnRecord(e.advertiser.durable.Record)
		e.dialer.runMaintenance()
	case core.PeerConnected:
		e.dialer.markIfBusy(e.context.Peers.Get(event.Peer))
		if e.isTrusted(event.Peer) {
			e.sendSummary(e.getPeerState(event.Peer), e.dialer.isNeighbor(event.Peer))
		}
	case core.PeerDisconnected:
		if remote := e.peerStates[event.Peer]; remote != nil {
			delete(e.peerStates, event.Peer)
			e.orderedPeers = slices.DeleteFunc(e.orderedPeers, func(other *peerState) bool { return other == remote })
		}
		delete(e.responder.isServing, event.Peer)
		delete(e.updater.isServing, event.Peer)
		e.puller.handleDisconnect(event.Peer)
	case core.DirectoryChanged:
		e.dialer.selectNeighbors()
		e.recordCheck.checkCompletion()
	case core.RoundSealed:
		e.recordCheck.observeSeal(event.Header)
	case RegistryChanged:
		e.recovery.checkCompletion()
	case core.MessageReceived:
		e.handleMessage(event.Peer, event.Message)
	}
}

func (e *exchange) handleMessage(peer identity.NodeID, message wire.Message) {
	switch message := message.(type) {
	case *wire.DirectorySummary:
		if err := e.handleSummary(e.getPeerState(peer), message); err != nil {
			e.context.RejectInput(peer, err)
		}
	case *wire.RegistryRequest, *wire.BucketsRequest, *wire.RecordsRequest:
		e.responder.answerRequest(peer, message)
	case *wire.UpdatesRequest:
		e.updater.answerRequest(peer, message)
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

func (e *exchange) getPeerState(peer identity.NodeID) *peerState {
	if e.peerStates[peer] == nil {
		e.peerStates[peer] = &peerState{peer: peer}
		e.orderedPeers = append(e.orderedPeers, e.peerStates[peer])
	}
	return e.peerStates[peer]
}

// isExchanging reports whether either end of remote is the other's neighbor. Only
// those connections carry lists of changes.
func (e *exchange) isExchanging(remote *peerState) bool {
	return remote.polledUntil > e.context.Now || e.dialer.isNeighbor(remote.peer)
}

func (e *exchange) isReplyAwaited(remote *peerState) bool {
	peer := e.context.Peers.Get(remote.peer)
	return peer != nil && peer.HeardAt <= remote.awaitedSince
}

func (e *exchange) sendSummary(remote *peerState, expectsReply bool) {
	summary := &wire.DirectorySummary{
		RegistryHead: e.replica.registry.GetHead().Encode(), Digest: e.replica.getDigest(), ExpectsReply: expectsReply,
		RecordCount: uint32(e.replica.recordCount), ConfigurationVersion: e.context.Config.GetConfigurationVersion(),
		ConfigurationHash: e.context.Config.Network.GetShortConfigurationHash(), IsRecordUnconfirmed: !e.recordCheck.hasCheckedMajority,
		IsDirectoryUnchecked: !e.recordCheck.isDirectoryChecked,
	}
	if file := e.context.Config.Network; file.LaunchVersion > 0 || file.CommitteeReplacement.Version > 0 {
		summary.IsVoteIntact = e.context.IsVoteIntact
	}
	if !remote.isNode || remote.isDirectoryUnchecked {
		summary.CustodyDigest = e.replica.getCustodyDigest()
	}
	if expectsReply {
		remote.polledUntil = e.context.Now + pollLifetime
		if !e.isReplyAwaited(remote) {
			remote.awaitedSince = e.context.Now
		}
	}
	// What a node downloads while it joins is not new to its peers.
	isJoining := e.replica.recordCount < remote.recordCount-remote.recordCount/behindRatio
	summary.HasAllChanges = remote.listedCount == e.replica.totalCount
	needsList := remote.digest != summary.Digest && !isJoining && !needsSeed(remote.recordCount, e.replica.recordCount)
	if remote.isNode && needsList && e.isExchanging(remote) && e.isTrusted(remote.peer) {
		var changes []change
		changes, summary.HasAllChanges = e.replica.listChanges(remote)
		summary.ChangedBuckets, summary.ChangedFingerprints = splitChanges(changes)
	}
	remote.listedCount = e.replica.totalCount
	isTrustNew := remote.hasSentFirst && remote.sentDiskTrust < e.recordCheck.diskTrust
	if isTrustNew {
		remote.sentDiskTrust = e.recordCheck.diskTrust
		summary.IsReadmitted, summary.HasRecovered = remote.sentDiskTrust == diskReadmitted, remote.sentDiskTrust == diskIntact
	}
	if !remote.hasSentFirst || remote.hasSentUnchecked && !summary.IsDirectoryUnchecked || isTrustNew {
		summary.ReceiverRecord = e.replica.getRecord(remote.peer).Encode()
	}
	remote.hasSentUnchecked = summary.IsDirectoryUnchecked
	if !remote.hasSentFirst {
		remote.hasSentFirst, summary.IsFirst = true, true
		summary.NewestRound = e.context.NewestRound
		summary.IsRecovering = e.advertiser.stage != stageConfirmed && e.advertiser.durable.IsRecovering
		remote.sentDiskTrust = getDiskTrust(summary)
	}
	if own := e.advertiser.durable.Record; own != remote.sentRecord {
		remote.sentRecord, summary.SenderRecord = own, own.Encode()
	}
	remote.sentGroupCount = e.replica.getStoredGroupCount(remote.peer)
	remote.sentSequence = e.replica.getStoredSequence(remote.peer)
	summary.StoredGroupCount, summary.StoredCustodySequence = uint32(remote.sentGroupCount), remote.sentSequence
	e.puller.markCovered(summary.Digest)
	e.context.Send(remote.peer, summary)
}

// handleSummary returns an error only for a provably invalid summary.
func (e *exchange) handleSummary(remote *peerState, summary *wire.DirectorySummary) error {
	head, err := membership.DecodeRegistryHead(summary.RegistryHead)
	remote.head, remote.configurationVersion, remote.configurationHash = head, summary.ConfigurationVersion, summary.ConfigurationHash
	remote.isVoteIntact = summary.IsVoteIntact
	if err = errors.Join(ignoreUnverifiable(err), e.checkHead(remote)); err != nil {
		return err
	}
	remote.digest, remote.recordCount, remote.summaryAt = summary.Digest, int(summary.RecordCount), e.context.Now
	remote.custodyDigest = summary.CustodyDigest
	if summary.ExpectsReply {
		remote.polledUntil = e.context.Now + pollLifetime
		remote.subscribedUntil = remote.polledUntil
	}
	remote.isRecordUnconfirmed, remote.storedGroupCount = summary.IsRecordUnconfirmed, int(summary.StoredGroupCount)
	remote.storedSequence = summary.StoredCustodySequence
	// The reply goes first, so that it shows the peer's record as it was stored.
	if summary.ExpectsReply || !remote.hasSentFirst || e.recordCheck.isReportDue(remote) {
		e.sendSummary(remote, false)
	}
	if remote.isDirectoryUnchecked && !summary.IsDirectoryUnchecked || remote.isNode && getDiskTrust(summary) > remote.diskTrust {
		if _, err := e.checkRecord(remote, summary.ReceiverRecord, e.context.Config.NodeID); err != nil {
			return err
		}
		remote.isDirectoryUnchecked, remote.diskTrust = false, max(remote.diskTrust, getDiskTrust(summary))
		e.recovery.checkCompletion()
	}
	if summary.IsFirst && !remote.isNode {
		if e.isTrusted(remote.peer) {
			e.advertiser.reportedRound = max(e.advertiser.reportedRound, min(summary.NewestRound, math.MaxInt64))
		}
		if _, err := e.checkRecord(remote, summary.ReceiverRecord, e.context.Config.NodeID); err != nil {
			return err
		}
		remote.isNode, remote.hasState = true, len(summary.SenderRecord)+len(summary.ReceiverRecord) > 0
		remote.isDirectoryUnchecked, remote.diskTrust = summary.IsDirectoryUnchecked, getDiskTrust(summary)
		if e.recordCheck.isReportDue(remote) { // This node's trust may have risen before the connection.
			e.sendSummary(remote, false)
		}
		e.recovery.checkCompletion()
	}
	if err := e.checkSenderRecord(remote, summary.SenderRecord); err != nil {
		return err
	}
	e.puller.handleChanges(remote, summary)
	e.replica.expediteRise(remote.peer)
	e.riseCheck.checkCompletion()
	return nil
}

// checkSenderRecord adds a peer's own record, with at most one signature check in each recordCheckInterval.
// A peer sends each record only once, so the newest one that arrives too early is checked later.
func (e *exchange) checkSenderRecord(remote *peerState, encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	if remote.deferredRecord == nil && remote.nextRecordCheckAt <= e.context.Now {
		isChecked, err := e.checkRecord(remote, encoded, remote.peer)
		if isChecked {
			remote.nextRecordCheckAt = e.context.Now + recordCheckInterval
		}
		return err
	}
	if remote.deferredRecord == nil {
		e.context.After(remote.nextRecordCheckAt-e.context.Now, func() {
			deferred := remote.deferredRecord
			if remote.deferredRecord = nil; e.peerStates[remote.peer] != remote {
				return
			}
			if err := e.checkSenderRecord(remote, deferred); err != nil {
				e.context.RejectInput(remote.peer, err)
			}
		})
	}
	remote.deferredRecord = encoded
	return nil
}

func ignoreUnverifiable(err error) error {
	if errors.Is(err, round.ErrUnverifiable) {
		return nil
	}
	return err
}

// checkHead sets remote.headKey if the peer's registry would replace the own one, and
// asks for updates if that cannot be decided without them.
func (e *exchange) checkHead(remote *peerState) error {
	remote.headKey = nil
	newest := e.updater.downloader.GetNewest()
	if !newest.HasUpdate(remote.configurationVersion, remote.configurationHash) {
		e.updater.downloader.RequestUpdates(remote.peer)
		return nil
	}
	if !newest.GetRegistryKey(remote.configurationVersion).Equal(newest.RegistryKey) || !e.puller.isNewerHead(remote.head) {
		return nil
	}
	if remote.head != e.verifiedHead || !newest.RegistryKey.Equal(e.verifiedHeadKey) {
		if err := remote.head.Verify(newest.NetworkID, newest.RegistryKey); err != nil {
			return err
		}
	}
	e.verifiedHead, e.verifiedHeadKey, remote.headKey = remote.head, newest.RegistryKey, newest.RegistryKey
	return nil
}

// checkRecord adds the record of owner from a summary, and reports whether that
// took a signature check.
func (e *exchange) checkRecord(source *peerState, encoded []byte, owner identity.NodeID) (bool, error) {
	if len(encoded) == 0 {
		return false, nil
	}
	record, err := membership.DecodeRecord(encoded)
	switch {
	case err != nil:
		return false, ignoreUnverifiable(err)
	case record.NodeID != owner:
		return false, errors.New("summary carries the record of another node")
	case !e.replica.isAdmissible(record) && (owner != e.context.Config.NodeID || !record.Supersedes(e.advertiser.durable.Record)):
		return false, nil
	}
	if err = record.Verify(e.context.Config.Parameters); err == nil {
		e.addRecord(record, source)
	}
	return true, ignoreUnverifiable(err)
}

// addRecord takes a verified record from a peer.
func (e *exchange) addRecord(record *membership.Record, source *peerState) {
	if record.NodeID == e.context.Config.NodeID {
		e.advertiser.observeOwnRecord(record)
	}
	// A minor change waits for the next polls, so it causes no summary of its own.
	isMajor := record.CompareContent(e.replica.getRecord(record.NodeID)) == membership.MajorDifference
	if e.replica.addRecord(record, source) && isMajor {
		e.announcement.requestRun()
	}
}

// addOwnRecord sends a new own record to every connected node, because those peers
// rely on it first. A minor change is paced, since it often reports a slow uplink.
func (e *exchange) addOwnRecord(record *membership.Record) {
	previous := e.replica.getRecord(e.context.Config.NodeID)
	switch {
	case record == nil || !e.replica.addRecord(record, nil):
	case record.CompareContent(previous) == membership.MinorDifference:
		e.recordPush.requestRun()
	default:
		e.sendSummaryToAll()
	}
}

// pushOwnRecord sends one batch of summaries, and returns the delay until the next.
func (e *exchange) pushOwnRecord() (delay time.Duration) {
	own := e.advertiser.durable.Record
	for _, remote := range e.orderedPeers {
		if remote.sentRecord == own {
			continue
		}
		if delay >= minAnnounceInterval {
			e.context.After(delay, e.recordPush.requestRun)
			break
		}
		e.sendSummary(remote, false)
		delay += pushLinkRatio * upload.GetTransferTime(summaryBytes, e.context.Link.GetUplink())
	}
	return delay
}

// sendSummaryToAll leaves it to a constrained member's neighbors to spread the change.
func (e *exchange) sendSummaryToAll() {
	isLimited := e.context.IsSelfConstrained() && slices.ContainsFunc(e.orderedPeers, e.isExchanging)
	for _, remote := range e.orderedPeers {
		if !isLimited || e.isExchanging(remote) {
			e.sendSummary(remote, false)
		}
	}
	if isLimited {
		e.recordPush.requestRun()
	}
}

func (e *exchange) adoptRegistry(job *registryJob) {
	e.replica.setRegistry(job.registry, job.difference)
	e.updater.setNetwork(job.network)
	e.replica.registryWriter.err = job.writeError
	if job.writeError != nil {
		e.replica.registryWriter.requestRun()
	}
	e.puller.forgetPulls()
	if own := e.advertiser.durable.Record; own != nil {
		e.replica.addRecord(own, nil)
	}
	for _, peer := range e.context.Peers.List() {
		if e.isTrusted(peer.ID) {
			e.getPeerState(peer.ID)
		}
	}
	e.sendSummaryToAll()
}

func (e *exchange) announceChanges() time.Duration {
	pollerCount := 0
	for _, remote := range e.orderedPeers {
		isNeighbor := e.dialer.isNeighbor(remote.peer)
		if !isNeighbor && remote.subscribedUntil <= e.context.Now {
			continue // Every joiner polls its bootstrap node, which must not get the lists of all.
		}
		if !isNeighbor {
			pollerCount++
		}
		if remote.listedCount != e.replica.totalCount && (isNeighbor || pollerCount <= maxAnnouncedLinks) {
			// A new neighbor learns from a poll that it is one.
			e.sendSummary(remote, remote.polledUntil <= e.context.Now)
		}
	}
	delay := time.Duration(max(0, e.replica.totalCount-e.announcedCount-1)) * announceDelayPerChange
	e.announcedCount = e.replica.totalCount
	return min(minAnnounceInterval+delay, maxAnnounceInterval)
}
