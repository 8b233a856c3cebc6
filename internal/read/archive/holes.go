package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

// maxSkipExponent prevents an overflow.
const maxSkipExponent = 32

var errHoleListed = errors.New("the hole's last round is listed")

// fillHoles stores the retained rounds that the archive lacks, the oldest first. It defers
// those that the network fails to supply, and then tries one range that an earlier call has deferred.
func (a *Archiver) fillHoles(ctx context.Context) (failure error) {
	hasDeferred := len(a.deferred) > 0
	for next := round.Number(0); next <= endlessRound; {
		hole := a.listRetainedHoles(roundRange{next, endlessRound}, a.deferred)[0]
		err := a.fillHole(ctx, hole)
		if isPermanent(err) || ctx.Err() != nil || a.isChainReplaced() || !a.inventory.isComplete {
			return err
		}
		isDone, deferredCount := err == nil && hole.last == endlessRound && len(a.pending) == 0, len(a.deferred)
		if err == nil {
			isDone = isDone || a.listRetainedHoles(roundRange{hole.first, endlessRound}, a.deferred)[0] == hole
		} else if err = a.handleFailure(hole, err, false); err != nil {
			failure, isDone = cmp.Or(failure, err), len(a.deferred) == deferredCount
		}
		if isDone {
			next = hole.last + 1
		}
	}
	if a.trimDeferred(); hasDeferred && len(a.deferred) > 0 {
		hole := a.deferred[0]
		a.deferred = a.deferred[1:]
		err := a.handleFailure(hole, a.fillHole(ctx, hole), true)
		if a.trimDeferred(); failure == nil || isPermanent(err) {
			failure = err
		}
	}
	return failure
}

// listRetainedHoles returns the parts of whole that can be stored and are not in skipped.
func (a *Archiver) listRetainedHoles(whole roundRange, skipped []roundRange) []roundRange {
	return subtractRanges(roundRange{max(whole.first, a.floor), whole.last}, a.inventory.stored, a.listExcusedRanges(), skipped)
}

func (a *Archiver) trimDeferred() {
	var trimmed []roundRange
	for _, hole := range a.deferred {
		trimmed = append(trimmed, a.listRetainedHoles(hole, nil)...)
	}
	a.deferred = trimmed
}

// prioritizeDeferred makes the range that ends with round last the next to retry. The rounds before a stored one are
// the likeliest to be readable, so the retries find the end of a run of lost rounds by a bisection.
func (a *Archiver) prioritizeDeferred(last round.Number) {
	if index := slices.IndexFunc(a.deferred, func(hole roundRange) bool { return hole.last == last && !hole.isEmpty() }); index > 0 {
		a.deferred = slices.Concat(a.deferred[index:index+1], a.deferred[:index], a.deferred[index+1:])
	}
}

// handleFailure defers the rounds that the result of fillHole concerns, and returns that unless it is no failure. A failed read takes
// a timeout, so a run of lost rounds is passed in steps that double. The retries then halve each step, to find the readable rounds in it.
func (a *Archiver) handleFailure(hole roundRange, err error, isRetry bool) error {
	if err == nil || errors.Is(err, errInventoryChanged) {
		return nil
	}
	var failed round.Number
	first, skipCount := max(hole.first, a.next), round.Number(1)<<a.skipExponent
	if unreadable, isUnreadable := errors.AsType[unreadableError](err); errors.Is(err, reader.ErrExpired) && first < a.floor {
		// The window moves while a segment is read, so each further attempt leaves a longer margin.
		first, failed, skipCount, err = a.floor, a.floor, skipCount-1, nil
	} else if isUnreadable {
		failed = unreadable.number
	} else if lost, isLost := errors.AsType[*listing.LostRoundError](err); isLost {
		failed = lost.Round
	} else if a.skipExponent = 0; isRetry {
		failed = hole.last
	} else {
		return err
	}
	if isRetry {
		middle := min(failed, hole.last) + (hole.last-min(failed, hole.last))/2
		a.deferred = append(a.deferred, roundRange{middle + 1, hole.last}, roundRange{first, middle})
		if middle < hole.last && containsRound(a.inventory.stored, hole.last+1) {
			a.prioritizeDeferred(hole.last)
		}
	} else {
		a.deferred = append(a.deferred, roundRange{first, min(failed+skipCount-1, hole.last, max(failed, a.getCommittedRound()))})
		a.skipExponent = min(a.skipExponent+1, maxSkipExponent)
	}
	return err
}

func (a *Archiver) getCommittedRound() round.Number {
	return a.options.Network.GetProof().GetCheckpoint().GetPosition().Round
}

// fillHole lists the rounds of hole, and stores those before the first failure. The newest rounds wait for the flush interval.
func (a *Archiver) fillHole(ctx context.Context, hole roundRange) error {
	isTail := hole.last == endlessRound
	if a.next != hole.first || !isTail || len(a.neighborNamespaces) > 0 {
		if err := a.moveToHole(ctx, hole); err != nil {
			return err
		}
	}
	var flushError error
	a.lister.OnRound = func(header *round.Header, _ []round.Reference) error {
		if a.isFull() {
			if flushError = a.flushRounds(ctx); flushError != nil {
				return flushError
			}
		}
		if a.pending = append(a.pending, header); len(a.pending) == 1 {
			a.updateProgress()
		}
		if header.Number >= hole.last && a.inventory.segments[a.getSegmentName(a.inventory.history, header)] == nil {
			a.lister.ContinueAfter(header.ID)
			return errHoleListed
		}
		return nil
	}
	err := a.lister.ListRounds(ctx)
	if errors.Is(err, errHoleListed) {
		err = nil
	} else if err == nil {
		a.lister.IsPolling = true
	}
	if flushError == nil && len(a.pending) > 0 && (err != nil || !isTail || a.options.StopsAtEnd || time.Since(a.flushedAt) >= a.options.FlushInterval) {
		if flushError = a.flushRounds(ctx); flushError == nil && isTail && len(a.pending) == 0 {
			a.flushedAt = time.Now()
		}
	}
	err, floor := cmp.Or(flushError, err), a.floor
	if a.updateFloor(); errors.Is(err, reader.ErrExpired) && floor < a.floor && a.floor <= a.next {
		return errInventoryChanged // The first round of an entry has expired.
	}
	return err
}

func (a *Archiver) isFull() bool {
	var dataBytes, indexBytes int
	for _, header := range a.pending {
		dataBytes, indexBytes = dataBytes+header.DataBytes, indexBytes+header.IndexBytes
	}
	return len(a.pending) >= maxSegmentRounds || dataBytes >= flushDataBytes || indexBytes >= flushIndexBytes
}

// moveToHole makes the lister continue after the segment that precedes hole. The lister keeps what it knows of the chain.
func (a *Archiver) moveToHole(ctx context.Context, hole roundRange) error {
	a.next, a.pending, a.neighborNamespaces = 0, nil, nil
	stored := slices.Clone(a.inventory.stored)
	name, before, err := a.findCheckedSegment(ctx, func(kept roundRange) bool { return kept.last+1 == hole.first })
	if err != nil {
		return err
	}
	_, after, err := a.findCheckedSegment(ctx, func(kept roundRange) bool { return kept.first == hole.last+1 })
	if err != nil {
		return err
	} else if !slices.Equal(stored, a.inventory.stored) {
		return errInventoryChanged
	}
	tip := round.ID{Number: hole.first - 1}
	if before != nil {
		if tip = before.summary.tip; a.isBehind(name, tip) {
			if _, err := a.options.Network.ReadCheckpoint(ctx); err != nil || a.isBehind(name, tip) {
				return cmp.Or(err, fmt.Errorf("%w: the nodes that answered are at round %d, behind the archive's round %d of configuration %d",
					reader.ErrUnavailable, a.getCommittedRound(), tip.Number, name.version))
			}
		}
	}
	if after != nil { // Release 0.6.0 did not record the namespaces that it removed.
		if a.neighborNamespaces = after.summary.namespaces; before != nil {
			a.neighborNamespaces = mergeNamespaces(a.neighborNamespaces, before.summary.namespaces)
		}
	}
	a.next, a.lister.Source, a.lister.OnSkipped = hole.first, listing.ReaderSource{Reader: a.options.Network}, func(round.Number) {}
	a.lister.ContinueAfter(tip)
	return nil
}

// isBehind reports whether the known checkpoint or configuration precedes a segment that ends with tip.
func (a *Archiver) isBehind(name segmentName, tip round.ID) bool {
	known := a.options.Network.GetProof().GetCheckpoint().GetPosition()
	return name.version > a.options.Network.GetNetwork().GetConfigurationVersion() || known.Round < tip.Number && known.Term.Configuration <= name.version
}
