// Package round defines the data model of a round: its dimensions, signed
// header, chunks, payload packing and references.
package round

import (
	"crypto/ed25519"
	"time"
)

// Dimensions fixed by EIP-7594.
const (
	// ColumnCount is the number of cells in an extended row.
	ColumnCount = 128
	// DataColumnCount is the number of cells that hold the row itself. Any
	// DataColumnCount cells of a row recover the others.
	DataColumnCount = 64
	// CellBytes is the size of one cell.
	CellBytes = 2048
	// RowBytes is the size of one row (a blob) before extension.
	RowBytes = DataColumnCount * CellBytes
	// RowCountLimit is the largest Parameters.MaxRows that a network may set.
	RowCountLimit = 256
)

// Number is a round number. Rounds count from 1; 0 means no round.
type Number = uint64

// ID identifies one variant of a round.
type ID struct {
	Number Number
	Hash   Hash
}

// Parameters are the settings of one network in its newest known configuration.
type Parameters struct {
	NetworkID    Hash
	PublisherKey ed25519.PublicKey
	// MaxRows is the largest row count of a round.
	MaxRows int
	// StripeRows is the row count of a stripe, and so of a disseminated chunk.
	StripeRows int
	// Interval is the time between two releases.
	Interval time.Duration
	// RetentionRounds is the length of the retention window.
	RetentionRounds uint64
	// EarlierConfigurations has one entry for each superseded configuration version.
	EarlierConfigurations []Configuration
	// IsAnchor holds the superseded headers that stay valid although their key is revoked.
	IsAnchor map[ID]bool
	// LaunchVersion and BaseVersion are the last updates that a launch signed and that have a base, or 0.
	LaunchVersion, BaseVersion uint64
	// ChosenBaseVersion is the last update whose base the operator has named, or 0.
	ChosenBaseVersion uint64
	// Recoveries has the launches and committee replacements in ascending order. See NewTermNonce.
	Recoveries []Recovery
}

// GetStoredRoundCount returns the rounds that a disk must hold: the window, and the share by which the floor trails it.
func (p Parameters) GetStoredRoundCount() uint64 { return p.RetentionRounds + p.RetentionRounds/32 }

// CountStripes returns the number of stripes in a round of rowCount rows.
func (p Parameters) CountStripes(rowCount int) int {
	return (rowCount + p.StripeRows - 1) / p.StripeRows
}

// GetStripeRows returns the rows of one stripe in a round of rowCount rows.
func (p Parameters) GetStripeRows(stripe, rowCount int) RowRange {
	first := stripe * p.StripeRows
	return RowRange{First: first, Count: min(p.StripeRows, rowCount-first)}
}

// RowRange is a run of consecutive rows.
type RowRange struct{ First, Count int }

// End returns the index after the last row.
func (r RowRange) End() int { return r.First + r.Count }

// Chunk is consecutive rows of one column, not verified. A whole column is the
// chunk that covers every row.
type Chunk struct {
	Round  ID
	Column int
	Rows   RowRange
	// Data holds, for each row in order, the cell followed by its proof.
	Data []byte
}

// GetCell returns the cell and proof at index in [0, Rows.Count), without
// copying. len(Data) must be a multiple of Rows.Count.
func (c Chunk) GetCell(index int) (cell, proof []byte) {
	entryBytes := len(c.Data) / c.Rows.Count
	entry := c.Data[index*entryBytes : (index+1)*entryBytes]
	return entry[:CellBytes:CellBytes], entry[CellBytes:]
}
