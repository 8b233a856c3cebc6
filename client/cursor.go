package client

import (
	"context"
	"fmt"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
)

// applyCursor moves the lister to options.Cursor, once.
func (l *list) applyCursor() error {
	if l.options.Cursor == "" || l.cursor.NextRound > 0 {
		return nil
	}
	cursor, err := listing.ParseCursor(l.lister.Namespace, l.options.Cursor)
	if err != nil {
		return err
	} else if cursor.RemainingCount > 0 {
		return fmt.Errorf("%w: it lies within round %d, and only a gateway continues there", ErrMalformedCursor, cursor.NextRound)
	}
	l.cursor, l.options.FromRound = cursor, cursor.NextRound
	l.lister.ContinueAfter(round.ID{Number: cursor.NextRound - 1, Hash: cursor.Hash})
	return nil
}

// confirmCursor fails until the nodes have reached the cursor. A shorter chain of theirs would look like a discard.
func (l *list) confirmCursor(ctx context.Context) error {
	cursor := l.cursor
	if cursor.NextRound == 0 || l.isCursorConfirmed {
		return nil
	}
	isBehind := func(known *checkpoint.Checkpoint) bool {
		version := known.Term.Configuration
		return version < cursor.Configuration || version == cursor.Configuration && known.Round.Number+1 < cursor.NextRound
	}
	source := l.client.reader
	if err := source.ConfirmConfiguration(ctx); err != nil {
		return err
	}
	known, err := source.ReadCheckpoint(ctx)
	if err == nil && isBehind(known) {
		known, err = source.ConfirmCheckpoint(ctx)
	}
	if err != nil {
		return err
	} else if isBehind(known) {
		return fmt.Errorf("%w: the nodes that answered are at round %d of configuration %d, before the cursor", ErrUnavailable, known.Round.Number, known.Term.Configuration)
	}
	l.isCursorConfirmed = true
	return nil
}

// reportCursor ends a list that has reached current.
func (l *list) reportCursor(ctx context.Context, current *checkpoint.Checkpoint) error {
	next, last := l.lister.NextRound, l.lister.GetListedRound()
	if next == current.Round.Number+1 {
		last = current.Round
	} else if last.Number+1 != next {
		last = round.ID{Number: next - 1}
	}
	if err := l.checkFromRound(ctx, current); err != nil {
		return err
	}
	if l.options.OnCursor != nil {
		l.options.OnCursor(listing.GetCursorAfter(last, current.Term).Format(l.lister.Namespace))
	}
	return nil
}

// checkFromRound fails for a FromRound beyond all released rounds, which an earlier list named on a longer chain.
func (l *list) checkFromRound(ctx context.Context, confirmed *checkpoint.Checkpoint) error {
	if l.options.FromRound <= confirmed.Round.Number+1 {
		return nil
	}
	newest, err := l.client.reader.ReadNewestHeader(ctx)
	if err != nil || l.options.FromRound <= newest.Number+1 {
		return err
	}
	return fmt.Errorf("%w: the list is to start at round %d, but the chain ends at round %d; if an earlier list named that round, the operator has since given up rounds",
		ErrDiscarded, l.options.FromRound, confirmed.Round.Number)
}

// confirmFromRound is checkFromRound for a follower, which needs a confirmed checkpoint only if FromRound is beyond the known one.
func (l *list) confirmFromRound(ctx context.Context) error {
	known := l.lister.GetCheckpoint()
	if l.isFromRoundConfirmed || known == nil || l.options.FromRound <= known.Round.Number+1 || l.lister.NextRound > l.options.FromRound {
		return nil
	}
	confirmed, err := l.client.reader.ConfirmCheckpoint(ctx)
	if err == nil {
		err = l.checkFromRound(ctx, confirmed)
	}
	l.isFromRoundConfirmed = err == nil
	return err
}
