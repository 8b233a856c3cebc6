package reader

import (
	"context"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
)

// discardPendingReplies closes a client's connections, because the replies to canceled requests can fill its link for minutes.
func (r *Reader) discardPendingReplies() {
	if r.host.Store != nil {
		return
	}
	r.callEngine(func(engine *fetch.Engine) {
		peers := engine.GetContext().Peers
		for _, peer := range slices.Clone(peers.List()) {
			peers.Disconnect(peer.ID, "replies are no longer needed")
		}
	})
}

// confirmLoss reads random rounds of lost again, because a partial outage may have ended
// before the audit did. It returns errRoundReturned if one is readable.
func (a *auditRun) confirmLoss(ctx context.Context, lost []round.Number) error {
	// The reads must be able to dial the members that have failed.
	if err := a.Sleep(ctx, dialRetryDelay); err != nil {
		return err
	}
	// Concurrent reads can congest this client's link, which explains only the failure of a round that members claim.
	isDeficient := func(number round.Number) bool { return a.inventory.getClaims(number).isDeficient() }
	if err := a.readLostRounds(ctx, slices.DeleteFunc(slices.Clone(lost), isDeficient), 1); err != nil {
		return err
	}
	deficient := slices.DeleteFunc(slices.Clone(lost), func(number round.Number) bool { return !isDeficient(number) })
	return a.readLostRounds(ctx, deficient, roundWorkerCount)
}

// readLostRounds returns errRoundReturned if one of roundWorkerCount random rounds of lost is readable.
func (a *auditRun) readLostRounds(ctx context.Context, lost []round.Number, workerCount int) error {
	order := a.scheduler.newRandom().Perm(len(lost))
	return a.RunConcurrently(ctx, min(len(lost), roundWorkerCount), workerCount, func(ctx context.Context, index int) error {
		var isReadable bool
		err := a.confirmFailure(ctx, func() bool {
			header, err := a.readLostHeader(ctx, lost[order[index]])
			isReadable = err == nil && (header.RowCount() == 0 || a.canReadFirstRow(ctx, header))
			return isReadable
		})
		if isReadable {
			return errRoundReturned
		}
		return err
	})
}

// readLostHeader prefers the variant that was found lost, because a stale node may supply another.
func (a *auditRun) readLostHeader(ctx context.Context, number round.Number) (*round.Header, error) {
	stored, _ := a.lostIDs.LoadOrStore(number, round.ID{Number: number})
	id, _ := stored.(round.ID)
	return a.ReadHeader(ctx, id)
}

func (r *Reader) canReadFirstRow(ctx context.Context, header *round.Header) bool {
	request := &fetch.Request{Header: header, Columns: round.DataColumns(), Rows: round.RowRange{Count: 1}, Mode: fetch.ModeDecode}
	return r.tryRequest(ctx, request) == nil && request.IsComplete()
}

// isObtainable reports whether one row of a round can be read. No custodian answers
// for a round that the publisher withheld.
func (a *auditRun) isObtainable(ctx context.Context, header *round.Header) bool {
	stored, isStarted := a.rowReads.LoadOrStore(header.Number, &rowRead{finished: make(chan struct{})})
	read, _ := stored.(*rowRead)
	if !isStarted {
		a.runCheck(ctx, func() bool {
			read.isComplete = a.canReadFirstRow(ctx, header)
			return read.isComplete
		})
		close(read.finished)
	}
	_, err := receiveValue(ctx, a.Reader, read.finished)
	return err == nil && read.isComplete
}

// listUnobtainableRounds returns lost and the rounds for which isObtainable was false, in ascending order.
func (a *auditRun) listUnobtainableRounds(lost []round.Number) []round.Number {
	numbers := append([]round.Number{}, lost...)
	for key, stored := range a.rowReads.Range {
		number, _ := key.(round.Number)
		if read, _ := stored.(*rowRead); !read.isComplete && number >= a.getFloor() {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}
