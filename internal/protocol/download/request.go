package download

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

const (
	// A request times out when its source has answered none of this node's
	// requests for the idle timeout, plus two round trips and their lateness.
	urgentIdleTimeout     = time.Second
	backgroundIdleTimeout = 3 * time.Second
	// rebuildIdleTimeout covers gathering and rebuilding a stripe.
	rebuildIdleTimeout = 8 * time.Second
	// maxTimeoutCount bounds a request's life, in idle timeouts, against a source
	// that sends just enough to look alive.
	maxTimeoutCount = 8
)

// request is a ColumnsRequest or StripeRequest that awaits replies.
type request struct {
	id   uint64
	peer identity.NodeID
	// transfers have no ColumnResult yet.
	transfers   []*transfer
	sentAt      time.Duration
	idleTimeout time.Duration
	timer       *core.Timer
}

// sendRequest requests transfers, as returned by groupTransfers, from peer.
func (d *Downloader) sendRequest(peer *core.Peer, transfers []*transfer) {
	sent := &request{id: d.context.AllocateID(), peer: peer.ID, transfers: transfers, sentAt: d.context.Now}
	load := d.sources.getLoad(peer.ID)
	var columns round.ColumnSet
	for _, transfer := range transfers {
		transfer.isStarted, transfer.source, transfer.nextRow = true, peer.ID, transfer.fetch.Rows.First
		transfer.recordTry(peer)
		transfer.fetch.startedCount++
		columns.Add(transfer.column)
		transferBytes := d.getTransferBytes(transfer.fetch)
		d.window.unverifiedBytes += transferBytes
		d.window.addRequestedBytes(load, transferBytes)
		d.pacer.chargeBytes(transferBytes)
	}
	d.requests[sent.id] = sent
	load.requests = append(load.requests, sent)

	fetch := transfers[len(transfers)-1].fetch
	switch {
	case fetch.Rebuilder != nil:
		sent.idleTimeout = rebuildIdleTimeout
	case fetch.Priority == PriorityBackground:
		sent.idleTimeout = backgroundIdleTimeout
	default:
		sent.idleTimeout = urgentIdleTimeout
	}
	sent.idleTimeout += 2 * (peer.RoundTrip + d.context.Peers.GetLateness())
	sent.timer = d.context.After(sent.idleTimeout, func() { d.checkTimeout(sent) })
	d.context.Send(peer.ID, d.buildMessage(sent.id, fetch, columns, len(transfers)))
}

func (d *Downloader) buildMessage(requestID uint64, oldest *Fetch, columns round.ColumnSet, transferCount int) wire.Control {
	header := oldest.Header
	if oldest.Rebuilder != nil {
		return &wire.StripeRequest{
			RequestId: requestID, Round: header.Number, HeaderHash: header.Hash[:],
			Stripe: uint32(oldest.Rows.First / d.context.Config.StripeRows), Columns: columns.Encode(),
		}
	}
	message := &wire.ColumnsRequest{RequestId: requestID, FirstRound: header.Number, RoundCount: uint32(transferCount), Columns: columns.Encode()}
	if transferCount == 1 {
		message.HeaderHash, message.FirstRow, message.RowCount = header.Hash[:], uint32(oldest.Rows.First), uint32(oldest.Rows.Count)
	}
	return message
}

func (d *Downloader) checkTimeout(checked *request) {
	now := d.context.Now
	deadline := max(checked.sentAt, d.sources.getLoad(checked.peer).repliedAt) + checked.idleTimeout
	if deadline = min(deadline, checked.sentAt+maxTimeoutCount*checked.idleTimeout); now < deadline {
		checked.timer = d.context.After(deadline-now, func() { d.checkTimeout(checked) })
		return
	}
	if peer := d.context.Peers.Get(checked.peer); peer != nil && peer.HeardAt <= checked.sentAt {
		peer.IsSuspect = true
	}
	d.sources.recordFailure(checked.peer)
	d.abortRequest(checked)
}

func (r *request) findTransfer(number round.Number, column uint32) int {
	return slices.IndexFunc(r.transfers, func(t *transfer) bool { return t.fetch.Header.Number == number && t.column == int(column) })
}

func (d *Downloader) handleChunk(answered *request, message *wire.Chunk) {
	d.receivedBytes += int64(len(message.Data))
	index := answered.findTransfer(message.Round, message.Column)
	if index < 0 {
		return
	}
	transfer, chunk, config := answered.transfers[index], message.ToChunk(), d.context.Config
	header := transfer.fetch.Header
	// A range request may be answered with another variant. That, like any
	// unexpected chunk, leaves the column incomplete when its result arrives.
	if chunk.Round != header.ID || transfer.nextRow >= transfer.fetch.Rows.End() ||
		chunk.Rows != config.GetStripeRows(transfer.nextRow/config.StripeRows, header.RowCount()) ||
		len(chunk.Data) != config.GetChunkBytes(chunk.Rows.Count) {
		return
	}
	d.sources.getLoad(answered.peer).repliedAt = d.context.Now
	transfer.chunks = append(transfer.chunks, chunk)
	transfer.nextRow = chunk.Rows.End()
}

func (d *Downloader) handleResult(answered *request, message *wire.ColumnResult) {
	index := answered.findTransfer(message.Round, message.Column)
	if index < 0 {
		return
	}
	transfer, load := answered.transfers[index], d.sources.getLoad(answered.peer)
	fetch := transfer.fetch
	answered.transfers = slices.Delete(answered.transfers, index, index+1)
	load.repliedAt = d.context.Now
	d.window.addRequestedBytes(load, -d.getTransferBytes(fetch))
	if len(answered.transfers) == 0 {
		d.removeRequest(answered)
	}
	if transfer.nextRow == fetch.Rows.End() && !transfer.isDone {
		d.verifyTransfer(transfer)
		return
	}
	load.refusedRound = fetch.Header.Number
	record := d.context.Directory.GetRecord(answered.peer)
	if message.Status == wire.ColumnStatus_COLUMN_STATUS_BACKFILLING &&
		(fetch.Rebuilder != nil || record != nil && record.IsFullCustody() && !record.IsPublisher) {
		fetch.IsSourceBackfilling = true
	}
	// Only a result ends a reply. That of an aborted request may still be retransmitted.
	d.pacer.refundBytes(d.context.Config.GetChunkBytes(fetch.Rows.End() - transfer.nextRow))
	d.releaseTransfer(transfer)
}

// releaseTransfer frees the window of a transfer that gave no column.
func (d *Downloader) releaseTransfer(released *transfer) {
	d.window.unverifiedBytes -= d.getTransferBytes(released.fetch)
	d.retryTransfer(released)
	d.scheduleRequests(0)
}

func (d *Downloader) removeRequest(removed *request) {
	removed.timer.Stop()
	delete(d.requests, removed.id)
	load := d.sources.getLoad(removed.peer)
	load.requests = slices.DeleteFunc(load.requests, func(other *request) bool { return other == removed })
	d.scheduleRequests(0)
}

func (d *Downloader) abortRequest(aborted *request) {
	if d.context.Peers.Get(aborted.peer) != nil {
		d.context.Send(aborted.peer, &wire.ColumnsCancel{RequestId: aborted.id})
	}
	d.removeRequest(aborted)
	for _, transfer := range aborted.transfers {
		d.window.addRequestedBytes(d.sources.getLoad(aborted.peer), -d.getTransferBytes(transfer.fetch))
		d.releaseTransfer(transfer)
	}
}

func (d *Downloader) cancelUnusedRequest(ended *transfer) {
	load := d.sources.loads[ended.source]
	if load == nil {
		return
	}
	for _, request := range load.requests {
		if slices.Contains(request.transfers, ended) {
			if !slices.ContainsFunc(request.transfers, func(t *transfer) bool { return !t.isDone }) {
				d.abortRequest(request)
			}
			return
		}
	}
}

func (d *Downloader) failPeer(peer identity.NodeID) {
	if load := d.sources.loads[peer]; load != nil {
		for len(load.requests) > 0 {
			d.abortRequest(load.requests[0])
		}
		delete(d.sources.loads, peer)
	}
}
