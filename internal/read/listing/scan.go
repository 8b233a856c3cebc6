package listing

import (
	"context"
	"errors"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

const (
	// segmentRoundCount bounds the headers that are read together: 5 MB at 48 rows.
	segmentRoundCount = 2048
	// maxKeptBytes bounds the memory of the rounds that a walk keeps. The higher ones are read again.
	maxKeptBytes = 8 << 20
	// keptRoundBytes is the memory of a kept round besides its encoded header.
	keptRoundBytes = 512
)

// scanRounds adds the rounds from first to last that have an index or are lost, without the namespace index.
// It also adds the last round of each walk, which shows the progress.
func (p *pass) scanRounds(ctx context.Context, first, last round.Number) error {
	if first > last {
		return nil
	}
	if err := p.flushRounds(ctx); err != nil { // A walk may take long, or fail.
		return err
	}
	top := p.findAnchor(ctx, min(last+1, p.committed.Round.Number))
	// Short walks first, because a page of a Catalog may need few rounds.
	for length := round.Number(0); first <= last; length = min(2*length+anchorSpacing, segmentRoundCount) {
		walked, err := p.walkChain(ctx, first, last, min(first+length, last), top)
		if err != nil {
			return err
		}
		for index, counted := range walked.rounds {
			if walked.rounds[index] = nil; err == nil {
				err = p.addRound(ctx, counted)
			}
		}
		if first = walked.last + 1; err == nil {
			err = p.flushRounds(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// walk is the result of walkChain.
type walk struct {
	// rounds is ascending, and complete up to round last.
	rounds []*countedRound
	last   round.Number
	// parent is the counted round below the walk. It has no hash after a lost or expired header.
	parent round.ID
}

// walkChain follows the headers down to round first, since hashes link only backwards. It starts at the
// lowest anchor from round start on, or else at top, and keeps the lowest rounds up to last that scanRounds adds.
func (p *pass) walkChain(ctx context.Context, first, last, start round.Number, top round.ID) (walk, error) {
	if p.shared != nil && p.anchors.findLowest(start, top).Number > first+2*anchorSpacing {
		if err := p.shared.longWalks.Acquire(ctx, 1); err != nil {
			return walk{}, err
		}
		defer p.shared.longWalks.Release(1)
	}
	result := walk{parent: p.anchors.findLowest(start, top)} // The walks before this one may have added anchors.
	result.last = min(last, result.parent.Number)
	for id := result.parent; id.Number >= first; id = result.parent {
		segment, parent, err := p.readChain(ctx, id.Number-(id.Number-first)%segmentRoundCount, id)
		if err != nil {
			return walk{}, err
		}
		result.parent = parent
		result.keepRounds(segment, p.Namespace == "")
		if lowest := segment[0]; errors.Is(lowest.err, reader.ErrExpired) {
			if lowest.Number > result.last { // All earlier rounds have expired too.
				result.rounds = []*countedRound{{ID: round.ID{Number: result.last}, err: lowest.err}}
			}
			break
		}
	}
	return result, nil
}

// keepRounds prepends rounds of segment, and then drops the highest beyond maxKeptBytes.
func (w *walk) keepRounds(segment []*countedRound, keepsAll bool) {
	var kept []*countedRound
	for _, counted := range slices.Backward(segment) {
		isHighest := len(kept)+len(w.rounds) == 0
		if counted.Number <= w.last && (keepsAll || isHighest || counted.header == nil || counted.header.IndexBytes > 0) {
			kept = append(kept, counted)
		}
	}
	slices.Reverse(kept)
	w.rounds = append(kept, w.rounds...)
	keptBytes := 0
	for index, counted := range w.rounds {
		if keptBytes += keptRoundBytes; counted.header != nil {
			keptBytes += len(counted.header.Encode())
		}
		if keptBytes > maxKeptBytes {
			w.rounds, w.last = slices.Delete(w.rounds, index+1, len(w.rounds)), counted.Number
			return
		}
	}
}

// checkListed fails with ErrDiscarded if the checkpoint does not descend from p.listed, as far as the headers show.
func (p *pass) checkListed(ctx context.Context) error {
	first := p.listed.Number + 1
	found := p.findAnchor(ctx, p.listed.Number)
	if found.Number >= first {
		walked, err := p.walkChain(ctx, first, 0, first, found)
		if err != nil {
			return err
		}
		found = walked.parent
	}
	if hasHash(found) && found != p.listed {
		return newDiscardedError(p.committed, p.listed)
	}
	return nil
}
