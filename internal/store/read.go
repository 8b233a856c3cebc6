package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// inspectSegment calls inspect with the catalog that covers number, if there is one.
func (d *Disk) inspectSegment(number round.Number, inspect func(*catalog)) error {
	source := d.segments.acquire(number, false)
	if source == nil {
		return nil
	}
	defer d.segments.release(source)
	return source.inspectCatalog(inspect)
}

// readVariant calls locate under the catalog's lock and then, if it reports the
// item as stored, read without the lock.
func (d *Disk) readVariant(id round.ID, locate func(*storedVariant) bool, read func(*segment) error) error {
	source := d.segments.acquire(id.Number, false)
	if source == nil {
		return ErrNotFound
	}
	defer d.segments.release(source)
	isStored := false
	err := source.inspectCatalog(func(stored *catalog) {
		variant := stored.findVariant(id)
		isStored = variant != nil && locate(variant)
	})
	if err == nil && isStored {
		err = read(source)
	}
	// The bound is read last, so that concurrent pruning is not taken for damage.
	if id.Number < d.segments.getOldest() || (err == nil && !isStored) {
		return ErrNotFound
	}
	return err
}

// SetCommitted implements Store.
func (d *Disk) SetCommitted(committed *checkpoint.Checkpoint) { d.committed.Store(committed) }

// ListRounds implements Store.
func (d *Disk) ListRounds(first, last round.Number) ([]Round, error) {
	rounds, err := d.listStoredRounds(first, last)
	// Without a descendant or a term, the chain rule could select a superseded variant.
	var chainErr error
	Chain{Newest: d.GetNewestHeader(), Committed: d.committed.Load(), ReadHeader: func(id round.ID) (*round.Header, error) {
		header, readErr := d.ReadHeader(id)
		if !errors.Is(readErr, ErrNotFound) {
			chainErr = cmp.Or(chainErr, readErr)
		}
		return header, readErr
	}, ListVariants: func(number round.Number) []Variant {
		listed, listErr := d.listStoredRounds(number, number)
		chainErr = cmp.Or(chainErr, errors.Unwrap(listErr))
		if len(listed) == 0 {
			return nil
		}
		return listed[0].Variants
	}}.MarkSuperseded(rounds)
	if chainErr != nil {
		return nil, &listError{unreadable: []Range{{first, last}}, cause: chainErr}
	}
	return rounds, err
}

// listStoredRounds is ListRounds without Variant.IsSuperseded.
func (d *Disk) listStoredRounds(first, last round.Number) ([]Round, error) {
	first = max(first, d.segments.getOldest())
	if first > last {
		return nil, nil
	}
	var rounds []Round
	var failure listError
	for _, segmentFirst := range d.segments.listFirstRounds(first, last) {
		source := d.segments.acquire(segmentFirst, false)
		if source == nil {
			continue
		}
		extended, err := source.appendRounds(rounds, first, last)
		d.segments.release(source)
		if err == nil {
			rounds = extended
		} else {
			failure.unreadable, failure.cause = append(failure.unreadable, source.getRange()), cmp.Or(failure.cause, err)
		}
	}
	if failure.cause != nil {
		return rounds, new(failure)
	}
	return rounds, nil
}

// MayHaveVerdict reports whether a round is unreadable, quarantined or awaits a failing sync, or has a verdict that ListRounds omits with its lost header.
func (d *Disk) MayHaveVerdict(number round.Number) (hasVerdict bool) {
	err := d.inspectSegment(number, func(stored *catalog) {
		hasVerdict = slices.Contains(stored.unsyncedRounds, number) ||
			slices.ContainsFunc(stored.getVariants(number), func(variant storedVariant) bool { return variant.IsAccepted && !variant.hasHeader() })
	})
	return hasVerdict || err != nil || d.isQuarantined(number)
}

// HasUnsyncedEntries reports whether ListRounds omits entries of a round, such as its verdict, because their sync fails.
func (d *Disk) HasUnsyncedEntries(number round.Number) (hasEntries bool) {
	err := d.inspectSegment(number, func(stored *catalog) { hasEntries = slices.Contains(stored.unsyncedRounds, number) })
	return hasEntries || err != nil
}

// HasLostVerdict reports whether a round had a verdict in a log that has since been removed, truncated or swapped.
// The round may have been accepted again.
func (d *Disk) HasLostVerdict(number round.Number) (isLost bool) {
	if source := d.segments.acquire(number, false); source != nil {
		defer d.segments.release(source)
		_ = source.inspectCatalog(func(*catalog) { isLost = hasRound(source.lostVerdicts, number) }) // MayHaveVerdict reports an unreadable round.
	}
	return isLost
}

// ReadHeader implements Store.
func (d *Disk) ReadHeader(id round.ID) (*round.Header, error) {
	var item location
	var header *round.Header
	err := d.readVariant(id, func(variant *storedVariant) bool {
		item = variant.header
		return variant.hasHeader()
	}, func(source *segment) (err error) {
		header, err = source.readHeader(id, item)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("header of round %d: %w", id.Number, err)
	}
	return header, nil
}

// ReadColumn implements Store.
func (d *Disk) ReadColumn(id round.ID, column int) (commitment.VerifiedChunk, error) {
	var item location
	var rowCount int
	var chunk commitment.VerifiedChunk
	err := d.readVariant(id, func(variant *storedVariant) bool {
		item, rowCount = variant.locateColumn(column), variant.RowCount
		return variant.Columns.Has(column)
	}, func(source *segment) error {
		if rowCount == 0 {
			chunk = commitment.NewEmptyColumn(id, column)
			return nil
		}
		return source.readItem(item, &descriptor{id: id, columns: round.NewColumnSet(column)}, func(checksummed []byte) (err error) {
			chunk, err = commitment.DecodeChecksummedColumn(id, column, rowCount, checksummed)
			return err
		})
	})
	if err != nil {
		return commitment.VerifiedChunk{}, fmt.Errorf("column %d of round %d: %w", column, id.Number, err)
	}
	return chunk, nil
}

// ReadVerdict implements Store.
func (d *Disk) ReadVerdict(id round.ID) (Verdict, error) {
	var verdict Verdict
	err := d.readVariant(id, func(variant *storedVariant) bool {
		verdict = variant.verdict
		return variant.IsAccepted
	}, func(*segment) error { return nil })
	if err != nil {
		return Verdict{}, fmt.Errorf("verdict of round %d: %w", id.Number, err)
	}
	return verdict, nil
}
