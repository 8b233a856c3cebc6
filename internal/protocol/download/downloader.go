// Package download fetches and verifies columns of stored rounds from their
// custodians. It spreads requests over the sources, paces them to the downlink,
// and leaves the link free while a new round is being confirmed.
package download

import (
	"cmp"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

const (
	// maxRangeTime of the downlink ends a range request. A fast source sends the
	// reply in one burst, which must fit the router's queue.
	maxRangeTime = 20 * time.Millisecond
	// minPassSpacing lets one pass over the fetches serve many replies.
	minPassSpacing = 5 * time.Millisecond
	// dialPollPeriod is how often transfers that wait for a dial are reconsidered.
	dialPollPeriod = 100 * time.Millisecond
)

// Downloader is the download component.
type Downloader struct {
	context *core.Context
	pacer   pacer
	sources sourceTable
	// fetches is ordered by priority, then by descending round.
	fetches    []*Fetch
	requests   map[uint64]*request
	window     window
	verifiers  [2]verifier
	timer      *core.Timer
	timerAt    time.Duration
	nextPassAt time.Duration
	// receivedBytes counts the chunk data that answered a request.
	receivedBytes int64
}

// NewDownloader returns an idle downloader.
func NewDownloader(context *core.Context) *Downloader {
	return &Downloader{
		context: context, pacer: pacer{context: context}, window: window{context: context}, sources: newSourceTable(context),
		requests:  map[uint64]*request{},
		verifiers: [2]verifier{{queue: core.QueueRebuild}, {queue: core.QueueBackground}},
	}
}

// GetReceivedBytes returns the chunk data downloaded since the start.
func (d *Downloader) GetReceivedBytes() int64 { return d.receivedBytes }

// Start begins fetch, whose Columns must not be empty. Callers bound their fetches.
func (d *Downloader) Start(fetch *Fetch) {
	if fetch.Rows.Count == 0 {
		fetch.Rows = round.RowRange{Count: fetch.Header.RowCount()}
	}
	for column := range fetch.Columns.All() {
		fetch.transfers = append(fetch.transfers, &transfer{fetch: fetch, column: column})
	}
	index, _ := slices.BinarySearchFunc(d.fetches, fetch, func(a, b *Fetch) int {
		return cmp.Or(cmp.Compare(a.Priority, b.Priority), cmp.Compare(b.Header.Number, a.Header.Number))
	})
	d.fetches = slices.Insert(d.fetches, index, fetch)
	fetch.mayDialPublisher = d.sources.drawPublisherDial()
	if fetch.IsRetry {
		d.sources.exploreCustodians(fetch)
	}
	d.scheduleRequests(0)
}

// Cancel ends fetch without a callback. It is safe on nil or a finished fetch.
func (d *Downloader) Cancel(fetch *Fetch) {
	if fetch == nil || fetch.isDone {
		return
	}
	fetch.isDone = true
	for _, transfer := range slices.Clone(fetch.transfers) {
		d.endTransfer(transfer)
	}
	d.scheduleRequests(0)
}

// SkipColumns withdraws columns that the caller obtained elsewhere. It is safe
// on nil or a finished fetch.
func (d *Downloader) SkipColumns(fetch *Fetch, columns round.ColumnSet) {
	if fetch == nil || fetch.isDone {
		return
	}
	for _, transfer := range slices.Clone(fetch.transfers) {
		if columns.Has(transfer.column) {
			d.endTransfer(transfer)
		}
	}
	d.finishIfComplete(fetch)
}

// HandleEvent implements core.Component.
func (d *Downloader) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.MessageReceived:
		switch message := event.Message.(type) {
		case *wire.Chunk:
			if request := d.getRequest(event.Peer, message.RequestId); request != nil {
				d.handleChunk(request, message)
				break
			}
			d.pacer.chargeOtherBytes(len(message.Data))
			if message.RequestId == 0 {
				d.pacer.observeArrival(message.Round)
			}
		case *wire.ColumnResult:
			if request := d.getRequest(event.Peer, message.RequestId); request != nil {
				d.handleResult(request, message)
			}
		}
	case core.PeerDisconnected:
		d.failPeer(event.Peer)
		d.scheduleRequests(0)
	case core.PeerConnected:
		d.pacer.chargeOtherBytes(core.HandshakeBytes)
		d.scheduleRequests(0)
	case core.DialFailed:
		d.scheduleRequests(0)
	case core.DirectoryChanged:
		d.sources.isIndexStale = true
	case core.RoundActivated:
		d.pacer.observeActivation(event.Header.ID)
		d.scheduleRequests(0)
	case core.RoundHandedOver:
		d.scheduleRequests(0)
	}
}

func (d *Downloader) getRequest(peer identity.NodeID, requestID uint64) *request {
	if requestID == 0 {
		return nil
	}
	if request := d.requests[requestID]; request != nil && request.peer == peer {
		return request
	}
	return nil
}

func (d *Downloader) getTransferBytes(fetch *Fetch) int {
	return d.context.Config.GetChunkBytes(fetch.Rows.Count)
}

func (d *Downloader) scheduleRequests(delay time.Duration) {
	if at := max(d.context.Now+delay, d.nextPassAt); len(d.fetches) > 0 && (!d.timer.IsPending() || at < d.timerAt) {
		d.timer.Stop()
		d.timer, d.timerAt = d.context.After(at-d.context.Now, d.sendRequests), at
	}
}

// sendRequests starts transfers in priority order until the window or the pacer stops it.
func (d *Downloader) sendRequests() {
	d.fetches = slices.DeleteFunc(d.fetches, func(fetch *Fetch) bool { return fetch.isDone })
	d.nextPassAt = d.context.Now + minPassSpacing
	var exhausted []*transfer
	var busyColumns round.ColumnSet
	for index := range d.fetches {
		if !d.startTransfers(index, &busyColumns, &exhausted) {
			break
		}
	}
	for _, transfer := range exhausted {
		if fetch := transfer.fetch; !transfer.isDone {
			d.endTransfer(transfer)
			if fetch.OnColumnFailed != nil {
				fetch.OnColumnFailed()
			}
			d.finishIfComplete(fetch)
		}
	}
}

// startTransfers requests what it can of d.fetches[index], and reports whether
// the link has room for more. busyColumns collects the columns whose sources
// are all occupied, so that later fetches need not search again.
func (d *Downloader) startTransfers(index int, busyColumns *round.ColumnSet, exhausted *[]*transfer) bool {
	fetch := d.fetches[index]
	mayShareSources := fetch.Rebuilder == nil && fetch.Announcer == identity.NodeID{}
	if mayShareSources && busyColumns.Contains(fetch.Columns) {
		return true
	}
	for _, candidate := range fetch.transfers {
		if fetch.MaxColumnCount > 0 && fetch.startedCount+fetch.obtainedCount >= fetch.MaxColumnCount {
			break
		}
		if candidate.isStarted || mayShareSources && busyColumns.Has(candidate.column) {
			continue
		}
		if !d.window.hasCapacity(fetch.Priority) {
			return false
		}
		if delay := d.pacer.getDelay(fetch.Priority, d.getTransferBytes(fetch)); delay > 0 {
			d.scheduleRequests(delay)
			return false
		}
		switch peer, outcome := d.sources.chooseSource(candidate); outcome {
		case sourceChosen:
			d.sendRequest(peer, d.groupTransfers(index, candidate))
		case sourceBusy:
			busyColumns.Add(candidate.column)
			d.scheduleRequests(dialPollPeriod)
		case sourceDialing:
			d.scheduleRequests(dialPollPeriod)
		case sourceExhausted:
			*exhausted = append(*exhausted, candidate)
		}
	}
	return true
}

// groupTransfers returns the transfers that share a request with first: every
// column for a rebuilder, or else the same column of the preceding rounds. A
// custodian of a round also advertises the column for every earlier round.
func (d *Downloader) groupTransfers(index int, first *transfer) []*transfer {
	if first.fetch.Rebuilder != nil {
		return slices.Clone(first.fetch.transfers)
	}
	isGroupable := func(t *transfer) bool {
		f := t.fetch
		return !t.isStarted && len(t.tried) == 0 && !f.IsRetry && f.Priority == PriorityBackground &&
			f.MaxColumnCount == 0 && f.Rows.Count == f.Header.RowCount() && !d.context.Equivocated[f.Header.Number]
	}
	group, groupBytes := []*transfer{first}, d.getTransferBytes(first.fetch)
	if !isGroupable(first) {
		return group
	}
	for _, fetch := range d.fetches[index+1:] {
		position := slices.IndexFunc(fetch.transfers, func(t *transfer) bool { return t.column == first.column })
		groupBytes += d.getTransferBytes(fetch)
		if fetch.Header.Number+uint64(len(group)) != first.fetch.Header.Number || position < 0 ||
			!isGroupable(fetch.transfers[position]) || len(group) == wire.MaxRoundsPerRequest || d.pacer.getTransferTime(groupBytes) > maxRangeTime {
			break
		}
		group = append(group, fetch.transfers[position])
	}
	return group
}

// endTransfer removes a transfer from its fetch, and cancels a request that has
// no other purpose.
func (d *Downloader) endTransfer(ended *transfer) {
	fetch := ended.fetch
	ended.isDone = true
	fetch.transfers = slices.DeleteFunc(fetch.transfers, func(other *transfer) bool { return other == ended })
	if ended.isStarted {
		fetch.startedCount--
		d.cancelUnusedRequest(ended)
	}
}

// retryTransfer makes a started transfer wait for another source, behind the
// columns that have been tried less.
func (d *Downloader) retryTransfer(retried *transfer) {
	if retried.isDone {
		return
	}
	fetch := retried.fetch
	retried.isStarted, retried.chunks = false, nil
	fetch.startedCount--
	fetch.transfers = append(slices.DeleteFunc(fetch.transfers, func(other *transfer) bool { return other == retried }), retried)
	d.scheduleRequests(0)
}

func (d *Downloader) finishIfComplete(fetch *Fetch) {
	if !fetch.isDone && (len(fetch.transfers) == 0 || fetch.MaxColumnCount > 0 && fetch.obtainedCount >= fetch.MaxColumnCount) {
		d.Cancel(fetch)
		fetch.OnFinished()
	}
}
