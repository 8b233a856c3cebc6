package store

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// catalog is the in-memory form of one segment's index: the variants of each
// round, in the order in which they were first stored.
type catalog struct {
	// unsyncedRounds have intact log entries that are omitted, because they could not be made durable.
	unsyncedRounds []round.Number
	first          round.Number
	rounds         [][]storedVariant
	// isOwnCustody is Options.IsOwnCustody.
	isOwnCustody func(round.ColumnSet) bool
}

// storedVariant locates the items of one variant. A variant whose header is
// damaged keeps its columns and verdict but is not listed.
type storedVariant struct {
	Variant
	verdict                   Verdict
	header, certificate, seal location
	// hasLineage is set once Term and ParentHash are read from the header.
	hasLineage bool
	// isHeaderLost is set while a tombstone has withdrawn the header.
	isHeaderLost bool
	extents      []extent
}

// location is the position of one item in a log. The zero value means absent.
type location struct {
	logEntryOffset int64
	offset         int64
	size           int
}

// extent is the columns of one log entry.
type extent struct {
	// firstColumn locates the lowest of the written columns.
	firstColumn location
	written     round.ColumnSet
	// live is the written columns that have no tombstone and no newer copy.
	live round.ColumnSet
}

func newCatalog(first round.Number, roundCount uint64, isOwnCustody func(round.ColumnSet) bool) *catalog {
	return &catalog{first: first, rounds: make([][]storedVariant, roundCount), isOwnCustody: isOwnCustody}
}

func (c *catalog) covers(number round.Number) bool {
	return number >= c.first && number-c.first < uint64(len(c.rounds))
}

// getVariants returns the variants of a round that the catalog covers.
func (c *catalog) getVariants(number round.Number) []storedVariant { return c.rounds[number-c.first] }

// findVariant returns a variant of a round that the catalog covers, or nil.
func (c *catalog) findVariant(id round.ID) *storedVariant {
	variants := c.getVariants(id.Number)
	for index := range variants {
		if variants[index].Hash == id.Hash {
			return &variants[index]
		}
	}
	return nil
}

// applyEntry applies an index entry of a round that the catalog covers.
func (c *catalog) applyEntry(entry *descriptor) {
	variant := c.findVariant(entry.id)
	if entry.hasFlag(flagTombstone) {
		if variant != nil {
			variant.applyTombstone(entry)
		}
		return
	}
	if variant == nil {
		variants := &c.rounds[entry.id.Number-c.first]
		*variants = append(*variants, storedVariant{Variant: newVariant(entry.id.Hash, entry.releasedAt, entry.rowCount, entry.pinnedGroupCount)})
		variant = &(*variants)[len(*variants)-1]
		variant.HasTerm = entry.hasFlag(flagTerm)
	}
	variant.applyLogEntry(entry)
	switch {
	case !entry.hasFlag(flagVerdict | flagSampling):
	case c.isOwnCustody != nil && !c.isOwnCustody(entry.verdict.CustodyColumns):
		variant.PinnedGroupCount = 0 // The other node's count must not limit this node's verdict.
	case entry.hasFlag(flagVerdict):
		variant.IsAccepted, variant.verdict = true, entry.verdict
	default:
		variant.SampledAt, variant.PinnedGroupCount = entry.verdict.AcceptedAt, entry.verdict.CustodyColumns.Len()
	}
}

// isHeaderRestoredBy reports whether entry makes the other items of a variant visible again.
func (c *catalog) isHeaderRestoredBy(entry *descriptor) bool {
	variant := c.findVariant(entry.id)
	return variant != nil && variant.isHeaderLost && entry.itemBytes > 0 && !entry.hasFlag(attachmentFlags|flagTombstone)
}

// appendRounds appends the listed rounds in [first, last].
func (c *catalog) appendRounds(rounds []Round, first, last round.Number) []Round {
	for number := max(first, c.first); number <= last && c.covers(number); number++ {
		listed := Round{Number: number}
		for index := range c.getVariants(number) {
			if variant := &c.getVariants(number)[index]; variant.hasHeader() {
				listed.Variants = append(listed.Variants, variant.Variant)
			} else {
				listed.HasLostHeader = true
			}
		}
		if listed.Variants != nil {
			rounds = append(rounds, listed)
		}
	}
	return rounds
}

// findNewest returns the highest round with a log entry, or 0.
func (c *catalog) findNewest() round.Number {
	for index, variants := range slices.Backward(c.rounds) {
		if len(variants) > 0 {
			return c.first + uint64(index)
		}
	}
	return 0
}

func (v *storedVariant) hasHeader() bool { return v.header.size > 0 }

func (v *storedVariant) applyLogEntry(entry *descriptor) {
	switch item := (location{entry.offset, entry.offset + descriptorBytes, entry.itemBytes}); {
	case entry.hasFlag(flagCertificate):
		v.certificate, v.IsCertified = item, true
	case entry.hasFlag(flagSeal):
		v.seal, v.IsSealed = item, true
	case entry.itemBytes > 0:
		v.header, v.isHeaderLost = item, false
	}
	if !entry.columns.IsEmpty() {
		v.withdrawColumns(func(*extent) round.ColumnSet { return entry.columns })
		firstColumn := location{entry.offset, entry.getColumnsOffset(), entry.getColumnBytes()}
		v.extents = append(v.extents, extent{firstColumn: firstColumn, written: entry.columns, live: entry.columns})
		v.Columns = v.Columns.Union(entry.columns)
	}
}

func (v *storedVariant) applyTombstone(entry *descriptor) {
	if entry.itemBytes > 0 && v.header.logEntryOffset == entry.offset {
		v.header, v.isHeaderLost = location{}, true
	}
	if entry.itemBytes > 0 && v.certificate.logEntryOffset == entry.offset {
		v.certificate, v.IsCertified = location{}, false
	}
	if entry.itemBytes > 0 && v.seal.logEntryOffset == entry.offset {
		v.seal, v.IsSealed = location{}, false
	}
	v.withdrawColumns(func(candidate *extent) round.ColumnSet {
		if candidate.firstColumn.logEntryOffset == entry.offset {
			return entry.columns
		}
		return round.ColumnSet{}
	})
}

// withdrawColumns removes from each extent the columns that selectColumns returns.
func (v *storedVariant) withdrawColumns(selectColumns func(*extent) round.ColumnSet) {
	for index := range v.extents {
		candidate := &v.extents[index]
		withdrawn := candidate.live.Intersect(selectColumns(candidate))
		candidate.live, v.Columns = candidate.live.Subtract(withdrawn), v.Columns.Subtract(withdrawn)
	}
	v.extents = slices.DeleteFunc(v.extents, func(candidate extent) bool { return candidate.live.IsEmpty() })
}

func (v *storedVariant) locateColumn(column int) location {
	for _, candidate := range v.extents {
		if !candidate.live.Has(column) {
			continue
		}
		found := candidate.firstColumn
		for written := range candidate.written.All() {
			if written == column {
				return found
			}
			found.offset += int64(found.size)
		}
	}
	return location{}
}
