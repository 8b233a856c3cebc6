package listing

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

// ErrDiscarded reports a position in rounds that the operator has given up. Their numbers have other contents now.
var ErrDiscarded = errors.New("discarded")

// endsBefore reports whether the chain of committed is too short to have the round id, whose hash may be unknown.
func endsBefore(committed *checkpoint.Checkpoint, id round.ID) bool {
	return hasHash(id) && id.Number >= committed.Round.Number && id != committed.Round
}

// mayDiscardRounds reports whether newer may lack rounds of known, which may be nil. Only a configuration update can give up committed rounds.
func mayDiscardRounds(known, newer *checkpoint.Checkpoint) bool {
	return known == nil || newer.Term.Configuration != known.Term.Configuration
}

func newDiscardedError(committed *checkpoint.Checkpoint, listed round.ID) error {
	return fmt.Errorf("%w: the checkpoint of round %d does not descend from the listed round %d, whose header is %s",
		ErrDiscarded, committed.Round.Number, listed.Number, listed.Hash)
}

// LostRoundError reports a round that counts, and whose header or index no reachable node
// supplied.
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
	// OnRound receives counted rounds in order, with the submissions that end in them, which it must not modify. They include every
	// round with such a submission, and the checkpoint's own. If Namespace is empty, they are all counted rounds.
	OnRound func(header *round.Header, references []round.Reference) error
	// OnSkipped receives each round that does not count.
	OnSkipped func(round.Number)
	// OnLost, if not nil, receives each lost round that may have entries, and the list continues without its entries.
	OnLost func(*LostRoundError)

	// shared and builder are those of a Catalog's page, or nil. builder then replaces OnRound.
	shared  *sharedState
	builder *pageBuilder

	committed *checkpoint.Checkpoint
	// anchors are ancestors of committed.Round. They let a walk continue after an error.
	anchors *anchorSet
	// listed is the last round that was listed. isListedUnproven is set while committed may not descend from it.
	listed           round.ID
	isListedUnproven bool
	// firstRound is where the first pass started, or 0.
	firstRound round.Number
	// Until a list from the oldest round has its first entry, the rounds up to lastExpirableRound,
	// that of its first checkpoint, may expire without an error.
	lastExpirableRound round.Number
}

// ListRounds lists the committed rounds from NextRound on, and advances NextRound.
// After reader.ErrUnavailable it can be called again.
func (l *Lister) ListRounds(ctx context.Context) error {
	readCheckpoint := l.Source.ReadCheckpoint
	if l.IsPolling {
		readCheckpoint = l.Source.PollCheckpoint
	}
	newest, err := readCheckpoint(ctx)
	if err != nil {
		return err
	}
	if newest.IsNewerThan(l.committed) {
		if mayDiscardRounds(l.committed, newest) {
			l.forgetSkippedRounds()
		}
		l.committed, l.anchors = newest, l.anchors.update(l.committed, newest)
	}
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
	if l.NextRound > l.committed.Round.Number {
		return nil
	}
	l.firstRound = cmp.Or(l.firstRound, l.NextRound)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	current := &pass{Lister: l, Source: l.Source, Namespace: l.Namespace, shared: l.shared, committed: l.committed, anchors: l.anchors, first: l.NextRound, window: &readWindow{}}
	if l.shared != nil {
		current.window = &l.shared.window
	}
	if l.isListedUnproven && hasHash(l.listed) {
		if err := current.checkListed(ctx); err != nil {
			return err
		}
	}
	l.isListedUnproven = false
	if l.builder == nil && l.Namespace != "" {
		current.lastHeldRound = min(l.lastExpirableRound, l.committed.GetMarks()[checkpoint.MarkCount-2])
	}
	if err = current.visitRounds(ctx); len(current.held) > 0 {
		current.releaseRounds()
		return cmp.Or(current.flushRounds(ctx), err)
	}
	return err
}

// GetCheckpoint returns the newest checkpoint that ListRounds has read, or nil.
func (l *Lister) GetCheckpoint() *checkpoint.Checkpoint { return l.committed }

// forgetSkippedRounds prepares for a chain that may differ. Before an error, NextRound can pass
// rounds after l.listed that had no entries, and those that replace them may have some.
func (l *Lister) forgetSkippedRounds() {
	switch l.isListedUnproven = true; {
	case l.firstRound == 0:
	case l.listed.Number > 0:
		l.NextRound = l.listed.Number + 1
	default:
		l.NextRound = min(l.NextRound, l.firstRound)
	}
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
	// The first checkpoint after an upgrade starts at the oldest round that it found, and has no floor.
	isUpgradeStart := l.committed.Retention.Floor == 0 || described <= l.committed.FirstSealedRound
	switch {
	case first >= described, isUpgradeStart && len(l.committed.Gaps) < checkpoint.MaxGapCount:
		return nil
	case len(l.committed.Gaps) < checkpoint.MaxGapCount:
		return fmt.Errorf("rounds %d to %d are retained, but the checkpoint does not say which of them count; start the list at round %d", first, described-1, described)
	}
	return fmt.Errorf("rounds %d to %d are retained but cannot be listed, because publishing was interrupted "+
		"%d times since; start the list at round %d", first, described-1, checkpoint.MaxGapCount, described)
}
