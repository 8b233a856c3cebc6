// Package listing enumerates a namespace from the rounds' indexes, trusting no node.
//
// A committed checkpoint decides which rounds count, and every later one agrees with it.
// No round can be left out, because the headers are linked by their hashes up to the
// checkpoint's. No entry can be left out, because each index is read whole and verified
// against its header. So a stale or hostile node can only end a list early.
package listing

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/cobalt-relay/colonnade/internal/base/sharedcache"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

const (
	// concurrentReadCount bounds the indexes that are read at once. A batch of them ends with batchRoundCount rounds or batchIndexBytes.
	concurrentReadCount = 16
	batchRoundCount     = 128
	batchIndexBytes     = 1 << 20
	// A publisher can skip any count of numbers, so only the last maxReportedGapRounds of a gap are reported.
	maxReportedGapRounds = 1 << 17
)

// ErrDiscarded reports a position in rounds that the operator has given up. Their numbers have other contents now.
var ErrDiscarded = errors.New("discarded")

// endsBefore reports whether the chain of committed is too short to have the round id, whose hash may be unknown.
func endsBefore(committed *checkpoint.Checkpoint, id round.ID) bool {
	return hasHash(id) && id.Number >= committed.Round.Number && id != committed.Round
}

func newDiscardedError(committed *checkpoint.Checkpoint, listed round.ID) error {
	return fmt.Errorf("%w: the checkpoint of round %d does not descend from the listed round %d, whose header is %s",
		ErrDiscarded, committed.Round.Number, listed.Number, listed.Hash)
}

// LostRoundError reports a round that counts, and whose header or index no reachable node
// supplied, or whose index is malformed.
type LostRoundError struct {
	Round round.Number
	// Err wraps reader.ErrUnavailable.
	Err error
}

func (e *LostRoundError) Error() string {
	return fmt.Sprintf("round %d is unreachable: %v", e.Round, e.Err)
}

func (e *LostRoundError) Unwrap() error { return e.Err }

// Lister lists one namespace. It is not safe for concurrent use.
type Lister struct {
	Source Source
	// Namespace must pass round.CheckNamespace, which round.ReservedNamespace does not. If it is empty, no index is read.
	Namespace string
	// NextRound is the first round that is not listed yet. 0 means the oldest retained one.
	NextRound round.Number
	// IsPolling selects Source.PollCheckpoint, for a caller that repeats ListRounds.
	IsPolling bool
	// OnRound receives each round that counts, in order, with the submissions that end in it. It must not modify them.
	OnRound func(header *round.Header, references []round.Reference) error
	// OnSkipped receives each round that does not count.
	OnSkipped func(round.Number)
	// OnLost, if not nil, receives each lost round, and the list continues without its entries.
	OnLost func(*LostRoundError)

	// indexes, anchors and longWalks, which may be nil, are those of a Catalog.
	indexes   *sharedcache.Cache[round.ID, roundIndex]
	anchors   *anchorSet
	longWalks *semaphore.Weighted

	committed *checkpoint.Checkpoint
	// segmentEnds holds ancestors of committed.Round that are not listed yet, in descending order.
	segmentEnds []round.ID
	// listed is the last counted round before NextRound, once that has advanced.
	listed round.ID
	// Until a list from the oldest round has its first entry, the rounds up to lastExpirableRound,
	// that of its first checkpoint, may expire without an error.
	lastExpirableRound round.Number
}

// ListRounds lists the committed rounds from NextRound on, and advances NextRound.
// After reader.ErrUnavailable it can be called again.
func (l *Lister) ListRounds(ctx context.Context) error {
	// An interrupted walk ends first, so that retries do not lengthen segmentEnds.
	if err := l.listSegments(ctx); err != nil {
		return err
	}
	readCheckpoint := l.Source.ReadCheckpoint
	if l.IsPolling {
		readCheckpoint = l.Source.PollCheckpoint
	}
	newest, err := readCheckpoint(ctx)
	if err != nil {
		return err
	}
	l.committed = checkpoint.SelectNewest(l.committed, newest)
	if endsBefore(l.committed, l.listed) {
		return newDiscardedError(l.committed, l.listed)
	}
	if err := l.checkDescribed(); err != nil {
		return err
	}
	if l.NextRound == 0 {
		if err := l.moveToWindowStart(ctx); err != nil {
			return err
		}
	}
	if l.NextRound < l.committed.FirstRound {
		return fmt.Errorf("%w: round %d is before round %d, the first that the checkpoint describes",
			reader.ErrExpired, l.NextRound, l.committed.FirstRound)
	}
	if l.NextRound <= l.committed.Round.Number {
		l.segmentEnds = []round.ID{l.committed.Round}
	}
	return l.listSegments(ctx)
}

func (l *Lister) moveToWindowStart(ctx context.Context) error {
	floor, err := l.Source.FindFloor(ctx, l.committed)
	if err != nil {
		return err
	}
	l.NextRound, l.lastExpirableRound = max(floor, l.committed.FirstRound), l.committed.Round.Number
	return nil
}

// checkDescribed fails if the checkpoint has dropped retained rounds that the list would cover.
func (l *Lister) checkDescribed() error {
	first, described := max(l.NextRound, l.committed.GetFloor()), l.committed.FirstRound
	if first >= described || len(l.committed.Gaps) < checkpoint.MaxGapCount {
		return nil
	}
	return fmt.Errorf("rounds %d to %d are retained but cannot be listed, because publishing was interrupted "+
		"%d times since; start the list at round %d", first, described-1, checkpoint.MaxGapCount, described)
}

func (l *Lister) listSegments(ctx context.Context) error {
	for ; len(l.segmentEnds) > 0; l.segmentEnds = l.segmentEnds[:len(l.segmentEnds)-1] {
		if err := l.listNextSegment(ctx); err != nil {
			return err
		}
	}
	return nil
}

// splitAtAnchors shortens the next segment to the nearest anchor, and reports whether it is still long.
func (l *Lister) splitAtAnchors() (isLong bool) {
	l.segmentEnds = append(l.segmentEnds, l.anchors.listRange(l.NextRound, l.segmentEnds[len(l.segmentEnds)-1].Number-1)...)
	return l.segmentEnds[len(l.segmentEnds)-1].Number > l.NextRound+2*anchorSpacing
}

func (l *Lister) listNextSegment(ctx context.Context) error {
	if l.splitAtAnchors() && l.longWalks != nil {
		if err := l.longWalks.Acquire(ctx, 1); err != nil {
			return err
		}
		if l.splitAtAnchors() { // The walks before it may have added anchors.
			defer l.longWalks.Release(1)
		} else {
			l.longWalks.Release(1)
		}
	}
	rounds, err := l.readNextSegment(ctx)
	if err != nil {
		return err
	}
	for len(rounds) > 0 {
		batch := cutBatch(rounds)
		rounds = rounds[len(batch):]
		if err := l.readIndexes(ctx, batch); err != nil {
			return err
		}
		l.expireEarlierRounds(batch)
		l.confirmLostIndexes(ctx, batch)
		for _, counted := range batch {
			if err := l.emitRound(counted); err != nil {
				return err
			}
		}
		clear(batch)
	}
	return nil
}

// cutBatch returns the first of rounds, whose indexes are in memory together.
func cutBatch(rounds []countedRound) []countedRound {
	count := 0
	for indexBytes := 0; count < min(len(rounds), batchRoundCount) && indexBytes < batchIndexBytes; count++ {
		if header := rounds[count].header; header != nil {
			indexBytes += header.IndexBytes
		}
	}
	return rounds[:count]
}

// readIndexes sets the references or the error of each round, up to the first that ends the list.
func (l *Lister) readIndexes(ctx context.Context, rounds []countedRound) error {
	var failedIndex atomic.Int64
	failedIndex.Store(int64(len(rounds)))
	return l.Source.RunConcurrently(ctx, len(rounds), concurrentReadCount, func(ctx context.Context, index int) error {
		if counted := &rounds[index]; counted.header != nil && int64(index) < failedIndex.Load() {
			counted.references, counted.err = l.readReferences(ctx, counted.header)
			if (l.OnLost == nil || !isMissing(counted.err)) && errors.Is(counted.err, reader.ErrUnavailable) {
				failedIndex.Store(int64(index))
			}
		}
		return nil
	})
}

// expireEarlierRounds makes a list from the oldest round start after the last of rounds that has expired.
// Its proof covers the earlier ones, whose indexes a node that prunes late may still have supplied.
func (l *Lister) expireEarlierRounds(rounds []countedRound) {
	var expiry error
	for index, counted := range slices.Backward(rounds) {
		if expiry != nil {
			rounds[index].references, rounds[index].err = nil, expiry
		} else if counted.Number <= l.lastExpirableRound && errors.Is(counted.err, reader.ErrExpired) {
			expiry = counted.err
		}
	}
}

// confirmLostIndexes replaces each absentIndexError of rounds by an error that ends the list,
// unless the members' inventories confirm the loss. A read also fails if its sources are only slow.
func (l *Lister) confirmLostIndexes(ctx context.Context, rounds []countedRound) {
	var suspects []*countedRound
	var numbers []round.Number
	for index := range rounds {
		if counted := &rounds[index]; errors.As(counted.err, new(absentIndexError)) {
			suspects, numbers = append(suspects, counted), append(numbers, counted.Number)
		}
	}
	if len(suspects) == 0 {
		return
	}
	claimed, err := l.Source.PollColumns(ctx, numbers)
	for index, counted := range suspects {
		if err != nil {
			counted.err = err
		} else if columns := claimed[index]; columns.Len() >= round.DataColumnCount || counted.header.GetIndexExtent().GetColumns().Subtract(columns).IsEmpty() {
			counted.err = fmt.Errorf("%w: the index of round %d is unread, and members claim %d of its round's columns", reader.ErrSlowNodes, counted.Number, columns.Len())
		}
	}
}

// emitRound passes on the entries of counted, and advances NextRound beyond it.
func (l *Lister) emitRound(counted countedRound) error {
	isExpired := errors.Is(counted.err, reader.ErrExpired)
	if !isExpired {
		l.NextRound = max(l.NextRound, counted.Number-min(counted.Number, maxReportedGapRounds))
	}
	for ; l.NextRound < counted.Number && !isExpired; l.NextRound++ {
		l.OnSkipped(l.NextRound)
	}
	switch lost := (&LostRoundError{Round: counted.Number, Err: counted.err}); {
	case counted.err == nil, isExpired && counted.Number <= l.lastExpirableRound:
	case isExpired || !isMissing(counted.err):
		return counted.err
	case l.OnLost == nil:
		return lost
	default:
		l.OnLost(lost)
	}
	if len(counted.references) > 0 {
		l.lastExpirableRound = 0
	}
	if counted.err == nil {
		if err := l.OnRound(counted.header, counted.references); err != nil {
			return err
		}
	}
	l.listed, l.NextRound = counted.ID, counted.Number+1
	return nil
}
