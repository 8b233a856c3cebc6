package listing

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/reader"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

const (
	// segmentRoundCount bounds the headers in memory: 11 MB at 48 rows.
	segmentRoundCount = 4096
	// concurrentPageCount bounds the requests for headers that run at once.
	concurrentPageCount = 8
)

// countedRound is an ancestor of the checkpoint that counts.
type countedRound struct {
	// ID has no hash if a later header is lost too.
	round.ID
	// header is nil if it is expired or lost, as err says.
	header     *round.Header
	references []round.Reference
	err        error
}

// readNextSegment returns the counted rounds from NextRound on, for at most segmentRoundCount
// numbers. Hashes link only backwards, so it first walks down from the checkpoint, and
// keeps the last ID of each segment on the way.
func (l *Lister) readNextSegment(ctx context.Context) ([]countedRound, error) {
	for {
		last := l.segmentEnds[len(l.segmentEnds)-1]
		rounds, parent, err := l.readChain(ctx, last.Number-(last.Number-l.NextRound)%segmentRoundCount, last)
		switch {
		case err != nil:
			return nil, err
		case parent.Number >= l.NextRound && !errors.Is(rounds[0].err, reader.ErrExpired):
			l.segmentEnds = append(l.segmentEnds, parent)
		case hasHash(parent) && hasHash(l.listed) && parent != l.listed:
			return nil, fmt.Errorf("the checkpoint of round %d does not descend from the listed round %d, whose header is %s",
				l.committed.Round.Number, l.listed.Number, l.listed.Hash)
		default:
			return rounds, nil
		}
	}
}

func hasHash(id round.ID) bool { return id.Hash != round.Hash{} }

// readChain returns the counted rounds from first to last, which counts, in ascending
// order, and the counted round before them.
func (l *Lister) readChain(ctx context.Context, first round.Number, last round.ID) ([]countedRound, round.ID, error) {
	variants, err := l.readPages(ctx, first, last.Number)
	if err != nil {
		return nil, last, err
	}
	var rounds []countedRound
	id := last
	for ; id.Number >= first; id = l.committed.SkipGap(id) {
		next := countedRound{ID: id}
		if known := variants[id.Number]; len(known) == 1 && known[0].ID == id {
			next.header = known[0]
		} else if len(known) == 0 && !hasHash(id) && len(rounds) > 0 && errors.Is(rounds[len(rounds)-1].err, reader.ErrAbsent) {
			// findHeader sends no request, so the confirmation of the later round covers this one.
			_, err := l.findHeader(ctx, id, nil)
			next.err = fmt.Errorf("%w; %w", err, reader.ErrAbsent)
		} else {
			next.err = l.Source.ConfirmAbsence(ctx, func() (err error) {
				next.header, err = l.findHeader(ctx, id, known)
				return err
			})
		}
		if next.err == nil {
			id = next.header.GetParentID()
		} else if id = (round.ID{Number: id.Number - 1}); !isMissing(next.err) {
			return nil, last, next.err
		}
		rounds = append(rounds, next)
		if errors.Is(next.err, reader.ErrExpired) {
			break
		}
	}
	slices.Reverse(rounds)
	return rounds, id, nil
}

// readPages returns signed headers of the counted rounds from first to last. Any may be absent or of another branch.
func (l *Lister) readPages(ctx context.Context, first, last round.Number) (map[round.Number][]*round.Header, error) {
	var starts []round.Number
	for number := first; number <= last; number++ {
		if l.committed.CountsRound(number) {
			starts, number = append(starts, number), number+wire.MaxRoundsPerRequest-1
		}
	}
	pages := make([][]*round.Header, len(starts))
	err := l.Source.RunConcurrently(ctx, len(starts), concurrentPageCount, func(ctx context.Context, index int) (err error) {
		count := int(min(wire.MaxRoundsPerRequest, last-starts[index]+1))
		err = l.Source.ConfirmAbsence(ctx, func() (err error) {
			pages[index], err = l.Source.SearchHeaders(ctx, starts[index], count, func(*round.Header) bool { return true })
			return err
		})
		if isMissing(err) {
			return nil
		}
		return err
	})
	return reader.GroupHeaders(slices.Concat(pages...)), err
}

// findHeader returns the header with id, from variants if possible. Below a lost header
// id has no hash, and a certificate identifies the variant, since no term supersedes a certified round.
func (l *Lister) findHeader(ctx context.Context, id round.ID, variants []*round.Header) (_ *round.Header, err error) {
	isMatch := func(header *round.Header) bool { return header.ID == id }
	if !hasHash(id) {
		isMatch = func(header *round.Header) bool {
			_, err := l.Source.ReadCertificate(ctx, header)
			return err == nil
		}
	} else if !slices.ContainsFunc(variants, isMatch) {
		if variants, err = l.Source.SearchHeaders(ctx, id.Number, 1, isMatch); err != nil {
			return nil, err
		}
	}
	if index := slices.IndexFunc(variants, isMatch); index >= 0 {
		return variants[index], nil
	}
	return nil, fmt.Errorf("%w: no node supplied a certified header of round %d", reader.ErrUnavailable, id.Number)
}

// isMissing reports whether err concerns the data that was requested, and not this client's connections.
func isMissing(err error) bool {
	return errors.Is(err, reader.ErrAbsent) || errors.Is(err, reader.ErrExpired) || errors.Is(err, errMalformedIndex)
}
