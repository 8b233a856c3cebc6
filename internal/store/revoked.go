package store

import (
	"fmt"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// AreAllRevoked reports whether source has rounds in rounds, and can show that all their variants are revoked or aborted.
func AreAllRevoked(source Store, parameters round.Parameters, rounds Range) bool {
	listed, err := source.ListRounds(rounds.First, rounds.Last)
	for _, stored := range listed {
		for _, variant := range stored.Variants {
			if state := GetVariantState(source, parameters, stored.Number, variant); state != VariantRevoked && state != VariantAborted {
				return false
			}
		}
	}
	return err == nil && len(listed) > 0
}

// PruneRevoked implements Store.
func (d *Disk) PruneRevoked(parameters round.Parameters, rounds Range) error {
	for _, candidate := range d.segments.listSegments() {
		held := Range{First: candidate.first, Last: candidate.first + candidate.roundCount - 1}
		if held.First < rounds.First || held.Last > rounds.Last {
			continue
		}
		// The reads must not block the writes. Equal sizes show that no valid round was committed meanwhile.
		getSizes := func() [2]int64 { return [2]int64{candidate.logBytes.Load(), candidate.indexBytes.Load()} }
		var sizes [2]int64
		if !d.tryWithoutWrites(func() { sizes = getSizes() }) || !AreAllRevoked(d, parameters, held) {
			continue
		}
		var err error
		d.tryWithoutWrites(func() {
			if getSizes() == sizes && !candidate.isRemoved.Load() {
				err = d.segments.removeSegment(candidate)
			}
		})
		if err != nil {
			return fmt.Errorf("prune revoked rounds %d to %d: %w", held.First, held.Last, err)
		}
	}
	return nil
}

// tryWithoutWrites calls function while no write can run, unless one is running or d is closed, and reports whether it did.
// It does not wait, because one hanging write would then block all later ones.
func (d *Disk) tryWithoutWrites(function func()) bool {
	if !d.closeMutex.TryLock() {
		return false
	}
	defer d.closeMutex.Unlock()
	if !d.isClosed {
		function()
	}
	return !d.isClosed
}
