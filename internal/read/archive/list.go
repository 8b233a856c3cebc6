package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
)

// The indexes of up to batchRoundCount rounds or batchIndexBytes are read at once.
const batchRoundCount, batchIndexBytes = 16, 1 << 20

// ListRounds visits the counted rounds from next on, in order and without omission. It always ends with an error, because an
// archive cannot prove that the chain ends: that of visit, or else one about the first round that it has not visited.
// listed is the last visited round before next. Unless its hash is zero or later rounds were passed, the rounds must descend from it.
func (a *Archive) ListRounds(ctx context.Context, namespace string, next round.Number, listed round.ID, visit listing.RoundVisitor) error {
	query := listing.Query{Namespace: namespace, After: listing.Cursor{NextRound: next}, Limit: math.MaxInt}
	return a.visitRecords(ctx, query, listed, func(header *round.Header, records []round.Reference, _ int) error {
		return visit(header, listing.ListEntries(records))
	})
}

// visitRecords is ListRounds for a page. It visits each round once, with the records that readRecords selects.
func (a *Archive) visitRecords(ctx context.Context, query listing.Query, listed round.ID, visit listing.RecordVisitor) error {
	for next := query.After.NextRound; ; {
		var visitError error
		err := a.trySegments(ctx, next, func(s *segment) error {
			if next > s.last { // Another segment of the same rounds has failed after it.
				return nil
			}
			v, index, err := a.proveSegment(ctx, s, next)
			if err != nil {
				return err
			}
			if before := v.getRoundBefore(s, index); listed.Hash != (round.Hash{}) && before.Number <= listed.Number && before != listed {
				return fmt.Errorf("%w: round %d of the archive does not descend from the listed round %d, whose header is %s",
					listing.ErrDiscarded, s.rounds[index].header.Number, listed.Number, listed.Hash)
			}
			for rounds := s.rounds[index:v.keptCount]; len(rounds) > 0; {
				batch, err := a.readBatch(ctx, query, s, v, rounds)
				for _, read := range batch {
					if visitError = visit(rounds[0].header, read.references, read.unreadCount); visitError != nil {
						return nil //nolint:nilerr // No other segment is tried after it.
					}
					listed, next, rounds = rounds[0].header.ID, rounds[0].header.Number+1, rounds[1:]
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
		if err = cmp.Or(visitError, a.reviewLaunches(ctx, next, err)); err != nil {
			return err
		}
	}
}

// reviewLaunches returns failure, or nil if that is errGivenUp and the chain may have kept round number after all.
func (a *Archive) reviewLaunches(ctx context.Context, number round.Number, failure error) error {
	if !errors.Is(failure, errGivenUp) {
		return failure
	}
	if isChanged, err := a.findContinuations(ctx, number); err != nil {
		return fmt.Errorf("%v, unless the chain has continued: %w", failure, err) //nolint:errorlint // The absence is not confirmed.
	} else if isChanged {
		return nil
	}
	return failure
}

// roundRecords is a result of listing.SelectCounted, which unreadCount records of the namespace follow in its round.
type roundRecords struct {
	references  []round.Reference
	unreadCount int
}

// readBatch returns the records of each of the first rounds. An error concerns the round after them.
func (a *Archive) readBatch(ctx context.Context, query listing.Query, s *segment, v *verdict, rounds []storedRound) ([]roundRecords, error) {
	count := 0
	for indexBytes := 0; count < min(len(rounds), batchRoundCount) && indexBytes < batchIndexBytes; count++ {
		indexBytes += rounds[count].header.IndexBytes
	}
	batch, failures := make([]roundRecords, count), make([]error, count)
	var group errgroup.Group
	for index := range count {
		group.Go(func() error {
			batch[index], failures[index] = a.readReferences(ctx, query, s, v.committed, rounds[index])
			return failures[index]
		})
	}
	if group.Wait() == nil {
		return batch, nil
	}
	count = slices.IndexFunc(failures, func(err error) bool { return err != nil })
	return batch[:count], failures[count]
}

func (a *Archive) readReferences(ctx context.Context, query listing.Query, s *segment, committed *checkpoint.Checkpoint, stored storedRound) (read roundRecords, _ error) {
	index, err := a.readIndex(ctx, s, stored)
	if err == nil {
		read.references, read.unreadCount, err = a.readRecords(ctx, location{s, stored}, index, query)
	}
	if err != nil {
		return read, err
	}
	read.references, err = listing.SelectCounted(read.references, index.isGrouped, func(reference round.Reference) (bool, error) {
		if reference.Round == stored.header.ID {
			return true, nil
		}
		return countsEntry(committed, reference, stored.header.Number, func(visit func(*round.Header)) error {
			return a.visitCountedHeaders(ctx, reference.Round.Number, stored.header.Number, visit)
		})
	})
	return read, err
}

// countsEntry reports whether a list has an entry that ends in the counted round last. Before checkpoints, an acknowledgement
// needed only the rounds with the entry's bytes. visitHeaders is called for such an entry, and visits at least those that count.
func countsEntry(committed *checkpoint.Checkpoint, reference round.Reference, last round.Number, visitHeaders func(func(*round.Header)) error) (bool, error) {
	first := reference.Round.Number
	if isCounted := committed.CountsRange(first, last); isCounted || first >= committed.FirstSealedRound || !committed.CountsRound(first) {
		return isCounted, nil
	}
	var countedBytes int64
	err := visitHeaders(func(header *round.Header) {
		if index := slices.IndexFunc(header.Fragments, reference.HasFragment); index >= 0 && committed.CountsRound(header.Number) {
			countedBytes += int64(header.Fragments[index].Length)
		}
	})
	return countedBytes == reference.Length, err
}

func (a *Archive) visitCountedHeaders(ctx context.Context, next, last round.Number, visit func(*round.Header)) (err error) {
	for next <= last && err == nil {
		err = a.trySegments(ctx, next, func(s *segment) error {
			v, index, err := a.proveSegment(ctx, s, next)
			for ; err == nil && index < v.keptCount && next <= last; index++ {
				visit(s.rounds[index].header)
				next = s.rounds[index].header.Number + 1
			}
			return err
		})
	}
	return err
}
