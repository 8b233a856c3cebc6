package backfill

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/protocol/rebuild"
)

// overloadWaitRatio times the delay of replies or dials must pass before members are asked to rebuild.
const overloadWaitRatio = 8

// maxProbeRetryCount lets a probe reach the claimants that have stalled on this node's requests for stripes.
// Those must end first, and a stalled source then gets only one request until it has delivered.
const maxProbeRetryCount = 3

// maxGatheringDoublings bounds the backoff between one round's downloads of 64 columns.
const maxGatheringDoublings = 12

// startRebuild rebuilds from the store as soon as that holds 64 columns and a
// download fails. Otherwise members rebuild by stripe, if no full-custody node does.
func (b *Backfiller) startRebuild(t *task, missing round.ColumnSet, isFailing bool) {
	s := b.findSurvey(t.round.Header.Number)
	if s != nil {
		b.applySurvey(s, t)
	}
	if t.rebuild.IsRunning() || !t.mayRebuild || !t.hasFailed && t.download.Unsourced.Intersect(missing).IsEmpty() {
		return
	}
	request := &rebuild.Request{
		Header: t.round.Header, Columns: missing, Priority: t.getPriority(), Attempt: t.rebuildCount,
		OnColumn: t.download.OnColumn, OnFinished: t.download.OnFinished,
	}
	elapsed := b.context.Now - t.startedAt
	if t.retryTimer == nil {
		elapsed, request.Attempt = b.context.Now-b.search.startedAt, b.search.passCount
	}
	switch advertised := b.table.GetAdvertisedColumns(request.Header.Number); {
	case t.round.GetStoredColumns().Len() >= round.DataColumnCount:
		b.rebuilder.RebuildRound(request)
	case !isFailing || !t.isSearching || advertised == round.AllColumns() || !b.mayRequestStripes(elapsed):
		return
	case t.round.NeedsSampling() && missing.Contains(t.round.Custody.Union(t.round.Samples)):
		return // If 64 columns existed, one of these would, except with a probability below 2^-16.
	case s != nil && s.followsRebuild && !b.rebuilder.HasQueuedRound() && !b.hasCustodian(request.Header.Number, missing):
		// No peer would share these stripes, and a rebuilder starts only a few in each interval.
		s.followsRebuild = false
		b.rebuilder.RebuildRound(request)
	case !missing.Intersect(advertised).IsEmpty():
		request.Columns = b.rebuilder.SelectColumns(request.Header, missing.Intersect(advertised), request.Attempt)
		b.rebuilder.RequestStripes(request)
	case t.gathering == nil && !b.hasCustodian(request.Header.Number, missing):
		// Nobody else will rebuild these samples. A withheld round almost never gets this far.
		t.gathering = request
		b.rebuilder.RebuildRound(request)
	default:
		return
	}
	t.rebuild, t.mayRebuild = request, false
	t.rebuildCount++
	b.applyPriority(t)
}

// applySurvey starts a gathering if one is due, and otherwise adds to the survey what needs the task's round.
func (b *Backfiller) applySurvey(s *survey, t *task) {
	if stored := t.round.GetStoredColumns(); !s.stored.Contains(stored) {
		s.stored = s.stored.Union(stored)
		b.scheduleTasks()
	}
	isOverdue := b.context.Now-s.createdAt >= b.context.Config.GetVerdictTimeout()*2/3
	if b.isGatheringDue(s, t) {
		b.startGathering(s, t)
	} else if isOverdue && !s.retryTimer.IsPending() && t.round.NeedsSampling() {
		b.probePublishers(s, t.round.Header)
	}
}

// isGatheringDue reports whether a round has long been recoverable, and no supplier delivers a column that
// its sampling needs. Its rebuilders or custodians are then slow, faulty, or cut off unnoticed.
func (b *Backfiller) isGatheringDue(s *survey, t *task) bool {
	c, timeout := b.context, b.context.Config.GetVerdictTimeout()
	if !s.retryTimer.IsPending() || c.Now < s.gatherings[t.round.Header.Hash].retryAt || t.gathering.IsRunning() ||
		!t.round.NeedsSampling() || t.round.GetStoredColumns().Len() >= round.DataColumnCount || c.Load.IsOverloaded() {
		return false
	}
	if !s.getClaimedColumns().Contains(t.round.GetMissingColumns()) {
		return c.Now-s.recoverableAt >= timeout/3 && c.Now-s.createdAt >= timeout
	}
	// The claims are false or about another variant, unless this node's own link lost the replies.
	isLinkFull := c.IsSlowDownlinkFull() || c.Peers.IsUplinkSaturated()
	hasNoSource := t.download.Unsourced.Contains(t.round.GetMissingColumns())
	return hasNoSource && !isLinkFull && c.Now-s.recoverableAt >= timeout+overloadWaitRatio*c.Peers.GetQueueingDelay()
}

// startGathering replaces the requests for stripes by a download of 64 columns from their claimants.
func (b *Backfiller) startGathering(s *survey, t *task) {
	previous := s.gatherings[t.round.Header.Hash]
	count := previous.count
	delay := b.context.Config.GetVerdictTimeout() / 2 << min(count, maxGatheringDoublings)
	s.gatherings[t.round.Header.Hash] = gatheringBackoff{count: count + 1, retryAt: b.context.Now + delay}
	if count > 0 && !previous.isRowRecoverable {
		b.probeRow(s, t, count)
		return
	}
	t.rebuild.Cancel()
	t.rebuild = &rebuild.Request{
		Header: t.round.Header, Columns: t.round.GetMissingColumns(), Priority: t.getPriority(),
		ListSources: func(column int, _ fetch.Sources) fetch.Sources { return b.listClaimants(s, column) },
		OnColumn:    t.download.OnColumn, OnFinished: t.download.OnFinished,
	}
	t.gathering = t.rebuild
	b.rebuilder.RebuildRound(t.rebuild)
	b.applyPriority(t)
}

// probeRow gathers one random row, and makes the gathering of all rows due if that succeeds. The
// earlier gatheringCount gatherings have failed, so the claims may be false.
func (b *Backfiller) probeRow(s *survey, t *task, gatheringCount int) {
	header := t.round.Header
	request := &fetch.Request{
		Header: header, Columns: t.round.GetMissingColumns(), Priority: t.getPriority(), Mode: fetch.ModeDecode,
		Rows:        round.RowRange{First: b.context.Random.IntN(header.RowCount()), Count: 1},
		ListSources: func(column int, _ fetch.Sources) fetch.Sources { return b.listClaimants(s, column) },
	}
	retryCount := 0
	request.OnFinished = func() {
		switch {
		case b.findSurvey(s.number) != s:
		case request.IsComplete():
			s.gatherings[header.Hash] = gatheringBackoff{count: gatheringCount, isRowRecoverable: true}
			b.retryRound(s.number)
		case retryCount < maxProbeRetryCount:
			retryCount++
			b.context.After(b.context.Config.GetVerdictTimeout(), func() { request.Retry(round.AllColumns()) })
		}
	}
	b.engine.Start(request)
}

// mayRequestStripes is false if this node is cut off or still joining, if the columns are probably only
// late, and for two thirds of a verdict timeout if a full-custody node responds.
func (b *Backfiller) mayRequestStripes(elapsed time.Duration) bool {
	isJoining := 2*len(b.context.Directory.ListRecords()) < b.context.MemberCount || b.mayBeStale()
	if isJoining && b.context.Now-b.startedAt < b.context.Config.GetVerdictTimeout() {
		return false
	}
	hasMember, hasFullCustody := false, false
	for _, peer := range b.context.Peers.List() {
		if peer.Record != nil && b.engine.IsResponsive(peer) {
			hasMember, hasFullCustody = true, hasFullCustody || peer.Record.IsFullCustody() && !peer.Record.IsPublisher
		}
	}
	delay := max(b.context.Peers.GetQueueingDelay(), b.context.Peers.GetDialDelay())
	return hasMember && elapsed >= overloadWaitRatio*delay && (!hasFullCustody || elapsed >= b.context.Config.GetVerdictTimeout()*2/3)
}

// hasCustodian reports whether a responsive peer advertises any of columns. A
// publisher does not count, because it may withhold them.
func (b *Backfiller) hasCustodian(number round.Number, columns round.ColumnSet) bool {
	return slices.ContainsFunc(b.context.Peers.List(), func(peer *core.Peer) bool {
		return peer.Record != nil && !peer.Record.IsPublisher && b.engine.IsResponsive(peer) && !peer.Record.GetColumns(number).Intersect(columns).IsEmpty()
	})
}
