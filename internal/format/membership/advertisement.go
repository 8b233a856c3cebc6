package membership

import "github.com/cobalt-relay/colonnade/internal/format/custody"

// Advertisement is a node's durable state about its own custody and record.
type Advertisement struct {
	Schedule custody.Schedule
	// OfferedCount is the capacity that the operator offers; 0 means none.
	OfferedCount int
	// ConfiguredCount is the offer in the configuration when that was last
	// applied. A later offer through the API survives restarts until it changes.
	ConfiguredCount int
	// HistoryBeforeRise is not empty from an offered rise until enough members have
	// stored its record. It is what the node can promise meanwhile.
	HistoryBeforeRise custody.History `json:",omitempty"`
	// CountBeforeRise is the lowest count that was required since that rise began, or 0. Peers may have only
	// that offer, so that a disk loss would lead to a fall. A higher one awaits the rise, even below the history.
	CountBeforeRise int `json:",omitempty"`
	// IsRecovering is set from a start with an empty or copied disk until a record check succeeds.
	IsRecovering bool `json:",omitempty"`
	// RecoveredCount is the highest count of the history when IsRecovering ended.
	RecoveredCount int `json:",omitempty"`
	// Record is the node's newest record, or nil before the first.
	Record *Record `json:"-"`
}
