package publisher

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/cobalt-relay/colonnade/internal/commitment"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// maxRetryDelay is the delay before a failed storage operation is repeated.
const maxRetryDelay = time.Second

// producer is the state of Run.
type producer struct {
	*Publisher
	schedule schedule
	tip      chainTip
	// next is the first byte of the queue that is in no released round.
	next cursor
}

// signedRound is a round between signing and release.
type signedRound struct {
	*checkpoint
	columns []commitment.VerifiedChunk
}

// Run releases rounds until ctx ends, and then returns nil. Storage errors delay
// the next round until they clear. Run must be called at most once.
func (p *Publisher) Run(ctx context.Context) error {
	defer close(p.stopped)
	select {
	case <-p.caughtUp:
	case <-ctx.Done():
		return nil
	}
	r := producer{Publisher: p, schedule: schedule{interval: p.options.Parameters.Interval}}
	var err error
	if p.recovered != nil {
		err = r.resumeRound(ctx, p.recovered)
	}
	for err == nil {
		err = r.produceRound(ctx)
	}
	if ctx.Err() != nil {
		err = nil
	}
	return err
}

func (r *producer) produceRound(ctx context.Context) error {
	if err := r.retryStorage(ctx, r.updateTip); err != nil {
		return err
	}
	parent, slot := r.tip, r.schedule.getSlot(r.tip, r.options.Now())
	built := r.newDraft(r.next)
	defer built.encoders.Wait()
	if err := r.fillDraft(ctx, built, r.schedule.getCutoff(slot)); err != nil {
		return err
	}
	if err := built.finishEncoding(); err != nil {
		return err
	}
	// A newer header that arrived meanwhile invalidates the draft.
	if err := r.retryStorage(ctx, r.updateTip); err != nil || r.tip.ID != parent.ID {
		return err
	}

	signedAt := time.Now()
	signed, err := r.signDraft(built, r.schedule.getReleaseTime(slot, r.options.Now()))
	if err != nil {
		return err
	}
	if err := r.retryStorage(ctx, func() error { return r.writeCheckpoint(signed.checkpoint) }); err != nil {
		return err
	}
	if err := r.commitRound(ctx, signed); err != nil {
		return err
	}
	r.schedule.recordRound(built.rowTime, time.Since(signedAt))
	return r.releaseRound(ctx, signed)
}

// fillDraft packs rows as submissions arrive, until cutoff. After a start or a
// stall, when cutoff has already passed, it packs what is queued.
func (r *producer) fillDraft(ctx context.Context, built *draft, cutoff time.Time) error {
	remaining := cutoff.Sub(r.options.Now())
	deadline, expired := time.Now().Add(remaining), time.After(remaining)
	for {
		for !built.isFull() && ctx.Err() == nil && built.packRow() {
			if remaining > 0 && time.Now().After(deadline) {
				return nil
			}
		}
		select {
		case <-r.queue.wakeup:
		case <-expired:
			return ctx.Err()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (r *producer) signDraft(built *draft, releasedAt time.Time) (*signedRound, error) {
	header, err := round.SignHeader(r.options.PrivateKey, r.options.Parameters.NetworkID, r.tip.ID, releasedAt, commitment.ListCommitments(built.rows))
	if err != nil {
		return nil, fmt.Errorf("sign round %d: %w", r.tip.Number+1, err)
	}
	columns, err := r.options.Codec.AssembleColumns(header, built.rows)
	if err != nil {
		return nil, fmt.Errorf("assemble round %d: %w", header.Number, err)
	}
	signed := &checkpoint{EncodedHeader: header.Encode(), Start: built.start, End: built.end, References: built.references, header: header}
	if signed.End.Offset > 0 {
		signed.End.FirstRound = cmp.Or(signed.End.FirstRound, header.ID)
	}
	for sequence, reference := range signed.References {
		reference.Round = cmp.Or(reference.Round, header.ID)
		signed.References[sequence] = reference
	}
	return &signedRound{signed, columns}, nil
}

func (r *producer) commitRound(ctx context.Context, signed *signedRound) error {
	batch := store.Batch{Header: signed.header, PinnedGroupCount: round.ColumnCount}
	for column := range signed.columns {
		batch.Columns = append(batch.Columns, signed.columns[column:column+1])
	}
	return r.retryStorage(ctx, func() error { return r.options.Store.Commit(batch) })
}

// releaseRound waits for the release time of a committed round, releases it and
// answers the submissions that it completes.
func (r *producer) releaseRound(ctx context.Context, signed *signedRound) error {
	header, interval := signed.header, r.options.Parameters.Interval
	if err := waitFor(ctx, min(header.ReleasedAt.Sub(r.options.Now()), interval)); err != nil {
		return err
	}
	if r.isSuperseded(header) {
		return nil
	}
	r.options.OnRelease(ctx, header, signed.columns)
	if err := ctx.Err(); err != nil {
		return err
	}
	r.tip, r.next = newChainTip(header), signed.End
	r.updateStatus(func(status *Status) { status.ReleasedRound = header.Number })
	r.answerSubmissions(signed.checkpoint)
	return waitFor(ctx, interval/quietDivisor)
}

// answerSubmissions finishes the submissions that end in a released round.
func (r *producer) answerSubmissions(released *checkpoint) {
	for {
		queued := r.queue.findSubmission(func(queued *submission) bool { return queued.sequence < released.End.Sequence })
		if queued == nil {
			return
		}
		if reference, isPublished := released.References[queued.sequence]; isPublished {
			r.finishSubmission(queued, reference, nil)
		} else {
			r.finishSubmission(queued, reference, fmt.Errorf("round %d skipped the unreadable submission", released.header.Number))
		}
	}
}

// isSuperseded reports whether the network has shown a higher round than header,
// or another header with its number.
func (r *producer) isSuperseded(header *round.Header) bool {
	observed := r.getObserved()
	return observed != nil && observed.Number >= header.Number && observed.ID != header.ID
}

// updateTip advances tip to the newest round that the network or the store
// knows. A partly published submission then starts again, because a reference
// needs consecutive rounds.
func (r *producer) updateTip() error {
	newest := r.tip
	if observed := r.getObserved(); observed != nil && observed.Number > newest.Number {
		newest = newChainTip(observed)
	}
	if _, number := r.options.Store.GetBounds(); number > newest.Number {
		rounds, err := r.options.Store.ListRounds(number, number)
		if err != nil {
			return err
		}
		if len(rounds) == 0 {
			return fmt.Errorf("header of round %d is not yet repaired: %w", number, store.ErrDamaged)
		}
		variant := rounds[0].Variants[0]
		newest = chainTip{round.ID{Number: number, Hash: variant.Hash}, variant.ReleasedAt}
	}
	if newest.ID != r.tip.ID {
		r.options.Logger.Info("continuing after a round that this queue did not produce", "round", newest.Number)
		r.tip, r.next = newest, cursor{Sequence: r.next.Sequence}
	}
	return nil
}

// retryStorage repeats operation until it succeeds or ctx ends.
func (r *producer) retryStorage(ctx context.Context, operation func() error) error {
	for isFirstAttempt := true; ; isFirstAttempt = false {
		err := operation()
		r.updateStatus(func(status *Status) { status.StorageError = err })
		if err == nil {
			return nil
		}
		if isFirstAttempt {
			r.options.Logger.Error("the next round waits for storage", "round", r.tip.Number+1, "error", err)
		}
		if err := waitFor(ctx, min(maxRetryDelay, r.options.Parameters.Interval)); err != nil {
			return err
		}
	}
}
