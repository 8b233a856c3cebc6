package reader

import (
	"context"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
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

// confirmLoss looks for the rounds of lost at members again, because a partial outage may have ended
// before the audit did. It returns errRoundReturned if one is readable.
func (a *auditRun) confirmLoss(ctx context.Context, members []*membership.Record, lost []round.Number) error {
	// The reads must be able to dial the members that have failed.
	if err := a.Sleep(ctx, dialRetryDelay); err != nil {
		return err
	}
	var claimed, deficient []round.Number
	for _, index := range a.scheduler.newRandom().Perm(len(lost)) {
		if a.inventory.getClaims(lost[index]).isDeficient() {
			deficient = append(deficient, lost[index])
		} else {
			claimed = append(claimed, lost[index])
		}
	}
	// Concurrent reads can congest this client's link, which explains only the failure of a round that members claim.
	claimedCount, deficientCount := min(len(claimed), roundWorkerCount), min(len(deficient), roundWorkerCount)
	if err := a.readLostRounds(ctx, claimed[:claimedCount], 1); err != nil {
		return err
	}
	if err := a.readLostRounds(ctx, deficient[:deficientCount], roundWorkerCount); err != nil {
		return err
	}
	returned, err := a.listClaimedRounds(ctx, members, deficient[deficientCount:])
	if err != nil {
		return err
	}
	return a.readLostRounds(ctx, append(returned, claimed[claimedCount:]...), a.concurrency.pageCount*a.concurrency.roundCount)
}

// listClaimedRounds requests new inventories, and returns those of numbers for which members now claim enough columns.
func (a *auditRun) listClaimedRounds(ctx context.Context, members []*membership.Record, numbers []round.Number) ([]round.Number, error) {
	current := &inventory{numbers: slices.Sorted(slices.Values(numbers)), rounds: make([]columnClaims, len(numbers))}
	nextIndexes := make([]int, len(members))
	err := a.CheckMembers(ctx, members, auditWorkerCount, a.timeout, func(ctx context.Context, index int) (hasAnswered bool) {
		nextIndexes[index], hasAnswered = a.readInventory(ctx, members[index], current, nextIndexes[index])
		return hasAnswered
	})
	return slices.DeleteFunc(numbers, func(number round.Number) bool { return current.getClaims(number).isDeficient() }), err
}

// readLostRounds returns errRoundReturned if one of lost is readable.
func (a *auditRun) readLostRounds(ctx context.Context, lost []round.Number, workerCount int) error {
	return a.RunConcurrently(ctx, len(lost), workerCount, func(ctx context.Context, index int) error {
		var isReadable bool
		err := a.confirmFailure(ctx, func() bool {
			header, err := a.readLostHeader(ctx, lost[index])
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
