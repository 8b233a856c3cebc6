package serving

import (
	"errors"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// View is the part of a machine's state that classifies a read. It is an
// immutable snapshot, so its methods may run outside the event loop.
type View struct {
	NodeID  identity.NodeID
	Custody custody.History
	// IsCustodyUnconfirmed is set while peers may know a higher advertisement.
	IsCustodyUnconfirmed bool
	// FloorRound is the lowest round that has not expired.
	FloorRound round.Number
	// NewestRound is the highest released round that the node knows. The
	// publisher stores a round before its release and must not serve it yet.
	NewestRound round.Number
	// UnprovenRounds may have only superseded headers, so they are served by hash alone.
	UnprovenRounds []store.Range

	// columns caches the custody columns for the count that is its length.
	columns round.ColumnSet
	// parameters identify the headers that were stored before their key was revoked.
	parameters round.Parameters
}

// RepairNeeded is an event that makes the machine compare a round with its
// advertisement again. Whoever receives it in a Result passes it to the machine.
type RepairNeeded struct {
	core.EventMarker
	Number round.Number
	// Err is the store's error, or nil if the data is merely absent.
	Err error
	// UnseenHash is a requested header hash that is not stored, or zero.
	UnseenHash round.Hash
}

// Result is the answer to a read of one column.
type Result struct {
	Status wire.ColumnStatus
	// Round is the selected variant. Its Hash is zero if none is stored.
	Round round.ID
	// Column is the whole column if Status is served and the round has rows.
	Column commitment.VerifiedChunk
	// Repair is not nil if the read found advertised or damaged data missing.
	Repair *RepairNeeded
}

// SelectVariant returns the variant with the given hash. The zero hash selects,
// of those that are not superseded, the accepted one or else the first one stored.
func SelectVariant(stored store.Round, hash round.Hash) (selected store.Variant, isFound bool) {
	for _, variant := range stored.Variants {
		if variant.Hash == hash || hash == (round.Hash{}) && !variant.IsSuperseded && (!isFound || variant.IsAccepted) {
			selected, isFound = variant, true
		}
	}
	return selected, isFound
}

// SelectVariant is the function of that name, but selects no revoked header, and for the zero hash nothing in UnprovenRounds.
func (v View) SelectVariant(source store.Store, stored store.Round, hash round.Hash) (selected store.Variant, isFound bool) {
	if hash == (round.Hash{}) && slices.ContainsFunc(v.UnprovenRounds, func(r store.Range) bool { return r.Contains(stored.Number) }) {
		return store.Variant{}, false
	}
	if v.parameters.IsKeyRevoked(0) {
		stored.Variants = slices.DeleteFunc(slices.Clone(stored.Variants), func(variant store.Variant) bool {
			return store.GetVariantState(source, v.parameters, stored.Number, variant) == store.VariantRevoked
		})
	}
	return SelectVariant(stored, hash)
}

// ReadColumn reads and classifies one column. A zero id.Hash selects the default
// variant. A stored column is served whether or not it is advertised, and a
// store error is never reported as anything but missing data.
func (v View) ReadColumn(source store.Store, id round.ID, column int) Result {
	result := Result{Round: round.ID{Number: id.Number}}
	if oldest, _ := source.GetBounds(); id.Number > 0 && id.Number < oldest {
		result.Status = wire.ColumnStatus_COLUMN_STATUS_EXPIRED
		return result
	}
	var rounds []store.Round
	var err error
	if id.Number <= v.NewestRound {
		rounds, err = source.ListRounds(id.Number, id.Number)
	}
	if err == nil && len(rounds) > 0 {
		variant, isStored := v.SelectVariant(source, rounds[0], id.Hash)
		result.Round.Hash = variant.Hash
		if variant.RowCount > 0 && variant.Columns.Has(column) {
			result.Column, err = source.ReadColumn(result.Round, column)
		}
		if isStored && err == nil && (variant.RowCount == 0 || !result.Column.IsZero()) {
			result.Status = wire.ColumnStatus_COLUMN_STATUS_SERVED
			return result
		}
	}
	if errors.Is(err, store.ErrNotFound) {
		err = nil
	}
	result.Status = v.classifyMissing(id.Number, column)
	if err != nil || result.Status == wire.ColumnStatus_COLUMN_STATUS_BACKFILLING {
		result.Repair = &RepairNeeded{Number: id.Number, Err: err}
		if result.Round.Hash != id.Hash {
			result.Repair.UnseenHash = id.Hash
		}
	}
	return result
}

// ClassifyMissingHeader classifies a read of a header that is not stored. Nothing
// proves that a round above NewestRound, or a hash that this node has not seen,
// was never released, so only round 0 is unknown.
func (v View) ClassifyMissingHeader(number round.Number) wire.ColumnStatus {
	switch {
	case number == 0:
		return wire.ColumnStatus_COLUMN_STATUS_UNKNOWN_ROUND
	case number < v.FloorRound:
		return wire.ColumnStatus_COLUMN_STATUS_EXPIRED
	default:
		return wire.ColumnStatus_COLUMN_STATUS_BACKFILLING
	}
}

func (v View) classifyMissing(number round.Number, column int) wire.ColumnStatus {
	status := v.ClassifyMissingHeader(number)
	if status != wire.ColumnStatus_COLUMN_STATUS_BACKFILLING || v.IsCustodyUnconfirmed || len(v.Custody) == 0 {
		return status
	}
	if count := v.Custody.GetCount(number); count != v.columns.Len() {
		v.columns = custody.GetColumns(v.NodeID, count)
	}
	if !v.columns.Has(column) {
		return wire.ColumnStatus_COLUMN_STATUS_NOT_CUSTODIED
	}
	return status
}
