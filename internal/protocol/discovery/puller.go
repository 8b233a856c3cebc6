package discovery

import (
	"maps"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

const (
	minPullInterval = 100 * time.Millisecond
	// stallTimeout bounds the wait for the next message of an answer, and
	// pullTimeout a whole pull. A peer that exceeds either is skipped for sourceBackoff.
	stallTimeout  = 3 * time.Second
	pullTimeout   = 30 * time.Second
	sourceBackoff = 20 * time.Second
	// demotionDuration outlasts the pulls of other sources, so that two cannot take turns.
	demotionDuration = 4 * pullTimeout
	// A node with fewer than seedRecordCount records asks for only seedAnswerBytes,
	// and waits seedStallTimeout for them. They lead it to other peers, while its
	// bootstrap node may be serving hundreds of such nodes.
	seedRecordCount  = 16
	seedAnswerBytes  = 4 << 10
	seedStallTimeout = 15 * time.Second
	// The directory counts as growing for growthTimeout after a pull added records.
	// Meanwhile sources may decline, and are then skipped for declineBackoff.
	growthTimeout  = 3 * time.Second
	declineBackoff = time.Second
	// A peer that lacks more than 1/behindRatio of the records is left to catch up first.
	behindRatio = 100
	// maxSummaryAge is the age beyond which a summary is renewed before a pull.
	maxSummaryAge = 2 * time.Second
	// coveredDigestCount is the length of puller.coveredDigests.
	coveredDigestCount = 64
	// maxRequestedChanges records of a typical size fit one answer.
	maxRequestedChanges = 512
)

// pullStage names the answer that a pull awaits.
type pullStage uint8

const (
	pullRegistry pullStage = iota
	pullBuckets
	pullRecords
)

// pull is one transfer from one peer.
type pull struct {
	source    *peerState
	stage     pullStage
	requestID uint64
	deadline  time.Duration
	timer     *core.Timer

	update []byte

	// unrequested holds the differing buckets that no request has covered yet.
	unrequested []byte
	isSeed      bool
	records     [][]byte
	recordBytes int
	// hasAddedRecord is set once the source has supplied a new record of another member.
	hasAddedRecord bool
}

// puller fetches what a peer's summary shows and this node lacks.
type puller struct {
	*exchange
	start throttle
	// active is the pull in progress, or nil.
	active *pull
	// coveredDigests are recent digests of the own table. A peer that reports one
	// is merely behind.
	coveredDigests []uint64
	growingUntil   time.Duration
	// demotedUntil holds the sources, connected or not, whose recent pull added no record.
	// Their unverified counts and lists give them no priority over other sources.
	demotedUntil map[identity.NodeID]time.Duration
}

func (p *puller) isGrowing() bool { return p.context.Now < p.growingUntil }

func (p *puller) startPull() time.Duration {
	if p.active != nil {
		return 0
	}
	source := p.selectSource()
	if p.recordCheck.checkDirectory(); source == nil {
		return 0
	}
	if p.needsNewSummary(source) {
		source.digest = 0
		p.sendSummary(source, true)
		p.start.requestRun()
		return minPullInterval / 10
	}
	p.active = &pull{
		source: source, requestID: p.context.AllocateID(), deadline: p.context.Now + pullTimeout,
		isSeed: needsSeed(p.replica.recordCount, source.recordCount),
	}
	switch {
	case p.hasNewerRegistry(source):
		p.active.stage = pullRegistry
		p.context.Send(source.peer, &wire.RegistryRequest{RequestId: p.active.requestID, BaseHead: p.replica.registry.GetHead().Encode()})
	case len(source.missing) > 0 && !p.hasManyUnlisted(source):
		request, count := &wire.RecordsRequest{RequestId: p.active.requestID, MayShorten: true}, min(len(source.missing), maxRequestedChanges)
		request.Buckets, request.RequestedFingerprints = splitChanges(source.missing[:count])
		slices.Sort(request.Buckets)
		request.Buckets, source.missing, p.active.stage = slices.Compact(request.Buckets), source.missing[count:], pullRecords
		p.context.Send(source.peer, request)
	case p.active.isSeed: // Every bucket differs, and their digests are half as large as the answer.
		for _, bucket := range p.context.Random.Perm(wire.BucketCount) {
			p.active.unrequested = append(p.active.unrequested, byte(bucket))
		}
		source.sync, p.active.stage = syncComparing, pullRecords
		p.requestRecords()
	default:
		source.sync, p.active.stage = syncComparing, pullBuckets
		p.context.Send(source.peer, &wire.BucketsRequest{RequestId: p.active.requestID, MayDecline: p.isGrowing()})
	}
	p.awaitMessage()
	return minPullInterval
}

// needsNewSummary reports whether to poll source before a comparison. A poll also subscribes to its
// changes, so a node that has fallen behind hundreds of peers would fill its downlink with their lists.
func (p *puller) needsNewSummary(source *peerState) bool {
	if p.hasNewerRegistry(source) || len(source.missing) > 0 || p.context.Now-source.summaryAt <= maxSummaryAge {
		return false
	}
	exchangingCount := 0
	for _, remote := range p.orderedPeers {
		if p.isExchanging(remote) {
			exchangingCount++
		}
	}
	return p.isExchanging(source) || exchangingCount < maxAnnouncedLinks
}

func (p *puller) awaitMessage() {
	p.active.timer.Stop()
	p.checkStallLater(p.context.Now)
}

// checkStallLater aborts the pull, which has awaited a message since awaitedAt, after stallTimeout.
// A seed waits longer, unless that would ignore a live source in favor of a silent one.
func (p *puller) checkStallLater(awaitedAt time.Duration) {
	active := p.active
	active.timer = p.context.After(max(0, min(stallTimeout, active.deadline-p.context.Now)), func() {
		isExpired := p.context.Now >= min(active.deadline, awaitedAt+seedStallTimeout)
		if !active.isSeed || isExpired || p.isSilent(active.source) && p.hasLiveSource() {
			p.abortPull()
		} else {
			p.checkStallLater(awaitedAt)
		}
	})
}

func (p *puller) abortPull() { p.skipSource(sourceBackoff) }

// skipSource ends the pull, and selects other sources for duration.
func (p *puller) skipSource(duration time.Duration) {
	p.active.source.skippedUntil, p.active.source.sync = p.context.Now+duration, syncUnknown
	p.finishPull()
}

func (p *puller) finishPull() {
	maps.DeleteFunc(p.demotedUntil, func(_ identity.NodeID, until time.Duration) bool { return until <= p.context.Now })
	if p.active.stage != pullRegistry && !p.active.hasAddedRecord {
		p.demotedUntil[p.active.source.peer] = p.context.Now + demotionDuration
	}
	p.active.timer.Stop()
	p.active = nil
	p.start.requestRun()
}

// isAwaited reports whether a message answers the outstanding request.
func (p *puller) isAwaited(peer identity.NodeID, requestID uint64) bool {
	return p.active != nil && p.active.timer.IsPending() && p.active.source.peer == peer && p.active.requestID == requestID
}

func (p *puller) handleDisconnect(peer identity.NodeID) {
	if p.active != nil && p.isAwaited(peer, p.active.requestID) {
		p.finishPull()
	}
}

func (p *puller) handleRegistryPage(peer identity.NodeID, page *wire.RegistryPage) {
	if !p.isAwaited(peer, page.RequestId) || p.active.stage != pullRegistry {
		return
	}
	p.active.update = append(p.active.update, page.Data...)
	if !page.IsLast && len(p.active.update) <= membership.MaxRegistryUpdateBytes {
		p.awaitMessage()
		return
	}
	p.active.timer.Stop()
	job := &registryJob{
		network: p.updater.downloader.GetNewest(), isKeyReplaced: p.updater.isAwaitingRegistry(),
		current: p.replica.registry, update: p.active.update, isDifference: page.IsDifference,
	}
	if err := job.network.CheckRegistryKey(page.ConfigurationVersion); err != nil {
		p.context.RejectInput(peer, err)
		p.skipSource(declineBackoff)
		return
	}
	p.context.StartJob(job, func() {
		switch {
		case job.err != nil:
			p.context.RejectInput(peer, job.err)
			p.abortPull()
		case job.registry == nil:
			p.abortPull()
		default:
			p.finishPull()
			p.adoptRegistry(job)
		}
	})
}

func (p *puller) handleBuckets(peer identity.NodeID, reply *wire.BucketsReply) {
	if !p.isAwaited(peer, reply.RequestId) || p.active.stage != pullBuckets {
		return
	}
	if reply.IsDeclined {
		p.skipSource(declineBackoff)
		return
	}
	_, digests := p.replica.getDigests()
	for bucket, digest := range reply.Digests {
		if digest != 0 && digest != digests[bucket] {
			p.active.unrequested = append(p.active.unrequested, byte(bucket))
		}
	}
	// A random order gives each new node other first records, and so other neighbors.
	unrequested := p.active.unrequested
	p.context.Random.Shuffle(len(unrequested), func(i, j int) { unrequested[i], unrequested[j] = unrequested[j], unrequested[i] })
	p.active.stage = pullRecords
	p.requestRecords()
}

// requestRecords asks for as many unrequested buckets as one request can describe.
func (p *puller) requestRecords() {
	active := p.active
	if len(active.unrequested) == 0 {
		if active.source.sync == syncComparing {
			active.source.sync = syncComplete
		}
		p.finishPull()
		return
	}
	active.requestID = p.context.AllocateID()
	request := &wire.RecordsRequest{RequestId: active.requestID, MayShorten: true}
	if active.isSeed {
		request.MaxAnswerBytes = seedAnswerBytes
	}
	for ; len(active.unrequested) > 0; active.unrequested = active.unrequested[1:] {
		bucket := active.unrequested[0]
		records := p.replica.buckets[bucket]
		spaceLeft := wire.MaxKnownFingerprints - len(request.KnownFingerprints)
		if len(records) > spaceLeft && len(request.Buckets) > 0 {
			break
		}
		request.Buckets = append(request.Buckets, bucket)
		request.KnownFingerprints = appendFingerprints(request.KnownFingerprints, records[:min(len(records), spaceLeft)])
	}
	p.responder.scheduler.Enqueue(&upload.Item{Peer: active.source.peer, Class: upload.ClassBulk, Message: request})
	p.awaitMessage()
}

func (p *puller) handleRecordsPage(peer identity.NodeID, page *wire.RecordsPage) {
	if !p.isAwaited(peer, page.RequestId) || p.active.stage != pullRecords {
		return
	}
	active := p.active
	for _, encoded := range page.Records {
		active.records, active.recordBytes = append(active.records, encoded), active.recordBytes+len(encoded)
	}
	switch {
	case active.recordBytes > wire.MaxRecordsAnswerBytes || len(active.unrequested)+len(page.RemainingBuckets) > wire.BucketCount:
		p.abortPull()
	case !page.IsLast:
		p.awaitMessage()
	default:
		active.unrequested = slices.Concat(page.RemainingBuckets, active.unrequested)
		p.verifyRecords(len(page.RemainingBuckets) > 0 && active.recordBytes < wire.MaxRecordsAnswerBytes/2)
	}
}

// verifyRecords adds the records of an answer and continues the pull. isShortened
// is set if the answer ended early, as a seed or because its source is busy.
func (p *puller) verifyRecords(isShortened bool) {
	active := p.active
	active.timer.Stop()
	job := &recordsJob{
		parameters: p.context.Config.Parameters, registry: p.replica.registry, known: p.context.Directory, encoded: active.records,
	}
	active.records, active.recordBytes = nil, 0
	p.context.StartJob(job, func() {
		countBefore := p.replica.recordCount
		for _, record := range job.records {
			isNew := record.NodeID != active.source.peer && p.replica.isAdmissible(record)
			active.hasAddedRecord = active.hasAddedRecord || isNew
			p.addRecord(record, active.source)
		}
		if job.err != nil {
			p.context.RejectInput(active.source.peer, job.err)
		}
		if job.err != nil || p.peerStates[active.source.peer] != active.source {
			p.abortPull()
			return
		}
		if p.replica.recordCount > countBefore {
			p.growingUntil = p.context.Now + growthTimeout
		}
		if job.parameters.GetConfigurationVersion() != p.context.Config.GetConfigurationVersion() {
			active.source.sync = syncUnknown // The job may have skipped a record that is verifiable now.
		}
		if isShortened {
			p.skipSource(stallTimeout)
			return
		}
		p.requestRecords()
	})
}
