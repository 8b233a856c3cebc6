package backfill

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/rebuild"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// overloadWaitRatio times the queueing delay of replies must pass before members are asked to rebuild.
const overloadWaitRatio = 8

// startRebuild rebuilds from the store as soon as that holds 64 columns and a
// download fails. Otherwise members rebuild by stripe, if no full-custody node does.
func (b *Backfiller) startRebuild(t *task, missing round.ColumnSet, isFailing bool) {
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
	case !isFailing || t.supplier != nil || advertised == round.AllColumns() || !b.mayRequestStripes(elapsed):
		return
	case !missing.Intersect(advertised).IsEmpty():
		request.Columns = b.rebuilder.SelectColumns(request.Header, missing.Intersect(advertised), request.Attempt)
		b.rebuilder.RequestStripes(request)
	case !t.hasGathered && !b.hasCustodian(request.Header.Number, missing):
		// Nobody else will rebuild these samples. A withheld round almost never gets this far.
		t.hasGathered = true
		b.rebuilder.RebuildRound(request)
	default:
		return
	}
	t.rebuild, t.mayRebuild = request, false
	t.rebuildCount++
}

// mayRequestStripes is false if this node is cut off, if the columns are probably only
// late, and for two thirds of a verdict timeout if a full-custody node responds.
func (b *Backfiller) mayRequestStripes(elapsed time.Duration) bool {
	hasMember, hasFullCustody := false, false
	for _, peer := range b.context.Peers.List() {
		if peer.Record != nil && b.engine.IsResponsive(peer) {
			hasMember, hasFullCustody = true, hasFullCustody || peer.Record.IsFullCustody() && !peer.Record.IsPublisher
		}
	}
	return hasMember && elapsed >= overloadWaitRatio*b.context.Peers.GetQueueingDelay() && (!hasFullCustody || elapsed >= b.context.Config.GetVerdictTimeout()*2/3)
}

// hasCustodian reports whether a responsive peer advertises any of columns. A
// publisher does not count, because it may withhold them.
func (b *Backfiller) hasCustodian(number round.Number, columns round.ColumnSet) bool {
	return slices.ContainsFunc(b.context.Peers.List(), func(peer *core.Peer) bool {
		return peer.Record != nil && !peer.Record.IsPublisher && b.engine.IsResponsive(peer) && !peer.Record.GetColumns(number).Intersect(columns).IsEmpty()
	})
}
