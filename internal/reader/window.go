package reader

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

// FindWindowStart returns the first round of window that committed describes. That is below
// window.FirstRound if earlier rounds count, and are retained by their release times. With
// ErrAbsent, it returns the round before those, whose age is unknown.
func (r *Reader) FindWindowStart(ctx context.Context, committed checkpoint.Contents, window round.Window) (round.Number, error) {
	start := max(committed.FirstRound, window.FirstRound)
	// The first retainedCount counted rounds below window.FirstRound are retained, and the one
	// at endOffset is not. The step doubles, since there are usually few.
	var absentRound round.Number
	var absence error
	for retainedCount, endOffset := uint64(0), start; retainedCount < endOffset; {
		offset := min(2*retainedCount, retainedCount+(endOffset-retainedCount)/2)
		number := findCountedRound(committed, window.FirstRound-1, offset)
		switch err := r.checkRetained(ctx, window, number); {
		case err == nil:
			start, retainedCount = number, offset+1
		case errors.Is(err, ErrExpired):
			endOffset, absentRound, absence = offset, 0, nil
		case errors.Is(err, ErrAbsent):
			endOffset, absentRound, absence = offset, number, err
		default:
			return 0, err
		}
	}
	return cmp.Or(absentRound, start), absence
}

// findCountedRound skips offset counted rounds from last downward, and returns the next one, or 0.
func findCountedRound(committed checkpoint.Contents, last round.Number, offset uint64) round.Number {
	last = min(last, committed.Round.Number)
	for _, gap := range slices.Backward(committed.Gaps) {
		countedCount := last - min(last, gap.Last)
		if offset < countedCount {
			break
		}
		last, offset = min(last, gap.Previous.Number), offset-countedCount
	}
	if last < committed.FirstRound+offset {
		return 0
	}
	return last - offset
}

// checkRetained returns ErrExpired if number is 0, or that of a round outside window.
func (r *Reader) checkRetained(ctx context.Context, window round.Window, number round.Number) error {
	if number == 0 {
		return ErrExpired
	}
	return r.ConfirmAbsence(ctx, func() error {
		variants, err := r.ReadHeaders(ctx, number, 1)
		if err != nil {
			variants, err = r.PollHeaders(ctx, number, 1, func(*round.Header) bool { return true }, err)
		}
		if err == nil && !slices.ContainsFunc(variants, func(header *round.Header) bool { return !window.HasExpired(number, header.ReleasedAt) }) {
			return ErrExpired
		}
		return err
	})
}

// findEarlierWindowEnd returns the round below which members had pruned when a delayed update
// lengthened the window, or 0. Most of answers, which hold newest headers, must claim it,
// and the release time of a header from that round on must be outside the window.
func (r *Reader) findEarlierWindowEnd(ctx context.Context, answers headerAnswers) (bound round.Number) {
	file, newest := r.GetNetwork(), round.SelectNewest(answers.headers)
	if newest == nil {
		return 0
	}
	quorum := round.GetExpiryQuorum(r.countMembers(ctx))
	for _, oldest := range answers.oldestRounds {
		if answers.isPruned(oldest-1) && answers.countPruned(oldest-1) >= quorum {
			bound = max(bound, min(oldest, file.GetPruningLimit(newest.Number)))
		}
	}
	if bound <= file.GetFirstRetainedRound(newest.Number) {
		return 0
	}
	ctx, cancel := r.withTimeout(ctx, r.timeout, "no node supplied its oldest header")
	defer cancel()
	if !r.hasExpiredHeader(ctx, bound, newest) {
		return 0
	}
	return bound
}

// hasExpiredHeader reports whether nodes supply a header from round first on whose release time is outside the
// window. Many rounds can lack a header, so it doubles the distance while a page is empty, and then bisects.
func (r *Reader) hasExpiredHeader(ctx context.Context, first round.Number, newest *round.Header) bool {
	cutoff := r.getWindow(newest.Number, newest).Cutoff
	for low, high := uint64(0), (newest.Number-first)/wire.MaxRoundsPerRequest+1; low < high && ctx.Err() == nil; {
		pageIndex := min(2*low, low+(high-low)/2)
		page, _ := r.collectHeaders(ctx, first+pageIndex*wire.MaxRoundsPerRequest, wire.MaxRoundsPerRequest, absenceQuorum,
			func(headers []*round.Header) bool { return len(headers) > 0 })
		if len(page.headers) == 0 {
			low = pageIndex + 1
			continue
		}
		oldest := slices.MinFunc(page.headers, func(a, b *round.Header) int { return cmp.Compare(a.Number, b.Number) }).Number
		if !slices.ContainsFunc(page.headers, func(header *round.Header) bool { return header.Number == oldest && !header.ReleasedAt.Before(cutoff) }) {
			return true
		}
		high = pageIndex
	}
	return false
}

// ReadWindow returns the retention window that ends at round last. Its time is the newest
// header's, or the local one if that is earlier, so that neither alone can shorten it.
func (r *Reader) ReadWindow(ctx context.Context, last round.Number) (round.Window, error) {
	newest, err := r.ReadNewestHeader(ctx)
	if err != nil {
		return round.Window{}, err
	}
	return r.getWindow(last, newest), nil
}

func (r *Reader) getWindow(last round.Number, newest *round.Header) round.Window {
	return r.GetNetwork().GetWindow(last, slices.MinFunc([]time.Time{newest.ReleasedAt, r.scheduler.getTime()}, time.Time.Compare))
}
